package repmesh.node.proof;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Signer;
import repmesh.node.config.TextFile;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A proof as it was read, not yet checked. It is one JSON object whose last field is its maker's
 * signature on every byte before that field, so no change to the file can go unnoticed.
 *
 * @param hash of the signed bytes
 */
public record ProofFile(JsonNode content, Hash hash, byte[] signature) {

  private static final int ENDING_CHARS = ending(new byte[Signer.SIGNATURE_BYTES]).length;
  private static final Pattern SIGNATURE = Pattern.compile(",\"signature\":\"([0-9a-f]+)\"}\n");

  /** Were a field given twice, a reader might be shown the one that was not checked. */
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** What follows the signed bytes, in place of the closing brace. */
  public static byte[] ending(byte[] signature) {
    return ",\"signature\":\"%s\"}\n"
        .formatted(HexFormat.of().formatHex(signature))
        .getBytes(US_ASCII);
  }

  public static void write(Path file, String proof) {
    TextFile.replaceOutput("proof", file, proof);
  }

  /** Throws {@link RefusedException} if the text has not the form of a proof. */
  public static ProofFile parse(String text) {
    RefusedException.unless(
        !text.endsWith("\"}\r\n") && !SIGNATURE.matcher(tailOf(text + "\n")).matches(),
        "its line ending was changed, as by mail or an editor; a proof ends in one line feed, with no carriage return");
    int signedChars = Math.max(0, text.length() - ENDING_CHARS);
    Matcher ending = SIGNATURE.matcher(tailOf(text));
    RefusedException.unless(
        signedChars > 0 && ending.matches(),
        "it does not end as a proof does, so it was altered or cut short, or is no proof;"
            + " make one with `repmesh why --proof`");
    try {
      return new ProofFile(
          JSON.readTree(text),
          Hash.of(text.substring(0, signedChars).getBytes(UTF_8)),
          HexFormat.of().parseHex(ending.group(1)));
    } catch (JacksonException _) {
      throw new RefusedException("it is not valid JSON, so it was altered");
    }
  }

  private static String tailOf(String text) {
    return text.substring(Math.max(0, text.length() - ENDING_CHARS));
  }
}

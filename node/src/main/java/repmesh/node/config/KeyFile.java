package repmesh.node.config;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import repmesh.node.crypto.Der;
import repmesh.node.crypto.Ed25519;

/** A private key as PKCS #8 in PEM, the form that OpenSSL uses. Only its owner may read it. */
public final class KeyFile {
  private static final String BEGIN = "-----BEGIN PRIVATE KEY-----";
  private static final String END = "-----END PRIVATE KEY-----";
  private static final Pattern PEM = Pattern.compile(BEGIN + "\\s+([A-Za-z0-9+/]{64})\\s+" + END);

  private KeyFile() {}

  public static Ed25519 read(Path file) {
    if (Files.notExists(file)) {
      throw new ConfigException(
          "%s: no such file; check the name, or make a key with: repmesh key new %<s"
              .formatted(file));
    }
    return TextFile.readSecret("key file", file, KeyFile::parse);
  }

  /** For a key that was just made, which gets an empty last seal too. Never overwrites a file. */
  public static void write(Path file, Ed25519 key) {
    String base64 = Base64.getEncoder().encodeToString(Der.ofSeed(key.seed()));
    TextFile.createSecret("key file", file, BEGIN + "\n" + base64 + "\n" + END + "\n");
    SideFile.ofLastSeal(file, key.key()).createForNewKey();
  }

  private static Ed25519 parse(String text) {
    Matcher pem = PEM.matcher(text);
    if (!pem.find()) {
      throw new ConfigException("not an Ed25519 private key; make one with: repmesh key new FILE");
    }
    return Ed25519.fromSeed(Der.toSeed(Base64.getDecoder().decode(pem.group(1))));
  }
}

package repmesh.node.config;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import repmesh.core.bytes.ByteReader;

/**
 * The secrets that open the API.
 *
 * @param full may do anything
 * @param sensor may read, and post verdicts and confirmations
 * @param read may only read
 */
public record Tokens(List<String> full, List<String> sensor, List<String> read) {
  private static final String ADVICE = "try: openssl rand -hex 16";

  static Tokens from(ConfigFields in) {
    var seen = new HashSet<String>();
    List<String> full = in.texts("api.tokens", token -> checked(token, seen));
    in.require(!full.isEmpty(), "api.tokens", () -> "needs a token; " + ADVICE);
    return new Tokens(
        full, optional(in, "api.sensor_tokens", seen), optional(in, "api.read_tokens", seen));
  }

  @Override
  public String toString() {
    return "(secret)";
  }

  private static List<String> optional(ConfigFields in, String key, Set<String> seen) {
    return in.has(key) ? in.texts(key, token -> checked(token, seen)) : List.of();
  }

  private static String checked(String token, Set<String> seen) {
    ByteReader.require(
        token.matches("[!-~]{16,256}"),
        "a token is 16 to 256 characters with no spaces; " + ADVICE);
    ByteReader.require(seen.add(token), "this token is listed twice; make a new one for each use");
    return token;
  }
}

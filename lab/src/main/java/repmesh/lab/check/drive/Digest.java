package repmesh.lab.check.drive;

import tools.jackson.databind.JsonNode;

/**
 * A 64-bit FNV-1a hash of entries, which is the same for them as posted and as a log shows them.
 */
final class Digest {
  private long value = 0xcbf29ce484222325L;
  private int count;

  void add(JsonNode entry) {
    String impliedKind = entry.has("outcome") ? "confirmation" : "verdict";
    add(entry.path("kind").asString(impliedKind));
    add(entry.path("prefix").asString(""));
    add(entry.path("stance").asString(""));
    add(entry.path("outcome").asString(""));
    add(entry.path("category").asString(""));
    mix(Double.doubleToLongBits(entry.path("confidence").asDouble(0)));
    count++;
  }

  long value() {
    return value;
  }

  int count() {
    return count;
  }

  private void add(String field) {
    for (int i = 0; i < field.length(); i++) {
      mix(field.charAt(i));
    }
    mix(0);
  }

  private void mix(long bits) {
    value = (value ^ bits ^ (bits >>> 32)) * 0x100000001b3L;
  }
}

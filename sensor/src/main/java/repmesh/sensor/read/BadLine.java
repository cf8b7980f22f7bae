package repmesh.sensor.read;

/** A line that is no record of its format. */
public final class BadLine extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int QUOTED_CHARS = 48;

  BadLine(String reason) {
    super(reason, null, false, false);
  }

  /** A log holds what attackers chose, so a terminal is shown only a little, and only ASCII. */
  static BadLine of(String field, String text, String expected) {
    String shown = text.substring(0, Math.min(text.length(), QUOTED_CHARS));
    return new BadLine(
        "%s is '%s', not %s".formatted(field, shown.replaceAll("[^ -~]", "?"), expected));
  }
}

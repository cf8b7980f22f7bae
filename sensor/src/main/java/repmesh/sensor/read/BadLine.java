package repmesh.sensor.read;

import java.util.List;

/** A line that is no record of its format. */
public final class BadLine extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int QUOTED_CHARS = 48;

  private final boolean isHeader;

  BadLine(String reason) {
    this(reason, false);
  }

  private BadLine(String reason, boolean isHeader) {
    super(reason, null, false, false);
    this.isHeader = isHeader;
  }

  /** Whether it is a header under which no record can be read rightly. */
  public boolean isHeader() {
    return isHeader;
  }

  static void requireColumns(List<String> missing) {
    if (!missing.isEmpty()) {
      throw new BadLine("the header has no column " + String.join(", no ", missing), true);
    }
  }

  /** A log holds what attackers chose, so a terminal is shown only a little, and only ASCII. */
  static BadLine of(String field, String text, String expected) {
    String shown = text.substring(0, Math.min(text.length(), QUOTED_CHARS));
    return new BadLine(
        "%s is '%s', not %s".formatted(field, shown.replaceAll("[^ -~]", "?"), expected));
  }
}

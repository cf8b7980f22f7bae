package repmesh.sensor.read;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Reads the times of one log. Neighbouring lines share their minute, so it is parsed once. */
final class Times {
  private static final int MINUTE_CHARS = "2024-01-31T23:59".length();
  private static final int SECOND_CHARS = "2024-01-31T23:59:59".length();

  /** No log counts seconds this far, so a larger number is milliseconds. */
  private static final double LAST_EPOCH_SECOND = 1e11;

  private final ZoneId localZone;
  private String minute = "";
  private String offset = "";
  private long minuteMillis;

  /**
   * {@code localZone} is that of a time with no offset. In an hour that repeats it is the later
   * one, so that no new record passes for old.
   */
  Times(ZoneId localZone) {
    this.localZone = localZone;
  }

  /** Takes Unix time, or ISO 8601 with a T or a space and any form of offset. */
  long millis(Row row, String name) {
    String text = row.text(name);
    try {
      if (text.length() >= SECOND_CHARS && text.charAt(4) == '-') {
        return ofDate(text);
      }
      double number = Double.parseDouble(text);
      if (number >= 0 && number < LAST_EPOCH_SECOND * 1000) {
        return (long) (number < LAST_EPOCH_SECOND ? number * 1000 : number);
      }
    } catch (DateTimeException | NumberFormatException _) {
      // Told below.
    }
    throw BadLine.of(name, text, "a time");
  }

  private long ofDate(String text) {
    int end = SECOND_CHARS;
    while (end < text.length()
        && (text.charAt(end) == '.' || Character.isDigit(text.charAt(end)))) {
      end++;
    }
    String itsOffset = text.substring(end);
    if (minute.isEmpty() || !text.startsWith(minute) || !itsOffset.equals(offset)) {
      String itsMinute = text.substring(0, MINUTE_CHARS);
      ZoneId zone = itsOffset.isEmpty() ? localZone : ZoneOffset.of(itsOffset);
      minuteMillis =
          LocalDateTime.parse(itsMinute.replace(' ', 'T'))
              .atZone(zone)
              .withLaterOffsetAtOverlap()
              .toInstant()
              .toEpochMilli();
      minute = itsMinute;
      offset = itsOffset;
    }
    return minuteMillis
        + Math.round(Double.parseDouble(text.substring(MINUTE_CHARS + 1, end)) * 1000);
  }
}

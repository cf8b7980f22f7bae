package repmesh.sensor.read;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds a JSON record that syslog has carried. It must be the whole message: within another
 * program's message, such as a failed login's name, a stranger may have written it.
 */
final class Syslog {
  private static final String TIME = "(?:\\w{3} [ \\d]?\\d [\\d:.]+|\\d{4}-\\S+)";
  private static final String RFC_3164 = TIME + " (?:\\S*[^\\s:] )?[\\w./-]+(?:\\[\\d+])?: ";
  private static final String RFC_5424 = "1 " + TIME + "(?: \\S+){4} (?:- |(?:\\[[^\\]]*]){1,9} )?";
  private static final Pattern HEADER =
      Pattern.compile("(?:<\\d+>)?(?:" + RFC_3164 + "|" + RFC_5424 + ")(?:@cee: ?)?(?=\\{)");

  private Syslog() {}

  /** Any other line is returned as it is. */
  static String withoutHeader(String line) {
    if (line.startsWith("{")) {
      return line;
    }
    Matcher header = HEADER.matcher(line);
    return header.lookingAt() ? line.substring(header.end()) : line;
  }
}

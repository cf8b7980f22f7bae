package repmesh.node.seam;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;

/** Names one log for good, as KEY-NUMBER. A key alone does not, if it is given a second role. */
public record LogId(Key key, int number) {
  private static final Pattern FORM = Pattern.compile("([0-9a-fA-F]{64})-([0-9]{1,6})");

  public static LogId of(Reporter reporter) {
    return new LogId(reporter.key(), reporter.number());
  }

  /** Empty if the text has another form. */
  public static Optional<LogId> parse(String text) {
    return Optional.of(FORM.matcher(text))
        .filter(Matcher::matches)
        .map(parts -> new LogId(Key.parse(parts.group(1)), Integer.parseInt(parts.group(2))));
  }

  @Override
  public String toString() {
    return key + "-" + number;
  }
}

package repmesh.lab.sim;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A range of seeds, with both its ends. */
public record Seeds(long first, long last) {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,18})(?:\\.\\.([0-9]{1,18}))?");

  public Seeds {
    if (last < first) {
      throw new IllegalArgumentException("the last seed is below the first");
    }
  }

  public static Seeds parse(String text) {
    Matcher range = RANGE.matcher(text);
    if (!range.matches()) {
      throw new IllegalArgumentException("give one seed or a range, such as 7 or 1..100");
    }
    long first = Long.parseLong(range.group(1));
    return new Seeds(first, range.group(2) == null ? first : Long.parseLong(range.group(2)));
  }

  public long count() {
    return last - first + 1;
  }
}

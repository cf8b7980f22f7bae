package repmesh.sensor.read;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import repmesh.core.log.Category;

/** Finds the category of an alert in the words that the authors of rules use. */
final class Categories {
  private record Words(Category category, Pattern pattern) {
    Words(Category category, String alternatives) {
      this(category, Pattern.compile("\\b(?:" + alternatives + ")"));
    }
  }

  private static final Words BRUTEFORCE =
      new Words(
          Category.BRUTEFORCE,
          "brute|password guess|login fail|failed login|default user|suspicious user");
  private static final Words SCAN_FAMILY = new Words(Category.SCAN, "(et|etpro|gpl) scan");
  private static final Words RECONNAISSANCE = new Words(Category.SCAN, "information leak|recon");
  private static final List<Words> KINDS =
      List.of(
          BRUTEFORCE,
          new Words(Category.C2, "command and control|cnc|c2\\b|trojan|malware|botnet"),
          new Words(Category.DDOS, "denial of service|d?dos\\b|flood"),
          new Words(Category.SCAN, "(port)?scan"),
          new Words(Category.SPAM, "spam(?!haus)"),
          new Words(
              Category.EXPLOIT,
              "exploit|privilege gain|web application attack|vulnerable web|injection|shellcode"
                  + "|executable code|traversal|overflow|attack response|heartbeat attack|cve\\b"));
  private static final Pattern PUNCTUATION = Pattern.compile("[^a-z0-9]+");

  private Categories() {}

  /** A rule's class outranks its name, except that no class tells of guessing or of most scans. */
  static Category of(String ruleClass, String ruleName) {
    String inClass = words(ruleClass);
    String inName = words(ruleName);
    return first(List.of(BRUTEFORCE, SCAN_FAMILY), inName)
        .or(() -> first(KINDS, inClass))
        .or(() -> first(KINDS, inName))
        .or(() -> first(List.of(RECONNAISSANCE), inClass))
        .orElse(Category.OTHER);
  }

  private static Optional<Category> first(List<Words> kinds, String words) {
    return kinds.stream()
        .filter(kind -> kind.pattern().matcher(words).find())
        .map(Words::category)
        .findFirst();
  }

  private static String words(String text) {
    return PUNCTUATION.matcher(text.toLowerCase(Locale.ROOT)).replaceAll(" ");
  }
}

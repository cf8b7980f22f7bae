package repmesh.core.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a renewal says of its entry, at the end of its detail. It is otherwise a copy with a later
 * date.
 *
 * @param placeMillis the date of the entry, which is its place in the order of changes
 * @param rosterVersion the roster under which it was renewed
 * @param firstSigners the names of those who signed the entry. The last is {@code +} if not all fit
 */
record Renewal(long placeMillis, long rosterVersion, List<String> firstSigners) {
  private static final Pattern DETAIL =
      Pattern.compile("(?:.+ )?renews (\\d{1,17}) under (\\d{1,17}) by (\\S*)");
  private static final int LONGEST_NAMES = 140;

  /** Null if the change is no renewal. */
  static @Nullable Renewal of(PolicyChange change) {
    if (change.detail().isEmpty() || change.onCall()) {
      return null;
    }
    Matcher words = DETAIL.matcher(change.detail());
    if (!words.matches()) {
      return null;
    }
    long placeMillis = Long.parseLong(words.group(1));
    return change.replacesUpToMillis() < placeMillis && placeMillis < change.timeMillis()
        ? new Renewal(
            placeMillis, Long.parseLong(words.group(2)), List.of(words.group(3).split(",", -1)))
        : null;
  }

  String detailFor(PolicyChange entry) {
    var names = new ArrayList<>(firstSigners);
    while (String.join(",", names).length() > LONGEST_NAMES && names.size() > 1) {
      names.removeLast();
      names.set(names.size() - 1, "+");
    }
    String own =
        "renews " + placeMillis + " under " + rosterVersion + " by " + String.join(",", names);
    if (entry.detail().startsWith(PolicyChange.OF_ITS_LIST)) {
      return PolicyChange.OF_ITS_LIST + " " + own;
    }
    return entry.kind().equals(PolicyChange.OUTCOME) ? entry.outcomeWords() + " " + own : own;
  }
}

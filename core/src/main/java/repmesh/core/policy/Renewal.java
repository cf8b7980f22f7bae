package repmesh.core.policy;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.evidence.Stance;

/**
 * What a renewal says of its entry, in its detail. It is otherwise a copy with a later date, so a
 * node that cannot read this still enforces it.
 *
 * <p>An outcome's detail can take no further word. Its place follows from its end, and the roster's
 * version is in the digits of its second time that are below a millisecond.
 *
 * @param placeMillis the date of the entry, which is its place in the order of changes
 * @param rosterVersion the roster under which it was renewed
 * @param firstSigners the names of those who signed the entry. The last is {@code +} if not all fit
 */
record Renewal(long placeMillis, long rosterVersion, List<String> firstSigners) {
  private static final Pattern DETAIL =
      Pattern.compile("renews (\\d{1,17}) under (\\d{1,17}) by (\\S*)");
  private static final int NANOS_PER_MILLI = 1_000_000;
  private static final int LONGEST_NAMES = 200;

  /** Null if the change is no renewal. */
  static @Nullable Renewal of(PolicyChange change) {
    String detail = change.detail();
    if (change.kind().equals(PolicyChange.OUTCOME)) {
      long placeMillis = change.untilMillis() - LateOutcome.LIFE_MILLIS;
      if (placeMillis == change.timeMillis()) {
        return null;
      }
      Instant to = Instant.parse(detail.substring(detail.lastIndexOf(' ') + 1));
      long version = ChronoUnit.NANOS.between(to.truncatedTo(ChronoUnit.MILLIS), to);
      return version == 0 ? null : new Renewal(placeMillis, version, List.of());
    }
    if (detail.isEmpty() || change.onCall()) {
      return null;
    }
    Matcher words = DETAIL.matcher(detail);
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
    if (entry.kind().equals(PolicyChange.OUTCOME)) {
      LateOutcome outcome = entry.outcome();
      return String.join(
          " ",
          outcome.truth() == Stance.ATTACK ? "attack" : "benign",
          Instant.ofEpochMilli(outcome.fromMillis()).toString(),
          Instant.ofEpochMilli(outcome.toMillis())
              .plusNanos(Math.clamp(rosterVersion, 1, NANOS_PER_MILLI - 1))
              .toString());
    }
    var names = new ArrayList<>(firstSigners);
    while (String.join(",", names).length() > LONGEST_NAMES && names.size() > 1) {
      names.removeLast();
      names.set(names.size() - 1, "+");
    }
    return "renews " + placeMillis + " under " + rosterVersion + " by " + String.join(",", names);
  }
}

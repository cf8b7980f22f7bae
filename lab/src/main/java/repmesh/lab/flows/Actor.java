package repmesh.lab.flows;

import java.util.List;
import java.util.Locale;
import repmesh.core.log.entry.Prefix;

/** A prefix, the truth about it, and all that the sensors see of it, in order of time. */
record Actor(Prefix prefix, Role role, List<Visit> visits) {
  /** The truth. Its name in lower case is the tag under which results are reported. */
  enum Role {
    /** Raises the alarm at three sites, and leaves a trace worth 0.65 at the others. */
    QUIET,
    /** Makes 5 to 20 guesses at each site. */
    MIXED,
    /** Benign: browses, logs in and is refused a few times at many sites. */
    BENIGN,
    /** Benign, and accused by every liar. */
    SMEARED;

    boolean isAttacker() {
      return this == QUIET || this == MIXED;
    }

    String tag() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  int sitesTouched() {
    return (int) visits.stream().mapToInt(Visit::sensor).distinct().count();
  }
}

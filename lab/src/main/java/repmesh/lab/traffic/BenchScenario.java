package repmesh.lab.traffic;

import java.util.Locale;

/** What happens on top of the steady traffic. */
public enum BenchScenario {
  STEADY,
  /** A flood of new prefixes, each seen by too few sensors to be blocked. */
  BURST,
  /** A flood of new prefixes, each of which reaches the threshold. */
  ALL_CROSS,
  /** A burst, in the middle of which a whole site is killed and later started again. */
  CRASH_AT_PEAK,

  /** A flood of accusations of one prefix, by every seat. */
  HOT_PREFIX,
  /** A burst in which a site loses power. Later 30% are cut off, and then some disks are wiped. */
  OUTAGES,
  /** The same, after which every node is restarted at once. */
  OUTAGES_AND_RESTART;

  public boolean hasOutages() {
    return this == OUTAGES || this == OUTAGES_AND_RESTART;
  }

  /** As the command line spells it. */
  public String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

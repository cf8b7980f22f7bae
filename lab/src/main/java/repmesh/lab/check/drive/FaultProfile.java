package repmesh.lab.check.drive;

import java.util.Locale;

/** The faults of a run. */
public enum FaultProfile {
  /** Every kind, at random and overlapping. */
  MIXED,
  /**
   * 20% dead, 20% silent, and sites with 40% cut away, with the return of acknowledgements timed.
   */
  OUTAGES,
  /** A rolling restart, a restart of the whole mesh, and a wipe. */
  RESTARTS,
  /** A wipe just after a seal that only one other node has seen. */
  TAILS,
  /** Power lost everywhere just after an acknowledgement. */
  BLACKOUTS,
  NONE;

  /** As it is typed. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

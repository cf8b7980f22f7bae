package repmesh.core.trust;

import repmesh.core.log.Prefix;

/** The verdicts that a confirmation is held against. */
public interface Evidence {
  /** Receives verdicts. A reporter may come more than once, with different stamps. */
  interface Visitor {
    void verdict(int reporter, boolean attack, int confidence, long stampMillis);
  }

  /**
   * Visits the verdicts on a prefix that are still held, guests' too. A benign confirmation may
   * come as a clear verdict.
   */
  void forEachVerdict(Prefix prefix, Visitor visitor);
}

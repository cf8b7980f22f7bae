package repmesh.core.gossip;

import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;

/**
 * Guesses who has a log's older pages in its vault. Mostly that is a witness. A seat's place in the
 * line for a log is the same in any cell, so those close behind a witness are both its stand-ins
 * and the likely witnesses under an earlier roster.
 */
final class HolderChoice {
  static final int NOBODY = -1;

  private static final int DRAWS = 16;
  private static final int AUTHOR_ONE_IN = 8;
  private static final int PASSED_OVER_ONE_IN = 4;

  /** In a large mesh a few witnesses of any log are linked already. */
  private static final int FAILURES_BEFORE_A_DIAL = 4;

  private final Self self;

  /** Liars can claim pages that nobody has, and a handshake costs as much as 50 pages. */
  private final Every dial = new Every(100);

  HolderChoice(Self self) {
    this.self = self;
  }

  /** The witness in this node's own cell, who is near and has the fewest others to serve. */
  int first(int log) {
    int witness = self.directory().cells().firstInLine(self.cell(), log, self::isLinked);
    return witness >= 0 ? witness : after(NOBODY, log, 0);
  }

  /** Someone other than {@code last}, or {@link #NOBODY} if there is none to ask just now. */
  int after(int last, int log, int failures) {
    boolean mayDial = failures >= FAILURES_BEFORE_A_DIAL && self.random().nextBoolean();
    for (int i = 0; i < DRAWS; i++) {
      int drawn = draw(log);
      if (drawn >= 0
          && drawn != last
          && (self.isLinked(drawn)
              || (mayDial && !Reporter.isGuest(drawn) && dial.isDue(self.uptimeMillis())))) {
        return drawn;
      }
    }
    return NOBODY;
  }

  private int draw(int log) {
    if (self.random().nextInt(AUTHOR_ONE_IN) == 0) {
      return self.directory().get(log).retired() ? NOBODY : log;
    }
    Cells groups = self.directory().witnessGroups();
    return groups.firstInLine(
        self.random().nextInt(groups.count()),
        log,
        _ -> self.random().nextInt(PASSED_OVER_ONE_IN) != 0);
  }
}

package repmesh.lab.sim;

import java.util.Locale;
import repmesh.lab.sim.world.Machine;

/** What befalls the mesh between its first start and its last check. */
public enum Scenario {
  /** Ten or more faults drawn from the seed, with hostile peers. The others are scripted. */
  RANDOM,
  FIFTH_DEAD,
  FIFTH_SILENT,
  SITES_CUT_AWAY,
  LONG_CUT,
  ROLLING_RESTART,
  WHOLE_RESTART,
  LATE_WIPE;

  /** As it is typed. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  void play(Run run) {
    var script = new Script(run);
    switch (this) {
      case RANDOM -> new Faults(run).injectAll();
      case FIFTH_DEAD -> script.loseAFifth(Machine::kill, Machine::start);
      case FIFTH_SILENT -> script.loseAFifth(Machine::pause, Machine::resume);
      case SITES_CUT_AWAY -> script.cutAwaySites();
      case LONG_CUT -> script.cutForAMinute();
      case ROLLING_RESTART -> script.restartInTurn();
      case WHOLE_RESTART -> script.restartAll();
      case LATE_WIPE -> script.wipeAfterTheNewsIsGone();
    }
  }
}

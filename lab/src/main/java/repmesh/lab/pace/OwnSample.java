package repmesh.lab.pace;

import java.util.SplittableRandom;
import repmesh.core.decision.DecisionLane;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Roster;
import repmesh.core.wire.Message.AskChanges;

/**
 * Where one engine stands for every seat, it is its own sample too. So it learns that its peers
 * hold a block about as late as a real node does.
 */
public final class OwnSample {
  private static final int MEMBERS = 32;

  private final DecisionLane lane;

  public OwnSample(DecisionLane lane, Roster roster) {
    this.lane = lane;
    lane.restart(Sample.draw(roster, 0, MEMBERS, new SplittableRandom(0)));
  }

  public void read(long uptimeMillis, long nowMillis) {
    lane.ask(
        (seat, ask) ->
            lane.take(
                seat, lane.answer((AskChanges) ask, 0, 0, nowMillis), uptimeMillis, nowMillis),
        false,
        uptimeMillis,
        nowMillis);
  }
}

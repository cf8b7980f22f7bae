package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import repmesh.core.bytes.MalformedException;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.DecisionLane;
import repmesh.core.decision.Quorums;
import repmesh.core.log.News;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.trust.Trust;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Cursor;

/**
 * Peers' decisions, and snapshots and checkpoints of credibility. Outvoted, one changes nothing.
 */
final class SnapshotTarget implements Target {
  private static final long NOW = Cast.START_MILLIS;
  private static final Directory DIRECTORY = new Directory(Cast.SIGNED.roster());

  private record Learner(DecisionEngine decisions, Trust trust) {
    static Learner blank() {
      var decisions =
          new DecisionEngine(
              Rules.DEFAULT, DIRECTORY.roster(), 0, new SplittableRandom(1), (_, _, _) -> {});
      var trust = new Trust(DIRECTORY, decisions, new Salt(0));
      decisions.reweigh(trust.weights(), NOW);
      return new Learner(decisions, trust);
    }

    /** The sample's first member answers with the rows, and shows them as lone decisions too. */
    void read(byte[] rows, Roster roster) {
      DecisionLane lane = decisions.lane();
      lane.restart(Sample.draw(roster, 0, 3, new SplittableRandom(1)));
      int first = lane.members().seats().getInt(0);
      try {
        lane.ask(
            (peer, message) -> {
              if (peer == first && message instanceof AskChanges ask) {
                lane.take(peer, new Changes(ask.request(), Cursor.START, rows, 0, 0), 0, NOW);
              }
            },
            true,
            0,
            NOW);
        lane.hearLone(first, new AskChanges(0, Cursor.START, 1, rows), NOW);
      } catch (MalformedException _) {
        // A node counts it, and goes on.
      }
    }

    void goOn() {
      trust.tick(NOW + 1_000);
      decisions.reweigh(trust.weights(), NOW + 1_000);
      decisions.startTally(true, NOW + 1_000);
      decisions.setFresh(true, NOW + 1_000);
      decisions.tick(NOW + 2_000);
    }

    byte[] rows() {
      var ask = new AskChanges(0, Cursor.START, Integer.MAX_VALUE, new byte[0]);
      return decisions.lane().answer(ask, 0, 0, NOW + 2_000).rows();
    }
  }

  private final byte[] honestTrust = seeds().getFirst();

  @Override
  public void take(byte[] input) {
    var outvoted = Learner.blank();
    outvoted.trust.adopt(List.of(input, honestTrust, honestTrust), 1, NOW);
    outvoted.read(input, DIRECTORY.roster());
    outvoted.goOn();
    assertThat(outvoted.decisions.states().blocks(null, 1, NOW + 2_000).blocks()).isEmpty();
    assertThat(outvoted.trust.weights()).isEqualTo(Learner.blank().trust.weights());

    var believed = Learner.blank();
    believed.trust.adopt(List.of(input), 0, NOW);
    believed.read(input, withoutRoomForALiar());
    believed.goOn();
    Quorums.decode(believed.rows(), Integer.MAX_VALUE);
    Learner.blank().trust.restore(believed.trust.checkpoint());

    var restored = Learner.blank();
    try {
      restored.trust.restore(input);
    } catch (MalformedException _) {
      return;
    }
    restored.goOn();
  }

  @Override
  public List<byte[]> seeds() {
    var learner = Learner.blank();
    var news = new News(Cast.VERDICTS.stream().map(News.Item::of).toList(), List.of());
    learner.trust.adopt(List.of(), 0, NOW);
    learner.goOn();
    for (int seat = 0; seat < Cast.SEATS; seat++) {
      learner.decisions.count(seat, NOW, news, NOW + 2_000);
    }
    learner.decisions.tick(NOW + 3_000);
    return List.of(learner.trust.snapshot(), learner.trust.checkpoint(), learner.rows());
  }

  private static Roster withoutRoomForALiar() {
    Roster roster = DIRECTORY.roster();
    while (roster.liarsAtMost() > 0) {
      roster = roster.retire(roster.seats().getLast().name());
    }
    return roster;
  }
}

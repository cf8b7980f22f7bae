package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.gossip.Follower;
import repmesh.core.roster.Seats;
import repmesh.core.wire.Message.Echo;
import repmesh.core.wire.Message.Probe;

class ProbesTest {
  private static final long WRONG_MILLIS = 600_000;

  private final Follower node = new Follower(Seats.roster(1, 1, 1));
  private final Probes probes = new Probes(node.self);

  @Test
  void twoClocksThatAreWrongOneAfterTheOtherDoNotMoveTheTime() {
    answerForASecond(1, WRONG_MILLIS);
    for (int second = 0; second < 12; second++) {
      answerForASecond(2, WRONG_MILLIS);
      assertThat(node.self.clockErrorMillis()).isZero();
      answerForASecond(1, 0);
    }
  }

  @Test
  void clocksThatStepOnlySlewTheTimeOfARunningNode() {
    for (int second = 0; second < 60; second++) {
      answerForASecond(1 + second % 2, WRONG_MILLIS, 0);
    }

    assertThat(node.self.clockErrorMillis()).isBetween(-60L, -50L);
  }

  @Test
  void aMajorityThatKeepsSayingSoMovesTheTime() {
    for (int peer : List.of(1, 2, 1, 2)) {
      answerForASecond(peer, WRONG_MILLIS);
    }

    assertThat(node.self.clockErrorMillis()).isEqualTo(-WRONG_MILLIS);
  }

  /**
   * An outage has left this node 32 honest members, and it has drawn 34 liars, as one in 25 has.
   */
  @Test
  void liarsWhoAreMostOfTheClocksInReachDoNotMoveTheTime() {
    var large = new Follower(Seats.roster(3_000));
    var sampling = new Probes(large.self);
    for (int tick = 0; tick < 200; tick++) {
      large.uptimeMillis += 50;
      sampling.tick();
      for (int i = 0; i < large.sent.size(); i++) {
        int peer = large.addressees.get(i);
        int place = sampling.sampledSeats().indexOf(peer);
        if (place >= 0 && place < 66 && large.sent.get(i) instanceof Probe probe) {
          long wallMillis = large.wallMillis() + (place < 34 ? WRONG_MILLIS : 0);
          sampling.echo(peer, new Echo(probe.nonce(), wallMillis, wallMillis));
        }
      }
      large.sent.clear();
      large.addressees.clear();
      assertThat(large.self.clockErrorMillis()).isZero();
    }
  }

  /** Or whoever can cut a node off could wait for a draw that suits the liars. */
  @Test
  void aNodeThatIsCutOffProbesOtherSeatsButPollsTheSame() {
    var large = new Follower(Seats.roster(3_000));
    var sampling = new Probes(large.self);
    List<Integer> polled = sampling.sample().seats();
    for (int second = 0; second < 20; second++) {
      large.uptimeMillis += 1_000;
      sampling.tick();
    }
    assertThat(sampling.sampledSeats().equals(polled)).isFalse();
    assertThat(sampling.sample().seats().equals(polled)).isTrue();
  }

  /**
   * The node has links to 160 of the 300 others, but to only 50 of its sample's 128. Twenty more of
   * those answer and hang up, which keeps it from drawing again.
   */
  @Test
  void aNodeThatCountsAMajorityIsOnNoIslandHoweverUnluckyItsSample() {
    var large = new Follower(Seats.roster(301));
    var sampling = new Probes(large.self);
    sampling.tick();
    List<Integer> sample = sampling.sampledSeats();
    List<Integer> liars = sample.subList(0, 20);
    large.unlinked.addAll(sample.subList(0, 78));
    IntStream.rangeClosed(1, 300)
        .filter(seat -> !sample.contains(seat))
        .limit(62)
        .forEach(large.unlinked::add);

    for (int tick = 0; tick < 600; tick++) {
      large.uptimeMillis += 50;
      sampling.tick();
      for (int i = 0; i < large.sent.size(); i++) {
        int peer = large.addressees.get(i);
        if ((large.isUp(peer) || liars.contains(peer))
            && large.sent.get(i) instanceof Probe probe) {
          sampling.echo(peer, new Echo(probe.nonce(), large.wallMillis(), 0));
        }
      }
      large.sent.clear();
      large.addressees.clear();
      assertThat(large.uptimeMillis > 10_000 && sampling.isOnAnIsland()).isFalse();
    }
  }

  @Test
  void whileAMeshStartsOverHalfAMinuteOnlyTheSampleIsProbed() {
    var large = new Follower(Seats.roster(3_000));
    List<Integer> probed = probeFor(40_000, large, 0, seat -> 10L * seat);

    assertThat(Set.copyOf(probed).size()).isEqualTo(128);
  }

  @Test
  void aNodeThatStartsInAnOutageSoonProbesMoreSeats() {
    var large = new Follower(Seats.roster(3_000));
    List<Integer> probed = probeFor(6_000, large, 0, seat -> seat < 1_800 ? 0 : Long.MAX_VALUE);

    assertThat(Set.copyOf(probed).size()).isGreaterThan(128);
  }

  @Test
  void aSlowMeshIsProbedNoMoreThanAQuickOneAndStretchesTheTimeouts() {
    var quick = new Follower(Seats.roster(3_000));
    var slow = new Follower(Seats.roster(3_000));
    int usual = probeFor(120_000, quick, 100, _ -> 0).size();

    assertThat(probeFor(120_000, slow, 1_800, _ -> 0).size()).isLessThan(usual * 11 / 10);
    assertThat(quick.self.queueing().millis()).isZero();
    assertThat(slow.self.queueing().millis()).isEqualTo(1_500);
  }

  @Test
  void aSampleThatIsOnlySlowIsNotDrawnAgain() {
    var slow = new Follower(Seats.roster(3_000));
    slow.self.queueing().observe(10);
    IntStream.range(0, 5).forEach(_ -> slow.self.queueing().observe(4_000));
    var sampling = new Probes(slow.self);
    List<Integer> first = sampling.sampledSeats();
    for (int second = 0; second < 20; second++) {
      slow.uptimeMillis += 1_000;
      sampling.tick();
    }

    assertThat(sampling.sampledSeats().equals(first)).isTrue();
  }

  /** The sample cannot tell whether so many are a wide majority, so all seats are counted. */
  @Test
  void aSlowMeshWithAThirdAwayIsProbedFarLessThanAQuickOne() {
    var quick = new Follower(Seats.roster(320));
    var slow = new Follower(Seats.roster(320));
    IntToLongFunction startMillis = seat -> seat % 3 == 0 ? Long.MAX_VALUE : 0;
    long usual =
        probeFor(120_000, quick, 100, startMillis).stream().filter(it -> it % 3 > 0).count();

    assertThat(
            probeFor(120_000, slow, 2_300, startMillis).stream().filter(it -> it % 3 > 0).count())
        .isLessThan(usual * 6 / 10);
  }

  /** Returns whom each probe went to. A seat answers from the time at which it starts. */
  private static List<Integer> probeFor(
      long millis, Follower node, long tripMillis, IntToLongFunction startMillis) {
    record Answer(long dueMillis, int peer, long nonce) {}
    var probes = new Probes(node.self);
    node.sent.clear();
    node.addressees.clear();
    var underWay = new ArrayDeque<Answer>();
    for (int seen = 0; node.uptimeMillis < millis; node.uptimeMillis += 50) {
      probes.tick();
      for (; seen < node.sent.size(); seen++) {
        int peer = node.addressees.get(seen);
        if (node.uptimeMillis >= startMillis.applyAsLong(peer)
            && node.sent.get(seen) instanceof Probe probe) {
          underWay.add(new Answer(node.uptimeMillis + tripMillis, peer, probe.nonce()));
        }
      }
      while (!underWay.isEmpty() && underWay.element().dueMillis() <= node.uptimeMillis) {
        Answer next = underWay.remove();
        probes.echo(next.peer(), new Echo(next.nonce(), node.wallMillis(), 0));
      }
    }
    return node.addressees;
  }

  /** The peer answers every probe, and only its own count. */
  private void answerForASecond(int peer, long errorMillis) {
    answerForASecond(peer, errorMillis, errorMillis);
  }

  private void answerForASecond(int peer, long errorMillis, long keptErrorMillis) {
    for (int tick = 0; tick < 20; tick++) {
      node.uptimeMillis += 50;
      node.sent.clear();
      probes.tick();
      for (Probe probe : node.sent(Probe.class)) {
        probes.echo(
            peer,
            new Echo(
                probe.nonce(),
                node.wallMillis() + errorMillis,
                node.wallMillis() + keptErrorMillis));
      }
    }
  }
}

package repmesh.core.replication.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.replication.read.Reads.FINAL_MILLIS;
import static repmesh.core.replication.read.Reads.body;
import static repmesh.core.replication.read.Reads.entries;
import static repmesh.core.replication.read.Reads.isRepaired;
import static repmesh.core.replication.read.Reads.readAt;
import static repmesh.core.replication.read.Reads.synced;
import static repmesh.core.replication.read.Reads.verdicts;
import static repmesh.core.replication.read.Reads.wipe;
import static repmesh.core.replication.read.Reads.witnesses;
import static repmesh.core.replication.read.Reads.write;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.HostHealth;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Of 70 seats, the liars can be most of a log's witnesses, and some holders are no witnesses. */
class MostWitnessesLieTest {
  private final TestMesh mesh = TestMesh.ready(70, 1);
  private final List<Integer> witnesses = witnesses(mesh, 0);
  private final List<Integer> liars = witnesses.subList(0, witnesses.size() / 2 + 1);

  @Test
  void theyStopNoWriteWhileTheFewestSeatsRun() {
    Stream.concat(
            liars.stream(), IntStream.range(1, 70).boxed().filter(it -> !witnesses.contains(it)))
        .limit(70 - Quorums.wide(70))
        .forEach(seat -> mesh.node(seat).kill());
    mesh.run(Timing.PROMISE_MILLIS);

    write(mesh, 0, 1, 3);
    mesh.node(0).kill();

    assertThat(readAt(mesh, node -> node % 8 == 1, 0, 3, false)).containsOnly(entries(1, 3));
  }

  @Test
  void theyCanKeepAHeadFromTurningFinalButHideNoEntry() {
    mesh.filter(
        (_, to, frame) -> !liars.contains(to) || MessageType.of(frame) != MessageType.CHECKPOINT);
    write(mesh, 0, 1, 8);
    liars.forEach(liar -> mesh.node(liar).kill());
    mesh.node(0).kill();
    mesh.run(FINAL_MILLIS);
    int wiped = witnesses.getLast();
    wipe(mesh.node(wiped));
    mesh.await(30_000, () -> synced(mesh.node(wiped), 0).equals(verdicts(1, 8)));

    assertThat(mesh.node(wiped).core().finalHead(0).number()).isZero();
    assertThat(readAt(mesh, node -> node % 8 == 1, 0, 100, false)).containsOnly(entries(1, 8));
  }

  @Test
  void theirWordThatPagesAreArchivedExcusesNoneThatASilentHolderHas() {
    write(mesh, 0, 1, 3);
    mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(0).number() == 3);
    TestNode wiped = mesh.node(witnesses.getLast());
    List<TestNode> silent =
        mesh.nodes().stream()
            .filter(
                it -> !synced(it, 0).isEmpty() && !liars.contains(it.number()) && !it.equals(wiped))
            .toList();
    silent.forEach(TestNode::kill);
    mesh.filter((from, to, frame) -> {
      AskProof ask =
          liars.contains(to) && MessageType.of(frame) == MessageType.ASK_PROOF
              ? AskProof.read(body(frame))
              : null;
      if (ask == null || ask.log() != 0) {
        return true;
      }
      mesh.inject(to, from, new Proof(ask.id(), List.of(), List.of(), List.of(), 3, 0));
      return false;
    });
    wipe(wiped);
    mesh.run(20_000);
    assertThat(isRepaired(wiped)).isFalse();

    silent.getLast().start();
    mesh.await(40_000, () -> synced(wiped, 0).equals(verdicts(1, 3)));
  }

  @Test
  void theOtherHoldersAreNotRetiredWhileSoFewSayThatTheyFetch() {
    write(mesh, 0, 1, 3);
    mesh.awaitAll(FINAL_MILLIS, node -> node.core().finalHead(0).number() == 3);
    mesh.filter((_, to, frame) ->
        !liars.contains(to)
            || !List.of(MessageType.PROOF, MessageType.REFILL, MessageType.PULLED)
                .contains(MessageType.of(frame)));
    liars.forEach(seat -> wipe(mesh.node(seat)));
    mesh.nodes().forEach(node -> node.core().report(new HostHealth("test", true, 0, 0, 0, null)));
    mesh.run(6_000);
    Roster next = mesh.founders().roster();
    for (int holder : mesh.node(0).core().directory().holders().of(0)) {
      next = liars.contains(holder) ? next : next.retire("sensor-" + holder);
    }
    SignedRoster retiring = TestMesh.sign(next);

    assertThatThrownBy(() -> mesh.node(0).core().enrol(retiring, _ -> {}))
        .hasMessageContainingAll("log of sensor-0", "says repaired at");
  }

  @Test
  void whileAllAreSilentTheKeepersAreNotRetired() {
    write(mesh, 0, 1, 3);
    mesh.node(0).kill();
    witnesses.forEach(seat -> mesh.node(seat).kill());
    mesh.run(4_000);
    TestNode node = mesh.running().getFirst();
    Roster next = mesh.founders().roster();
    for (int holder : node.core().directory().holders().of(0)) {
      next = mesh.node(holder).isRunning() ? next.retire("sensor-" + holder) : next;
    }
    SignedRoster retiring = TestMesh.sign(next);

    assertThatThrownBy(() -> node.core().enrol(retiring, _ -> {}))
        .hasMessageContaining("only copies of the log of sensor-0");
  }
}

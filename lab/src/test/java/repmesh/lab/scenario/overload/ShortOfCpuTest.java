package repmesh.lab.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.blocks;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Rules;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;

/** A mesh of 40 whose nodes are charged for their messages. */
class ShortOfCpuTest {
  private static final Prefix ATTACKER = Prefix.v4(50 << 24, 24);
  private static final int SEATS = 40;

  /** A node can then handle about 300 messages a second. */
  private static final int MESSAGE_MICROS = 3_200;

  private final ScriptedMesh mesh = start();
  private final List<SimulatedMachine> all = mesh.seats(0, SEATS);

  @Test
  void itBlocksLiftsAndSettlesThoughNodesRestart() {
    all.forEach(it -> it.setMessageMicros(MESSAGE_MICROS));
    mesh.pass(15_000);
    vote(mesh.seats(0, 10), Kind.ATTACK);
    mesh.pass(10_000);
    assertThat(all).allMatch(it -> blocks(it, ATTACKER));

    mesh.seats(37, SEATS).forEach(ScriptedMesh::restart);
    vote(mesh.seats(10, 20), Kind.CLEAR);
    mesh.pass(10_000);
    assertThat(mesh.seats(0, 37)).noneMatch(it -> blocks(it, ATTACKER));

    mesh.pass(30_000);
    assertThat(all).allMatch(ScriptedMesh::isFresh).noneMatch(it -> blocks(it, ATTACKER));
    var readings = new ArrayList<Reading>();
    for (int log = 0; log < 8; log++) {
      int read = log;
      mesh.seat(20 + log).ask(node -> node.read(read, 1, 100, false, readings::add));
    }
    mesh.pass(15_000);
    assertThat(readings).hasSize(8).hasOnlyElementsOfType(Reading.Entries.class);
  }

  @Test
  void withAThirdOfTheCpuThatItNeedsItStillBlocksInTime() {
    all.forEach(it -> it.setMessageMicros(2 * MESSAGE_MICROS));
    mesh.pass(15_000);
    vote(mesh.seats(0, 10), Kind.ATTACK);
    mesh.pass(10_000);

    assertThat(all).allMatch(it -> blocks(it, ATTACKER));
  }

  @Test
  void aMeshThatStartsShortOfCpuIsFreshAndWritesWithinTwentySeconds() {
    all.forEach(it -> it.setMessageMicros(MESSAGE_MICROS));
    all.forEach(ScriptedMesh::restart);
    mesh.pass(20_000);

    assertThat(all).allMatch(ScriptedMesh::isFresh).allMatch(it -> it.core().status().writable());
  }

  @Test
  void oneWhoStoodInForAMomentDoesNotGoOnFetchingTheLog() {
    SimulatedMachine author = mesh.seat(0);
    List<SimulatedMachine> slow =
        mesh.witnessesOf(author).stream().filter(it -> !it.equals(author)).limit(4).toList();
    slow.forEach(SimulatedMachine::pause);
    mesh.pass(3_000);
    vote(List.of(author), Kind.ATTACK);
    slow.forEach(SimulatedMachine::resume);
    mesh.pass(30_000);
    long checksBefore = spotChecks(author);
    AtomicInteger byAuthor = Tampering.count(List.of(author), MessageType.ASK_PROOF);
    AtomicInteger byOthers = Tampering.count(mesh.seats(1, SEATS), MessageType.ASK_PROOF);
    mesh.pass(10_000);

    assertThat(byOthers).hasValue(0);
    // The author's spot checks are the same message.
    assertThat(byAuthor.longValue()).isEqualTo(spotChecks(author) - checksBefore);
  }

  private static long spotChecks(SimulatedMachine author) {
    return author.core().status().counts().getOrDefault("spot_checks", 0L);
  }

  /** Returns once all are acknowledged. */
  private void vote(List<SimulatedMachine> voters, Kind kind) {
    var done = new ArrayList<SimulatedMachine>();
    voters.forEach(it -> post(it, new Entry(kind, ATTACKER, Category.SCAN, 100), done));
    assertThat(mesh.await(() -> done.size() == voters.size(), 20_000)).isTrue();
  }

  private void post(SimulatedMachine voter, Entry entry, List<SimulatedMachine> done) {
    voter.ask(node ->
        node.post(
            List.of(entry),
            "key",
            outcome -> {
              if (outcome instanceof Outcome.Acknowledged) {
                done.add(voter);
              } else {
                mesh.after(700, () -> post(voter, entry, done));
              }
            }));
  }

  private static ScriptedMesh start() {
    Rules usual = Rules.DEFAULT;
    var mesh =
        ScriptedMesh.of(
            SEATS,
            10,
            new Rules(usual.threshold(), usual.lifeMillis(), usual.holdMillis()),
            ScriptedMesh.physics(10, 2, 2, 20),
            1);
    mesh.members().forEach(SimulatedMachine::start);
    mesh.pass(10_000);
    return mesh;
  }
}

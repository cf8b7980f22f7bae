package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.blocks;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Outcome;
import repmesh.core.custody.Reading;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.wire.Message;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.Trace;
import repmesh.lab.sim.world.World;
import repmesh.testing.KnownBug;

/** A mesh that works as one of 320 seats does, and whose nodes are charged for their messages. */
class ShortOfCpuTest {
  private static final Prefix ATTACKER = Prefix.v4(50 << 24, 24);
  private static final int SEATS = 40;

  /** Time for about two in three of the messages that a node handles in a mesh at ease. */
  private static final int MESSAGE_MICROS = 3_200;

  private final RunningMesh mesh = start();
  private final List<Machine> all = mesh.machines(0, SEATS);
  private int fetches;

  @Test
  void itBlocksLiftsAndSettlesThoughNodesRestart() {
    all.forEach(it -> it.setMessageMicros(MESSAGE_MICROS));
    mesh.runFor(15_000);
    vote(mesh.machines(0, 10), Kind.ATTACK);
    mesh.runFor(10_000);
    assertThat(all).allMatch(it -> blocks(it, ATTACKER));

    mesh.machines(37, SEATS).forEach(RunningMesh::restart);
    vote(mesh.machines(10, 20), Kind.CLEAR);
    mesh.runFor(10_000);
    assertThat(mesh.machines(0, 37)).noneMatch(it -> blocks(it, ATTACKER));

    mesh.runFor(30_000);
    assertThat(all).allMatch(RunningMesh::isFresh).noneMatch(it -> blocks(it, ATTACKER));
    var readings = new ArrayList<Reading>();
    for (int log = 0; log < 8; log++) {
      int read = log;
      mesh.machine(20 + log).call(node -> node.read(read, 1, 100, false, readings::add));
    }
    mesh.runFor(15_000);
    assertThat(readings).hasSize(8).hasOnlyElementsOfType(Reading.Entries.class);
  }

  @Test
  @KnownBug("B1")
  void withAThirdOfTheCpuThatItNeedsItStillBlocksInTime() {
    all.forEach(it -> it.setMessageMicros(2 * MESSAGE_MICROS));
    mesh.runFor(15_000);
    vote(mesh.machines(0, 10), Kind.ATTACK);
    mesh.runFor(10_000);

    assertThat(all).allMatch(it -> blocks(it, ATTACKER));
  }

  @Test
  @KnownBug("L8")
  void aMeshThatStartsShortOfCpuIsFreshAndWritesWithinTwentySeconds() {
    all.forEach(it -> it.setMessageMicros(MESSAGE_MICROS));
    all.forEach(RunningMesh::restart);
    mesh.runFor(20_000);

    assertThat(all).allMatch(RunningMesh::isFresh).allMatch(it -> it.node().status().writable());
  }

  @Test
  void oneWhoStoodInForAMomentDoesNotGoOnFetchingTheLog() {
    Machine author = mesh.machine(0);
    List<Machine> slow =
        mesh.world().witnessesOf(author).stream().filter(it -> it != author).limit(4).toList();
    slow.forEach(Machine::pause);
    mesh.runFor(3_000);
    vote(List.of(author), Kind.ATTACK);
    slow.forEach(Machine::resume);
    mesh.runFor(30_000);
    all.forEach(it ->
        it.tamper((_, sent) -> {
          fetches +=
              sent instanceof Message.Fetch fetch && fetch.reporter() == 0 && it != author ? 1 : 0;
          return sent;
        }));
    mesh.runFor(10_000);

    assertThat(fetches).isZero();
  }

  /** Returns once all are acknowledged. */
  private void vote(List<Machine> voters, Kind kind) {
    var done = new ArrayList<Machine>();
    voters.forEach(it -> post(it, new Entry(kind, ATTACKER, Category.SCAN, 100), done));
    assertThat(mesh.world().timeline().runUntil(() -> done.size() == voters.size(), 20_000))
        .isTrue();
  }

  private void post(Machine voter, Entry entry, List<Machine> done) {
    voter.call(node ->
        node.post(
            List.of(entry),
            "key",
            outcome -> {
              if (outcome instanceof Outcome.Acknowledged) {
                done.add(voter);
              } else {
                mesh.world().timeline().after(700, () -> post(voter, entry, done));
              }
            }));
  }

  private static RunningMesh start() {
    Rules usual = Rules.DEFAULT;
    var world =
        new World(
            IntStream.range(0, SEATS).map(seat -> seat % 10).boxed().toList(),
            new Rules(
                usual.threshold(),
                usual.lifeMillis(),
                usual.holdMillis(),
                Profile.scaledDown(24, 3, 8)),
            new Physics(10, 2, 2, 20, false),
            new SplittableRandom(1),
            Trace.NONE);
    world.members().forEach(Machine::start);
    world.timeline().runFor(10_000);
    return new RunningMesh(world);
  }
}

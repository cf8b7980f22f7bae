package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.accuse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Reading;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.wire.Message;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.Trace;
import repmesh.lab.sim.world.World;

/** The simulator charges nothing for work, so slow links stand for the queues of busy nodes. */
class SlowCustodyTest {
  private static final Prefix ATTACKER = Prefix.v4(50 << 24, 24);

  private final RunningMesh mesh = RunningMesh.of(11);
  private final List<Machine> all = mesh.machines(0, 11);
  private int inventoriesAsked;

  /** Each such witness would have a stand-in for ten minutes, which fetches the whole log. */
  @Test
  void aWitnessIsNotTakenToHaveLostAPageBecauseItIsBusy() {
    slowDown(700);
    all.forEach(it -> it.tamper((_, sent) -> sent instanceof Message.Fetched ? null : sent));
    mesh.runFor(60_000);

    assertThat(failedSpotChecks()).isZero();
  }

  @Test
  void butItIsIfItKeepsSilentInAMeshAtEase() {
    all.forEach(it -> it.tamper((_, sent) -> sent instanceof Message.Fetched ? null : sent));
    mesh.runFor(60_000);

    assertThat(failedSpotChecks()).isPositive();
  }

  /** With four seats down, each draft waits for one of the two. */
  @Test
  void witnessesCannotEscapeTheSpotChecksByHoldingUpDrafts() {
    mesh.machines(7, 11).forEach(Machine::kill);
    var delayed = new HashSet<List<Object>>();
    for (Machine liar : mesh.machines(5, 7)) {
      liar.tamper((to, sent) -> {
        if (sent instanceof Message.Held && delayed.add(List.of(liar, to, sent))) {
          mesh.world().timeline().after(400, () -> liar.send(to, sent));
          return null;
        }
        return sent instanceof Message.Fetched ? null : sent;
      });
    }
    mesh.runFor(100_000);

    assertThat(failedSpotChecks(mesh.machines(0, 5))).isPositive();
  }

  @Test
  void aLogCanBeReadThroughAnotherNode() {
    accuse(mesh.machines(1, 2), ATTACKER);
    slowDown(700);
    var readings = new ArrayList<Reading>();
    mesh.machine(0).call(node -> node.read(1, 1, 1, false, readings::add));
    mesh.runFor(20_000);

    assertThat(readings).singleElement().isInstanceOf(Reading.Entries.class);
  }

  @Test
  void aReadThatBusyHoldersDropIsNotPutToEverySeat() {
    Rules usual = Rules.DEFAULT;
    var world =
        new World(
            IntStream.range(0, 24).map(seat -> seat % 4).boxed().toList(),
            new Rules(
                usual.threshold(),
                usual.lifeMillis(),
                usual.holdMillis(),
                Profile.scaledDown(9, 2, 12)),
            new Physics(60, 5, 5, 50, false),
            new SplittableRandom(1),
            Trace.NONE);
    world.members().forEach(Machine::start);
    world.timeline().runFor(6_000);
    world.network().setSlower(700);
    world.timeline().runFor(10_000);
    var asked = new ArrayList<Machine>();
    world
        .machine(0)
        .tamper((to, sent) -> {
          boolean reads = sent instanceof Message.Fetch fetch && fetch.bySeq();
          return reads && asked.add(to) ? null : sent;
        });
    world.machine(0).call(node -> node.read(1, 1, 1, false, _ -> {}));
    world.timeline().runFor(2_000);
    List<Machine> first = List.copyOf(asked);
    world.timeline().runFor(15_000);

    assertThat(first).hasSizeLessThan(23);
    assertThat(asked).hasSizeGreaterThan(first.size()).isSubsetOf(first);
  }

  @Test
  void slowLogsAndSlowAnswersCauseNoMoreInventories() {
    all.forEach(it ->
        it.tamper((_, sent) -> {
          inventoriesAsked += sent instanceof Message.AskInventory ? 1 : 0;
          return sent;
        }));
    int usual = inventoriesInAMinute();
    slowDown(1_200);

    assertThat(inventoriesInAMinute()).isLessThan(usual * 12 / 10);
    assertThat(all).allMatch(it -> it.node().status().repair().shortOfCopies().isEmpty());
  }

  private void slowDown(int millis) {
    mesh.world().network().setSlower(millis);
    mesh.runFor(20_000);
  }

  private int inventoriesInAMinute() {
    inventoriesAsked = 0;
    mesh.runFor(60_000);
    return inventoriesAsked;
  }

  private long failedSpotChecks() {
    return failedSpotChecks(all);
  }

  private static long failedSpotChecks(List<Machine> authors) {
    return authors.stream()
        .mapToLong(it -> it.node().status().counts().getOrDefault("spot_checks_failed", 0L))
        .sum();
  }
}

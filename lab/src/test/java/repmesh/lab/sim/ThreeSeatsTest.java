package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.CustodyTest.post;
import static repmesh.lab.sim.CustodyTest.started;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Outcome;
import repmesh.core.custody.Reading;
import repmesh.core.sync.Condition;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;
import repmesh.lab.sim.world.World;

/** Only in a mesh of 3 is a majority fewer copies than an acknowledgement takes. */
class ThreeSeatsTest {
  private final World world = started(3);
  private final Machine author = world.machine(0);
  private final Machine third = world.machine(2);

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 700, 1_100, 60_000, 600_000})
  void anAcknowledgementAfterACutCoversThePagesThatWereSealedDuringIt(int moreMillis) {
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(1, 1));
    Runnable heal = world.network().cut(List.of(third), Way.BOTH);
    assertThat(post(world, author)).isInstanceOf(Outcome.NotDurable.class);
    world.timeline().runFor(5_000 + moreMillis);
    heal.run();
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(3, 3));

    for (Machine lost : List.of(author, world.machine(1))) {
      lost.losePower();
      lost.disk().damage(1);
      lost.start();
    }
    world.timeline().runFor(15_000);

    assertThat(post(world, author, "key")).isEqualTo(new Outcome.Acknowledged(4, 4));
    var readings = new ArrayList<Reading>();
    third.call(node -> node.read(author.number(), 1, 10, false, readings::add));
    world.timeline().runUntil(() -> !readings.isEmpty(), 30_000);
    assertThat(readings.getFirst())
        .isInstanceOfSatisfying(Reading.Entries.class, it -> assertThat(it.entries()).hasSize(4));
  }

  @Test
  void twoOfThreeSealNothingAndKeepTheirBlocks() {
    assertThat(post(world, author)).isEqualTo(new Outcome.Acknowledged(1, 1));
    assertThat(post(world, world.machine(1))).isEqualTo(new Outcome.Acknowledged(1, 1));
    third.kill();
    world.timeline().runFor(1_000);
    long seals = author.seals();
    world.timeline().runFor(60_000);

    assertThat(author.seals()).isEqualTo(seals);
    assertThat(author.node().blocks()).hasSize(1);
    assertThat(author.node().condition()).isEqualTo(Condition.FRESH);
  }
}

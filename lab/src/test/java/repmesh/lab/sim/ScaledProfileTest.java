package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Roster;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.Trace;
import repmesh.lab.sim.world.Watcher;

/** A scaled mesh must take the paths of a large one, or its seeds pass for nothing. */
class ScaledProfileTest {
  @Test
  void aSampleLeavesSeatsOutAndOutvotesTheLiarsHoweverFarTheMeshMayGrow() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      Run run =
          Run.of(Plan.draw(random, OptionalInt.empty(), Scenario.RANDOM, true), random, Trace.NONE);
      int seats = run.world().seats().size();
      int room = new Assumptions(run.world()).roomForSeats();

      assertThat(room).isGreaterThanOrEqualTo(5);
      assertThat(run.world().rules().profile().sampleSize())
          .isLessThan(seats - 1)
          .isGreaterThan(2 * Roster.liarsAmong(seats + room));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAScaledMeshHasLargeCellsAndLeavesVerdictsUntold(boolean scaled) {
    List<Integer> sites = IntStream.range(0, 20).mapToObj(seat -> seat % 4).toList();
    Rules rules = Rules.DEFAULT.with(scaled ? Profile.scaledDown(9, 2, 1) : Profile.STANDARD);
    Run run = Run.of(new Plan(sites, rules, Physics.TYPICAL), new SplittableRandom(1), Trace.NONE);
    var untold = new ArrayList<Page>();
    run.world()
        .watch(
            new Watcher() {
              @Override
              public void stored(Machine holder, int reporter, long number, byte[] bytes) {
                Page page = ByteReader.decode(bytes, Page::read);
                if (ByteReader.decode(page.news(), News::read).size()
                    < page.header().entryCount()) {
                  untold.add(page);
                }
              }
            });
    run.start();
    var prefix = run.stories().attack(run.world().seats());
    run.world().timeline().runFor(8_000);
    run.clients()
        .post(
            run.world().machine(0),
            List.of(new Entry(Kind.ATTACK, prefix, Category.SCAN, Entry.CERTAIN)));
    run.world().timeline().runFor(3_000);

    Cells cells = run.world().machine(0).node().directory().cells();
    int largest =
        IntStream.range(0, cells.count()).map(it -> cells.members(it).size()).max().orElseThrow();
    assertThat(largest >= 9).isEqualTo(scaled);
    assertThat(!untold.isEmpty()).isEqualTo(scaled);
  }

  @ParameterizedTest
  @EnumSource(names = {"FIFTH_SILENT", "SITES_CUT_AWAY", "LONG_CUT", "WHOLE_RESTART"})
  void aScaledMeshRecoversInTime(Scenario scenario) {
    var simulation =
        new Simulation(
            scenario, OptionalInt.of(20), ProfileChoice.SCALED, Trace.NONE, Watchdog.USUAL);

    assertThat(simulation.run(1).failure()).isNull();
  }
}

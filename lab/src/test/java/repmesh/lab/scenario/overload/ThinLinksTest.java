package repmesh.lab.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.SAID;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.sim.world.SimulatedMachine;

/** Links that carry many times what a calm mesh needs, and far less than it could send. */
class ThinLinksTest {
  private static final int SEATS = 7;
  private static final int REQUEST = 2_500;
  private static final long BYTES_PER_SECOND = 250_000;

  /** With three, the others' links are wide, but they are too few to certify. */
  @ParameterizedTest
  @ValueSource(ints = {SEATS, 3})
  void aBurstOfBlocksDoesNotJamTheMesh(int thin) {
    ScriptedMesh mesh = ScriptedMesh.started(SEATS);
    mesh.seats(0, thin).forEach(it -> it.setBytesPerSecond(BYTES_PER_SECOND));
    int requests = 12;
    var outcomes = new ArrayList<List<Outcome>>();
    for (int request = 0; request < requests; request++) {
      outcomes.add(
          ScriptedMesh.post(
              mesh.seats(2 * (request % 3), 2 * (request % 3) + 2), verdicts(request, 100)));
      mesh.pass(400);
    }
    mesh.pass(20_000);

    assertThat(mesh.members())
        .allMatch(ScriptedMesh::isFresh)
        .allMatch(it -> it.core().blocks().size() == admitted(outcomes) * REQUEST);
    assertThat(admitted(outcomes)).as("set-up").isGreaterThan(requests / 2);
    assertThat(mesh.post(mesh.seat(0), SAID, null)).isInstanceOf(Outcome.Acknowledged.class);
  }

  @Test
  void aWipedNodeWritesWhileItRepairsAndGetsFewPagesTwice() {
    var mesh = ScriptedMesh.started(SEATS, new Rules(Rules.DEFAULT.threshold(), 24_000, 15_000));
    for (int request = 0; request < 20; request++) {
      ScriptedMesh.post(mesh.members(), verdicts(request, 1));
      mesh.pass(1_000);
    }
    mesh.pass(mesh.world().rules().memoryMillis() + 30_000);
    SimulatedMachine wiped = mesh.seat(0);
    long bytes = mesh.members().stream().mapToLong(it -> bytesOfLog(wiped, it)).sum();
    wiped.setBytesPerSecond(BYTES_PER_SECOND);
    ScriptedMesh.wipe(wiped);
    // A log's last pages may wait for the next review.
    long endMillis = mesh.meshMillis() + 2 * 1_000 * bytes / BYTES_PER_SECOND + 5_000;

    mesh.pass(4_000);
    assertThat(wiped.core().status().repair().repaired()).as("set-up").isFalse();
    assertThat(mesh.post(wiped, SAID, null)).isInstanceOf(Outcome.Acknowledged.class);
    mesh.pass(endMillis - mesh.meshMillis());
    assertThat(wiped.core().status().repair().repaired()).isTrue();
    assertThat(wiped).matches(ScriptedMesh::isFresh);
  }

  /** Its load takes a third of its link, so it never catches up if each page goes three times. */
  @Test
  void anAuthorStoresItsBacklogWhileItsLoadGoesOn() {
    ScriptedMesh mesh = ScriptedMesh.started(SEATS);
    List<SimulatedMachine> author = mesh.seats(0, 1);
    author.getFirst().setBytesPerSecond(BYTES_PER_SECOND);
    mesh.after(30_000, mesh.cut(author));
    var random = new SplittableRandom(1);
    List<Outcome> last = List.of();
    for (int second = 0; second < 90; second++) {
      List<Entry> entries =
          Stream.generate(() ->
                  new Prefix(
                      true, (0x2a0fL << 48) | random.nextLong(1L << 32), random.nextLong(), 128))
              .map(prefix -> new Entry(Kind.ATTACK, prefix, Category.SCAN, 1))
              .limit(700)
              .toList();
      last = ScriptedMesh.post(author, entries);
      mesh.pass(1_000);
    }
    mesh.pass(4_000);

    assertThat(last).singleElement().isInstanceOf(Outcome.Acknowledged.class);
    assertThat(mesh.members()).allMatch(ScriptedMesh::isFresh);
  }

  /** How many requests neither accuser has refused. */
  private static long admitted(List<List<Outcome>> outcomes) {
    return outcomes.stream()
        .filter(both -> both.stream().noneMatch(Outcome.Overloaded.class::isInstance))
        .count();
  }

  private static long bytesOfLog(SimulatedMachine holder, SimulatedMachine author) {
    return ScriptedMesh.pagesAt(holder, author).stream().mapToLong(it -> it.content().length).sum();
  }

  private static List<Entry> verdicts(int request, int confidence) {
    return IntStream.range(request * REQUEST, (request + 1) * REQUEST)
        .mapToObj(i -> Prefix.v4((30 << 24) + (i << 8), 24))
        .map(prefix -> new Entry(Kind.ATTACK, prefix, Category.SCAN, confidence))
        .toList();
  }
}

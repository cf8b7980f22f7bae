package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.awaitWritable;
import static repmesh.core.replication.Writes.holders;
import static repmesh.core.replication.Writes.is;
import static repmesh.core.replication.Writes.isNeededToWrite;
import static repmesh.core.replication.Writes.numbers;
import static repmesh.core.replication.Writes.post;
import static repmesh.core.replication.Writes.verdict;
import static repmesh.core.replication.Writes.write;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** Meshes in which liars can be more than a log's witnesses. */
class KeepersTest {
  /** Whoever has seen which seats hold a page can capture those. */
  @Test
  void noPageIsStoredOnFewerSeatsThanCanBeCaptured() {
    TestMesh mesh = writable(181);
    int f = mesh.founders().roster().liarsAtMost();
    Set<Integer> stored = new TreeSet<>(List.of(0));
    storeOnlyAt(mesh, seat -> stored.contains(seat) || (stored.size() < f + 2 && stored.add(seat)));
    assertThat(post(mesh, 0, "key-1", verdict(1))).isInstanceOf(Outcome.NotDurable.class);

    storeOnlyAt(mesh, _ -> true);
    write(mesh, 0, 1);

    assertThat(holders(mesh, 0, 1)).hasSizeGreaterThanOrEqualTo(f + 3);
  }

  /** Each time that the author turns to other seats, just enough of those turn out to be liars. */
  @Test
  void liarsThatMarkAndNeverStoreHoldUpNoPageForThreeSeconds() {
    TestMesh mesh = writable(101);
    int f = mesh.founders().roster().liarsAtMost();
    Set<Integer> honest = new TreeSet<>(List.of(0));
    Set<Integer> liars = new TreeSet<>();
    storeOnlyAt(
        mesh,
        seat -> {
          if (!honest.contains(seat) && !liars.contains(seat)) {
            (honest.size() < f + 2 || liars.size() == f ? honest : liars).add(seat);
          }
          return honest.contains(seat);
        });

    List<Outcome> outcome = mesh.node(0).post(null, verdict(1));
    mesh.run(3_000);

    assertThat(liars).hasSize(f);
    assertThat(outcome).containsExactly(numbers(1, 1));
  }

  @Test
  void standInsGetPagesAtOnceWhileHoldersAreSilentAndNoneOnceTheyAreBack() {
    TestMesh mesh = writable(101);
    write(mesh, 0, 1);
    mesh.run(2_000);
    write(mesh, 0, 2);
    mesh.run(1_000);
    List<Integer> usual =
        mesh.node(0).core().directory().holders().of(0).intStream().sorted().boxed().toList();
    storeOnlyAt(
        mesh,
        seat ->
            !usual.contains(seat) || Finality.holdsWhole(mesh.node(0).core().directory(), seat, 0));
    write(mesh, 0, 3);
    Long resent = mesh.node(0).core().status().counts().get("pages_resent");

    write(mesh, 0, 4);
    assertThat(mesh.node(0).core().status().counts()).containsEntry("pages_resent", resent);

    storeOnlyAt(mesh, _ -> true);
    for (int seq = 5; seq <= 7; seq++) {
      write(mesh, 0, seq);
      mesh.run(1_000);
    }
    assertThat(holders(mesh, 0, 7)).isEqualTo(usual).hasSize(25);
  }

  private static TestMesh writable(int seats) {
    var mesh = new TestMesh(seats, 1, Rules.DEFAULT);
    storeOnlyAt(mesh, _ -> true);
    awaitWritable(mesh, 0);
    return mesh;
  }

  private static void storeOnlyAt(TestMesh mesh, IntPredicate seats) {
    mesh.filter(
        (_, to, frame) -> is(MessageType.STORE, frame) ? seats.test(to) : isNeededToWrite(frame));
  }
}

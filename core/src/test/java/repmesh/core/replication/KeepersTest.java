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

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Holders;
import repmesh.core.roster.Rules;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** Meshes in which liars can be more than a log's witnesses. */
class KeepersTest {
  private static final Holders AMONG_3000 = new Directory(LoneAuthor.ROSTER.roster()).holders();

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

  /**
   * Only W seats answer, and they are the last of the log's order, or drawn at random. The first f
   * of them may also be liars, which mark and never store.
   */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 599", "false, 599"})
  void threeFifthsOfThreeThousandSeatsStoreAPageInAFewRounds(boolean areLast, int liars) {
    for (int author = 0; author < 20; author++) {
      var order = new IntArrayList(AMONG_3000.order(author));
      var others = new ArrayList<>(order.subList(1, order.size()));
      if (!areLast) {
        Collections.shuffle(others, new SplittableRandom(author));
      }
      IntSet marking = new IntOpenHashSet(others.subList(1_200, others.size()));
      IntSet storing =
          IntOpenHashSet.toSet(order.intStream().filter(marking::contains).skip(liars));
      var node = new LoneAuthor(author, marking::contains, storing::contains);

      assertThat(node.storesWithin(3_000)).isTrue();
      assertThat(node.timeouts()).isLessThan(4);
    }
  }

  @Test
  void allLiarsAndOneHonestSeatOfThreeThousandNeverStoreAPage() {
    IntSet storing = new IntOpenHashSet(AMONG_3000.order(0).subList(1, 601));
    var node = new LoneAuthor(0, _ -> true, storing::contains);

    assertThat(node.storesWithin(60_000)).isFalse();
    assertThat(node.timeouts()).isGreaterThanOrEqualTo(30);
  }

  private static TestMesh writable(int seats) {
    var mesh = new TestMesh(seats, 1, Rules.DEFAULT);
    storeOnlyAt(mesh, _ -> true);
    awaitWritable(mesh, 0);
    return mesh;
  }

  /** The others give their marks alone. */
  private static void storeOnlyAt(TestMesh mesh, IntPredicate seats) {
    Writes.filterEndToEnd(
        mesh,
        (from, to, frame) -> {
          if (!is(MessageType.RECEIPT, frame)) {
            return isNeededToWrite(frame);
          }
          Receipt receipt = Writes.receiptIn(frame);
          boolean passes = !receipt.synced().hasCopy() || seats.test(from);
          if (!passes && receipt.synced().hasMark()) {
            mesh.inject(from, to, new Receipt(receipt.page(), Receipt.Synced.MARK, receipt.term()));
          }
          return passes;
        });
  }
}

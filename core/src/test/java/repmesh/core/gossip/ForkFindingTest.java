package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;

/** Seat 0 signs two lines, and seat 1 hands them out. */
@SuppressWarnings("UnnecessaryLambda")
class ForkFindingTest {
  private static final IntPredicate HONEST = seat -> seat >= 9;

  private final GossipMesh mesh = GossipMesh.running(48, 1);
  private final PageSigner line = mesh.node(0).signer.fork();
  private final PageSigner rival = line.fork();
  private final long nowMillis = mesh.nowMillis();

  ForkFindingTest() {
    mesh.withhold(HONEST.negate());
  }

  @Test
  void twoPagesOfOneNumberProveAFork() {
    showApart(line.next(nowMillis, 1), rival.next(nowMillis, 2));
  }

  @Test
  void soDoesAPageThatNamesAnotherParent() {
    rival.next(nowMillis, 2);
    showApart(line.next(nowMillis, 1), rival.next(nowMillis + 100, 2));
  }

  @Test
  void soDoPagesFarApartThatSpendTheSameTime() {
    IntStream.range(0, 9).forEach(_ -> rival.next(mesh.horizonMillis - 1, 2));
    showApart(line.next(nowMillis - 5_000, 1), rival.next(nowMillis, 2));
  }

  @Test
  void soDoPagesFarApartThatSpendTheSameAllowance() {
    List<Entry> many = Collections.nCopies(1_000, PageSigner.accusation(1));
    Page first = line.next(nowMillis, many);
    line.next(nowMillis, 1);
    showApart(first, line.nextOverdrawn(nowMillis, many));
  }

  @Test
  void noTwoPagesOfOneLineProveAnything() {
    var pages = new ArrayList<Page>();
    for (long stampMillis = nowMillis;
        pages.size() < 30;
        stampMillis += mesh.random.nextInt(3) * 20L) {
      pages.add(
          line.next(
              stampMillis,
              Collections.nCopies(1 + mesh.random.nextInt(300), PageSigner.accusation(1))));
    }
    for (Page one : pages) {
      for (Page other : pages) {
        assertThat(pages)
            .noneMatch(any ->
                new ForkProof(one.signed(), other.signed(), other.header(), any.header())
                        .conflicts()
                    || new ForkProof(one.signed(), other.signed(), any.header(), one.header())
                        .conflicts());
      }
    }
  }

  @Test
  void aForkersPagesAreNoLongerHeardButItsHeartbeatsAre() {
    showApart(line.next(nowMillis, 1), rival.next(nowMillis, 2));

    Page late = line.next(mesh.nowMillis(), 1);
    mesh.slip(1, 20, late);
    mesh.run(3_000);
    assertThat(mesh.node(20).hasHeard(List.of(late))).isFalse();
    assertThat(mesh.node(20).gossip().heardUntilMillis(0)).isGreaterThan(late.stampMillis());
  }

  private void showApart(Page one, Page other) {
    mesh.slip(1, 20, one);
    mesh.slip(1, 21, other);
    mesh.await(
        Timing.SPREAD_MILLIS,
        () ->
            mesh.running(HONEST).stream()
                .allMatch(node -> node.membership().forkers().equals(List.of(0))));
  }
}

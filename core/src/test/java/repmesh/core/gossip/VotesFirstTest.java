package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.wire.MessageType;

class VotesFirstTest {
  private static final int SEATS = 50;

  private final GossipMesh mesh = GossipMesh.running(SEATS, 1);
  private final GossipNode late = mesh.node(0);
  private final int relay = late.gossip().nextHops(1, 1).getInt(0);
  private final int author = SEATS - 1 == relay ? SEATS - 2 : SEATS - 1;

  @Test
  void aNodeThatIsOvertakenHearsNewHeartbeatsAndVouchesForNoPageThatWaits() {
    late.isStarved = true;
    late.bytesIn.clear();
    var pages = new ArrayList<Page>();
    for (int i = 0; i < 16; i++) {
      late.gossip().certified(mesh.nowMillis());
      pages.addAll(mesh.write(500, seat -> seat != 0, 1));
    }

    long recentMillis = mesh.nowMillis() - 3_000;
    assertThat(IntStream.range(0, SEATS))
        .allMatch(seat -> late.gossip().newestMillis(seat) > recentMillis);
    List<Page> waiting = pages.stream().filter(it -> !late.hasHeard(List.of(it))).toList();
    assertThat(waiting)
        .anyMatch(page -> page.stampMillis() < recentMillis)
        .allMatch(page -> late.gossip().heardUntilMillis(page.reporter()) < page.stampMillis());
    assertThat(late.gossip().sweptMillis())
        .isLessThan(waiting.stream().mapToLong(Page::stampMillis).min().orElseThrow());

    late.isStarved = false;
    mesh.awaitHeard(1_000, seat -> seat == 0, pages);
    assertThat(late.bytesIn).doesNotContainKey(MessageType.REFILL);
    assertThat(late.count("pages_pulled")).isLessThan(pages.size() / 20);
  }

  @Test
  void whileNothingIsCertifiedItPutsNoPageOff() {
    late.isStarved = true;

    List<Page> pages = mesh.write(8_000, seat -> seat != 0, 1);

    assertThat(pages)
        .filteredOn(page -> page.stampMillis() < mesh.nowMillis() - Timing.SPREAD_MILLIS)
        .matches(old -> late.hasHeard(List.copyOf(old)));
  }

  @Test
  void aRelayThatBringsTooMuchHasItsOldestPagesReadAtOnce() {
    late.isStarved = true;
    late.gossip().certified(Long.MAX_VALUE);
    var entries = Collections.nCopies(300, PageSigner.accusation(0));
    var pages = new ArrayList<Page>();
    for (int round = 0; round < 20; round++) {
      for (GossipNode node : mesh.running(seat -> seat != 0 && seat != relay)) {
        pages.add(node.signer.next(mesh.nowMillis() + 100L * round, entries));
      }
    }

    pages.forEach(page -> late.readNow(relay, List.of(page)));

    assertThat(late.hasHeard(pages.subList(0, 100))).isTrue();
    assertThat(late.hasHeard(List.of(pages.getLast()))).isFalse();
  }

  @Test
  void aForgeryThatWasPutOffCostsItsRelay() {
    late.isStarved = true;
    late.gossip().certified(mesh.nowMillis());
    SignedHead real = mesh.node(author).signer.next(mesh.nowMillis(), 1).signed();
    var forged =
        new SignedHead(
            author,
            mesh.nowMillis() + 1_500,
            real.head(),
            Sections.NONE.hash(),
            real.runKey(),
            real.signature());

    mesh.inject(relay, 0, List.of(new Item(forged, null, Sections.NONE)));
    mesh.run(500);

    assertThat(late.count("forgeries")).isOne();
    assertThat(late.gossip().newestMillis(author)).isLessThan(forged.stampMillis());
  }
}

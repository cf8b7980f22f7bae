package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Page;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Signer;

/** Node 0 has heard the last of ten final pages, and node 1 brings it the others. */
class ChainedRefillTest {
  private final GossipMesh mesh = GossipMesh.running(4, 1);
  private final GossipNode node = mesh.node(0);
  private final PageSigner author = mesh.node(3).signer;
  private final PageSigner thief = author.fork();
  private final List<Page> pages =
      IntStream.range(0, 10)
          .mapToObj(i -> author.next(mesh.nowMillis() - 1_000 + 50L * i, i))
          .toList();

  @BeforeEach
  void hearTheLast() {
    mesh.node(3).kill();
    node.takesAllAsSettled = true;
    mesh.slip(1, 0, pages.getLast());
    mesh.run(100);
  }

  @Test
  void theyAreProvedByTheChainAndCanBeServed() {
    refill(pages.subList(0, 9).reversed());

    assertThat(node.hasHeard(pages)).isTrue();
    assertThat(node.count("pages_chained")).isEqualTo(9);
    assertThat(node.gossip().heardPage(3, 4)).isNotNull();
  }

  @Test
  void aSpoiltSignatureIsNeverPassedOn() {
    refill(List.of(unsigned(pages.get(8))));
    mesh.run(5_000);

    assertThat(node.hasHeard(List.of(pages.get(8)))).isTrue();
    assertThat(node.gossip().heardPage(3, 9)).isNull();
    assertThat(mesh.running()).allMatch(each -> each.count("forgeries") == 0);
  }

  @Test
  void aPageThatTheNextDoesNotNameNeedsItsSignature() {
    Page other =
        IntStream.range(0, 9)
            .mapToObj(i -> thief.next(mesh.nowMillis() - 1_100 + 50L * i, 100 + i))
            .toList()
            .getLast();

    refill(List.of(unsigned(other)));

    assertThat(node.hasHeard(List.of(other))).isFalse();
    assertThat(node.count("forgeries")).isOne();
  }

  @Test
  void soDoesOneBelowAGap() {
    refill(List.of(unsigned(pages.get(7))));

    assertThat(node.hasHeard(List.of(pages.get(7)))).isFalse();
  }

  private void refill(List<Page> some) {
    node.receive(1, 1, new GossipMessage.Refilled(0, some).toFrame());
    mesh.run(50);
  }

  private static Page unsigned(Page page) {
    return new Page(
        page.header(),
        page.content(),
        new SignedHead(
            page.reporter(),
            page.stampMillis(),
            page.head(),
            page.signed().sectionsHash(),
            new byte[Signer.SIGNATURE_BYTES]));
  }
}

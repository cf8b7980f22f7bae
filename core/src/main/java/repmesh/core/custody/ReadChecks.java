package repmesh.core.custody;

import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.gossip.ForkCheck;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.roster.Cells;
import repmesh.core.shelf.Vault;

/**
 * Compares what a client is shown with what a witness holds. An author can hand each node another
 * page under one number, and then no node has two seals until it asks. The read does not wait.
 */
public final class ReadChecks {
  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final ForkCheck forkCheck;

  public ReadChecks(Self self, Vault vault, Fetcher fetcher, ForkCheck forkCheck) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.forkCheck = forkCheck;
  }

  /** Checks one of the pages at random. {@code head} is the last page heard of their log. */
  void check(int source, List<Page> pages, Header head) {
    int log = head.reporter();
    List<Page> unchained = pages.stream().filter(page -> !isChained(page, head)).toList();
    if (unchained.isEmpty() || log == self.number()) {
      return;
    }
    Cells cells = self.directory().witnessGroups();
    int[] witnesses =
        IntStream.range(0, cells.count())
            .map(cell -> cells.witness(cell, log))
            .filter(witness -> witness != source && witness != log && witness != self.number())
            .toArray();
    if (witnesses.length > 0) {
      Page page = unchained.get(self.random().nextInt(unchained.size()));
      fetcher.pages(
          witnesses[self.random().nextInt(witnesses.length)],
          log,
          page.header().number(),
          1,
          held -> held.forEach(other -> forkCheck.compare(page.sealed(), other.sealed())));
    }
  }

  /** Whether the vault has every page from this one to the head, which are then one chain. */
  private boolean isChained(Page page, Header head) {
    long number = page.header().number();
    return number <= head.number() && vault.firstMissing(head.reporter(), number) > head.number();
  }
}

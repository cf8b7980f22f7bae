package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.Consumer;
import repmesh.core.host.Signatures;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Head;
import repmesh.core.log.SignedHead;
import repmesh.core.membership.Membership;

/** Proves forks that gossip never shows, since their pages are too old to spread. */
final class ForkSearch {
  /** A liar can name any head, so few are sought at a time. */
  private static final int MAX_RUNNING = 4;

  private final Signatures signatures;
  private final Membership membership;
  private final PageSearches searches;
  private final IntSet running = new IntOpenHashSet();

  ForkSearch(Signatures signatures, Membership membership, PageSearches searches) {
    this.signatures = signatures;
    this.membership = membership;
    this.searches = searches;
  }

  /** Fetches the signatures of two heads that differ at one number. */
  void compare(int log, Head own, Head rival) {
    if (!membership.hasForked(log) && running.size() < MAX_RUNNING && running.add(log)) {
      fetch(
          log,
          rival,
          second ->
              fetch(
                  log,
                  own,
                  first -> {
                    running.remove(log);
                    membership.prove(new ForkProof(first, second, null));
                  }));
    }
  }

  private void fetch(int log, Head head, Consumer<SignedHead> then) {
    var query =
        new PageSearches.Query(
            log,
            head,
            Span.pages(head.number(), head.number()),
            PageSearches.Reach.HOLDERS,
            pages ->
                pages.getFirst().page().signed().isGenuine(membership.directory(), signatures));
    searches.find(
        query,
        found -> {
          if (found.pages().isEmpty()) {
            running.remove(log);
          } else {
            then.accept(found.pages().getFirst().page().signed());
          }
        });
  }
}

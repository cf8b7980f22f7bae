package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Bulletin;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.SealedHeader;
import repmesh.core.shelf.RecentNews;
import repmesh.core.shelf.Vault;

/**
 * Compares whole pages with the news that this node follows and with the pages in its vault,
 * whichever came first and whatever their stamps. So the vault and the news are one chain, as far
 * as they have no gap, or else the fork is proved.
 */
public final class ForkCheck {
  private final int self;
  private final Logs logs;
  private final RecentNews recent;
  private final Vault vault;
  private final Registry registry;

  /** By log, no page in the vault is later. It spares most news a look at the disk. */
  private final Int2LongMap storedUpTo = new Int2LongOpenHashMap();

  /** Most often this is the next page to be followed, and it needs no second look then. */
  private @Nullable Header lastChecked;

  ForkCheck(int self, Logs logs, RecentNews recent, Registry registry) {
    this.self = self;
    this.logs = logs;
    this.recent = recent;
    this.vault = recent.vault();
    this.registry = registry;
  }

  /** Takes pages of one log, lowest first and with their seals checked, before they are stored. */
  public void check(List<Page> pages) {
    for (int i = 0; i < pages.size() && logs.counts(pages.get(i).header().reporter()); i++) {
      SealedHeader page = pages.get(i).sealed();
      Header header = page.header();
      int log = header.reporter();
      long number = header.number();
      compareWithNews(page);
      compareWithStored(page, number);
      if (i > 0) {
        compare(pages.get(i - 1).sealed(), page);
      }
      // A stored page has been compared with the news of its number, and so with its successor.
      if (!header.previous().equals(logs.hash(log, number - 1))
          || !vault.fitsAfterEarlierPages(header)) {
        compareWith(vault.before(log, number), page);
      }
      if (number < storedUpTo(log)) {
        compareWith(vault.after(log, number), page);
      } else {
        storedUpTo.put(log, number);
      }
      lastChecked = header;
    }
  }

  /** Proves the fork, if these two genuine seals show one. */
  public void compare(SealedHeader one, SealedHeader other) {
    if (ForkProof.conflict(one.header(), other.header())) {
      registry.accuse(new ForkProof(one, other), self);
    } else if (ForkProof.conflict(other.header(), one.header())) {
      registry.accuse(new ForkProof(other, one), self);
    }
  }

  /** The pages have just been followed. */
  void followed(Run run) {
    for (Bulletin page : run.pages()) {
      if (page.number() <= storedUpTo(page.reporter()) && !page.header().equals(lastChecked)) {
        Page stored = stored(page.reporter(), page.number());
        if (stored != null && !stored.header().equals(page.header())) {
          Run rest = run.from(header -> header.number() == page.number());
          registry.accuse(rest.against(stored.sealed()), self);
        }
      }
    }
  }

  private void compareWithNews(SealedHeader page) {
    Header header = page.header();
    int log = header.reporter();
    if (logs.reached(log) == 0) {
      return;
    }
    compare(logs.sealedHead(log), page);
    if (header.number() >= logs.reached(log)) {
      return;
    }
    Bulletin same = recent.followed(log, header.number());
    Bulletin nearest = same == null ? recent.followed(log, header.number() + 1) : same;
    if (nearest != null && ForkProof.conflict(header, nearest.header())) {
      ForkProof fork = logs.forkWithNews(page, nearest.number());
      if (fork != null) {
        registry.accuse(fork, self);
      }
    }
  }

  private void compareWithStored(SealedHeader page, long number) {
    Page stored = stored(page.header().reporter(), number);
    if (stored != null) {
      compare(stored.sealed(), page);
    }
  }

  private void compareWith(@Nullable SealedHeader stored, SealedHeader page) {
    if (stored != null) {
      compare(stored, page);
    }
  }

  private @Nullable Page stored(int log, long number) {
    return number > 0 && vault.has(log, number) ? vault.get(log, number) : null;
  }

  private long storedUpTo(int log) {
    return storedUpTo.computeIfAbsent(log, vault::highest);
  }
}

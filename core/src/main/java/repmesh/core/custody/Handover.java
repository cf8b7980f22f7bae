package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import repmesh.core.custody.MissingRange.Span;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Keep;

/**
 * Finds an heir for each keeper of this node's log whose key is retired, one at a time. The heir is
 * sent the first and the last page with entries, which makes it fetch those between as its {@link
 * KeptPages}. It is done once the heir has shown them all.
 */
final class Handover {
  /** An heir that shows no further page for this long is passed over. */
  private static final long PATIENCE_MILLIS = 30_000;

  private static final long REST_MILLIS = 1_000;

  private final Self self;
  private final Vault vault;
  private final Fetcher fetcher;
  private final KeptPages kept;
  private final IntSet passedOver = new IntOpenHashSet();
  private @Nullable Task task;
  private long restUntilMillis;

  private static final class Task {
    final int keeper;
    final int heir;
    final Page last;

    /** The first page with entries that the heir has not shown. */
    Page next;

    long gainedMillis;

    Task(int keeper, int heir, Page first, Page last, long nowMillis) {
      this.keeper = keeper;
      this.heir = heir;
      this.next = first;
      this.last = last;
      this.gainedMillis = nowMillis;
    }
  }

  Handover(Self self, Vault vault, Fetcher fetcher, KeptPages kept) {
    this.self = self;
    this.vault = vault;
    this.fetcher = fetcher;
    this.kept = kept;
  }

  /** Whether some pages still rest on a retired key. */
  boolean isDue() {
    return kept.given().keySet().stream().anyMatch(this::isRetired);
  }

  /** Call it while this node has its own log. */
  void advance() {
    long now = self.uptimeMillis();
    if (now < restUntilMillis) {
      return;
    }
    restUntilMillis = now + REST_MILLIS;
    if (task != null && now - task.gainedMillis > PATIENCE_MILLIS) {
      passedOver.add(task.heir);
      task = null;
    }
    if (task == null) {
      kept.given().entrySet().stream()
          .filter(it -> isRetired(it.getKey()))
          .findFirst()
          .ifPresent(this::begin);
    }
    if (task != null) {
      ask(task);
    }
  }

  private void begin(Map.Entry<Integer, Span> given) {
    int keeper = given.getKey();
    Span span = given.getValue();
    Page low = vault.get(self.number(), vault.ceiling(self.number(), span.from()));
    Page high = vault.get(self.number(), Math.min(span.to(), vault.highest(self.number())));
    Page first = low == null ? null : withEntry(low.header().firstSeq());
    Page last = high == null ? null : withEntry(high.header().nextSeq() - 1);
    if (first == null || last == null || first.header().number() > last.header().number()) {
      if (vault.gapFreeUpTo(self.number()) >= Math.min(span.to(), vault.highest(self.number()))) {
        // Its entries are in the archive.
        kept.release(keeper);
      }
      return;
    }
    int heir = heirOf(keeper, span);
    if (heir >= 0) {
      task = new Task(keeper, heir, first, last, self.uptimeMillis());
    } else if (passedOver.isEmpty()) {
      kept.release(keeper);
    } else {
      passedOver.clear();
    }
  }

  /**
   * The seat's new key if it has one, or else the first of a private order. It should be a copy
   * more: no witness, and no keeper of any of those pages. -1 if every seat has them all.
   */
  private int heirOf(int keeper, Span span) {
    Cells cells = self.directory().witnessGroups();
    int heir = -1;
    int best = 0;
    for (int seat : self.sample().resized(Integer.MAX_VALUE).seats()) {
      Reporter candidate = self.directory().get(seat);
      Span has = kept.given().get(seat);
      int rank;
      if (has == null || has.to() < span.from() || has.from() > span.to()) {
        rank = candidate.seat() == self.directory().get(keeper).seat() ? 3 : 2;
      } else {
        rank = has.from() > span.from() || has.to() < span.to() ? 1 : 0;
      }
      if (rank > best
          && !passedOver.contains(seat)
          && cells.witness(cells.cellOf(candidate), self.number()) != seat) {
        heir = seat;
        best = rank;
      }
    }
    return heir;
  }

  private void ask(Task asking) {
    restUntilMillis = Long.MAX_VALUE;
    long seq = asking.next.header().firstSeq();
    fetcher.entries(
        asking.heir,
        self.number(),
        seq,
        Math.clamp(asking.last.header().nextSeq() - seq, 1, Integer.MAX_VALUE),
        _ -> false,
        answer -> take(asking, answer.pages()),
        () -> take(asking, List.of()));
  }

  private void take(Task asking, List<Page> pages) {
    long first = asking.next.header().firstSeq();
    long seq = first;
    for (Page page : pages) {
      seq = page.header().firstSeq() == seq ? page.header().nextSeq() : seq;
    }
    restUntilMillis = self.uptimeMillis() + (seq > first ? 0 : REST_MILLIS);
    Page next = withEntry(seq);
    if (seq >= asking.last.header().nextSeq()) {
      kept.move(asking.keeper, asking.heir);
      passedOver.clear();
      task = null;
    } else if (seq > first && next != null) {
      asking.next = next;
      asking.gainedMillis = self.uptimeMillis();
    } else {
      self.send(asking.heir, new Keep(asking.next));
      self.send(asking.heir, new Keep(asking.last));
    }
  }

  private @Nullable Page withEntry(long seq) {
    List<Page> pages = vault.pagesWithEntries(self.number(), seq, 1);
    return pages.isEmpty() ? null : pages.getFirst();
  }

  /** A wiped node may not know a keeper again until it has the newest roster. */
  private boolean isRetired(int keeper) {
    Reporter reporter = self.directory().find(keeper);
    return reporter != null && reporter.retired();
  }
}

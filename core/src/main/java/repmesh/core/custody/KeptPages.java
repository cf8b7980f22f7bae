package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.custody.MissingRange.Span;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.shelf.Vault;

/**
 * The pages that this node holds as one of a log's {@link Keepers}, or as a stand-in. No roster
 * says which those are, and their author may be gone, so the list is kept beside the key. So is the
 * list of those who keep this node's own pages.
 */
final class KeptPages {
  /** A span reaches up to twice so far past the last page, so that the list seldom changes. */
  private static final int PAGES_AHEAD = 128;

  /** In the record, this is no log's number: a keeper of this node's own log follows. */
  private static final int GIVEN = Integer.MAX_VALUE;

  /** Past this, receipts and acknowledgements are dropped. Both are asked for again. */
  private static final int MOST_WAITING = 4_096;

  private final Self self;
  private final Map<Integer, Span> spans = new TreeMap<>();
  private final Map<Integer, Span> given = new TreeMap<>();
  private Map<Integer, Span> durableSpans = Map.of();
  private Map<Integer, Span> durableGiven = Map.of();
  private final List<Runnable> waiting = new ArrayList<>();
  private boolean isSaving;
  private boolean hasChanged;

  /** Without a list, as after an upgrade, it goes by what the vault holds. */
  KeptPages(Self self, Vault vault) {
    this.self = self;
    byte[] saved = self.besideKey().keptPages().load();
    if (saved != null) {
      for (var in = new ByteReader(saved); in.remaining() > 0; ) {
        int log = in.integer();
        if (log == GIVEN) {
          given.put(in.integer(), new Span(in.number(), in.number()));
        } else {
          spans.put(log, new Span(in.number(), in.number()));
        }
      }
      durableSpans = new TreeMap<>(spans);
      durableGiven = new TreeMap<>(given);
      return;
    }
    for (var reporter : self.directory().reporters()) {
      int log = reporter.number();
      if (!isInTheRoster(log) && vault.highest(log) > 0) {
        spans.put(log, new Span(vault.ceiling(log, 1), vault.highest(log)));
      }
    }
    save();
  }

  /** Takes note of a page for which this node is about to give a receipt. */
  void add(Header page) {
    int log = page.reporter();
    if (page.entryCount() > 0 && !isCovered(spans.get(log), page.number()) && !isInTheRoster(log)) {
      widen(spans, log, page.number());
      save();
    }
  }

  /** Gives the receipt for a page that was added, once a power loss would leave it on the list. */
  void onceListed(Header page, Runnable give) {
    if (holds(durableSpans.get(page.reporter()), page.number())
        || !isSaving
        || page.entryCount() == 0
        || isInTheRoster(page.reporter())) {
      give.run();
    } else {
      afterTheWrite(() -> onceListed(page, give));
    }
  }

  /**
   * Takes note that a page of this node's own rests on those keepers, and calls back once a power
   * loss would leave that on the list. Only the list gets a retired keeper an heir.
   */
  void give(IntList keepers, long number, Runnable onceListed) {
    boolean isWidened = false;
    for (int keeper : keepers) {
      if (!isCovered(given.get(keeper), number)) {
        widen(given, keeper, number);
        isWidened = true;
      }
    }
    if (isWidened) {
      save();
    }
    if (!isSaving || keepers.intStream().allMatch(it -> holds(durableGiven.get(it), number))) {
      onceListed.run();
    } else {
      afterTheWrite(() -> give(keepers, number, onceListed));
    }
  }

  private void afterTheWrite(Runnable retry) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(retry);
    }
  }

  /** By keeper, the pages of this node's own log that rest on it. */
  Map<Integer, Span> given() {
    return Collections.unmodifiableMap(given);
  }

  /** What rested on one keeper now rests on another. */
  void move(int keeper, int heir) {
    Span span = given.remove(keeper);
    if (span != null) {
      given.merge(heir, span, KeptPages::joined);
      save();
    }
  }

  void release(int keeper) {
    given.remove(keeper);
    save();
  }

  @Nullable Span of(int log) {
    return spans.get(log);
  }

  List<Integer> logs() {
    return List.copyOf(spans.keySet());
  }

  /** The page that took the span to its end. Any later receipt was for one of the next 128. */
  static long lastWidenedAt(Span span) {
    return Math.max(span.from(), span.to() - 2 * PAGES_AHEAD);
  }

  private static boolean isCovered(@Nullable Span span, long number) {
    return span != null && span.from() <= number && bounded(number) + PAGES_AHEAD <= span.to();
  }

  private static boolean holds(@Nullable Span span, long number) {
    return span != null && span.from() <= number && bounded(number) <= span.to();
  }

  private static void widen(Map<Integer, Span> list, int key, long number) {
    list.merge(
        key, new Span(bounded(number), bounded(number) + 2 * PAGES_AHEAD), KeptPages::joined);
  }

  private static long bounded(long number) {
    return Math.min(number, ByteReader.MAX_NUMBER - 2 * PAGES_AHEAD);
  }

  private static Span joined(Span one, Span other) {
    return new Span(Math.min(one.from(), other.from()), Math.max(one.to(), other.to()));
  }

  /** Whether the roster says that this node holds the log. */
  boolean isInTheRoster(int log) {
    return log == self.number()
        || self.directory().witnessGroups().witness(self.witnessGroup(), log) == self.number();
  }

  /** One write at a time, however often authors change the list. */
  private void save() {
    hasChanged = isSaving;
    if (isSaving) {
      return;
    }
    isSaving = true;
    var out = new ByteWriter();
    spans.forEach((log, span) -> {
      out.number(log);
      out.number(span.from());
      out.number(span.to());
    });
    given.forEach((keeper, span) -> {
      out.number(GIVEN);
      out.number(keeper);
      out.number(span.from());
      out.number(span.to());
    });
    var written = new TreeMap<>(spans);
    var writtenGiven = new TreeMap<>(given);
    self.besideKey().keptPages().save(out.toBytes(), () -> saved(written, writtenGiven));
  }

  private void saved(Map<Integer, Span> written, Map<Integer, Span> writtenGiven) {
    durableGiven = writtenGiven;
    durableSpans = written;
    isSaving = false;
    if (hasChanged) {
      save();
    }
    List<Runnable> due = List.copyOf(waiting);
    waiting.clear();
    due.forEach(Runnable::run);
  }
}

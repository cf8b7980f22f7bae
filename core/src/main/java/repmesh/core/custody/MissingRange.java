package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Holding;

/**
 * Pages of one log, some of which this node lacks, and the peers that may still have them. A peer
 * leaves once it has denied all that is missing, so that a lost page ends the search for itself
 * alone.
 */
final class MissingRange {
  private final int log;
  private final long to;
  private final int copies;
  private final boolean vouchedFor;

  /** By peer, where it may have something that is missing here. */
  private final Int2ObjectMap<Span> spans = new Int2ObjectLinkedOpenHashMap<>();

  private long from;
  private Limit limit = Limit.NONE;
  private long restUntilMillis;

  /** What its pages are held to. */
  enum Limit {
    NONE,
    /** Their log's {@link Intake}, and on top of that its {@link HistoryBudget}. */
    HISTORY,
    INTAKE
  }

  /** Page numbers, both included. */
  record Span(long from, long to) {}

  /** {@code copies} is how many other nodes have all of it, counted up to three. */
  MissingRange(
      int log,
      long from,
      long to,
      int copies,
      boolean vouchedFor,
      Int2ObjectMap<Holding> holdings) {
    this.log = log;
    this.from = from;
    this.to = to;
    this.copies = copies;
    this.vouchedFor = vouchedFor;
    holdings.forEach((peer, held) ->
        spans.put((int) peer, new Span(Math.max(from, held.first()), Math.min(to, held.last()))));
  }

  int log() {
    return log;
  }

  long to() {
    return to;
  }

  int copies() {
    return copies;
  }

  boolean isVouchedFor() {
    return vouchedFor;
  }

  Limit limit() {
    return vouchedFor ? limit : Limit.INTAKE;
  }

  /** Leaves out the pages before this one, from the next {@link #trim} on. */
  void startAt(long first) {
    from = Math.max(from, first);
  }

  void limitTo(Limit stricter) {
    limit = stricter;
  }

  /** As of the last {@link #trim}. */
  IntSet sources() {
    return spans.keySet();
  }

  boolean isDone() {
    return spans.isEmpty();
  }

  Span spanOf(int source) {
    return spans.get(source);
  }

  /** Leaves out what has come since, so that each source's span starts at a missing page. */
  void trim(Vault vault) {
    from = vault.firstMissing(log, from);
    for (var entry : spans.int2ObjectEntrySet()) {
      Span span = entry.getValue();
      long missing = span.from() <= from ? from : vault.firstMissing(log, span.from());
      entry.setValue(new Span(missing, span.to()));
    }
    spans.values().removeIf(span -> span.from() > span.to());
  }

  /**
   * The source has none of these pages. That is noted only if it has nothing wanted before them,
   * and the result says whether it was.
   */
  boolean denied(int source, Span pages) {
    Span span = spans.get(source);
    if (span == null || span.from() < pages.from()) {
      return false;
    }
    spans.put(source, new Span(Math.max(span.from(), pages.to() + 1), span.to()));
    return true;
  }

  void restUntil(long uptimeMillis) {
    restUntilMillis = uptimeMillis;
  }

  boolean isResting(long uptimeMillis) {
    return uptimeMillis < restUntilMillis;
  }

  void dropSources(IntPredicate unwanted) {
    spans.keySet().removeIf(unwanted);
  }

  void cancel() {
    spans.clear();
  }
}

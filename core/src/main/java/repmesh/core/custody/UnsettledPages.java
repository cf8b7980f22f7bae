package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntPredicate;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Self;
import repmesh.core.shelf.Vault;

/**
 * The newest of the {@link CheckedPages}. A node takes seconds to notice a cut, and in that time it
 * can miss a page and take a thief's in its place. So a page is <em>settled</em> only once most
 * seats have answered after it came, and again after time enough to prove a fork. Until then even a
 * local read asks the holders. A restart can come before the cut is noticed, so it settles nothing.
 */
final class UnsettledPages {
  private static final String NAME = "unsettled";

  private final Self self;
  private final Vault vault;
  private final IntPredicate hasForked;

  /** For each log that has unsettled pages, the last one before them. */
  private final Int2LongMap settledUpTo = new Int2LongLinkedOpenHashMap();

  /** By log, the last of the pages that are next to be settled. */
  private final Int2LongMap waiting = new Int2LongLinkedOpenHashMap();

  /** The logs whose pages no wait settles. */
  private final IntSet held = new IntOpenHashSet();

  private long askedFromMillis;
  private boolean haveAnsweredOnce;

  UnsettledPages(Self self, Vault vault, IntPredicate hasForked) {
    this.self = self;
    this.vault = vault;
    this.hasForked = hasForked;
    byte[] bytes = self.disk().load(NAME);
    for (var in = new ByteReader(bytes == null ? new byte[0] : bytes); in.remaining() > 0; ) {
      settledUpTo.put(in.integer(), in.number());
    }
  }

  long settledUpTo(int log) {
    return settledUpTo.getOrDefault(log, Long.MAX_VALUE);
  }

  /** Call it before pages are checked on the word of their author, or of the news. */
  void noteMore(int log) {
    if (!settledUpTo.containsKey(log)
        && (self.roster().liarsAtMost() > 0 || !self.directory().get(log).isSeated())) {
      settledUpTo.put(log, vault.checkedUpTo(log));
      save();
    }
  }

  void noteCut() {
    waiting.clear();
  }

  /** Keeps the log's unsettled pages so, until they are released. */
  void hold(int log) {
    held.add(log);
    waiting.remove(log);
  }

  boolean isHeld(int log) {
    return held.contains(log);
  }

  void release(int log) {
    held.remove(log);
  }

  /** Most seats have answered questions that were asked at {@code reachedMillis} or later. */
  void advance(long reachedMillis) {
    long now = self.uptimeMillis();
    if (waiting.isEmpty()) {
      for (int log : settledUpTo.keySet()) {
        if (!isHeld(log)) {
          waiting.put(log, vault.checkedUpTo(log));
        }
      }
      askedFromMillis = now;
      haveAnsweredOnce = false;
    } else if (reachedMillis >= askedFromMillis && !haveAnsweredOnce) {
      askedFromMillis = now + self.queueing().stretch(CheckedPages.STANDING_MILLIS);
      haveAnsweredOnce = true;
    } else if (reachedMillis >= askedFromMillis) {
      settle();
    }
  }

  /** For pages that the holders have borne out. */
  void settle(int log, long upTo) {
    if (!isHeld(log) && upTo > settledUpTo(log) && raise(log, upTo)) {
      waiting.remove(log);
      save();
    }
  }

  private boolean raise(int log, long upTo) {
    if (!settledUpTo.containsKey(log)) {
      return false;
    }
    if (upTo < vault.checkedUpTo(log)) {
      settledUpTo.put(log, upTo);
    } else {
      settledUpTo.remove(log);
    }
    return true;
  }

  private void settle() {
    boolean hasChanged = false;
    for (int log : waiting.keySet()) {
      hasChanged |= !hasForked.test(log) && raise(log, waiting.get(log));
    }
    waiting.clear();
    if (hasChanged) {
      save();
    }
  }

  private void save() {
    var out = new ByteWriter();
    for (int log : settledUpTo.keySet()) {
      out.number(log);
      out.number(settledUpTo.get(log));
    }
    self.disk().save(NAME, out.toBytes());
  }
}

package repmesh.core.telling;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * This reporter's live accusations that it has not told. Of those on one prefix it keeps the ones
 * that can ever be the highest alive: each later than the one before it, and less confident.
 */
final class HeldBack {
  private static final int CONFIDENCE_BITS = 7;
  private static final long EXACT_MILLIS = 10_000;
  private static final long[] NONE = new long[0];

  private final long lifeMillis;

  /** Each step is a stamp and a confidence. */
  private final Map<Prefix, long[]> steps;

  HeldBack(long lifeMillis, Salt salt) {
    this.steps = new SaltedMap<>(salt);
    this.lifeMillis = lifeMillis;
  }

  /** Accusations may come in any order. */
  void add(Prefix prefix, int confidence, long stampMillis) {
    long added = stampMillis << CONFIDENCE_BITS | confidence;
    long[] before = steps.getOrDefault(prefix, NONE);
    long[] after = new long[before.length + 1];
    int size = 0;
    for (long step : before) {
      if (covers(step, added)) {
        return;
      }
      if (!covers(added, step)) {
        after[size++] = step;
      }
    }
    after[size++] = added;
    steps.put(prefix, size == after.length ? after : Arrays.copyOf(after, size));
  }

  boolean has(Prefix prefix) {
    return steps.containsKey(prefix);
  }

  /** Removes a prefix's accusations, and gives the live ones as items of a page stamped then. */
  List<News.Item> take(Prefix prefix, long stampMillis) {
    var items = new ArrayList<News.Item>();
    for (long step : Objects.requireNonNullElse(steps.remove(prefix), NONE)) {
      long ageMillis = Math.max(0, stampMillis - stampOf(step));
      if (ageMillis < lifeMillis) {
        // Whole seconds pack better, and only recent verdicts can decide which quorum is newer.
        long told = ageMillis < EXACT_MILLIS ? ageMillis : ageMillis / 1_000 * 1_000;
        items.add(new News.Item(Kind.ATTACK, prefix, confidenceOf(step), (int) told));
      }
    }
    return items;
  }

  void forgetExpired(long nowMillis) {
    steps
        .values()
        .removeIf(
            held -> Arrays.stream(held).allMatch(step -> stampOf(step) + lifeMillis <= nowMillis));
  }

  private static boolean covers(long step, long other) {
    return stampOf(step) >= stampOf(other) && confidenceOf(step) >= confidenceOf(other);
  }

  private static long stampOf(long step) {
    return step >>> CONFIDENCE_BITS;
  }

  private static int confidenceOf(long step) {
    return (int) step & ((1 << CONFIDENCE_BITS) - 1);
  }
}

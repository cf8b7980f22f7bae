package repmesh.core.credibility;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * The old verdicts on each prefix that has just been blocked or lifted. A liar can date its verdict
 * so far back that it tips a prefix and is gone before a confirmation comes. So these are kept, and
 * scored as if they were {@link #SHIFT_MINUTES} younger, which is the same minute at every node.
 *
 * <p>None is ever dropped for room: they are at most the verdicts that have left the evidence in
 * those minutes. They are saved in batches, so a save costs only what has changed.
 */
final class OldVerdicts {
  private static final int SHIFT_MINUTES = 5;
  static final long SHIFT_MILLIS = SHIFT_MINUTES * Minutes.MILLIS;

  /** About half a megabyte. */
  private static final int VERDICTS_PER_BATCH = 1 << 16;

  private static final long SAVE_AFTER_MILLIS = 5_000;

  private static final int WORK_PER_MILLI = 600;
  private static final int WORK_PER_PREFIX = 30;

  // What each takes of the heap, besides its verdicts.
  private static final long TIP_BYTES = 56;
  private static final long KEPT_BYTES = 152;

  record Verdict(int reporter, Stance stance, long stampMillis) {
    private static final int STAMP_BITS = 44;

    static Verdict of(long packed) {
      int claim = (int) (packed >>> STAMP_BITS);
      Stance stance = claim % 2 == 1 ? Stance.ATTACK : Stance.CLEAR;
      return new Verdict(claim / 2, stance, packed & ((1L << STAMP_BITS) - 1));
    }

    static Verdict read(ByteReader in) {
      return new Verdict(
          Reporter.readNumber(in), in.flag() ? Stance.ATTACK : Stance.CLEAR, in.number());
    }

    /** The same for a reporter's repeats. */
    long claim() {
      return 2L * reporter + (stance == Stance.ATTACK ? 1 : 0);
    }

    long packed() {
      return claim() << STAMP_BITS | stampMillis;
    }

    void write(ByteWriter out) {
      out.number(reporter);
      out.flag(stance == Stance.ATTACK);
      out.number(stampMillis);
    }
  }

  /** What is saved as one value. */
  private static final class Batch {
    final Set<Prefix> prefixes = new TreeSet<>();
    long verdicts;
    long changedMillis = Long.MAX_VALUE;
  }

  private record Kept(long[] verdicts, long atMillis, Batch batch) {}

  /** The prefix had tipped by one time, and has waited to be read since the other. */
  private record Tip(long byMillis, long waitingMillis) {}

  private static final Comparator<Kept> BY_TIME = Comparator.comparingLong(Kept::atMillis);

  private final EvidenceStore evidence;

  private final CompactMap<Prefix, Tip> unread;

  private final SaltedMap<Prefix, Kept> byPrefix;
  private final WorkBudget budget = new WorkBudget(WORK_PER_MILLI);
  private final List<Batch> batches = new ArrayList<>();
  private @Nullable Batch filling;
  private long steppedMillis;

  OldVerdicts(EvidenceStore evidence, Salt salt) {
    this.evidence = evidence;
    this.unread = new CompactMap<>(salt);
    this.byPrefix = new SaltedMap<>(salt);
  }

  void tipped(Prefix prefix, long byMillis) {
    unread.merge(
        prefix,
        new Tip(byMillis, steppedMillis),
        (held, next) -> new Tip(Math.max(held.byMillis, next.byMillis), held.waitingMillis));
  }

  long takenBytes() {
    return unread.size() * TIP_BYTES
        + byPrefix.size() * KEPT_BYTES
        + batches.stream().filter(it -> !it.prefixes.isEmpty()).mapToLong(it -> it.verdicts).sum()
            * Long.BYTES;
  }

  /** When the oldest tip that is not read yet came, or the highest long. Evidence must wait. */
  long waitingSinceMillis() {
    return unread.isEmpty() ? Long.MAX_VALUE : unread.values().iterator().next().waitingMillis;
  }

  List<Verdict> on(Prefix prefix) {
    Kept kept = byPrefix.get(prefix);
    return kept == null ? List.of() : Arrays.stream(kept.verdicts).mapToObj(Verdict::of).toList();
  }

  /** More of its verdicts have been scored, and those are not to be saved. */
  void rescored(Prefix prefix) {
    Kept kept = byPrefix.get(prefix);
    if (kept != null) {
      change(kept.batch);
    }
  }

  void forget(Prefix prefix, Predicate<Verdict> test) {
    Kept kept = byPrefix.get(prefix);
    if (kept != null && on(prefix).stream().anyMatch(test)) {
      long[] left = Arrays.stream(kept.verdicts).filter(it -> !test.test(Verdict.of(it))).toArray();
      byPrefix.put(prefix, new Kept(left, kept.atMillis, kept.batch));
      change(kept.batch);
    }
  }

  /**
   * {@code onKept} hears of each prefix whose verdicts have just been kept. Tells whether there is
   * more to do now.
   */
  boolean step(long nowMillis, Consumer<Prefix> onKept) {
    steppedMillis = nowMillis;
    long allowed = budget.forStep(nowMillis);
    long work = 0;
    while (work < allowed && !unread.isEmpty()) {
      Prefix prefix = unread.firstKey();
      long tipMillis = Math.min(nowMillis, Objects.requireNonNull(unread.remove(prefix)).byMillis);
      work += WORK_PER_PREFIX + read(prefix, tipMillis, nowMillis);
      if (byPrefix.containsKey(prefix)) {
        onKept.accept(prefix);
      }
    }
    budget.spend(work);
    while (!byPrefix.isEmpty()
        && byPrefix.firstEntry().getValue().atMillis < evidence.horizonMillis()) {
      drop(byPrefix.firstKey());
    }
    return work >= WorkBudget.PER_STEP;
  }

  /** The number of a batch that is due to be saved, or -1. */
  int dueBatch() {
    for (int number = 0; number < batches.size(); number++) {
      if (batches.get(number).changedMillis <= steppedMillis - SAVE_AFTER_MILLIS) {
        return number;
      }
    }
    return -1;
  }

  /** Those of a batch that {@code isOpen} picks. */
  void write(int number, ByteWriter out, BiPredicate<Prefix, Verdict> isOpen) {
    Batch batch = batches.get(number);
    batch.changedMillis = Long.MAX_VALUE;
    filling = batch.equals(filling) ? null : filling;
    for (Prefix prefix : batch.prefixes) {
      List<Verdict> open = on(prefix).stream().filter(it -> isOpen.test(prefix, it)).toList();
      if (!open.isEmpty()) {
        out.flag(true);
        prefix.write(out);
        out.number(Objects.requireNonNull(byPrefix.get(prefix)).atMillis);
        out.list(open, Verdict::write);
      }
    }
    out.flag(false);
  }

  /** Takes all batches in order, before the first step. */
  void restore(List<byte[]> saved) {
    var all = new TreeMap<Prefix, Kept>();
    for (byte[] bytes : saved) {
      var batch = new Batch();
      batches.add(batch);
      for (var in = new ByteReader(bytes); in.flag(); ) {
        Prefix prefix = Prefix.read(in);
        long atMillis = in.number();
        long[] verdicts =
            in.list(in.remaining(), Verdict::read).stream().mapToLong(Verdict::packed).toArray();
        all.merge(prefix, new Kept(verdicts, atMillis, batch), BinaryOperator.maxBy(BY_TIME));
      }
    }
    all.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(BY_TIME))
        .forEachOrdered(each -> keep(each.getKey(), each.getValue()));
  }

  private void keep(Prefix prefix, Kept kept) {
    byPrefix.put(prefix, kept);
    kept.batch.prefixes.add(prefix);
    kept.batch.verdicts += kept.verdicts.length;
    change(kept.batch);
  }

  private void drop(Prefix prefix) {
    Kept kept = byPrefix.remove(prefix);
    if (kept != null) {
      kept.batch.prefixes.remove(prefix);
      // What has expired may stay on disk, since it expires there too.
      if (kept.atMillis >= evidence.horizonMillis()) {
        change(kept.batch);
      }
    }
  }

  private void change(Batch batch) {
    batch.changedMillis = Math.min(batch.changedMillis, steppedMillis);
  }

  private Batch batchWithRoom() {
    Batch batch = filling;
    if (batch == null || batch.verdicts >= VERDICTS_PER_BATCH) {
      batch = batches.stream().filter(it -> it.prefixes.isEmpty()).findFirst().orElse(null);
      if (batch == null) {
        batch = new Batch();
        batches.add(batch);
      }
      batch.verdicts = 0;
      filling = batch;
    }
    return batch;
  }

  /**
   * Keeps each reporter's last verdict of each side, if it was old at the tip. Returns how many it
   * read.
   */
  private int read(Prefix prefix, long tipMillis, long nowMillis) {
    if (!byPrefix.containsKey(prefix) && evidence.floorMillis(prefix) >= tipMillis - SHIFT_MILLIS) {
      return 0;
    }
    var verdicts = new LongArrayList();
    on(prefix).stream()
        .filter(it -> it.stampMillis >= evidence.horizonMillis() - SHIFT_MILLIS)
        .forEach(it -> verdicts.add(it.packed()));
    boolean[] isAnyOld = {!verdicts.isEmpty()};
    evidence.forEachVerdict(
        prefix,
        (reporter, stance, _, stampMillis) -> {
          verdicts.add(new Verdict(reporter, stance, stampMillis).packed());
          isAnyOld[0] |= stampMillis < tipMillis - SHIFT_MILLIS;
        });
    drop(prefix);
    var old = new LongArrayList();
    if (isAnyOld[0]) {
      Arrays.sort(verdicts.elements(), 0, verdicts.size());
      for (int i = 0; i < verdicts.size(); i++) {
        Verdict verdict = Verdict.of(verdicts.getLong(i));
        if (verdict.stampMillis < tipMillis - SHIFT_MILLIS
            && (i + 1 == verdicts.size()
                || Verdict.of(verdicts.getLong(i + 1)).claim() != verdict.claim())) {
          old.add(verdicts.getLong(i));
        }
      }
    }
    if (!old.isEmpty()) {
      keep(prefix, new Kept(old.toLongArray(), nowMillis, batchWithRoom()));
    }
    return verdicts.size();
  }
}

package repmesh.core.untold;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.shelf.Vault;
import repmesh.core.table.Salt;

/**
 * Finds what one silent log owes the mesh. Pages are read newest first. What is owed then is handed
 * on, and all is indexed for the prefixes that are wanted later.
 *
 * <p>A settled accusation is owed when its prefix is wanted. The last few seconds are owed whatever
 * the told support, since a whole cell can accuse at once and die before it has heard itself.
 */
final class LogScan {
  /** What finding and opening a page is worth, in entries. */
  private static final int PAGE_ENTRIES = 32;

  /** The pace of reading a log again, which keeps it to a thousandth of a core. */
  private static final int REREAD_ENTRIES_PER_MILLI = 5;

  private static final long LEAST_REREAD_MILLIS = 3_000;

  /** Of each kind. */
  private static final int CHIEF_ACCUSATIONS = 3;

  private static final int MOST_GAPS = 64;

  private static final Comparator<Key> ORDER =
      Comparator.comparingLong(Key::page)
          .thenComparingInt(Key::part)
          .thenComparingLong(Key::dueMillis)
          .thenComparing(Key::urgent)
          .thenComparing(Key::wanted)
          .thenComparing(Key::near);

  private final int log;
  private final Vault vault;
  private final SilentLogs silent;
  private final Needs needs;
  private final Salt salt;
  private final AccusationIndex index = new AccusationIndex();
  private final ArrayDeque<Unread> unread = new ArrayDeque<>();
  private final List<Gap> gaps = new ArrayList<>();

  /** The stamp of the newest gap that found no room, or 0. */
  private long unlistedGapMillis;

  private long highest;
  private long readEntries;
  private long readUntilMillis;
  private long newReadMillis;

  /** The pages from {@code next} down to just above {@code floor}. */
  private static final class Unread {
    final long floor;
    final boolean isNew;
    long next;

    /** By hash of the prefix, the highest confidence of the newer accusations that were wanted. */
    final Long2IntMap covered = new Long2IntOpenHashMap();

    Unread(long floor, long next, boolean isNew) {
      this.isNew = isNew;
      this.floor = floor;
      this.next = next;
    }
  }

  /** Pages with entries are missing between two others. The last of them has that stamp. */
  private record Gap(long below, long above, long stampMillis) {}

  /** What tells one {@link Owed} from another while they are gathered. */
  private record Key(
      long page, int part, long dueMillis, boolean urgent, boolean wanted, boolean near) {}

  LogScan(int log, Vault vault, SilentLogs silent, Needs needs, Salt salt) {
    this.log = log;
    this.vault = vault;
    this.silent = silent;
    this.needs = needs;
    this.salt = salt;
  }

  /** The vault has the log up to that page. Also takes in what has since come into its gaps. */
  void extendTo(long number) {
    gaps.removeIf(gap ->
        vault.ceiling(log, gap.below + 1) < gap.above
            && unread.add(new Unread(gap.below, gap.above, true)));
    if (number > highest) {
      unread.addFirst(new Unread(highest, number, true));
      highest = number;
    }
  }

  /**
   * Reads all again now and then, since weights and rosters can make a prefix wanted with no news
   * of it, and a draft can be withdrawn. Holders choose their times at random, so one is soon.
   */
  void rereadInTime(RandomGenerator random, long sinceLastCallMillis, long nowMillis) {
    long idleMillis = nowMillis - readUntilMillis;
    if (!hasUnread()
        && idleMillis >= LEAST_REREAD_MILLIS
        && random.nextLong(1 + readEntries / REREAD_ENTRIES_PER_MILLI) < sinceLastCallMillis) {
      readEntries = 0;
      unread.add(new Unread(0, highest, false));
    }
  }

  /** Whether entries up to that page are missing, or were when it last looked. */
  boolean lacksEntries(long upToNumber) {
    return (upToNumber > highest && vault.firstMissing(log, highest + 1) <= upToNumber)
        || !gaps.isEmpty()
        || unlistedGapMillis > 0;
  }

  /** Whether it has read each page at least once. */
  boolean hasReadAll() {
    return unread.stream().noneMatch(range -> range.isNew);
  }

  /** When it last read a page for the first time. What it found there may have been due before. */
  long newReadMillis() {
    return newReadMillis;
  }

  boolean hasUnread() {
    return !unread.isEmpty();
  }

  /** Reads about so many entries, and returns how many it was. */
  int read(int entries, long horizonMillis, long nowMillis, Consumer<Owed> owe) {
    int done = 0;
    var found = new TreeMap<Key, BitSet>(ORDER);
    while (done < entries && hasUnread()) {
      Unread range = unread.getFirst();
      newReadMillis = range.isNew ? nowMillis : newReadMillis;
      Page page = vault.get(log, range.next);
      done += PAGE_ENTRIES + (page == null ? 0 : page.header().entryCount());
      if (page != null
          && page.header().stampMillis() >= horizonMillis
          && !vault.setBackOf(log).passesOver(range.next)) {
        read(page, range, nowMillis, found);
      }
      range.next = heldBelow(range.next);
      if (range.isNew && page != null && page.header().previousStampMillis() >= horizonMillis) {
        noteGap(Math.max(range.next, range.floor), page.header());
      }
      if (range.next <= range.floor
          || (page != null && page.header().previousStampMillis() < horizonMillis)) {
        unread.removeFirst();
      }
    }
    readEntries += done;
    readUntilMillis = done > 0 ? nowMillis : readUntilMillis;
    handOn(found, owe);
    return done;
  }

  /** The pages that are still unread will find for themselves that these are wanted. */
  void wanted(List<Prefix> prefixes, long nowMillis, Consumer<Owed> owe) {
    var found = new TreeMap<Key, BitSet>(ORDER);
    for (Prefix prefix : prefixes) {
      for (AccusationIndex.Place place : index.find(prefix.hash(salt))) {
        note(found, place.page(), place.offset(), nowMillis, prefix, true);
      }
    }
    handOn(found, owe);
  }

  /**
   * The newest accusations of the prefix and the most confident. A liar's log could owe a hundred,
   * where an honest one seldom has more than these.
   */
  List<Owed> chiefAccusations(Prefix prefix, long nowMillis) {
    List<AccusationIndex.Place> places = index.find(prefix.hash(salt));
    var found = new TreeMap<Key, BitSet>(ORDER);
    for (int i = 0; i < places.size(); i++) {
      if (i < CHIEF_ACCUSATIONS || i >= places.size() - CHIEF_ACCUSATIONS) {
        note(found, places.get(i).page(), places.get(i).offset(), nowMillis, prefix, true);
      }
    }
    var chief = new ArrayList<Owed>();
    handOn(found, chief::add);
    return chief;
  }

  /** Tells whether anything is left. */
  boolean forgetBefore(long horizonMillis) {
    index.forgetBefore(horizonMillis);
    gaps.removeIf(gap -> gap.stampMillis < horizonMillis);
    unlistedGapMillis = unlistedGapMillis < horizonMillis ? 0 : unlistedGapMillis;
    return hasUnread() || !index.isEmpty() || lacksEntries(0);
  }

  private void noteGap(long below, Header above) {
    if (below + 1 == above.number()) {
      return;
    }
    Page before = below == 0 ? null : vault.get(log, below);
    if (above.firstSeq() == (before == null ? 1 : before.header().nextSeq())) {
      return;
    }
    if (gaps.size() < MOST_GAPS) {
      gaps.add(new Gap(below, above.number(), above.previousStampMillis()));
    } else {
      unlistedGapMillis = Math.max(unlistedGapMillis, above.previousStampMillis());
    }
  }

  private void read(Page page, Unread range, long nowMillis, Map<Key, BitSet> found) {
    Header header = page.header();
    List<Entry> entries = page.openBody().entries();
    boolean settled = silent.hasChecked(log, header.stampMillis());
    long[] hashes = new long[entries.size()];
    for (int offset = 0; offset < hashes.length; offset++) {
      Entry entry = entries.get(offset);
      Prefix prefix = entry.prefix();
      hashes[offset] = prefix.hash(salt);
      if (entry.kind() != Kind.ATTACK || entry.confidence() <= range.covered.get(hashes[offset])) {
        continue;
      }
      boolean wanted = needs.isWanted(prefix);
      if (wanted) {
        range.covered.put(hashes[offset], entry.confidence());
      }
      if ((wanted || (!settled && !needs.isBlocked(prefix)))
          && needs.wouldAdd(prefix, log, entry.confidence(), header.stampMillis())) {
        long dueMillis = wanted ? nowMillis : header.stampMillis();
        note(found, header.number(), offset, dueMillis, prefix, wanted);
      }
    }
    if (range.isNew) {
      index.add(header.number(), Math.min(header.stampMillis(), nowMillis), entries, hashes);
    }
  }

  /** A keeper or a stand-in has only some pages, and a liar can leave any gap. */
  private long heldBelow(long number) {
    long low = 0;
    for (long high = number - 1, step = 1; low < high; step = Math.min(2 * step, number)) {
      long from = Math.max(high - step + 1, (low + high + 1) / 2);
      long held = vault.ceiling(log, from);
      if (held != 0 && held <= high) {
        low = held;
      } else {
        high = from - 1;
      }
    }
    return low;
  }

  private void note(
      Map<Key, BitSet> found,
      long page,
      int offset,
      long dueMillis,
      Prefix prefix,
      boolean wanted) {
    boolean urgent = !needs.isBlocked(prefix);
    boolean near = urgent && wanted && needs.isNear(prefix);
    var key = new Key(page, offset / Owed.PART_ENTRIES, dueMillis, urgent, wanted, near);
    found.computeIfAbsent(key, _ -> new BitSet()).set(offset);
  }

  private static void handOn(Map<Key, BitSet> found, Consumer<Owed> owe) {
    found.forEach((key, offsets) ->
        owe.accept(new Owed(key.page, offsets, key.dueMillis, key.urgent, key.wanted, key.near)));
  }
}

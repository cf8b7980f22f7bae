package repmesh.lab.rig;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import repmesh.core.log.Entry;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;

/**
 * The simulated witnesses of a seat that is to die, which pass on what it leaves untold. The dead
 * seat's own teller says what is wanted, and so stands for all their indexes. Each excerpt is
 * carried once, as when the first in line is honest and prompt.
 */
final class Carriers {
  /** A late item's age is rounded down to whole seconds. */
  private static final long ROUNDING_MILLIS = 1_000;

  private final int log;
  private final Cast cast;
  private final int[] witnesses;
  private final BiConsumer<Integer, Excerpt> carry;
  private final ArrayDeque<Page> pages = new ArrayDeque<>();
  private long tailPassedUpTo;
  private int turn;

  /** {@code carry} puts an excerpt into that seat's next page. */
  Carriers(int log, Cast cast, BiConsumer<Integer, Excerpt> carry) {
    this.log = log;
    this.cast = cast;
    this.carry = carry;
    this.witnesses =
        cast.simulated().filter(seat -> cast.isHonest(seat) && cast.witnesses(seat, log)).toArray();
  }

  void sealed(Page page) {
    pages.add(page);
    while (stampOf(pages.getFirst()) < stampOf(page) - Rules.DEFAULT.lifeMillis()) {
      pages.removeFirst();
    }
  }

  long lastStampMillis() {
    return pages.isEmpty() ? Long.MAX_VALUE : stampOf(pages.getLast());
  }

  /** Once for each death: all that is untold in the last seconds, but for blocked prefixes. */
  void passOnTail(Predicate<Prefix> isBlocked) {
    for (Page page : pages.reversed()) {
      if (page.header().number() <= tailPassedUpTo
          || stampOf(page) < lastStampMillis() - News.SETTLE_MILLIS) {
        break;
      }
      var told = new SaltedSet<>(News.decode(page.news()).items(), new Salt(log));
      passOn(page, entry -> !told.contains(News.Item.of(entry)) && !isBlocked.test(entry.prefix()));
    }
    tailPassedUpTo = pages.getLast().header().number();
  }

  /** What the seat would have told in a page with this stamp. */
  void passOn(List<News.Item> late, long stampMillis) {
    var byLoggedMillis = new TreeMap<Long, SaltedSet<Prefix>>();
    for (News.Item item : late) {
      byLoggedMillis
          .computeIfAbsent(stampMillis - item.ageMillis(), _ -> new SaltedSet<>(new Salt(log)))
          .add(item.prefix());
    }
    for (Page page : late.isEmpty() ? List.<Page>of() : pages) {
      var near = byLoggedMillis.subMap(stampOf(page), stampOf(page) + ROUNDING_MILLIS).values();
      if (!near.isEmpty()) {
        passOn(page, entry -> near.stream().anyMatch(set -> set.contains(entry.prefix())));
      }
    }
  }

  private void passOn(Page page, Predicate<Entry> chosen) {
    List<Entry> entries = page.openBody().entries();
    int[] alive = IntStream.of(witnesses).filter(cast::isAlive).toArray();
    for (int from = 0; from < entries.size() && alive.length > 0; from += Excerpt.MAX_ENTRIES) {
      var offsets = new BitSet();
      for (int i = from; i < Math.min(entries.size(), from + Excerpt.MAX_ENTRIES); i++) {
        offsets.set(i, entries.get(i).kind() == Kind.ATTACK && chosen.test(entries.get(i)));
      }
      if (!offsets.isEmpty()) {
        carry.accept(alive[(log + turn++) % alive.length], Excerpt.of(page, offsets));
      }
    }
  }

  private static long stampOf(Page page) {
    return page.header().stampMillis();
  }
}

package repmesh.core.handover;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import repmesh.core.handover.HandoverSection.PledgedPage;
import repmesh.core.log.Head;
import repmesh.core.membership.Closing;

/** The pages that sealed seats say that they have pledged. */
final class StatedPages {
  static final Comparator<Head> IN_ORDER =
      Comparator.comparingLong(Head::number).thenComparing(Head::hash, (a, b) -> a.compareBytes(b));

  /** Of all the heartbeats of one seat. */
  private static final int MOST_PAGES_OF_A_SEAT = 16 * HandoverSection.MAX_UNCOVERED;

  private final Map<Integer, Map<Head, BitSet>> seatsByLog = new TreeMap<>();
  private final Int2IntOpenHashMap pagesOfSeat = new Int2IntOpenHashMap();
  private final BitSet withUnknownPage = new BitSet();

  void heard(int seat, List<PledgedPage> pages) {
    for (PledgedPage it : pages) {
      if (Closing.Row.isUnknown(it.page())) {
        withUnknownPage.set(it.log());
      } else if (pagesOfSeat.get(seat) < MOST_PAGES_OF_A_SEAT) {
        BitSet seats =
            seatsByLog
                .computeIfAbsent(it.log(), _ -> new TreeMap<>(IN_ORDER))
                .computeIfAbsent(it.page(), _ -> new BitSet());
        pagesOfSeat.addTo(seat, seats.get(seat) ? 0 : 1);
        seats.set(seat);
      }
    }
  }

  /** Whether any seat says that the log may go on beyond the pages that it knows. */
  boolean hasUnknownPage(int log) {
    return withUnknownPage.get(log);
  }

  /** In order, the log's pages whose seats pass the test. */
  Stream<Head> of(int log, Predicate<BitSet> test) {
    return seatsByLog.getOrDefault(log, Map.of()).entrySet().stream()
        .filter(it -> test.test(it.getValue()))
        .map(Map.Entry::getKey);
  }

  Stream<PledgedPage> all() {
    return seatsByLog.keySet().stream()
        .flatMap(log -> of(log, _ -> true).map(page -> new PledgedPage(log, page)));
  }
}

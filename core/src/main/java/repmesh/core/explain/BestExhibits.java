package repmesh.core.explain;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Each key's greatest statement of one stance. One whose page was found goes before any other. */
final class BestExhibits {
  private static final long MAX_PAGE_BYTES = 16 << 20;

  private final Criteria criteria;
  private final Comparator<Exhibit> order;
  private final Map<Integer, Exhibit> byKey = new TreeMap<>();
  private long pageBytes;

  BestExhibits(Criteria criteria) {
    this.criteria = criteria;
    this.order =
        Comparator.comparing(Exhibit::signed).thenComparing(Exhibit::said, criteria.order());
  }

  /** Past the room for pages the largest go, so that liars' pages cannot crowd out a quorum's. */
  void offer(Exhibit exhibit) {
    Exhibit held = byKey.get(exhibit.reporter().number());
    if (criteria.matches(exhibit.said()) && (held == null || order.compare(exhibit, held) > 0)) {
      put(exhibit);
    }
    while (pageBytes > MAX_PAGE_BYTES) {
      Exhibit largest =
          Collections.max(byKey.values(), Comparator.comparingInt(Exhibit::pageBytes));
      put(new Exhibit(largest.reporter(), largest.credibility(), largest.said(), true, null));
    }
  }

  List<Exhibit> all() {
    return List.copyOf(byKey.values());
  }

  private void put(Exhibit exhibit) {
    Exhibit before = byKey.put(exhibit.reporter().number(), exhibit);
    pageBytes += exhibit.pageBytes() - (before == null ? 0 : before.pageBytes());
  }
}

package repmesh.core.inquiry;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import repmesh.core.log.Page;

/** What an inquiry has found so far: each seat's strongest statement of each stance. */
final class Exhibits {
  /** Some 4,000 pages of a busy sensor. Past this the largest go, so liars cannot fill it. */
  static final int MOST_PAGE_BYTES = 16 << 20;

  /** A former key that weighs nothing must not displace its seat's present one. */
  private record Voice(int seat, boolean attack, boolean isFormer) {}

  private final Map<Voice, Exhibit> byVoice = new LinkedHashMap<>();
  private final Comparator<Exhibit> strength;
  private int pageBytes;

  /** A statement from before {@code quorumMillis} gives way to any that is part of the quorum. */
  Exhibits(long quorumMillis) {
    this.strength =
        Comparator.<Exhibit, Boolean>comparing(each -> each.said().stampMillis() >= quorumMillis)
            .thenComparingInt(each -> each.said().confidence())
            .thenComparing(Exhibit::signed)
            .thenComparing(Exhibit::said, Statement.STRENGTH);
  }

  void add(Exhibit exhibit) {
    Exhibit before = byVoice.get(voiceOf(exhibit));
    if (before == null || strength.compare(exhibit, before) > 0) {
      put(exhibit);
    }
    while (pageBytes > MOST_PAGE_BYTES) {
      put(
          byVoice.values().stream()
              .max(Comparator.comparingInt(Exhibits::pageBytes))
              .orElseThrow()
              .withoutPage());
    }
  }

  boolean isSigned(int seat, boolean attack) {
    Exhibit exhibit = byVoice.get(new Voice(seat, attack, false));
    return exhibit != null && exhibit.signed();
  }

  /** Of each stance, the weightiest that were alive together. */
  List<Exhibit> aliveTogether(long lifeMillis) {
    var all = new ArrayList<>(Exhibit.aliveTogether(of(true), lifeMillis));
    all.addAll(Exhibit.aliveTogether(of(false), lifeMillis));
    return all;
  }

  private List<Exhibit> of(boolean attack) {
    return byVoice.values().stream().filter(exhibit -> exhibit.said().attack() == attack).toList();
  }

  private void put(Exhibit exhibit) {
    Exhibit before = byVoice.put(voiceOf(exhibit), exhibit);
    pageBytes += pageBytes(exhibit) - (before == null ? 0 : pageBytes(before));
  }

  private static Voice voiceOf(Exhibit exhibit) {
    return new Voice(
        exhibit.reporter().seat(),
        exhibit.said().attack(),
        exhibit.reporter().retired() && exhibit.credibility() == 0);
  }

  private static int pageBytes(Exhibit exhibit) {
    Page page = exhibit.page();
    return page == null ? 0 : page.weight();
  }
}

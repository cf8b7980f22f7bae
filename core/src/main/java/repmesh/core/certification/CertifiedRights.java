package repmesh.core.certification;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.credibility.Period;
import repmesh.core.credibility.RightVerdicts;
import repmesh.core.host.Every;
import repmesh.core.roster.Rules;

/**
 * Certifies the {@link RightVerdicts}. A count rises by a finding for one seat, so that no liar's
 * can hold up another's. To outlast the history, each period is stated again for all seats at once.
 */
final class CertifiedRights {
  /** Whole periods take about so many counts of a claim, so that it is never mostly padding. */
  private static final int RESTATED_PER_CLAIM = 2_048;

  private final RightVerdicts counts;
  private final long restateMillis;

  /** The turn of the oldest claim on which each period's counts rest. */
  private final Map<Period, Long> statedMillis = new TreeMap<>();

  private final Every reviews = new Every(CertifiedDebts.MINUTE_MILLIS);

  CertifiedRights(Rules rules, RightVerdicts counts) {
    this.counts = counts;
    restateMillis = CertifiedOutcomes.restateMillis(rules);
  }

  boolean isNew(Finding.Rights finding, long turnMillis) {
    IntList held = counts.certifiedIn(finding.period());
    return finding.seats().anyMatch(seat -> finding.of(seat) > RightVerdicts.countOf(seat, held))
        || (isDue(finding.period(), turnMillis) && statesAll(finding));
  }

  boolean bearsOut(Finding.Rights finding) {
    return finding
        .seats()
        .allMatch(seat -> finding.of(seat) <= counts.known(finding.period(), seat));
  }

  void certified(Finding.Rights finding, long turnMillis) {
    statedMillis.merge(finding.period(), turnMillis, statesAll(finding) ? Math::max : Math::min);
    statedMillis.putIfAbsent(finding.period().day(), turnMillis);
    finding.seats().forEach(seat -> counts.certify(finding.period(), seat, finding.of(seat)));
  }

  Stream<Finding> toClaim(long turnMillis) {
    var findings = new ArrayList<Finding>();
    int restated = 0;
    for (Period period : statedMillis.keySet()) {
      if (restated < RESTATED_PER_CLAIM && isDue(period, turnMillis)) {
        findings.add(new Finding.Rights(period, 0, List.copyOf(counts.certifiedIn(period))));
        restated += counts.certifiedIn(period).size();
      }
    }
    counts
        .offered()
        .forEach((hour, own) -> {
          for (int seat = 0; seat < own.size(); seat++) {
            findings.add(new Finding.Rights(hour, seat, List.of(own.getInt(seat))));
          }
        });
    return findings.stream();
  }

  void review(long floorMillis, long nowMillis) {
    if (reviews.isDue(nowMillis)) {
      for (var stated : new TreeMap<>(statedMillis).entrySet()) {
        if (stated.getValue() < floorMillis || !RightVerdicts.isKept(stated.getKey(), nowMillis)) {
          statedMillis.remove(stated.getKey());
          counts.forget(stated.getKey());
        }
      }
    }
  }

  void clear() {
    statedMillis.keySet().forEach(counts::forget);
    statedMillis.clear();
  }

  /** All fall due together, so that they share claims. */
  private boolean isDue(Period period, long turnMillis) {
    return statedMillis.getOrDefault(period, turnMillis) / restateMillis
        < turnMillis / restateMillis;
  }

  private boolean statesAll(Finding.Rights finding) {
    IntList held = counts.certifiedIn(finding.period());
    return finding.counts().size() >= held.size()
        && IntStream.range(0, held.size()).allMatch(seat -> finding.of(seat) >= held.getInt(seat));
  }
}

package repmesh.core.migration;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import repmesh.core.certification.CarriedFindings;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.credibility.LegacyLedgers;
import repmesh.core.legacy.LegacyDebts;
import repmesh.core.legacy.LegacyMembers;
import repmesh.core.legacy.LegacyQuorums;
import repmesh.core.legacy.LegacyValues;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;

/** The blocks, lifts and debts of disks of versions 6 to 8, and what several of them bear out. */
final class OldFindings {
  private final LongArrayList counted = new LongArrayList();
  private final Map<Prefix, LongArrayList> attacks = new TreeMap<>();
  private final Map<Prefix, LongArrayList> clears = new TreeMap<>();
  private final Map<Integer, LongArrayList> debts = new TreeMap<>();

  static CarriedFindings in(LegacyValues values, Roster roster, Rules rules) {
    var quorums = new TreeMap<Prefix, CarriedFindings.Times>();
    for (LegacyQuorums row : LegacyQuorums.in(values)) {
      quorums.put(
          row.prefix(),
          new CarriedFindings.Times(row.prefix(), row.attackMillis(), row.clearMillis()));
    }
    LegacyDebts saved = LegacyDebts.in(values);
    return new CarriedFindings(
        saved == null ? NEVER : saved.minute() * CertifiedDebts.MINUTE_MILLIS,
        new ArrayList<>(quorums.values()),
        saved == null
            ? new TreeMap<>()
            : LegacyLedgers.levelsOf(saved, roster, rules, forkersIn(values)::contains));
  }

  static Set<Integer> forkersIn(LegacyValues values) {
    return LegacyMembers.in(values).forks().stream()
        .map(fork -> fork.first().header().reporter())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** One disk counts once for a prefix, however often it lists that. */
  void add(CarriedFindings disk) {
    counted.add(disk.countedMillis());
    var byPrefix = new TreeMap<Prefix, CarriedFindings.Times>();
    disk.quorums().forEach(times -> byPrefix.put(times.prefix(), times));
    byPrefix.forEach((prefix, times) -> {
      attacks.computeIfAbsent(prefix, _ -> new LongArrayList()).add(times.attackMillis());
      clears.computeIfAbsent(prefix, _ -> new LongArrayList()).add(times.clearMillis());
    });
    disk.debts()
        .forEach((account, level) ->
            debts.computeIfAbsent(account, _ -> new LongArrayList()).add((long) level));
  }

  /** Each time and each level is the highest that so many of the disks reach. */
  CarriedFindings reachedBy(int disks) {
    var quorums = new ArrayList<CarriedFindings.Times>();
    attacks.forEach((prefix, times) -> {
      long attackMillis = nthHighest(times, disks);
      long clearMillis = nthHighest(clears.getOrDefault(prefix, new LongArrayList()), disks);
      if (attackMillis != NEVER || clearMillis != NEVER) {
        quorums.add(new CarriedFindings.Times(prefix, attackMillis, clearMillis));
      }
    });
    var levels = new TreeMap<Integer, Integer>();
    debts.forEach((account, all) -> levels.put(account, (int) nthHighest(all, disks)));
    levels.values().removeIf(level -> level == 0);
    return new CarriedFindings(nthHighest(counted, disks), quorums, levels);
  }

  private static long nthHighest(LongArrayList values, int nth) {
    values.unstableSort(null);
    return values.size() < nth ? 0 : values.getLong(values.size() - nth);
  }
}

package repmesh.core.credibility;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Kind;

/** The rule of docs/credibility.md for quorums, over a whole record at once. In errors. */
final class ReferenceDebts {
  private record Claim(int seat, int prefix, boolean accuses, boolean isWrong, long slot) {}

  private final int seats;
  private final int liars;
  private final List<Claim> claims = new ArrayList<>();

  /** The record spans under 11 minutes, and every confirmer in it has full say. */
  ReferenceDebts(int seats, List<Observer.Told> logs) {
    this.seats = seats;
    liars = (seats - 1) / 5;
    var byPrefix = new TreeMap<Integer, List<Observer.Told>>();
    for (Observer.Told told : logs) {
      IntStream.range(told.first(), told.first() + told.count())
          .forEach(prefix -> byPrefix.computeIfAbsent(prefix, _ -> new ArrayList<>()).add(told));
    }
    byPrefix.forEach((prefix, said) -> {
      score(prefix, said, true);
      score(prefix, said, false);
    });
  }

  long count(int seat, boolean areWrong) {
    return claims.stream().filter(it -> it.seat == seat && it.isWrong == areWrong).count();
  }

  /** A claim is right if a quorum bore it out, or else wrong if one contradicted it. */
  private void score(int prefix, List<Observer.Told> said, boolean accuses) {
    long pro = quorumMillis(said, accuses ? Kind.CONFIRM_ATTACK : Kind.CONFIRM_BENIGN);
    long contra = quorumMillis(said, accuses ? Kind.CONFIRM_BENIGN : Kind.CONFIRM_ATTACK);
    Set<Kind> kinds = accuses ? Set.of(Kind.ATTACK) : Set.of(Kind.CLEAR, Kind.CONFIRM_BENIGN);
    var firsts = new TreeMap<Integer, Long>();
    said.stream()
        .filter(it -> kinds.contains(it.kind()))
        .forEach(it -> firsts.merge(it.reporter(), it.stampMillis(), Math::min));
    firsts.forEach((seat, millis) -> {
      if (millis <= pro || millis <= contra + 5_000) {
        claims.add(new Claim(seat, prefix, accuses, pro == 0, millis / 10_000));
      }
    });
  }

  private long quorumMillis(List<Observer.Told> said, Kind kind) {
    var lasts = new TreeMap<Integer, Long>();
    said.stream()
        .filter(it -> it.kind() == kind)
        .forEach(it -> lasts.merge(it.reporter(), it.stampMillis(), Math::max));
    return lasts.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(liars)
        .findFirst()
        .orElse(0L);
  }

  double[] debts(long fromMillis, long toMillis) {
    long first = fromMillis / 10_000 - 6;
    int slots = (int) (toMillis / 10_000 - first) + 1;
    double[][] spare = new double[seats][slots];
    double[][] owed = new double[seats][slots];
    claims.stream()
        .filter(it -> !it.isWrong)
        .forEach(it -> spare[it.seat][(int) (it.slot - first)] += 1.0 / 16);
    List<Claim> errors = claims.stream().filter(Claim::isWrong).toList();
    // A mistake of over f seats dates from the first of them.
    var dates = new HashMap<Claim, Long>();
    for (Claim error : errors) {
      var same =
          errors.stream()
              .filter(it -> it.prefix == error.prefix && it.accuses == error.accuses)
              .mapToLong(Claim::slot)
              .summaryStatistics();
      dates.put(error, same.getCount() > liars ? same.getMin() : error.slot);
    }
    var oldestFirst =
        Comparator.comparingLong(Claim::slot)
            .thenComparingLong(it -> dates.getOrDefault(it, it.slot));
    for (Claim error : errors.stream().sorted(oldestFirst).toList()) {
      // 16 right claims within a minute make it good.
      double left = 1;
      for (long at = error.slot - 5; at <= error.slot + 5; at++) {
        double used = Math.min(left, spare[error.seat][(int) (at - first)]);
        spare[error.seat][(int) (at - first)] -= used;
        left -= used;
      }
      owed[error.seat][(int) (dates.getOrDefault(error, error.slot) - first)] += left;
    }
    return total(owed, spare, first);
  }

  private double[] total(double[][] owed, double[][] spare, long first) {
    double[] debts = new double[seats];
    double[] repayable = new double[seats];
    double[][] gained = new double[seats][owed[0].length];
    double[][] excused = new double[seats][owed[0].length];
    Arrays.fill(repayable, 4);
    for (int slot : IntStream.range(6, owed[0].length).toArray()) {
      // Debts halve in 3 hours, other right claims repay 4 a minute, and 120 is the most.
      for (int seat = 0; seat < seats; seat++) {
        debts[seat] *= (first + slot) % 6 == 0 ? Math.pow(0.5, 1.0 / 180) : 1;
        repayable[seat] = Math.min(4, repayable[seat] + 4.0 / 6);
        double repaid = Math.min(debts[seat], Math.min(repayable[seat], spare[seat][slot]));
        repayable[seat] -= repaid;
        double before = debts[seat] - repaid;
        debts[seat] = Math.min(120, before + owed[seat][slot]);
        gained[seat][slot] = Math.max(0, debts[seat] - Math.max(5, before));
      }
      // What over f seats have gained within a minute is excused, and so is what over f owe.
      double sharedGain = shared(seat -> lastMinute(gained[seat], slot));
      for (int seat = 0; seat < seats; seat++) {
        for (int at = slot - 5; at <= slot; at++) {
          double part =
              Math.min(
                  sharedGain - lastMinute(excused[seat], slot),
                  gained[seat][at] - excused[seat][at]);
          excused[seat][at] += Math.max(0, part);
          debts[seat] -= Math.max(0, Math.min(part, debts[seat] - 5));
        }
      }
      double sharedDebt = shared(seat -> debts[seat] - 5);
      Arrays.setAll(debts, seat -> Math.max(0, debts[seat] - sharedDebt));
    }
    return debts;
  }

  /** The most that over f seats reach. */
  double shared(IntToDoubleFunction ofSeat) {
    return Math.max(
        0, IntStream.range(0, seats).mapToDouble(ofSeat).sorted().toArray()[seats - 1 - liars]);
  }

  private static double lastMinute(double[] bySlot, int slot) {
    return Arrays.stream(bySlot, slot - 5, slot + 1).sum();
  }
}

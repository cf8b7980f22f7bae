package repmesh.lab.pace;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import repmesh.core.decision.Demand;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;

/** What has been told, as all seats see it at once. Every seat weighs 1, and nothing expires. */
final class SharedTally implements Demand {
  private static final int THRESHOLD_POINTS = 21;
  private static final int SATED_POINTS = 41;

  private final int seats;
  private final int warmHeadroom;
  private final Consumer<Prefix> onWanted;
  private final Consumer<Prefix> onBlocked;
  private final Map<Prefix, Support> supports = new HashMap<>();

  /** One prefix's, in hundredths of a seat. */
  static final class Support {
    private final Int2IntOpenHashMap highestBySeat = new Int2IntOpenHashMap(1);
    int sum;

    void add(int seat, int confidence) {
      int before = highestBySeat.get(seat);
      sum += highestBySeat.mergeInt(seat, confidence, Math::max) - before;
    }
  }

  SharedTally(Rules rules, int seats, Consumer<Prefix> onWanted, Consumer<Prefix> onBlocked) {
    this.seats = seats;
    this.warmHeadroom = rules.profile().warmHeadroom(seats);
    this.onWanted = onWanted;
    this.onBlocked = onBlocked;
  }

  int threshold() {
    return THRESHOLD_POINTS * seats;
  }

  void count(int seat, News.Item item) {
    Support support = supports.computeIfAbsent(item.prefix(), _ -> new Support());
    int before = threshold() - support.sum;
    support.add(seat, item.confidence());
    int after = threshold() - support.sum;
    if (before > warmHeadroom && after <= warmHeadroom) {
      onWanted.accept(item.prefix());
    }
    if (before > 0 && after <= 0) {
      onBlocked.accept(item.prefix());
    }
  }

  @Override
  public int headroom(Prefix prefix) {
    int left = threshold() - sumOf(prefix);
    return left > 0 ? left : BLOCKED;
  }

  @Override
  public boolean isSated(Prefix prefix) {
    return sumOf(prefix) >= SATED_POINTS * seats;
  }

  @Override
  public boolean hasNotices() {
    return false;
  }

  @Override
  public List<Notice> takeNotices(int max) {
    return List.of();
  }

  private int sumOf(Prefix prefix) {
    Support support = supports.get(prefix);
    return support == null ? 0 : support.sum;
  }
}

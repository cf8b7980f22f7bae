package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Draws;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;

/**
 * The notices that have been heard: each seat's latest on each topic, and only its newest topics.
 */
final class NoticeTable {
  /** Shared equally by the seats. */
  private static final int MOST_NOTICES = 1 << 19;

  private static final int LEAST_FOR_A_SEAT = 128;

  /**
   * What the notices on one topic come to. Each is the time of a quorum.
   *
   * @param latest the latest that anyone has backed
   * @param vouched the latest that more seats have backed than can be liars
   * @param carried the latest that more honest seats have backed than there can be liars
   * @param own the latest that this node has backed in its log
   */
  record Count(long latest, long vouched, long carried, long own) {
    static final Count NONE = new Count(NEVER, NEVER, NEVER, NEVER);
  }

  private final int ownSeat;
  private final Scales scales;
  private final SaltedMap<Topic, Int2LongMap> byTopic;
  private final Int2ObjectMap<SaltedSet<Topic>> bySeat = new Int2ObjectOpenHashMap<>();
  private final Salt salt;

  NoticeTable(int ownSeat, Scales scales, Salt salt) {
    this.ownSeat = ownSeat;
    this.scales = scales;
    this.salt = salt;
    this.byTopic = new SaltedMap<>(salt);
  }

  /** Returns how many seats have a notice on the topic. */
  int add(int seat, Topic topic, long quorumMillis) {
    Int2LongMap times = byTopic.computeIfAbsent(topic, _ -> new Int2LongOpenHashMap(1));
    times.mergeLong(seat, quorumMillis, Math::max);
    SaltedSet<Topic> topics = bySeat.computeIfAbsent(seat, _ -> new SaltedSet<>(salt));
    topics.addAndMoveToLast(topic);
    if (topics.size() > Math.max(LEAST_FOR_A_SEAT, MOST_NOTICES / scales.seats().count())) {
      forget(seat, topics.removeFirst());
    }
    return times.size();
  }

  boolean hasAny(Prefix prefix) {
    return byTopic.containsKey(new Topic(prefix, ATTACK))
        || byTopic.containsKey(new Topic(prefix, CLEAR));
  }

  /** Only the seats that count now are heard. */
  Count count(Topic topic) {
    Int2LongMap bySeats = byTopic.get(topic);
    if (bySeats == null) {
      return Count.NONE;
    }
    var times = new LongArrayList(bySeats.size());
    for (Int2LongMap.Entry notice : bySeats.int2LongEntrySet()) {
      if (scales.seats().has(notice.getIntKey())) {
        times.add(notice.getLongValue());
      }
    }
    int liars = scales.seats().liarsAtMost();
    return new Count(
        Draws.highestBut(0, times, NEVER),
        Draws.highestBut(liars, times, NEVER),
        Draws.highestBut(2 * liars, times, NEVER),
        bySeats.getOrDefault(ownSeat, NEVER));
  }

  /** Drops each seat's oldest notices, for as long as their quorums are older than this. */
  void forgetBefore(long horizonMillis) {
    bySeat.forEach((int seat, SaltedSet<Topic> topics) -> {
      while (!topics.isEmpty() && timesOf(topics.first()).get(seat) < horizonMillis) {
        forget(seat, topics.removeFirst());
      }
    });
  }

  private void forget(int seat, Topic topic) {
    Int2LongMap times = timesOf(topic);
    times.remove(seat);
    if (times.isEmpty()) {
      byTopic.remove(topic);
    }
  }

  private Int2LongMap timesOf(Topic topic) {
    return Objects.requireNonNull(byTopic.get(topic));
  }
}

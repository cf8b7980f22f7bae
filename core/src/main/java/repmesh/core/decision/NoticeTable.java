package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Objects;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scales;
import repmesh.core.quorum.Seats;
import repmesh.core.quorum.WeighedTimes;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.core.trust.Weights;

/**
 * The notices that have been heard: each seat's latest on each topic, and only its newest topics.
 */
final class NoticeTable {
  /** Shared equally by the seats. */
  private static final int MOST_NOTICES = 1 << 21;

  private static final int LEAST_FOR_A_SEAT = 2_048;

  /**
   * What the notices on one topic come to. Each is the time of a quorum.
   *
   * @param latest the latest that anyone has backed
   * @param vouched the latest that more credibility has backed than liars can have
   * @param carried the latest that honest seats with that much have backed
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
    if (topics.size() > mostForASeat()) {
      forget(seat, topics.removeFirst());
    }
    return times.size();
  }

  /** How many topics of one seat every node holds. */
  int mostForASeat() {
    return Math.max(LEAST_FOR_A_SEAT, MOST_NOTICES / scales.seats().count());
  }

  boolean hasAny(Prefix prefix) {
    return byTopic.containsKey(topic(prefix, ATTACK)) || byTopic.containsKey(topic(prefix, CLEAR));
  }

  /** Notices that were given under other seats are on other topics. */
  Topic topic(Prefix prefix, Stance stance) {
    return new Topic(prefix, stance, scales.seats().digest());
  }

  /** The prefixes on which enough seats have a notice to be believed, if they weigh enough. */
  List<Prefix> widelyBacked() {
    return byTopic.keySet().stream()
        .filter(topic -> timesOf(topic).size() > scales.seats().liarsAtMost())
        .map(Topic::prefix)
        .toList();
  }

  /** Each seat is heard at what it weighs now. */
  Count count(Topic topic) {
    Int2LongMap bySeats = byTopic.get(topic);
    if (bySeats == null) {
      return Count.NONE;
    }
    Seats seats = scales.seats();
    var all = new WeighedTimes();
    var inFullCredit = new WeighedTimes();
    long latest = NEVER;
    for (Int2LongMap.Entry notice : bySeats.int2LongEntrySet()) {
      if (seats.has(notice.getIntKey())) {
        int weight = scales.wordOf(notice.getIntKey());
        latest = Math.max(latest, notice.getLongValue());
        all.add(notice.getLongValue(), weight);
        inFullCredit.add(notice.getLongValue(), weight == Weights.FULL ? weight : 0);
      }
    }
    long beyondLiars = seats.beyondLiarsAmong(seats.liarsAtMost());
    // With lesser weights liars can have all but 20%, and other nodes may see a point less.
    long carried =
        Math.max(
            inFullCredit.latestWith(beyondLiars + (long) seats.liarsAtMost() * Weights.FULL, NEVER),
            all.latestWith(2 * beyondLiars + seats.onePoint() / Entry.CERTAIN, NEVER));
    return new Count(
        latest, all.latestWith(beyondLiars, NEVER), carried, bySeats.getOrDefault(ownSeat, NEVER));
  }

  /** Drops each seat's oldest notices, for as long as their quorums are older than this. */
  void forgetBefore(long horizonMillis) {
    bySeat.forEach((int seat, SaltedSet<Topic> topics) -> {
      while (!topics.isEmpty() && timesOf(topics.first()).get(seat) < horizonMillis) {
        forget(seat, topics.removeFirst());
      }
    });
  }

  /** Drops the seat's notices of quorums that are later than this. */
  void forgetAfter(int seat, long millis) {
    for (Topic topic : List.copyOf(byTopic.keySet())) {
      if (timesOf(topic).getOrDefault(seat, NEVER) > millis) {
        bySeat.get(seat).remove(topic);
        forget(seat, topic);
      }
    }
  }

  /** Drops every notice on the topic. */
  void forget(Topic topic) {
    Int2LongMap times = byTopic.remove(topic);
    if (times != null) {
      times.keySet().forEach((int seat) -> bySeat.get(seat).remove(topic));
    }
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

package repmesh.core.policy;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongRBTreeMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;

/**
 * The changes that this node has gained lately. While changes keep crossing, no two nodes need have
 * had the same digest. But one that held all of a seat's policy, and has what that seat has gained
 * since, still holds all of it.
 */
final class RecentGains {
  /** All that one key alone can have in force. */
  private static final int MOST_LISTED = 4 * PolicySet.ON_CALL_PER_DAY;

  /** More are an import, which pauses for digests to meet, and need not swell heartbeats. */
  private static final int MOST_JOINT_LISTED = 16;

  /** The name is the start of the change's id, or of its key's day if that is void. */
  record Gain(long atMillis, long name) {}

  /** All that a seat has gained after a time. */
  record Listed(long afterMillis, List<Gain> gains) {
    static final Listed NONE = new Listed(ByteReader.MAX_NUMBER, List.of());

    static Listed read(ByteReader in) {
      return new Listed(
          in.number(), in.list(MOST_LISTED, it -> new Gain(it.number(), it.fixed64())));
    }

    void write(ByteWriter out) {
      out.number(afterMillis);
      out.list(
          gains,
          (gain, to) -> {
            to.number(gain.atMillis);
            to.fixed64(gain.name);
          });
    }
  }

  private record Own(long atMillis, PolicyChange change, long name) {}

  private final PolicySet set;
  private final List<PolicyChange> undated = new ArrayList<>();
  private final Deque<Own> own = new ArrayDeque<>();
  private final Long2LongMap gainedMillisByName = new Long2LongRBTreeMap();

  /** Gains up to this time may be missing from the list, as those of the last run are. */
  private long unlistedMillis = ByteReader.MAX_NUMBER;

  RecentGains(PolicySet set) {
    this.set = set;
  }

  void add(PolicyChange change) {
    undated.add(change);
  }

  /** Dates what was added, before a digest names it. */
  void date(long nowMillis) {
    for (PolicyChange change : undated) {
      own.add(new Own(nowMillis, change, change.id().a()));
      gainedMillisByName.put(own.getLast().name, nowMillis);
      if (set.isVoid(change)) {
        gainedMillisByName.put(PolicySet.idOfDay(change).a(), nowMillis);
      }
    }
    undated.clear();
    trim(nowMillis);
  }

  /** Only once the mesh's time is known. */
  void expire(long nowMillis) {
    unlistedMillis = Math.min(unlistedMillis, nowMillis);
    trim(nowMillis);
  }

  private void trim(long nowMillis) {
    long joint = own.stream().filter(it -> !it.change.onCall()).count();
    while (!own.isEmpty()
        && (own.size() > MOST_LISTED
            || joint > MOST_JOINT_LISTED
            || own.element().atMillis
                <= Math.max(unlistedMillis, nowMillis - Timing.PROMISE_MILLIS))) {
      Own oldest = own.remove();
      joint -= oldest.change.onCall() ? 0 : 1;
      unlistedMillis = Math.max(unlistedMillis, oldest.atMillis);
    }
    gainedMillisByName
        .values()
        .removeIf((long atMillis) -> atMillis < nowMillis - 2 * Timing.PROMISE_MILLIS);
  }

  /** The set has lost changes that others may hold. */
  void forgetHeld() {
    gainedMillisByName.clear();
  }

  Listed listed() {
    return new Listed(
        unlistedMillis,
        own.stream()
            .map(it ->
                new Gain(
                    it.atMillis,
                    set.isVoid(it.change) ? PolicySet.idOfDay(it.change).a() : it.name))
            .toList());
  }

  /**
   * Up to when this node holds all that a seat did, given that it does up to {@code heldMillis}. A
   * stamp can be a little ahead of the dates of its seat's gains.
   */
  long heldUntilMillis(long heldMillis, Listed theirs, long stampMillis) {
    if (heldMillis <= theirs.afterMillis + Timing.SPREAD_MILLIS) {
      return heldMillis;
    }
    return Math.max(
        heldMillis,
        theirs.gains.stream()
            .filter(gain -> !gainedMillisByName.containsKey(gain.name))
            .mapToLong(gain -> gain.atMillis - 1)
            .reduce(stampMillis, Math::min));
  }
}

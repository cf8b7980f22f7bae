package repmesh.core.policy;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;

/**
 * The changes that a node holds. Whatever the order in which the same ones come, the digest and
 * what is in force end up the same.
 *
 * <p>A change is dropped once another replaces all up to its date. A renewal whose place alone is
 * replaced is kept, though not in force: it shows that what ended it must outlast the next floor.
 *
 * <p>A key that signs too many changes alone for one day voids them all, and the digest then says
 * only that. To keep the best few instead would let a thief change the digest without end.
 */
final class PolicySet {
  static final int SHARDS = 64;

  /** What a node takes from clients. From peers it takes twice that, since changes can cross. */
  static final int ON_CALL_PER_DAY = 32;

  /** How many slots a node lets clients fill in each room. */
  static final int MOST_JOINT = 10_000;

  /** The changes in those slots, with renewals. From peers it takes twice that. */
  static final int MOST_COPIES = 5 * MOST_JOINT;

  /** What renewals leave for emergencies, and for changes that cross. */
  private static final int SPARE_COPIES = 2_000;

  /**
   * Of each entry, the newest. So a node that keeps them all agrees after a repeated renewal too.
   */
  private static final int RENEWALS_KEPT = 2;

  static final Comparator<Hash> BY_BITS =
      Comparator.comparingLong(Hash::a)
          .thenComparingLong(Hash::b)
          .thenComparingLong(Hash::c)
          .thenComparingLong(Hash::d);

  private static final Comparator<PolicyChange> BY_DATE =
      Comparator.comparingLong(PolicyChange::timeMillis).thenComparing(PolicyChange::id, BY_BITS);

  private record KeyDay(Key key, long day) {
    KeyDay(PolicyChange change) {
      this(change.author(), change.timeMillis() / PolicyChange.DAY_MILLIS);
    }

    Hash id() {
      return Hash.of(ByteWriter.encode(out -> out.text(key + "/" + day)));
    }
  }

  private final List<Map<Hash, SignedChange>> shards =
      Stream.<Map<Hash, SignedChange>>generate(() -> new TreeMap<>(BY_BITS)).limit(SHARDS).toList();
  private final List<ShardHistory> histories =
      Stream.generate(ShardHistory::new).limit(SHARDS).toList();
  private final @Nullable Hash[] digests = new Hash[SHARDS];
  private final Map<String, List<PolicyChange>> bySlot = new TreeMap<>();
  private final Map<KeyDay, Integer> onCallCounts =
      new TreeMap<>(Comparator.comparing(KeyDay::key).thenComparingLong(KeyDay::day));

  /** Outcomes have a room of their own, so that they cannot keep out a deny. */
  private final int[] slotCounts = new int[2];

  private final int[] copyCounts = new int[2];

  /** The copies beyond the first of each entry. */
  private final int[] repeatCounts = new int[2];

  static PolicySet of(List<SignedChange> changes) {
    var set = new PolicySet();
    for (SignedChange signed : changes) {
      if (set.lacks(signed.change())) {
        set.add(signed);
      }
    }
    return set;
  }

  /**
   * When a change can be forgotten, since to replay it would do nothing. One that replaces others
   * stays, to keep them out. An on-call one counts against its key while any of that day can hold.
   * A pause stays a day longer, since a later one may continue it.
   */
  static long forgetAtMillis(PolicyChange change) {
    if (change.onCall()) {
      return (new KeyDay(change).day + 2) * PolicyChange.DAY_MILLIS;
    }
    long keptMillis = change.kind().equals(PolicyChange.PAUSE) ? PolicyChange.DAY_MILLIS : 0;
    return change.replacesUpToMillis() > 0
        ? PolicyChange.FOR_GOOD
        : change.untilMillis() + keptMillis;
  }

  /** It stands for all that a key has signed alone on that day, once that is void. */
  static Hash idOfDay(PolicyChange change) {
    return new KeyDay(change).id();
  }

  boolean holds(PolicyChange change) {
    return find(change) != null;
  }

  /** The change with the signatures that it is held under. */
  @Nullable SignedChange find(PolicyChange change) {
    return shards.get(shardOf(change)).get(change.id());
  }

  /** All that is held in its slot. */
  List<PolicyChange> rivalsOf(PolicyChange change) {
    return bySlot.getOrDefault(change.slot(), List.of());
  }

  boolean isReplaced(PolicyChange change) {
    return !change.kind().equals(PolicyChange.OUTCOME)
        && rivalsOf(change).stream().anyMatch(other -> other.replaces(change) && !isVoid(other));
  }

  /** Whether it is an entry or an outcome that nothing has ended. */
  boolean isInForce(PolicyChange change, long nowMillis) {
    return switch (change.kind()) {
      case PolicyChange.ALLOW,
          PolicyChange.DENY,
          PolicyChange.OUTCOME,
          PolicyChange.LIFT,
          PolicyChange.PROMOTE,
          PolicyChange.PAUSE ->
          nowMillis < change.untilMillis()
              && !isVoid(change)
              && !isReplaced(change)
              && isInBudget(change);
      default -> false;
    };
  }

  /** Whether nothing had ended it by then. */
  boolean heldAt(PolicyChange change, long millis) {
    return millis < change.untilMillis()
        && !isVoid(change)
        && isInBudget(change)
        && rivalsOf(change).stream()
            .noneMatch(it -> it.replaces(change) && it.placeMillis() <= millis);
  }

  /** Whether those changes, which include it, keep its author within each day that it touches. */
  static boolean isInBudget(PolicyChange pause, List<PolicyChange> changes) {
    return LongStream.of(pause.timeMillis(), pause.untilMillis() - 1)
        .allMatch(millis ->
            changes.stream()
                    .filter(it -> it.onCall() && it.kind().equals(PolicyChange.PAUSE))
                    .filter(it -> it.author().equals(pause.author()))
                    .mapToLong(it -> millisWithin(it, millis - millis % PolicyChange.DAY_MILLIS))
                    .sum()
                <= Interventions.ON_CALL_PAUSE_MILLIS);
  }

  private static long millisWithin(PolicyChange change, long dayStartMillis) {
    return Math.clamp(change.untilMillis() - dayStartMillis, 0, PolicyChange.DAY_MILLIS)
        - Math.clamp(change.timeMillis() - dayStartMillis, 0, PolicyChange.DAY_MILLIS);
  }

  /** A thief can post at many nodes at once. The earliest pauses count, so more gain nothing. */
  private boolean isInBudget(PolicyChange change) {
    return !change.kind().equals(PolicyChange.PAUSE)
        || !change.onCall()
        || isInBudget(
            change,
            rivalsOf(change).stream().filter(it -> BY_DATE.compare(it, change) <= 0).toList());
  }

  /**
   * Whether it is a renewal from before a roster that has voided its entry. That roster also voided
   * whatever had ended the entry meanwhile, so nobody can tell whether it should return.
   */
  boolean isRevivedBy(PolicyChange change, long rosterVersion, PolicyKeys keys, long nowMillis) {
    Renewal renewal = Renewal.of(change);
    return renewal != null
        && renewal.rosterVersion() < rosterVersion
        && renewal.placeMillis() < keys.floorMillis()
        && isInForce(change, nowMillis)
        && rivalsOf(change).stream().noneMatch(change::isCopyOf);
  }

  boolean isNewestCopy(PolicyChange change) {
    return newerCopiesOf(change).findAny().isEmpty();
  }

  boolean isVoid(PolicyChange change) {
    return change.onCall() && countBeside(change) > 2 * ON_CALL_PER_DAY;
  }

  /** How much is taken of the limit that this one counts against. */
  int countBeside(PolicyChange change) {
    return change.onCall()
        ? onCallCounts.getOrDefault(new KeyDay(change), 0)
        : slotCounts[roomOf(change)];
  }

  int copiesBeside(PolicyChange change) {
    return copyCounts[roomOf(change)];
  }

  /** For a client's change. Renewals and removals are the ways out of a full policy. */
  int mostCopiesBeside(PolicyChange change) {
    if (change.isForAnEmergency() || rivalsOf(change).stream().anyMatch(it -> drops(change, it))) {
      return 2 * MOST_COPIES;
    }
    int most = 2 * MOST_COPIES - SPARE_COPIES;
    return change.isRenewal() ? most : Math.min(most, MOST_COPIES + repeatCounts[roomOf(change)]);
  }

  /** Whether it would add to {@link #countBeside}. */
  boolean needsRoom(PolicyChange change) {
    return change.onCall() || rivalsOf(change).stream().allMatch(PolicyChange::onCall);
  }

  /** An on-call change counts against its key even if it is replaced. */
  boolean lacks(PolicyChange change) {
    return !holds(change)
        && (change.onCall()
            ? !isVoid(change)
            : !isDropped(change) && copiesBeside(change) < 2 * MOST_COPIES);
  }

  /** Only what it {@link #lacks}. */
  void add(SignedChange signed) {
    PolicyChange change = signed.change();
    count(change, 1);
    List<PolicyChange> rivals = bySlot.computeIfAbsent(change.slot(), _ -> new ArrayList<>());
    rivals.add(change);
    Hash id = change.id();
    shards.get(shardOf(change)).put(id, signed);
    histories.get(shardOf(change)).added(id);
    digests[shardOf(change)] = null;
    rivals.stream()
        .filter(old -> drops(change, old) || (change.isCopyOf(old) && isSpareRenewal(old)))
        .toList()
        .forEach(this::remove);
  }

  void remove(PolicyChange change) {
    String slot = change.slot();
    Objects.requireNonNull(bySlot.get(slot)).remove(change);
    bySlot.remove(slot, List.of());
    count(change, -1);
    shards.get(shardOf(change)).remove(change.id());
    digests[shardOf(change)] = null;
  }

  List<SignedChange> all() {
    return shards.stream().flatMap(shard -> shard.values().stream()).toList();
  }

  Collection<SignedChange> shard(int shard) {
    return shards.get(shard).values();
  }

  /** What a shard has gained since it had that digest, or null if that is not known. */
  @Nullable List<SignedChange> gainedSince(int shard, Hash digest) {
    List<Hash> ids = histories.get(shard).addedSince(digest);
    return ids == null
        ? null
        : ids.stream().flatMap(id -> Stream.ofNullable(shards.get(shard).get(id))).toList();
  }

  List<Hash> digests() {
    return IntStream.range(0, SHARDS).mapToObj(this::digest).toList();
  }

  /** While the change is not in its slot. */
  private void count(PolicyChange change, int step) {
    if (change.onCall()) {
      onCallCounts.merge(new KeyDay(change), step, Integer::sum);
      onCallCounts.remove(new KeyDay(change), 0);
    } else {
      copyCounts[roomOf(change)] += step;
      repeatCounts[roomOf(change)] +=
          rivalsOf(change).stream().anyMatch(change::isCopyOf) ? step : 0;
      slotCounts[roomOf(change)] += needsRoom(change) ? step : 0;
    }
  }

  private boolean isDropped(PolicyChange change) {
    return rivalsOf(change).stream().anyMatch(other -> drops(other, change))
        || isSpareRenewal(change);
  }

  private static boolean drops(PolicyChange change, PolicyChange old) {
    return !change.onCall()
        && !old.onCall()
        && old.timeMillis() <= change.replacesUpToMillis()
        && change.reachesAsFarAs(old);
  }

  private boolean isSpareRenewal(PolicyChange change) {
    return newerCopiesOf(change).filter(PolicyChange::isRenewal).count() >= RENEWALS_KEPT
        && change.isRenewal();
  }

  private Stream<PolicyChange> newerCopiesOf(PolicyChange change) {
    return rivalsOf(change).stream()
        .filter(it -> !it.equals(change) && it.isCopyOf(change) && BY_DATE.compare(it, change) > 0);
  }

  private Hash digest(int shard) {
    Hash digest = digests[shard];
    if (digest == null) {
      var ids = new TreeSet<>(BY_BITS);
      shards
          .get(shard)
          .forEach((id, it) -> ids.add(isVoid(it.change()) ? idOfDay(it.change()) : id));
      digest = Hash.of(ByteWriter.encode(out -> out.list(ids, Hash::write)));
      digests[shard] = digest;
      histories.get(shard).had(digest);
    }
    return digest;
  }

  private static int roomOf(PolicyChange change) {
    return change.kind().equals(PolicyChange.OUTCOME) ? 1 : 0;
  }

  /** What replaces or voids a change is in its shard, which is saved and sent whole. */
  private static int shardOf(PolicyChange change) {
    return Math.floorMod(
        change.onCall() ? change.author().hashCode() : HashCommon.mix(change.topic().hashCode()),
        SHARDS);
  }
}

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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Key;

/**
 * The changes that a node holds. Whatever the order in which the same ones come, the digest and
 * what is in force end up the same.
 *
 * <p>A key that signs too many changes alone for one day voids them all, and the digest then says
 * only that. To keep the best few instead would let a thief change the digest without end.
 */
final class PolicySet {
  static final int SHARDS = 64;

  /** What a node takes from clients. From peers it takes twice that, since changes can cross. */
  static final int ON_CALL_PER_DAY = 32;

  static final int MOST_JOINT = 10_000;

  static final Comparator<Hash> BY_BITS =
      Comparator.comparingLong(Hash::a)
          .thenComparingLong(Hash::b)
          .thenComparingLong(Hash::c)
          .thenComparingLong(Hash::d);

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
  private final @Nullable Hash[] digests = new Hash[SHARDS];
  private final Map<String, List<PolicyChange>> jointByTopic = new TreeMap<>();
  private final Map<KeyDay, Integer> onCallCounts =
      new TreeMap<>(Comparator.comparing(KeyDay::key).thenComparingLong(KeyDay::day));

  /** Outcomes have a room of their own, so that they cannot keep out a deny. */
  private final int[] jointCounts = new int[2];

  /**
   * When a change can be forgotten, since to replay it would do nothing. One that replaces others
   * stays, to keep them out. An on-call one counts against its key while any of that day can hold.
   */
  static long forgetAtMillis(PolicyChange change) {
    if (change.onCall()) {
      return (new KeyDay(change).day + 2) * PolicyChange.DAY_MILLIS;
    }
    return change.replacesUpToMillis() > 0 ? PolicyChange.FOR_GOOD : change.untilMillis();
  }

  boolean holds(PolicyChange change) {
    return shards.get(shardOf(change)).containsKey(change.id());
  }

  boolean isReplaced(PolicyChange change) {
    return Stream.concat(
            jointByTopic.getOrDefault(change.topic(), List.of()).stream(), bySameKeyAlone(change))
        .anyMatch(other -> change.timeMillis() <= other.replacesUpToMillis());
  }

  boolean isVoid(PolicyChange change) {
    return change.onCall() && countBeside(change) > 2 * ON_CALL_PER_DAY;
  }

  /** How many changes count against the same limit as this one. */
  int countBeside(PolicyChange change) {
    return change.onCall()
        ? onCallCounts.getOrDefault(new KeyDay(change), 0)
        : jointCounts[roomOf(change)];
  }

  /** An on-call change counts against its key even if it is replaced. */
  boolean lacks(PolicyChange change) {
    return !holds(change)
        && (change.onCall()
            ? !isVoid(change)
            : !isReplaced(change) && countBeside(change) < 2 * MOST_JOINT);
  }

  /** The joint changes whose room this one takes. */
  List<PolicyChange> replacedBy(PolicyChange change) {
    return jointByTopic.getOrDefault(change.topic(), List.of()).stream()
        .filter(old -> !change.onCall() && old.timeMillis() <= change.replacesUpToMillis())
        .toList();
  }

  /** Only what it {@link #lacks}. */
  void add(SignedChange signed) {
    PolicyChange change = signed.change();
    if (change.onCall()) {
      onCallCounts.merge(new KeyDay(change), 1, Integer::sum);
    } else {
      replacedBy(change).forEach(this::remove);
      jointByTopic.computeIfAbsent(change.topic(), _ -> new ArrayList<>()).add(change);
      jointCounts[roomOf(change)]++;
    }
    shards.get(shardOf(change)).put(change.id(), signed);
    digests[shardOf(change)] = null;
  }

  void remove(PolicyChange change) {
    if (change.onCall()) {
      onCallCounts.computeIfPresent(new KeyDay(change), (_, count) -> count > 1 ? count - 1 : null);
    } else {
      Objects.requireNonNull(jointByTopic.get(change.topic())).remove(change);
      jointByTopic.remove(change.topic(), List.of());
      jointCounts[roomOf(change)]--;
    }
    shards.get(shardOf(change)).remove(change.id());
    digests[shardOf(change)] = null;
  }

  List<SignedChange> all() {
    return shards.stream().flatMap(shard -> shard.values().stream()).toList();
  }

  Collection<SignedChange> shard(int shard) {
    return shards.get(shard).values();
  }

  List<Hash> digests() {
    return IntStream.range(0, SHARDS).mapToObj(this::digest).toList();
  }

  private Stream<PolicyChange> bySameKeyAlone(PolicyChange change) {
    if (!change.onCall()) {
      return Stream.empty();
    }
    return shard(shardOf(change)).stream()
        .map(SignedChange::change)
        .filter(other -> other.onCall() && other.author().equals(change.author()))
        .filter(other -> other.topic().equals(change.topic()) && !isVoid(other));
  }

  private Hash digest(int shard) {
    Hash digest = digests[shard];
    if (digest == null) {
      var ids = new TreeSet<>(BY_BITS);
      shards
          .get(shard)
          .forEach((id, it) -> ids.add(isVoid(it.change()) ? new KeyDay(it.change()).id() : id));
      digest = Hash.of(ByteWriter.encode(out -> out.list(ids, Hash::write)));
      digests[shard] = digest;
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

package repmesh.lab.rig;

import it.unimi.dsi.fastutil.HashCommon;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.PagePace;
import repmesh.core.host.Signatures;
import repmesh.core.host.Tagging;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.Verifier;
import repmesh.lab.traffic.Sensor;
import repmesh.node.crypto.Ed25519;
import repmesh.node.crypto.X25519Tagging;

/** Who the seats are, and how long things take between them. Any thread may ask. */
final class RigSeats {
  /** From a message to its answer, at a holder that syncs its disk in between. */
  static final long SYNC_MILLIS = 4;

  private static final long NEAREST_ROUND_TRIP_MILLIS = 10;
  private static final long FARTHEST_ROUND_TRIP_MILLIS = 30;

  final WallClock clock = new WallClock();
  final Directory directory;
  final Verifier verifier = Ed25519.verifier();

  /** The seat of the real node. */
  final int node;

  /** The {@code page_gap_ms} of every seat. */
  final long configuredGapMillis;

  final PagePace pace;
  final long setGapMillis;

  private final List<Sensor> sensors;
  private final List<Ed25519> keys;
  private final Collusion collusion;
  private final Cells cells;
  private final int[][] witnesses;
  private final RandomGenerator random = new SecureRandom();
  private final Tagging tagging = new X25519Tagging();
  private final byte[][] runKeys;
  private final List<Signatures> signatures;
  private final Set<Integer> dead = ConcurrentHashMap.newKeySet();

  /** Sensors and keys are in the order of the roster's rows. */
  RigSeats(
      Directory directory,
      List<Sensor> sensors,
      List<Ed25519> keys,
      int node,
      Collusion collusion,
      long configuredGapMillis) {
    this.configuredGapMillis = configuredGapMillis;
    pace = new PagePace(directory.roster()::seatCount, () -> 0);
    pace.set(configuredGapMillis);
    setGapMillis = pace.setMillis();
    this.directory = directory;
    this.sensors = sensors;
    this.keys = keys;
    this.node = node;
    this.collusion = collusion;
    this.cells = directory.cells();
    runKeys = new byte[keys.size()][Tagging.PRIVATE_KEY_BYTES];
    Arrays.stream(runKeys).forEach(random::nextBytes);
    signatures =
        IntStream.range(0, keys.size())
            .parallel()
            .mapToObj(seat ->
                new Signatures(meshId(), key(seat), verifier)
                    .withRunKey(
                        SmallPrimesKey.generate(new SplittableRandom(seat)),
                        tagging.publicKey(runKeys[seat])))
            .toList();
    this.witnesses = new int[cells.count()][];
    Arrays.setAll(
        witnesses,
        cell -> IntStream.range(0, keys.size()).map(log -> cells.witness(cell, log)).toArray());
  }

  int seats() {
    return keys.size();
  }

  IntStream simulated() {
    return IntStream.range(0, seats()).filter(seat -> seat != node);
  }

  Ed25519 key(int seat) {
    return keys.get(seat);
  }

  RunKey runKey(int seat) {
    return Objects.requireNonNull(signatures(seat).run()).key();
  }

  Tagging.@Nullable Tagger taggerOf(int seat, Key theirs) {
    return tagging.agree(runKeys[seat], theirs);
  }

  int witnessOfNode(int cell) {
    return witnesses[cell][node];
  }

  /**
   * Whether it passes tagged frames on. Of the node's witnesses, just the stated share does not.
   */
  boolean forwards(int relay) {
    int percent = collusion.droppingPercent();
    long lot = witnesses(relay, node) ? cellOf(relay) * percent % 100 : scatter(relay, node, 100);
    return isAlive(relay) && lot >= percent && relayDelayMillis(relay) < Collusion.WITHHOLD_MILLIS;
  }

  Hash meshId() {
    return directory.roster().meshId();
  }

  int cellOf(int seat) {
    return cells.cellOf(directory.get(seat));
  }

  boolean isHonest(int seat) {
    return sensors.get(seat).isHonest();
  }

  boolean isAlive(int seat) {
    return !dead.contains(seat);
  }

  void setAlive(int seat, boolean alive) {
    if (alive) {
      dead.remove(seat);
    } else {
      dead.add(seat);
    }
  }

  int floodPerSecond(int seat) {
    return isHonest(seat) ? 0 : collusion.floodPerSecond();
  }

  boolean witnesses(int seat, int log) {
    return witnesses[cellOf(seat)][log] == seat;
  }

  /** The live seat that passes a log on to the real node's cell. It may be the node. */
  int relayerOf(int log) {
    int first = witnesses[cellOf(node)][log];
    return isAlive(first) ? first : cells.firstInLine(cellOf(node), log, this::isAlive);
  }

  long relayDelayMillis(int seat) {
    return isHonest(seat) ? 0 : collusion.relayDelayMillis();
  }

  Signatures signatures(int seat) {
    return signatures.get(seat);
  }

  /** Between two sites that are neither near nor far. */
  static long usualOneWayMillis() {
    return (NEAREST_ROUND_TRIP_MILLIS + FARTHEST_ROUND_TRIP_MILLIS) / 4;
  }

  boolean nodeWitnesses(int log) {
    return witnesses(node, log);
  }

  RandomGenerator random() {
    return random;
  }

  long oneWayMillis(int from, int to) {
    int here = sensors.get(from).site().hashCode();
    int there = sensors.get(to).site().hashCode();
    if (here == there) {
      return 0;
    }
    long spread = FARTHEST_ROUND_TRIP_MILLIS - NEAREST_ROUND_TRIP_MILLIS + 1;
    long roundTrip =
        NEAREST_ROUND_TRIP_MILLIS + scatter(Math.min(here, there), Math.max(here, there), spread);
    return Math.ceilDiv(roundTrip, 2);
  }

  private static long scatter(int one, int other, long bound) {
    return Math.floorMod(HashCommon.murmurHash3((long) one << 32 ^ other), bound);
  }
}

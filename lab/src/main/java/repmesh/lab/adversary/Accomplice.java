package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.Signatures;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** What each move of one liar has: the key, the real links, timers, and the honest core inside. */
final class Accomplice {
  private static final int FLOOD_TICK_MILLIS = 100;

  /** Set aside for benchmarks, so never a real network. */
  private static final int INNOCENTS = 198 << 24 | 18 << 16;

  private final Adversary adversary;
  private final int seat;
  private final Signatures key;
  private final Set<Move> moves;
  private final Pact pact;
  private final NavigableMap<Long, List<Runnable>> timers = new TreeMap<>();
  private @Nullable PeerLinks links;
  private @Nullable MeshCore core;
  private BooleanSupplier isRunning = () -> false;

  Accomplice(Adversary adversary, int seat, Signatures key, Set<Move> moves, Pact pact) {
    this.adversary = adversary;
    this.seat = seat;
    this.key = key;
    this.moves = moves;
    this.pact = pact;
  }

  void started(PeerLinks links, MeshCore core, BooleanSupplier isRunning) {
    this.links = links;
    this.core = core;
    this.isRunning = isRunning;
  }

  Adversary adversary() {
    return adversary;
  }

  int seat() {
    return seat;
  }

  Signatures key() {
    return key;
  }

  Pact pact() {
    return pact;
  }

  MeshCore core() {
    return Objects.requireNonNull(core);
  }

  RandomGenerator random() {
    return adversary.random();
  }

  long nowMillis() {
    return adversary.nowMillis();
  }

  void learn(Move move) {
    moves.add(move);
  }

  boolean plays(Move move) {
    return moves.contains(move);
  }

  Adversary.Phase phase() {
    return adversary.phase(core().rosterInForce());
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random().nextInt(choices.size()));
  }

  <T> List<T> halfOf(List<T> choices) {
    return choices.stream().filter(_ -> random().nextBoolean()).toList();
  }

  /** The prefix that all liars smear just now. */
  Prefix innocent() {
    return Prefix.v4(INNOCENTS + (int) (nowMillis() / 10_000 % 512 << 8), 24);
  }

  /** The other seats. */
  List<Integer> peers() {
    return core().roster().roster().listed().stream()
        .map(Reporter::number)
        .filter(peer -> peer != seat)
        .toList();
  }

  void send(List<Integer> peers, Message message) {
    byte[] frame = message.toFrame();
    peers.forEach(peer -> send(peer, frame));
  }

  void send(int peer, byte[] frame) {
    if (isRunning.getAsBoolean()
        && !plays(Move.SILENT)
        && !(plays(Move.FLICKER) && phase().isQuiet())
        && adversary.bridge().speaksTo(peer)
        && !(plays(Move.ECLIPSE)
            && peer == pact.victim()
            && MessageType.of(frame) != MessageType.ECHO)) {
      Objects.requireNonNull(links).send(peer, frame);
    }
  }

  /**
   * Another liar hands it over if there is one. A witness relays only what comes from its author,
   * and nobody admits a retired key.
   */
  void sendUnrelayed(List<Integer> peers, Message message) {
    adversary.liars().stream()
        .map(LyingSeat::accomplice)
        .filter(other -> other.seat != seat && other.isLinked())
        .findFirst()
        .orElse(this)
        .send(peers, message);
  }

  boolean isLinked() {
    return isRunning.getAsBoolean()
        && peers().stream().anyMatch(Objects.requireNonNull(links)::isUp);
  }

  void later(long millis, Runnable task) {
    timers.computeIfAbsent(nowMillis() + millis, _ -> new ArrayList<>()).add(task);
  }

  void every(long millis, Runnable task) {
    later(
        millis,
        () -> {
          every(millis, task);
          task.run();
        });
  }

  void every(Move move, long millis, Runnable task) {
    if (plays(move)) {
      every(millis, task);
    }
  }

  /** Runs {@code drop} at that rate, for as long as the pact's flood lasts. */
  void flood(Move move, int perSecond, Runnable drop) {
    every(
        move,
        FLOOD_TICK_MILLIS,
        () -> {
          long sinceMillis = nowMillis() - pact.strikeMillis();
          if (sinceMillis >= 0 && sinceMillis < pact.floodMillis()) {
            for (int left = perSecond * FLOOD_TICK_MILLIS / 1_000; left > 0; left--) {
              drop.run();
            }
          }
        });
  }

  void runTimers() {
    while (!timers.isEmpty() && timers.firstKey() <= nowMillis()) {
      timers.pollFirstEntry().getValue().forEach(Runnable::run);
    }
  }
}

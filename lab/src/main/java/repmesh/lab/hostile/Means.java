package repmesh.lab.hostile;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshNode;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Host;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.log.Relayed;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;
import repmesh.core.wire.Message;

/** What every tactic has: the real machine, the honest node inside, timers, and what it heard. */
final class Means {
  private static final int MAX_TIMERS = 100_000;
  private static final int MAX_ACCUSED = 32;
  private static final int NOTABLE_CONFIDENCE = 30;
  private static final int FLOOD_TICK_MILLIS = 100;

  /** Set aside for benchmarks, so never a real network. */
  private static final int INNOCENTS = 198 << 24 | 18 << 16;

  private record Timer(long dueMillis, long order, Runnable task) {}

  private final Host host;
  private final Signer spareKey;
  private final Pact pact;
  private final Sockets sockets;
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(
          Comparator.comparingLong(Timer::dueMillis).thenComparingLong(Timer::order));
  private final SequencedSet<Prefix> accused = new LinkedHashSet<>();
  private final List<Consumer<Prefix>> eavesdroppers = new ArrayList<>();
  private Consumer<Entry> onConfirmed = _ -> {};
  private Consumer<Claim> onClaim = _ -> {};
  private long timersSet;
  private @Nullable MeshNode node;

  Means(Host host, Signer spareKey, Pact pact, Sockets sockets) {
    this.host = host;
    this.spareKey = spareKey;
    this.pact = pact;
    this.sockets = sockets;
  }

  Host host() {
    return host;
  }

  Signer spareKey() {
    return spareKey;
  }

  /** A key that nobody can sign for. */
  Key randomKey() {
    byte[] bytes = new byte[Key.BYTES];
    random().nextBytes(bytes);
    return new Key(bytes);
  }

  /** Gives this seat's first place for a guest away, whether or not it has done so before. */
  Invitation invite(Key guest) {
    return new Directory(node().directory().roster()).invite(host.signer(), guest, "twin");
  }

  Pact pact() {
    return pact;
  }

  Sockets sockets() {
    return sockets;
  }

  RandomGenerator random() {
    return host.random();
  }

  MeshNode node() {
    return Objects.requireNonNull(node);
  }

  void attach(MeshNode node) {
    this.node = node;
  }

  int self() {
    return Objects.requireNonNull(node().directory().find(host.signer().key())).number();
  }

  /** False while the seat waits to count, and once the key is retired. */
  boolean isSeated() {
    return node().directory().get(self()).isSeated();
  }

  Hash mesh() {
    return node().directory().roster().meshId();
  }

  long wallMillis() {
    return host.clock().wallMillis();
  }

  /** The other seats. */
  List<Integer> peers() {
    int self = self();
    return node().directory().roster().seats().stream()
        .map(Reporter::number)
        .filter(number -> number != self)
        .toList();
  }

  <T> T anyOf(List<T> choices) {
    return choices.get(random().nextInt(choices.size()));
  }

  /** Sends past every tactic. */
  void send(int peer, Message message) {
    host.links().send(peer, message);
  }

  /** Logs entries in the ordinary way. */
  void post(List<Entry> entries) {
    entries.forEach(it -> claim(it.kind(), it.prefix(), it.confidence(), wallMillis()));
    node().post(entries, null, _ -> {});
  }

  /** Lets a referee know what a tactic says. No node hears of it by this. */
  void claim(Kind kind, Prefix prefix, int confidence, long millis) {
    onClaim.accept(new Claim(kind, prefix, confidence, millis));
  }

  void onClaim(Consumer<Claim> referee) {
    onClaim = referee;
  }

  /** The prefix that all liars smear just now. */
  Prefix innocent() {
    return Prefix.v4(INNOCENTS + (int) (wallMillis() / 10_000 % 512 << 8), 24);
  }

  /** The prefixes most lately heard of for the first time. */
  List<Prefix> accused() {
    return List.copyOf(accused);
  }

  void onAccused(Consumer<Prefix> eavesdropper) {
    eavesdroppers.add(eavesdropper);
  }

  void onConfirmed(Consumer<Entry> eavesdropper) {
    onConfirmed = onConfirmed.andThen(eavesdropper);
  }

  void overhear(Relayed page) {
    try {
      for (News.Item item : ByteReader.decode(page.news(), News::read).items()) {
        if (item.kind() == Kind.ATTACK && item.confidence() >= NOTABLE_CONFIDENCE) {
          overhear(item.prefix());
        } else if (!item.kind().isVerdict()) {
          onConfirmed.accept(Entry.confirmation(item.prefix(), item.kind() == Kind.CONFIRM_ATTACK));
        }
      }
    } catch (MalformedException _) {
      // Another liar's nonsense.
    }
  }

  void later(long millis, Runnable task) {
    if (timers.size() < MAX_TIMERS) {
      timers.add(new Timer(host.clock().uptimeMillis() + millis, timersSet++, task));
    }
  }

  void every(long millis, Runnable task) {
    later(
        millis,
        () -> {
          every(millis, task);
          task.run();
        });
  }

  void atStrike(Runnable task) {
    later(Math.max(0, pact.strikeMillis() - wallMillis()), task);
  }

  /** Runs {@code drop} at the pact's rate, for as long as the flood lasts. */
  void flood(Runnable drop) {
    every(
        FLOOD_TICK_MILLIS,
        () -> {
          long since = wallMillis() - pact.strikeMillis();
          if (since >= 0 && since < pact.floodMillis()) {
            for (int i = pact.floodPerSecond() * FLOOD_TICK_MILLIS / 1_000; i > 0; i--) {
              drop.run();
            }
          }
        });
  }

  void runTimers() {
    long now = host.clock().uptimeMillis();
    while (!timers.isEmpty() && timers.element().dueMillis <= now) {
      timers.remove().task.run();
    }
  }

  private void overhear(Prefix prefix) {
    if (accused.add(prefix)) {
      eavesdroppers.forEach(eavesdropper -> eavesdropper.accept(prefix));
      if (accused.size() > MAX_ACCUSED) {
        accused.removeFirst();
      }
    }
  }
}

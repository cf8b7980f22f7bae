package repmesh.core.membership;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;

/**
 * Anti-entropy for what seldom changes. Digests are flooded, and the content is pulled from a few
 * peers at a time, since a large roster on each of hundreds of links would crowd out all else.
 */
public final class DigestFlood<D extends Message> {
  private static final int ASKS_PER_TICK = 4;

  /** An answer can list every seat, and several are on their way before the first has come. */
  private static final int ASKED_SEATS_PER_TICK = 1_000;

  /** A digest to one peer, in case a frame was lost. */
  private static final long REMINDER_MILLIS = 1_000;

  /** A flood takes a packet on every link, so in a large mesh changes that follow share one. */
  private static final int SEATS_PER_FLOOD_MILLI = 2;

  private final Peers peers;
  private final RandomGenerator random;
  private final Predicate<D> mayAdd;
  private final Supplier<Message> ask;
  private final Every reminder = new Every(REMINDER_MILLIS);
  private final Map<Integer, D> offers = new TreeMap<>();
  private @Nullable D digest;
  private @Nullable D announced;
  private long nextFloodMillis = Long.MIN_VALUE;

  /** Before the first tick, offers wait. */
  private int asksLeft;

  /**
   * @param mayAdd whether a peer with that digest may have something that this node lacks
   * @param ask says what this node has
   */
  public DigestFlood(
      Peers peers, RandomGenerator random, Predicate<D> mayAdd, Supplier<Message> ask) {
    this.peers = peers;
    this.random = random;
    this.mayAdd = mayAdd;
    this.ask = ask;
  }

  /** It goes out with the next flood. Until the first call this node offers nothing. */
  public void announce(D own) {
    digest = own;
  }

  public void linkUp(int peer) {
    if (digest != null) {
      peers.send(peer, digest);
    }
  }

  public void offered(int peer, D theirs) {
    offers.put(peer, theirs);
    askForOffers();
  }

  public void tick(Directory directory, long uptimeMillis) {
    asksLeft = Math.clamp(ASKED_SEATS_PER_TICK / directory.roster().seatCount(), 1, ASKS_PER_TICK);
    askForOffers();
    if (digest == null) {
      return;
    }
    if (!digest.equals(announced) && uptimeMillis >= nextFloodMillis) {
      announced = digest;
      nextFloodMillis = uptimeMillis + directory.roster().seatCount() / SEATS_PER_FLOOD_MILLI;
      peers.send(linked(directory), digest);
    } else if (reminder.isDue(uptimeMillis)) {
      IntList linked = linked(directory);
      if (!linked.isEmpty()) {
        peers.send(linked.getInt(random.nextInt(linked.size())), digest);
      }
    }
  }

  public void sendAtItsCost(int peer, Message message) {
    peers.charge(peer, message.toFrame().length);
    peers.send(peer, message);
  }

  private IntList linked(Directory directory) {
    return IntArrayList.toList(
        directory.reporters().stream()
            .mapToInt(Reporter::number)
            .filter(peer -> peer != peers.self() && peers.isUp(peer)));
  }

  /** By lot, so that liars who always offer something cannot stay first in line. */
  private void askForOffers() {
    if (asksLeft > 0 && !offers.isEmpty()) {
      offers.values().removeIf(mayAdd.negate());
      var waiting = new IntArrayList(offers.keySet());
      for (; asksLeft > 0 && !waiting.isEmpty(); asksLeft--) {
        int peer = waiting.removeInt(random.nextInt(waiting.size()));
        offers.remove(peer);
        sendAtItsCost(peer, ask.get());
      }
    }
  }
}

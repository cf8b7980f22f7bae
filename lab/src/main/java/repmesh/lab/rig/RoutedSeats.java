package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Tagging.Tagger;
import repmesh.core.host.Timing;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.RunKey;
import repmesh.core.route.Forward;
import repmesh.core.route.Gathering;
import repmesh.core.route.TaggedFrame;
import repmesh.core.wire.MessageType;

/** The simulated seats' ends of the route, and their work as relays. All on the wire's thread. */
final class RoutedSeats {
  private final RigSeats cast;
  private final SeatSockets exchange;
  private final CellRelay bundles;
  private final TimedExecutor wire;
  private final SplittableRandom random = new SplittableRandom();
  private final @Nullable Tagger[] taggers;
  private final long[] sentMillis;

  /** By seat, who brought the node's last question, and when. */
  private final int[] via;

  private final long[] askedMillis;

  /** By relay, the answers for the node. */
  private final Int2ObjectMap<Gathering> gathered = new Int2ObjectOpenHashMap<>();

  /** The receipts for logs that the node witnesses, by the cellmate that has yet to sync them. */
  private final Int2ObjectMap<List<TaggedFrame>> unsynced = new Int2ObjectOpenHashMap<>();

  private @Nullable RunKey nodesKey;
  private long nodesKeyMillis;

  RoutedSeats(RigSeats cast, SeatSockets exchange, CellRelay bundles) {
    this.bundles = bundles;
    this.cast = cast;
    this.exchange = exchange;
    wire = exchange.wire();
    taggers = new Tagger[cast.seats()];
    sentMillis = new long[cast.seats()];
    via = new int[cast.seats()];
    askedMillis = new long[cast.seats()];
  }

  /** Of a heartbeat of the node's. */
  void heard(SignedHead signed) {
    RunKey key = signed.runKey();
    if (key != null && !key.equals(nodesKey) && signed.stampMillis() > nodesKeyMillis) {
      nodesKeyMillis = signed.stampMillis();
      nodesKey = key;
      Arrays.parallelSetAll(taggers, seat -> cast.taggerOf(seat, key.agreement()));
      Arrays.fill(askedMillis, Timing.NEVER);
    }
  }

  @Nullable RunKey nodesKey() {
    return nodesKey;
  }

  void askedDirectly(int seat) {
    asked(seat, seat);
  }

  /** What the node has sent to a relay. Each genuine question goes to {@code asked}. */
  void receive(int relay, Forward forward, BiConsumer<Integer, byte[]> asked) {
    if (forward.isLastHop()) {
      return;
    }
    for (TaggedFrame tagged : forward.frames()) {
      int seat = tagged.node();
      Tagger tagger = taggers[seat];
      if (tagger == null || !tagged.from(cast.node).isGenuine(tagger, seat)) {
        continue;
      }
      if (MessageType.of(tagged.frame()) == MessageType.RECEIPT) {
        wire.pulse().fromNode.add("TaggedReceipt", 0);
      } else if (cast.isAlive(seat) && cast.forwards(relay)) {
        asked(seat, relay);
        wire.after(random.nextLong(gatherMillis() + 1), () -> asked.accept(seat, tagged.frame()));
      }
    }
  }

  /** Sends a seat's answer to the node, by the way that a real seat would take. */
  void answer(int seat, byte[] frame) {
    long nowMillis = cast.clock.wallMillis();
    int relay =
        nowMillis - askedMillis[seat] < Timing.PROMISE_MILLIS
            ? via[seat]
            : cast.witnessOfNode(cast.cellOf(seat));
    Tagger tagger = taggers[seat];
    if (relay == seat || cast.cellOf(seat) == cast.cellOf(cast.node) || cast.nodeWitnesses(seat)) {
      exchange.send(seat, frame);
    } else if (tagger != null && cast.isAlive(seat) && cast.forwards(relay)) {
      sentMillis[seat] = Math.max(sentMillis[seat] + 1, nowMillis);
      Gathering gathering = gathered.computeIfAbsent(relay, _ -> new Gathering(cast.setGapMillis));
      long dueBeforeMillis = gathering.dueMillis();
      gathering.add(
          TaggedFrame.of(tagger, seat, cast.node, sentMillis[seat], frame).from(seat),
          MessageType.of(frame) == MessageType.RECEIPT && cast.cellOf(seat) == cast.cellOf(relay),
          cast.seats(),
          cast.clock.uptimeMillis());
      if (gathering.dueMillis() < dueBeforeMillis) {
        passOn(relay, gathering, true);
      }
    }
  }

  /** That relay has passed a page of the node's on to its cell. */
  void awaitReceipts(int relay) {
    long receipts =
        cast.directory
            .cells()
            .members(cast.cellOf(relay))
            .intStream()
            .filter(seat -> seat != relay && cast.isAlive(seat) && !cast.nodeWitnesses(seat))
            .count();
    gathered
        .computeIfAbsent(relay, _ -> new Gathering(cast.setGapMillis))
        .await((int) receipts, cast.clock.uptimeMillis());
  }

  /**
   * A cellmate's receipt for another simulated seat. The node passes it on, and nobody reads it.
   */
  void sendThroughNode(int cellmate, int author, byte[] receipt) {
    if (!unsynced.containsKey(cellmate)) {
      unsynced.put(cellmate, new ArrayList<>());
      wire.after(
          Timing.syncGapMillis(cast.seats()),
          () -> {
            exchange.send(cellmate, new Forward(false, unsynced.remove(cellmate)).toFrame());
            bundles.hurry(cellmate);
          });
    }
    unsynced
        .get(cellmate)
        .add(new TaggedFrame(author, cast.clock.wallMillis(), random.nextLong(), receipt));
  }

  private void asked(int seat, int relay) {
    via[seat] = relay;
    askedMillis[seat] = cast.clock.wallMillis();
  }

  private void passOn(int relay, Gathering gathering, boolean setsAlarm) {
    long nowMillis = cast.clock.uptimeMillis();
    if (nowMillis >= gathering.dueMillis()) {
      gathering.take(cast.seats(), nowMillis).forEach(it -> exchange.send(relay, it.toFrame()));
    } else if (setsAlarm) {
      wire.after(gathering.dueMillis() - nowMillis + 1, () -> passOn(relay, gathering, false));
    }
  }

  private long gatherMillis() {
    return Timing.forwardMillis(cast.seats(), cast.setGapMillis);
  }
}

package repmesh.core.route;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Tagging.Tagger;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Carries questions and their answers through a third node, between two that hear each other but
 * have no link. Each frame has a tag and a rising stamp, so the third can only drop it.
 */
public final class Router {
  /** Between the pages, or the repeats of a poll, that take a detour. */
  public static final long GAP_MILLIS = 1_500;

  /** So many bytes that are only hashed are charged as one. */
  static final int HASHED_BYTES_PER_BYTE = 16;

  private static final List<MessageType> QUESTIONS =
      List.of(MessageType.STORE, MessageType.ASK_FINAL, MessageType.ASK_MARK, MessageType.ASK_END);
  private static final List<MessageType> ANSWERS =
      List.of(MessageType.RECEIPT, MessageType.MARK, MessageType.LOG_END);

  /** What has gone between this node and one other. */
  private static final class Exchange {
    long sentMillis;

    /** Questions and answers come by different relays, so each has a stamp of its own. */
    long questionMillis;

    long answerMillis;

    /** The relay that brought the last question. */
    int via;
  }

  /** The detours of one poll. The first leaves time for the links to come up. */
  public final class Repeats {
    private long dueMillis = clock.uptimeMillis() + GAP_MILLIS / 2;
    private int sent;

    public void sendIfDue(IntStream seats, Message question) {
      if (clock.uptimeMillis() >= dueMillis) {
        dueMillis = clock.uptimeMillis() + GAP_MILLIS;
        send(seats, question, sent++);
      }
    }
  }

  private final Peers peers;
  private final Membership membership;
  private final MeshClock clock;
  private final Gossip gossip;
  private final RunKeys keys;
  private final Forwarder forwarder;
  private final Int2ObjectMap<Exchange> exchanges = new Int2ObjectOpenHashMap<>();

  /** By relay. */
  private final Map<Integer, List<TaggedFrame>> unsent = new TreeMap<>();

  /** The seat that brought the last answer. */
  private int lastVia;

  public Router(
      Machine machine, Peers peers, Membership membership, MeshClock clock, Gossip gossip) {
    this.peers = peers;
    this.membership = membership;
    this.clock = clock;
    this.gossip = gossip;
    keys = new RunKeys(machine.tagging(), machine.clock(), machine.random());
    forwarder = new Forwarder(peers, membership, machine.clock());
    peers.on(MessageType.FORWARD, Forward::read, this::onForward);
  }

  public RunKeys keys() {
    return keys;
  }

  /**
   * Sends the question to those of the seats that are heard but not linked.
   *
   * @param failures how often that was in vain. Each time it goes through the next linked seat
   */
  public void send(IntStream seats, Message question, int failures) {
    int[] unlinked = seats.filter(seat -> !peers.isUp(seat) && !gossip.isSilent(seat)).toArray();
    if (unlinked.length == 0 || !clock.isKnown()) {
      return;
    }
    int[] linked =
        membership.inForce().seats().stream()
            .mapToInt(Reporter::number)
            .filter(seat -> seat != peers.self() && peers.isUp(seat) && !gossip.isSilent(seat))
            .sorted()
            .toArray();
    if (linked.length > 0) {
      int via =
          linked[(Math.max(0, Arrays.binarySearch(linked, lastVia)) + failures) % linked.length];
      byte[] frame = question.toFrame();
      Arrays.stream(unlinked).forEach(seat -> sendVia(via, seat, frame));
    }
  }

  /** Sends it over the link, and without one also back the way that the question came. */
  public void answer(int asker, Message answer) {
    Exchange last = exchanges.get(asker);
    if (last != null && !peers.isUp(asker) && isRecent(last.questionMillis)) {
      sendVia(last.via, asker, answer.toFrame());
    }
    peers.send(asker, answer);
  }

  public void tick() {
    forwarder.tick();
  }

  /** Sends what has gathered, and returns the uptime at which to call again at the latest. */
  public long poll() {
    unsent.forEach((via, frames) -> Forward.all(false, frames).forEach(it -> peers.send(via, it)));
    unsent.clear();
    return forwarder.poll();
  }

  private void sendVia(int via, int to, byte[] frame) {
    Tagger tagger = keys.with(to);
    if (tagger != null) {
      Exchange exchange = exchangeWith(to);
      exchange.sentMillis = Math.max(exchange.sentMillis + 1, clock.nowMillis());
      unsent
          .computeIfAbsent(via, _ -> new ArrayList<>())
          .add(TaggedFrame.of(tagger, peers.self(), to, exchange.sentMillis, frame));
    }
  }

  private void onForward(int peer, Forward forward) {
    peers.charge(peer, forward.frameBytes() / HASHED_BYTES_PER_BYTE);
    if (forward.isLastHop()) {
      forward.frames().forEach(tagged -> take(peer, tagged));
    } else {
      forwarder.passOn(peer, forward.frames());
    }
  }

  /** A bad tag costs no penalty, since honest relays pass frames on unchecked. */
  private void take(int via, TaggedFrame tagged) {
    int sender = tagged.node();
    MessageType type = MessageType.of(tagged.frame());
    boolean isAnswer = type != null && ANSWERS.contains(type);
    if (!(isAnswer || (type != null && QUESTIONS.contains(type)))
        || sender == peers.self()
        || !membership.directory().admits(membership.directory().find(sender))
        || !isRecent(tagged.stampMillis())) {
      return;
    }
    Exchange last = exchangeWith(sender);
    Tagger tagger = keys.with(sender);
    if (tagged.stampMillis() <= (isAnswer ? last.answerMillis : last.questionMillis)
        || tagger == null
        || !tagged.isGenuine(tagger, peers.self())) {
      return;
    }
    if (isAnswer) {
      last.answerMillis = tagged.stampMillis();
      lastVia = via;
    } else {
      last.questionMillis = tagged.stampMillis();
      last.via = via;
    }
    if (peers.admit(sender, tagged.frame().length)) {
      peers.receive(sender, tagged.frame());
    }
  }

  private Exchange exchangeWith(int node) {
    return exchanges.computeIfAbsent(node, _ -> new Exchange());
  }

  private boolean isRecent(long millis) {
    return Math.abs(clock.nowMillis() - millis) < Timing.PROMISE_MILLIS;
  }
}

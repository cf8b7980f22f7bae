package repmesh.core.route;

import static repmesh.core.route.CellRelays.NONE;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.table.ByReporter;
import repmesh.core.table.LongByReporter;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Brings a question to any seats, and their answers back, over the links that gossip has anyway.
 * Either is handled as if it had come over a link of its own.
 */
public final class Router {
  /** Between the repeats of a question to every seat. */
  public static final long GAP_MILLIS = 1_500;

  /** So many bytes that are only hashed are charged as one. */
  static final int HASHED_BYTES_PER_BYTE = 16;

  private static final long WAY_MILLIS = Timing.PROMISE_MILLIS;

  /** A site that has just started again must not be dialled by every author. */
  private static final long CATCH_UP_MILLIS = 3 * Timing.PROMISE_MILLIS;

  /** Who brought a node's last question, which may be that node itself. */
  private record Way(int via, long untilMillis) {}

  /** The questions of one poll. Those that get no answer are asked again, by other ways. */
  public final class Poll {
    private final Int2LongMap firstAskedMillis = new Int2LongOpenHashMap();
    private long repeatedMillis = clock.uptimeMillis();
    private long dueMillis = repeatedMillis + GAP_MILLIS / 2;
    private int repeats;

    public void ask(IntList seats, Message question) {
      for (int seat : seats) {
        if (gossip.newest(seat) != null) {
          firstAskedMillis.putIfAbsent(seat, clock.uptimeMillis());
        }
      }
      Router.this.ask(seats, question, repeats);
    }

    /** Comes once a tick. A link loses nothing while it is up, so no seat on one is asked again. */
    public void repeatIfDue(IntPredicate hasAnswered, Message question) {
      long nowMillis = clock.uptimeMillis();
      if (nowMillis < dueMillis + gossip.congestedWaitMillis()) {
        return;
      }
      IntPredicate isLate =
          seat ->
              seat != peers.self()
                  && !hasAnswered.test(seat)
                  && nowMillis - firstAskedMillis.getOrDefault(seat, nowMillis) >= GAP_MILLIS / 2;
      IntList late =
          IntArrayList.toList(firstAskedMillis.keySet().intStream().filter(isLate).sorted());
      if (!late.isEmpty()) {
        timedOut(isLate, repeatedMillis, repeats);
        late.removeIf((int it) -> (isDirect(it) && peers.isUp(it)) || hasUnread(it));
        Router.this.ask(late, question, repeats++);
        repeatedMillis = nowMillis;
      }
      dueMillis = nowMillis + (late.isEmpty() ? GAP_MILLIS / 2 : GAP_MILLIS);
    }
  }

  private final Peers peers;
  private final Membership membership;
  private final MeshClock clock;
  private final Gossip gossip;
  private final RunKeys keys;
  private final TaggedLinks tagged;
  private final Forwarder forwarder;
  private final CellRelays relays;
  private final ByReporter<Way> ways = new ByReporter<>();

  /** The way that this node's last question took to each seat. */
  private final ByReporter<Way> shown = new ByReporter<>();

  private final LongByReporter answeredMillis = new LongByReporter();

  /** The seat that brought the last answer by a detour. */
  private int lastNeighbour;

  @SuppressWarnings("unused") // It keeps the compiler from dropping the loads.
  private int loaded;

  public Router(
      Machine machine,
      Peers peers,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      RunKeys keys,
      Diagnostics diagnostics) {
    this.peers = peers;
    this.membership = membership;
    this.clock = clock;
    this.gossip = gossip;
    this.keys = keys;
    tagged = new TaggedLinks(peers, clock, keys);
    forwarder = new Forwarder(peers, membership, machine.clock(), gossip.pace());
    relays = new CellRelays(peers, membership, clock, gossip, machine.random(), diagnostics);
    peers.on(MessageType.FORWARD, Forward::read, this::onForward);
  }

  public RunKeys keys() {
    return keys;
  }

  /** One seat of each cell, which is to pass this node's pages on. */
  public IntList relays() {
    return IntArrayList.toList(
        IntStream.range(0, cells().count()).map(relays::of).filter(it -> it != peers.self()));
  }

  /** Whether that seat would now answer through its relay, without a question to show the way. */
  public boolean knowsTheWay(int seat) {
    int cell = cellOfSeat(seat);
    if (cell == NONE || relays.isOutOfReach(cell)) {
      return false;
    }
    Way way = shown.get(seat);
    long leftMillis = way == null ? 0 : way.untilMillis - clock.uptimeMillis();
    boolean isShown = way != null && leftMillis > 0 && relays.isRelayOrOnTrial(way.via, cell);
    return relays.of(cell) == cells().witness(cell, peers.self())
        ? isShown || leftMillis <= 0
        : isShown && leftMillis > WAY_MILLIS / 2;
  }

  /** Whether a seat's answer may be among the frames that wait to be read. */
  public boolean hasUnread(int seat) {
    return peers.hasUnread(isDirect(seat) ? seat : relays.of(cellOfSeat(seat)));
  }

  /**
   * Any question may be lost.
   *
   * @param timeouts how often it was asked in vain. Each time a detour tries another neighbour
   */
  public void ask(IntList seats, Message question, int timeouts) {
    if (seats.isEmpty()) {
      return;
    }
    byte[] frame = question.toFrame();
    var direct = new IntArrayList();
    var outOfReach = new IntArrayList();
    long untilMillis = clock.uptimeMillis() + WAY_MILLIS;
    for (int seat : seats) {
      int cell = cellOfSeat(seat);
      boolean hasRelay = cell != NONE && !relays.isOutOfReach(cell);
      int onTrial = cell == NONE ? NONE : relays.onTrialFor(seat, cell);
      shown.put(
          seat, new Way(onTrial == NONE && hasRelay ? relays.of(cell) : onTrial, untilMillis));
      if (isDirect(seat) || (!hasRelay && peers.isUp(seat))) {
        direct.add(seat);
        if (peers.isUp(seat)) {
          continue;
        }
      }
      if (!hasRelay || relays.of(cell) == peers.self()) {
        outOfReach.add(seat);
      } else if (relays.of(cell) != seat) {
        tagged.send(relays.of(cell), seat, frame);
      }
      if (onTrial == seat && !isDirect(seat)) {
        direct.add(seat);
      } else if (onTrial != seat && onTrial != NONE && onTrial != peers.self()) {
        tagged.send(onTrial, seat, frame);
      }
    }
    peers.send(direct, question);
    outOfReach.removeIf(gossip::isSilent);
    // The earlier tries may have taken no detour, so the last that served is asked too. The answer
    // takes the way of the later question, which a liar therefore cannot keep for itself.
    int[] neighbours =
        outOfReach.isEmpty()
            ? new int[0]
            : IntStream.of(0, timeouts)
                .map(this::neighbour)
                .distinct()
                .filter(it -> it != NONE)
                .toArray();
    for (int neighbour : neighbours) {
      outOfReach.forEach((int seat) -> tagged.send(neighbour, seat, frame));
    }
  }

  /**
   * Those seats have not answered what was asked at that uptime, which their relays may be to blame
   * for. At a node that is behind, the answers are likelier to be unread. At first a seat is
   * excused whose earlier answers still come in, as they do in an overload.
   *
   * @param earlier how often that question had timed out before
   */
  public void timedOut(IntPredicate isSilent, long askedMillis, int earlier) {
    if (earlier > 0 || !gossip.isBehind()) {
      relays.timedOut(
          isSilent.and(it ->
              keys.wasNamedAt(it, askedMillis)
                  && (earlier > 1 || answeredMillis.get(it) <= askedMillis)),
          askedMillis,
          earlier > 0);
    }
  }

  /**
   * Those seats have not answered what most did long ago. Where that is most of a cell, they are
   * asked again through another relay.
   */
  public void lagged(IntPredicate isSilent, long askedMillis, Message question) {
    IntPredicate shouldHaveAnswered =
        seat ->
            keys.wasNamedAt(seat, askedMillis)
                && !keys.hasRestartedSince(seat, askedMillis - CATCH_UP_MILLIS)
                && !hasUnread(seat);
    ask(relays.lagged(isSilent.and(shouldHaveAnswered), askedMillis), question, 0);
  }

  /** Sends it back the way that the asker's last question came, or else the way of its pages. */
  public void answer(int asker, Message answer) {
    Directory directory = membership.directory();
    Reporter known = directory.find(asker);
    Way way = ways.get(asker);
    int via =
        (way != null
                && clock.uptimeMillis() < way.untilMillis
                && (way.via == asker || peers.isUp(way.via)))
            ? way.via
            : cells().witness(ownCell(), asker);
    if (via == asker
        || via == peers.self()
        || known == null
        || (peers.isUp(asker)
            && (known.isSeated() ? isDirect(asker) : cells().cellOf(known) == ownCell()))) {
      peers.send(asker, answer);
    } else {
      tagged.send(via, asker, answer.toFrame());
    }
  }

  /** Those nodes are about to be answered. */
  public void loadAhead(IntList askers) {
    tagged.loadAhead(askers);
    Cells cells = cells();
    int ownCell = ownCell();
    for (int i = 0; i < askers.size(); i++) {
      loaded += cells.witness(ownCell, askers.getInt(i));
    }
  }

  /** A round of receipts goes to most of the cell, so the bundle that waits shares its packets. */
  public void endRoundOfReceipts() {
    gossip.relayNow();
  }

  /** Sees each frame that has come over its sender's own link. */
  public void cameDirectly(int peer, byte[] frame) {
    if (isQuestion(frame)) {
      asked(peer, peer);
      if (MessageType.of(frame) == MessageType.STORE) {
        forwarder.awaitReceipts(peer);
      }
    } else if (isAnswer(frame)) {
      answered(peer, peer);
    }
  }

  public void tick() {
    relays.tick();
    forwarder.tick();
  }

  /** Sends what has gathered, and returns the uptime at which to call again at the latest. */
  public long poll() {
    // What is for a cellmate shares the packet of the next bundle.
    IntPredicate awaitsBundle = gossip.hasBundle() ? it -> cellOfSeat(it) == ownCell() : _ -> false;
    tagged.flush(awaitsBundle);
    return forwarder.poll(awaitsBundle);
  }

  private void onForward(int peer, Forward forward) {
    peers.charge(peer, forward.frameBytes() / HASHED_BYTES_PER_BYTE);
    if (forward.isLastHop()) {
      var senders = new IntArrayList(forward.frames().size());
      forward.frames().forEach(it -> senders.add(it.node()));
      tagged.loadAhead(senders);
      forward.frames().forEach(it -> take(peer, it));
    } else {
      forwarder.passOn(peer, forward.frames());
    }
  }

  /** A bad tag costs no penalty, since honest relays pass frames on unchecked. */
  private void take(int via, TaggedFrame it) {
    int sender = it.node();
    boolean isAnswer = isAnswer(it.frame());
    if (!(isAnswer || isQuestion(it.frame()))
        || sender == peers.self()
        || !membership.directory().admits(sender)
        || !tagged.take(it, isAnswer)) {
      return;
    }
    if (!isAnswer) {
      asked(sender, via);
    } else {
      answered(sender, via);
    }
    if (peers.admit(sender, it.frame().length)) {
      peers.receive(sender, it.frame());
    }
  }

  private void answered(int seat, int via) {
    answeredMillis.put(seat, clock.uptimeMillis());
    int cell = cellOfSeat(seat);
    if (cell != cellOfSeat(via)) {
      lastNeighbour = via;
    } else if (cell != NONE) {
      relays.answered(seat, via, cell);
    }
  }

  private void asked(int asker, int via) {
    ways.put(asker, new Way(via, clock.uptimeMillis() + WAY_MILLIS));
  }

  /** To use any other link that is up would keep it from ever closing. */
  private boolean isDirect(int node) {
    int cell = cellOfSeat(node);
    return cell == NONE
        || cell == ownCell()
        || node == relays.of(cell)
        || node == cells().witness(cell, peers.self())
        || peers.self() == cells().witness(ownCell(), node);
  }

  private int neighbour(int timeouts) {
    int[] linked =
        membership.inForce().seats().stream()
            .mapToInt(Reporter::number)
            .filter(seat -> seat != peers.self() && peers.isUp(seat) && !gossip.isSilent(seat))
            .sorted()
            .toArray();
    int last = Math.max(0, Arrays.binarySearch(linked, lastNeighbour));
    return linked.length == 0 ? NONE : linked[(last + timeouts) % linked.length];
  }

  /** A guest is in no cell, nor is a seat that the newest roster has retired or has waiting. */
  private int cellOfSeat(int node) {
    return membership.directory().cellOfSeat(node);
  }

  private int ownCell() {
    return cells().cellOf(membership.directory().get(peers.self()));
  }

  private Cells cells() {
    return membership.directory().cells();
  }

  private static boolean isQuestion(byte[] frame) {
    return switch (MessageType.of(frame)) {
      case STORE, ASK_RECEIPT, ASK_FINAL, ASK_MARK, ASK_END, ASK_FINDS, ASK_PLACES -> true;
      case null, default -> false;
    };
  }

  private static boolean isAnswer(byte[] frame) {
    return switch (MessageType.of(frame)) {
      case RECEIPT, MARK, LOG_END, FINDS, PLACES -> true;
      case null, default -> false;
    };
  }
}

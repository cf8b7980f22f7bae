package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.membership.Quorums;
import repmesh.core.replication.AskReceipt;
import repmesh.core.replication.Receipt;
import repmesh.core.replication.Store;
import repmesh.core.roster.Holders;
import repmesh.core.roster.SignedRoster;
import repmesh.core.time.Probe;
import repmesh.core.wire.MessageType;

/** The simulated seats as a real node meets them. */
final class SimulatedSeats implements AutoCloseable, SeatConnection.Listener {
  /** A node draws so many, and so on average is drawn by as many. */
  private static final int TIME_SAMPLE = 64;

  private static final long PROBE_MILLIS = 16_000;

  private final RigSeats cast;
  private final RigHealth pulse;
  private final SeatSockets exchange;
  private final CellRelay relay;
  private final SweepingSeats sweeping;
  private final SharedCore core;
  private final SplittableRandom random = new SplittableRandom();
  private final Set<Integer> keptByNode;
  private final Set<Integer> markedByNode;
  private final Map<Integer, Map.Entry<SeatConnection, AskReceipt>> askedByNode =
      new ConcurrentHashMap<>();
  private final Map<Integer, Long> askedOfNodeThrough = new ConcurrentHashMap<>();

  /** The node's cellmates all get the same bundles, so only this one reads them. */
  private final int timingCellmate;

  private final Map<Long, Head> nodesPages = new HashMap<>();

  SimulatedSeats(RigSeats cast, SignedRoster roster, RigHealth pulse) {
    this.cast = cast;
    this.pulse = pulse;
    Holders holders = cast.directory.holders();
    int markers = Holders.withSpares(Quorums.wide(cast.seats()));
    keptByNode = logsWhere(log -> holders.includes(cast.node, log));
    markedByNode = logsWhere(log -> holders.order(log).indexOf(cast.node) < markers);
    timingCellmate = cast.simulated().filter(this::isCellmate).findFirst().orElse(cast.node);
    exchange = new SeatSockets(cast, pulse, this);
    relay = new CellRelay(cast, exchange);
    sweeping = new SweepingSeats(cast, exchange);
    core = new SharedCore(cast, roster, this::isHeldByNode, relay::forward, pulse);
  }

  /** Call k of n is for the seats of the cells whose numbers leave k when divided by n. */
  TracePlayer.Authors authors(List<Integer> seats) {
    return new Authors(seats);
  }

  /** Starts listening, once every seat has its author. */
  void start() {
    exchange.start();
    core.start();
    sweeping.start(core::sums);
    for (int seat : draw(TIME_SAMPLE)) {
      exchange.wire().every(random.nextLong(PROBE_MILLIS), PROBE_MILLIS, () -> probe(seat));
    }
  }

  void crash(List<Integer> seats, long killMillis, long restartMillis) {
    exchange.crash(seats, killMillis, restartMillis, this::probe);
  }

  /** Each seat's weight, in thousandths. */
  CompletableFuture<int[]> weights() {
    return core.weights();
  }

  @Override
  public void close() {
    core.close();
    exchange.close();
  }

  @Override
  public void up(SeatConnection line) {}

  @Override
  public void receive(SeatConnection line, byte[] frame) {
    switch (MessageType.of(frame)) {
      case PROBE -> line.send(Frames.echo(frame, cast.clock));
      case STORE -> hold(line, Frames.read(frame, Store::read));
      case ASK_RECEIPT -> mark(line, Frames.read(frame, AskReceipt::read));
      case RELAY -> relayed(line.seat, frame);
      case CLAIM, CHECKPOINT -> hearIfOwn(line.seat, frame);
      case OFFER -> sweeping.offered(line.seat, Frames.read(frame, GossipMessage.Offer::read));
      case SWEEP -> {
        sweeping.swept(line.seat, Frames.read(frame, GossipMessage.Sweep::read));
        answer(line, frame);
      }
      case ECHO, RECEIPT, MEMBERSHIP_DIGEST -> {
        // These cost the node its work, and change nothing here.
      }
      case null, default -> answer(line, frame);
    }
  }

  private void answer(SeatConnection line, byte[] question) {
    core.ask(line.seat, question, answer -> exchange.wire().after(0, () -> line.send(answer)));
  }

  /** What the node sends outside its cell is its own. */
  private void hearIfOwn(int seat, byte[] frame) {
    if (!isCellmate(seat)) {
      core.hear(cast.node, frame);
    }
  }

  private void relayed(int seat, byte[] frame) {
    hearIfOwn(seat, frame);
    if (seat == timingCellmate) {
      for (Item item : Frames.read(frame, GossipMessage.Relay::read).items()) {
        pulse.relayWait.recordValue(
            Math.max(0, cast.clock.wallMillis() - item.signed().stampMillis()));
      }
    }
  }

  private void hold(SeatConnection holder, Store store) {
    Page page = store.stored().page();
    Head known = nodesPages.putIfAbsent(page.number(), page.head());
    if (known == null) {
      if (!page.signed().isGenuine(cast.directory, cast.signatures(holder.seat))) {
        pulse.problem("the node did not sign its page " + page.number());
      }
      core.store(store.stored());
      markUnasked(page.head());
    } else if (!known.equals(page.head())) {
      pulse.problem("the node forked its log at page " + page.number());
    }
    if (store.sections() != null) {
      core.hear(
          cast.node, new GossipMessage.Relay(List.of(Item.of(page, store.sections()))).toFrame());
    }
    afterSync(holder, new Receipt(page.head(), Receipt.Synced.COPY_AND_MARK, core.term()));
  }

  private void mark(SeatConnection seat, AskReceipt ask) {
    if (ask.stands()) {
      askedByNode.put(seat.seat, Map.entry(seat, ask));
    }
    afterSync(seat, new Receipt(ask.page(), Receipt.Synced.MARK, core.term()));
  }

  /** As the seats do to which the node has put a standing question. */
  private void markUnasked(Head page) {
    for (Map.Entry<SeatConnection, AskReceipt> asked : askedByNode.values()) {
      if (asked.getValue().page().number() < page.number()
          && page.number() <= asked.getValue().lastPage()) {
        afterSync(asked.getKey(), new Receipt(page, Receipt.Synced.MARK, core.term()));
      }
    }
  }

  private void afterSync(SeatConnection seat, Receipt receipt) {
    exchange.wire().after(RigSeats.SYNC_MILLIS, () -> seat.send(receipt.toFrame()));
  }

  private void publish(SeatAuthor.Signed signed) {
    int author = signed.heartbeat().reporter();
    StoredPage stored = signed.stored();
    byte[] frame = new GossipMessage.Relay(List.of(signed.item())).toFrame();
    pulse.headerBytes.add(frame.length - (stored == null ? 0L : stored.page().content().length));
    if (stored != null) {
      core.store(stored);
    }
    core.hear(author, frame);
    if (cast.relayerOf(author) == cast.node) {
      relay.send(
          author,
          stored == null ? frame : new Store(stored, signed.heartbeat().sections()).toFrame());
      return;
    }
    relay.bundle(author, signed.item());
    if (stored != null && keptByNode.contains(author)) {
      relay.send(author, new Store(stored, null).toFrame());
    } else if (stored != null
        && markedByNode.contains(author)
        && stored.page().number() > askedOfNodeThrough.getOrDefault(author, 0L)) {
      var ask = new AskReceipt(stored.page().head(), true);
      askedOfNodeThrough.put(author, ask.lastPage());
      relay.send(author, ask.toFrame());
    }
  }

  private void probe(int seat) {
    exchange.send(seat, new Probe(cast.clock.uptimeMillis()).toFrame());
  }

  private boolean isHeldByNode(int log) {
    return log == cast.node || cast.nodeWitnesses(log) || keptByNode.contains(log);
  }

  private boolean isCellmate(int seat) {
    return cast.cellOf(seat) == cast.cellOf(cast.node);
  }

  private Set<Integer> logsWhere(IntPredicate test) {
    return cast.simulated().filter(test).boxed().collect(Collectors.toSet());
  }

  private Set<Integer> draw(int count) {
    var seats = new ArrayList<>(cast.simulated().boxed().toList());
    Collections.shuffle(seats, random);
    return Set.copyOf(seats.subList(0, Math.min(count, seats.size())));
  }

  private final class Authors implements TracePlayer.Authors {
    private final Int2ObjectMap<SeatAuthor> bySeat = new Int2ObjectLinkedOpenHashMap<>();

    Authors(List<Integer> seats) {
      for (int seat : seats) {
        bySeat.put(seat, new SeatAuthor(seat, cast, isHeldByNode(seat), pulse));
      }
    }

    @Override
    public void start() {
      bySeat.values().forEach(SeatAuthor::start);
    }

    @Override
    public void offer(int seat, Entry entry) {
      bySeat.get(seat).offer(entry);
    }

    @Override
    public void poll(long uptimeMillis, boolean floods) {
      long nowMillis = cast.clock.wallMillis();
      IntFunction<Sections> sections = core::sectionsOf;
      for (SeatAuthor author : bySeat.values()) {
        SeatAuthor.Signed signed = author.poll(uptimeMillis, nowMillis, sections, floods);
        if (signed != null) {
          publish(signed);
        }
      }
    }

    @Override
    public BitSet refused(int seat) {
      return bySeat.get(seat).refused();
    }
  }
}

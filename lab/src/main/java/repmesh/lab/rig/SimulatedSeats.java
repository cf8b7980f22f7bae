package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.CompactItem;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.replication.AskFinal;
import repmesh.core.replication.AskReceipt;
import repmesh.core.replication.Receipt;
import repmesh.core.replication.Store;
import repmesh.core.roster.Holders;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.SignedRoster;
import repmesh.core.route.Forward;
import repmesh.core.time.Probe;
import repmesh.core.time.RelayedEcho;
import repmesh.core.time.RelayedProbe;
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
  private final RoutedSeats routed;

  /** The node's cellmates all get the same bundles, so only this one reads them. */
  private final int timingCellmate;

  private final Map<Integer, IntSet> holdersOf = new HashMap<>();
  private final Map<Long, Head> nodesPages = new HashMap<>();

  SimulatedSeats(RigSeats cast, SignedRoster roster, RigHealth pulse) {
    this.cast = cast;
    this.pulse = pulse;
    Holders holders = cast.directory.holders();
    keptByNode = logsWhere(log -> holders.includes(cast.node, log));
    timingCellmate = cast.simulated().filter(this::isCellmate).findFirst().orElse(cast.node);
    exchange = new SeatSockets(cast, pulse, this);
    relay = new CellRelay(cast, exchange);
    routed = new RoutedSeats(cast, exchange, relay);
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
      case RELAYED_PROBE -> echo(line, Frames.read(frame, RelayedProbe::read));
      case FORWARD -> routed.receive(line.seat, Frames.read(frame, Forward::read), this::asked);
      case STORE, ASK_RECEIPT, ASK_FINAL, ASK_MARK, ASK_END, ASK_FINDS -> {
        routed.askedDirectly(line.seat);
        asked(line.seat, frame);
      }
      case RELAY -> relayed(line.seat, frame);
      case CLAIM, CHECKPOINT -> hearIfOwn(line.seat, frame);
      case OFFER -> sweeping.offered(line.seat, Frames.read(frame, GossipMessage.Offer::read));
      case SWEEP -> {
        sweeping.swept(line.seat, Frames.read(frame, GossipMessage.Sweep::read));
        answer(line, frame);
      }
      case ECHO, RELAYED_ECHO, RECEIPT, MEMBERSHIP_DIGEST -> {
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
    if (!isCellmate(seat)) {
      Frames.read(frame, GossipMessage.Relay::read).items().stream()
          .filter(it -> it.sections() != null)
          .map(Item::signed)
          .forEach(routed::heard);
    } else if (seat == timingCellmate) {
      GossipMessage.Relay bundle = Frames.read(frame, GossipMessage.Relay::read);
      Stream<Item> opened = bundle.compact().stream().map(this::open).filter(Objects::nonNull);
      for (Item item : Stream.concat(bundle.items().stream(), opened).toList()) {
        pulse.relayWait.recordValue(
            Math.max(0, cast.clock.wallMillis() - item.signed().stampMillis()));
        if (item.page() != null) {
          cellOf(seat)
              .forEach(it ->
                  routed.sendThroughNode(
                      it,
                      item.signed().reporter(),
                      receipt(it, item.signed().reporter(), item.signed().head(), false)));
        }
      }
    }
  }

  private @Nullable Item open(CompactItem item) {
    RunKey key = item.reporter() == cast.node ? routed.nodesKey() : cast.runKey(item.reporter());
    return key == null ? null : item.open(key, cast.directory, cast.meshId(), cast.verifier);
  }

  private void asked(int seat, byte[] question) {
    switch (MessageType.of(question)) {
      case STORE -> hold(seat, Frames.read(question, Store::read));
      case ASK_RECEIPT -> {
        AskReceipt ask = Frames.read(question, AskReceipt::read);
        afterSync(seat, 0, ask.page(), ask.keeps());
      }
      case ASK_FINAL -> afterSync(seat, 0, Frames.read(question, AskFinal::read).page(), false);
      case null, default ->
          core.ask(
              seat,
              question,
              answer -> exchange.wire().after(0, () -> routed.answer(seat, answer)));
    }
  }

  private void hold(int seat, Store store) {
    Page page = store.stored().page();
    Head known = nodesPages.putIfAbsent(page.number(), page.head());
    if (known == null) {
      if (!page.signed().isGenuine(cast.directory, cast.signatures(seat))) {
        pulse.problem("the node did not sign its page " + page.number());
      }
      core.store(store.stored());
      if (store.sections() == null) {
        // A real holder hears what it stores, also if a link has lost the page's heartbeat.
        core.hear(cast.node, new GossipMessage.Relay(List.of(Item.of(page, null))).toFrame());
      }
    } else if (!known.equals(page.head())) {
      pulse.problem("the node forked its log at page " + page.number());
    }
    Sections sections = store.sections();
    if (sections != null) {
      routed.heard(page.signed());
      routed.awaitReceipts(seat);
      long bundleMillis =
          cast.relayDelayMillis(seat)
              + random.nextLong(Timing.bundleMillis(cast.seats(), cast.setGapMillis) + 1);
      if (bundleMillis < Collusion.WITHHOLD_MILLIS) {
        cellOf(seat)
            .filter(it -> it != seat)
            .forEach(it -> afterSync(it, bundleMillis, page.head(), false));
      }
      core.hear(cast.node, new GossipMessage.Relay(List.of(Item.of(page, sections))).toFrame());
    }
    afterSync(seat, 0, page.head(), true);
  }

  /** A seat waits for its next sync, of its pages and then of its marks. */
  private void afterSync(int seat, long heardAfterMillis, Head page, boolean isAskedToKeep) {
    long syncMillis =
        random.nextLong(Timing.syncGapMillis(cast.seats())) + 2 * RigSeats.SYNC_MILLIS;
    exchange
        .wire()
        .after(
            heardAfterMillis + syncMillis,
            () -> routed.answer(seat, receipt(seat, cast.node, page, isAskedToKeep)));
  }

  private byte[] receipt(int seat, int log, Head page, boolean isAskedToKeep) {
    boolean keeps =
        isAskedToKeep
            || holdersOf
                .computeIfAbsent(log, _ -> new IntOpenHashSet(cast.directory.holders().of(log)))
                .contains(seat);
    return new Receipt(
            page, keeps ? Receipt.Synced.COPY_AND_MARK : Receipt.Synced.MARK, core.term())
        .toFrame();
  }

  /** The simulated ones. */
  private IntStream cellOf(int seat) {
    return cast.directory
        .cells()
        .members(cast.cellOf(seat))
        .intStream()
        .filter(it -> it != cast.node);
  }

  private void echo(SeatConnection relay, RelayedProbe probe) {
    if (probe.asker() == cast.node && cast.isAlive(probe.seat())) {
      relay.send(
          RelayedEcho.sign(
                  cast.signatures(probe.seat()),
                  probe.through(relay.seat),
                  Frames.echo(0, cast.clock))
              .toFrame());
    }
  }

  private void publish(SeatAuthor.Signed signed) {
    int author = signed.heartbeat().reporter();
    StoredPage stored = signed.stored();
    byte[] frame = new GossipMessage.Relay(List.of(signed.item())).toFrame();
    CompactItem compact = signed.compact();
    int relayedBytes = new GossipMessage.Relay(List.of(), List.of(compact)).toFrame().length;
    pulse.headerBytes.add(relayedBytes - (stored == null ? 0L : stored.page().content().length));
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
    relay.bundle(author, signed.item(), compact);
  }

  private void probe(int seat) {
    int witness = cast.relayerOf(seat);
    if (witness == cast.node || isCellmate(seat)) {
      exchange.send(seat, new Probe(cast.clock.uptimeMillis()).toFrame());
    } else {
      exchange.send(
          witness,
          new RelayedProbe(seat, cast.node, random.nextLong(), List.of(witness)).toFrame());
    }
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

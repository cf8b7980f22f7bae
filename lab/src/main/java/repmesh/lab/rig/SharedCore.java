package repmesh.lab.rig;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.certification.Turns;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.ItemSums;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Timing;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.Quorums;
import repmesh.core.membership.Readiness;
import repmesh.core.membership.TermProof;
import repmesh.core.membership.TurnOrder;
import repmesh.core.replication.finality.Checkpoint;
import repmesh.core.replication.finality.Checkpoints;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Rules;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Verifier;
import repmesh.core.status.Condition;
import repmesh.core.sync.Ceilings;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;
import repmesh.node.ThreadWorker;
import repmesh.node.crypto.X25519Tagging;

/**
 * What every simulated seat knows: one real core, on a thread of its own, which hears each message
 * as late as a usual node would. The seats sign its votes, make its claims, and give its answers.
 * It runs under the key of one of them, but writes no page itself.
 */
final class SharedCore implements AutoCloseable {
  private static final long POLL_MILLIS = 10;

  /** Takes a claim or a checkpoint that a seat has just signed. */
  interface Publisher {
    void publish(int maker, byte[] frame);
  }

  private final RigSeats cast;
  private final int self;
  private final Publisher publisher;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("rig-core").factory());
  private final TimedExecutor strand;
  private final SharedDisk disk;
  private final MeshCore core;
  private final Deque<Runnable> replies = new ArrayDeque<>();
  private volatile Sections sections;
  private volatile ItemSums sums = ItemSums.NONE;

  /** By maker, the ceilings that heartbeats carry now. */
  private final Map<Integer, byte[]> ceilings = new ConcurrentHashMap<>();

  /** Set while the core handles a question of the real node's. */
  private @Nullable Consumer<byte[]> asker;

  private long lastClaimMillis;
  private long lastTurnMillis;
  private long polledMillis;

  private final long term;

  SharedCore(
      RigSeats cast,
      SignedRoster roster,
      IntPredicate isHeldByNode,
      Publisher publisher,
      RigHealth pulse) {
    this.cast = cast;
    this.publisher = publisher;
    self = cast.simulated().filter(cast::isHonest).findFirst().orElseThrow();
    strand = new TimedExecutor(thread, pulse.viewLate, pulse);
    disk =
        new SharedDisk(
            cast.seats(),
            isHeldByNode.or(log -> log == self || cast.witnesses(self, log)),
            done -> strand.after(RigSeats.SYNC_MILLIS, done));
    SideRecord none = disk.sideRecord(null);
    // A seat that has lost its tail says so, and its answers then count for nothing.
    SideRecord tail = disk.sideRecord(new byte[0]);
    SideRecord proof = disk.sideRecord(proofOf(roster, cast));
    var keyFolder =
        new KeyFolder(tail, none, none, none, proof, none, none, disk, disk, none, none);
    var machine =
        new Machine(
            cast.clock,
            new OtherSeats(),
            disk,
            disk,
            keyFolder,
            cast.key(self),
            new OfNodeOnly(cast),
            new X25519Tagging(),
            new SplittableRandom(),
            new ThreadWorker(),
            Runtime.getRuntime().maxMemory() / 2);
    core = new MeshCore(machine, Rules.DEFAULT, roster, null, new Unheeded());
    core.pace().set(cast.configuredGapMillis);
    sections = core.sections();
    term = core.term();
  }

  void start() {
    strand.after(0, this::keepPolling);
  }

  /** Those of its latest sweep. Any thread may ask. */
  ItemSums sums() {
    return sums;
  }

  /** What the seat's heartbeat says now. Any thread may ask. */
  Sections sectionsOf(int seat) {
    byte[] ceiling = ceilings.get(seat);
    return ceiling == null ? sections : sections.with(Sections.Tag.CEILING, ceiling);
  }

  /** Any thread may call this and the methods below. */
  void store(StoredPage stored) {
    byte[] bytes = ByteWriter.encode(stored::write);
    strand.after(0, () -> disk.put(stored.page().reporter(), stored.page().number(), bytes));
  }

  /** A frame that its signer has just sent to its witnesses. */
  void hear(int signer, byte[] frame) {
    long waitMillis =
        MessageType.of(frame) == MessageType.RELAY
            ? Timing.bundleMillis(cast.seats(), cast.setGapMillis) / 2
            : 0;
    int witness = anySeatBut(signer);
    strand.after(RigSeats.usualOneWayMillis() + waitMillis, () -> receive(witness, frame));
  }

  /** Answers for a seat. Each has a budget of its own for the real node, as real ones have. */
  void ask(int seat, byte[] question, Consumer<byte[]> answers) {
    boolean isAboutAsker = MessageType.of(question) == MessageType.ASK_END;
    strand.after(
        0,
        () -> {
          asker = answers;
          core.receive(seat == self || isAboutAsker ? cast.node : seat, question);
          asker = null;
        });
  }

  CompletableFuture<int[]> weights() {
    return CompletableFuture.supplyAsync(
        () -> {
          int[] weights = new int[cast.seats()];
          core.credibility()
              .standings()
              .forEach(it -> weights[it.reporter().number()] = (int) (1_000 * it.credibility()));
          return weights;
        },
        thread);
  }

  long term() {
    return term;
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  /** The simulated mesh was founded before the real node starts. */
  private static byte[] proofOf(SignedRoster roster, RigSeats cast) {
    Hash subject = Readiness.subject(roster.roster(), cast.seats());
    long nowMillis = cast.clock.wallMillis();
    List<Readiness> ready =
        cast.simulated()
            .limit(Quorums.wide(roster.roster()))
            .mapToObj(seat -> Readiness.sign(cast.signatures(seat), subject, seat, nowMillis))
            .toList();
    return ByteWriter.encode(new TermProof(roster, cast.seats(), ready)::write);
  }

  /**
   * The core would relay what came from its signer, and give receipts for what came from its cell.
   */
  private int anySeatBut(int signer) {
    int seat = 0;
    while (seat == signer || cast.cellOf(seat) == cast.cellOf(self)) {
      seat++;
    }
    return seat;
  }

  private void keepPolling() {
    strand.after(Math.clamp(poll() - cast.clock.uptimeMillis(), 0, POLL_MILLIS), this::keepPolling);
  }

  /** As in a real node, a backlog of frames does not hold up the ticks. */
  private void receive(int peer, byte[] frame) {
    core.receive(peer, frame);
    if (cast.clock.uptimeMillis() - polledMillis > POLL_MILLIS) {
      poll();
    }
  }

  private long poll() {
    long dueMillis = core.poll();
    while (!replies.isEmpty()) {
      replies.remove().run();
    }
    sections = core.sections();
    long claimMillis = Turns.turnAt(cast.clock.wallMillis());
    if (claimMillis > lastClaimMillis) {
      lastClaimMillis = claimMillis;
      claim(claimMillis);
    }
    // A node takes its other turns at its first tick in them.
    long tickMillis = cast.clock.wallMillis() - cast.clock.uptimeMillis() % Timing.TICK_MILLIS;
    long turnMillis = tickMillis - tickMillis % Turns.TURN_MILLIS;
    if (turnMillis > lastTurnMillis) {
      ceiling(turnMillis / Ceilings.TURN_MILLIS);
      if (turnMillis / Checkpoints.FULL_GAP_MILLIS > lastTurnMillis / Checkpoints.FULL_GAP_MILLIS) {
        checkpoint(turnMillis / Checkpoints.TURN_MILLIS);
      }
      lastTurnMillis = turnMillis;
    }
    polledMillis = cast.clock.uptimeMillis();
    return dueMillis;
  }

  private void claim(long turnMillis) {
    for (int seat : TurnOrder.first(Turns.MOST_SLOTS, cast.directory.roster(), turnMillis)) {
      Claim claim = takesTurnHere(seat) ? core.claimOf(seat, turnMillis) : null;
      if (claim != null) {
        publish(seat, ClaimMessage.SignedClaim.sign(claim, cast.signatures(seat)));
      }
    }
  }

  private void checkpoint(long turn) {
    int seat = Checkpoints.makerOf(turn, cast.directory.roster());
    List<Checkpoint.Row> rows = takesTurnHere(seat) ? core.dueCheckpointRows() : List.of();
    if (!rows.isEmpty()) {
      publish(seat, Checkpoint.sign(cast.signatures(seat), turn, rows));
    }
  }

  /** It is made at its turn, so it is older than a real maker's by the wait for a heartbeat. */
  private void ceiling(long turn) {
    int seat = Ceilings.makerOf(turn, cast.directory.roster());
    byte[] section = takesTurnHere(seat) ? core.ceilingOf(turn) : new byte[0];
    if (section.length > 0) {
      ceilings.put(seat, section);
      strand.after(
          2 * Math.max(Timing.HEARTBEAT_MILLIS, cast.setGapMillis),
          () -> ceilings.remove(seat, section));
    }
  }

  /** Colluders waste their turns, and the core takes its own. */
  private boolean takesTurnHere(int seat) {
    return seat != self && seat != cast.node && cast.isHonest(seat) && cast.isAlive(seat);
  }

  private void publish(int maker, Message message) {
    byte[] frame = message.toFrame();
    publisher.publish(maker, frame);
    hear(maker, frame);
  }

  /** The core's own peers. They keep the time, and never have anything that it lacks. */
  private final class OtherSeats implements PeerLinks {
    private byte[] published = {};

    @Override
    public void send(int peer, byte[] frame) {
      if (asker != null) {
        asker.accept(frame);
        return;
      }
      switch (MessageType.of(frame)) {
        case PROBE -> reply(peer, Frames.echo(frame, cast.clock));
        case SWEEP -> {
          GossipMessage.Sweep sweep = Frames.read(frame, GossipMessage.Sweep::read);
          sums = sweep.sums();
          reply(peer, new GossipMessage.Offer(sweep.nonce(), 1, List.of()).toFrame());
        }
        case CLAIM, CHECKPOINT -> {
          if (!Arrays.equals(frame, published)) {
            published = frame;
            publisher.publish(self, frame);
          }
        }
        case null, default -> {}
      }
    }

    @Override
    public boolean isUp(int peer) {
      return true;
    }

    @Override
    public boolean isCongested(int peer) {
      return false;
    }

    @Override
    public void admit(Directory directory) {}

    private void reply(int peer, byte[] frame) {
      replies.add(() -> core.receive(peer, frame));
    }
  }

  /** What the rig has signed itself comes whole, and needs no check. */
  private record OfNodeOnly(RigSeats cast) implements Verifier, Verifier.Opened {
    @Override
    public boolean verify(Key key, byte[] message, byte[] signature) {
      return !isNodes(key) || cast.verifier.verify(key, message, signature);
    }

    @Override
    public @Nullable Opened open(Key owner, Hash mesh, RunKey key, byte[] signature) {
      return isNodes(owner) ? cast.verifier.open(owner, mesh, key, signature) : this;
    }

    @Override
    public byte[] carried() {
      return new byte[0];
    }

    @Override
    public boolean signs(byte[] message) {
      return true;
    }

    private boolean isNodes(Key key) {
      return key.equals(cast.key(cast.node).key());
    }
  }

  private static final class Unheeded implements MeshCore.Listener {
    @Override
    public void changed(Prefix prefix, State from, State to) {}

    @Override
    public void conditionChanged(Condition condition) {}

    @Override
    public void caughtUp() {}

    @Override
    public void enrolled(SignedRoster roster) {}

    @Override
    public void warn(String message) {}
  }
}

package repmesh.core.replication.finality;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.DecodeCache;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Every;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.membership.TurnOrder;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.MessageType;

/**
 * Makes, spreads, endorses and counts checkpoints. Each quarter second is one seat's turn. A maker
 * that is dead, lies or shows two faces wastes its own turn and no more, since the next goes only
 * by what is final.
 *
 * <p>While an author waits for a final head, every other turn has a checkpoint of such logs, and
 * the next maker that is heard stands in for a silent one.
 */
public final class Checkpoints {
  public static final long TURN_MILLIS = 250;

  /** The least gap between two checkpoints of all logs, and between any two. */
  public static final long FULL_GAP_MILLIS = 4 * TURN_MILLIS;

  private static final long GAP_MILLIS = 2 * TURN_MILLIS;

  /** Older turns are forgotten. */
  static final int OPEN_TURNS = 32;

  /** So many turns share one shuffle, so that a few bad seats cannot have many in a row. */
  private static final int TURNS_PER_SHUFFLE = 64;

  /** A mark that has waited this long calls for a checkpoint. */
  private static final long DUE_MILLIS = 4_000;

  /** One that has waited this long is taken for a split, which haste will not end. */
  private static final long SPLIT_MILLIS = 20_000;

  /** An idle mesh repeats its heads this often, for the nodes that are new or were away. */
  private static final long REPEAT_MILLIS = 8_000;

  /** An endorsement goes in a few heartbeats, since only the newest of them spreads. */
  private static final long SAID_MILLIS = 4 * Timing.HEARTBEAT_MILLIS;

  /** For pages that are on their way to a seat that is to endorse them. */
  private static final long GRACE_MILLIS = Timing.SPREAD_MILLIS / 2;

  private static final long ASK_MILLIS = 2 * Timing.TICK_MILLIS;

  private static final class Turn {
    final BitSet seatsHeard = new BitSet();
    final Map<Hash, CheckpointTally> tallies =
        new TreeMap<>(
            Comparator.comparingLong(Hash::a)
                .thenComparingLong(Hash::b)
                .thenComparingLong(Hash::c)
                .thenComparingLong(Hash::d));

    boolean holdsAny() {
      return tallies.values().stream().anyMatch(tally -> tally.checkpoint() != null);
    }
  }

  private record Unjudged(long turn, CheckpointTally tally, long dueMillis) {}

  private record Said(HeadEndorsement endorsement, long untilMillis) {}

  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final MeshClock clock;
  private final Gossip gossip;
  private final RandomGenerator random;
  private final Marks marks;
  private final Isolation isolation;
  private final CheckpointTally.Result result;
  private final NavigableMap<Long, Turn> turns = new TreeMap<>();
  private final DecodeCache<List<HeadEndorsement>> sections =
      new DecodeCache<>(32, this::readSection);
  private final List<Unjudged> unjudged = new ArrayList<>();
  private final List<Said> said = new ArrayList<>();
  private final Every asks = new Every(ASK_MILLIS);

  /** The logs whose authors wait for a final head, and until what uptime. */
  private final Map<Integer, Long> hurried = new TreeMap<>();

  /** Whether an endorsement that an author waits for has yet to go into a heartbeat. */
  private boolean hasUrgentEndorsement;

  private long firstTurn = -1;
  private long lastTurn;
  private long repeatDueMillis;
  private long countDueMillis;

  Checkpoints(
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      RandomGenerator random,
      Marks marks,
      Isolation isolation,
      CheckpointTally.Result result) {
    this.peers = peers;
    this.signatures = signatures;
    this.membership = membership;
    this.clock = clock;
    this.gossip = gossip;
    this.random = random;
    this.marks = marks;
    this.isolation = isolation;
    this.result = result;
    peers.on(MessageType.CHECKPOINT, Checkpoint::read, this::onCheckpoint);
    peers.on(MessageType.ASK_CHECKPOINT, AskCheckpoint::read, this::onAsk);
  }

  public static int makerOf(long turn, Roster roster) {
    int place = (int) (turn % TURNS_PER_SHUFFLE);
    return TurnOrder.first(place + 1, roster, (turn - place) * TURN_MILLIS)
        .getInt(place % roster.seatCount());
  }

  void heard(Heartbeat heartbeat) {
    int seat = heartbeat.reporter();
    List<HeadEndorsement> endorsements =
        heartbeat.sections().get(Sections.Tag.FINALITY, sections::read);
    if (endorsements == null
        || Reporter.isGuest(seat)
        || !membership.pledgesInThisTerm(heartbeat)) {
      return;
    }
    for (HeadEndorsement endorsement : endorsements) {
      Turn known = turns.get(endorsement.turn());
      Turn turn = known != null && known.seatsHeard.get(seat) ? null : open(endorsement.turn());
      if (turn != null) {
        turn.seatsHeard.set(seat);
        turn.tallies
            .computeIfAbsent(endorsement.checkpoint(), CheckpointTally::new)
            .add(seat, endorsement.except());
      }
    }
  }

  boolean hasUrgentEndorsement() {
    return hasUrgentEndorsement;
  }

  byte[] section() {
    hasUrgentEndorsement = false;
    return said.isEmpty()
        ? new byte[0]
        : ByteWriter.encode(out -> out.list(said, (it, to) -> it.endorsement.write(to)));
  }

  /** No endorsement counts in another term. */
  void clear() {
    turns.clear();
    unjudged.clear();
    said.clear();
  }

  void tick() {
    long uptimeMillis = clock.uptimeMillis();
    said.removeIf(it -> it.untilMillis <= uptimeMillis);
    if (!clock.isKnown()) {
      return;
    }
    long now = clock.nowMillis() / TURN_MILLIS;
    turns.headMap(now - OPEN_TURNS, true).clear();
    unjudged.removeIf(this::judge);
    boolean mayAsk = gossip.mayAsk() && asks.isDue(uptimeMillis);
    boolean mayCount = uptimeMillis >= countDueMillis;
    if (mayCount) {
      countDueMillis = uptimeMillis + Timing.choreMillis(membership.inForce().seatCount());
    }
    turns.forEach((number, turn) -> {
      for (CheckpointTally tally : turn.tallies.values()) {
        if ((mayCount || !isFull(tally))
            && tally.count(membership.inForce(), membership.directory(), result)) {
          if (isFull(tally)) {
            repeatDueMillis = uptimeMillis + REPEAT_MILLIS;
          }
        } else if (mayAsk && isMissed(tally)) {
          askFor(number, tally);
        }
      }
    });
    if (now > lastTurn) {
      lastTurn = now;
      hurried.values().removeIf(untilMillis -> untilMillis <= uptimeMillis);
      List<Checkpoint.Row> rows = rowsToMake(now);
      if (!rows.isEmpty()) {
        peers.send(peers.self(), Checkpoint.sign(signatures, now, rows));
      }
    }
  }

  /** What a checkpoint would list now, or nothing if none is due. */
  List<Checkpoint.Row> dueRows() {
    return isDue() && canSucceed() ? rows() : List.of();
  }

  void hurry(int log, long untilMillis) {
    hurried.put(log, untilMillis);
  }

  private List<Checkpoint.Row> rowsToMake(long turn) {
    // In a late mesh the next makers have not seen the last checkpoint, nor what came of it.
    // A waiting author gets one for each heartbeat that can endorse it.
    long apartMillis = gossip.congestedWaitMillis() / (hurried.isEmpty() ? 1 : 3);
    if (turn % (1 + apartMillis / TURN_MILLIS) != 0
        || follows(turn, GAP_MILLIS, tally -> tally.checkpoint() != null)) {
      return List.of();
    }
    boolean followsAFullOne = follows(turn, FULL_GAP_MILLIS, this::isFull);
    List<Checkpoint.Row> all =
        makerOf(turn, membership.inForce()) == peers.self() && !followsAFullOne
            ? dueRows()
            : List.of();
    if (!all.isEmpty() || hurried.isEmpty() || standIn(turn) != peers.self() || !canSucceed()) {
      return all;
    }
    return hurried.keySet().stream()
        .filter(log -> !membership.hasForked(log))
        .filter(log -> marks.line(log).mark().number() > marks.line(log).finalHead().number())
        .map(log -> new Checkpoint.Row(log, marks.line(log).mark()))
        .toList();
  }

  private boolean follows(long turn, long withinMillis, Predicate<CheckpointTally> test) {
    return turns.subMap(turn - withinMillis / TURN_MILLIS, false, turn, false).values().stream()
        .anyMatch(before -> before.tallies.values().stream().anyMatch(test));
  }

  /** The first maker from that turn on that this node hears. */
  private int standIn(long turn) {
    Roster roster = membership.inForce();
    return LongStream.range(turn, turn + OPEN_TURNS)
        .mapToInt(later -> makerOf(later, roster))
        .filter(seat -> seat == peers.self() || !gossip.isSilent(seat))
        .findFirst()
        .orElse(makerOf(turn, roster));
  }

  private boolean isFull(CheckpointTally tally) {
    return tally.rows().size() >= membership.inForce().seatCount();
  }

  private List<HeadEndorsement> readSection(ByteReader in) {
    int maxRows = Checkpoint.maxRows(membership.directory());
    return in.list(2 * OPEN_TURNS, it -> HeadEndorsement.read(it, maxRows));
  }

  private boolean isDue() {
    long uptimeMillis = clock.uptimeMillis();
    Predicate<Line> waits =
        line -> {
          long millis = line.waitedMillis(uptimeMillis);
          return millis >= DUE_MILLIS && millis < SPLIT_MILLIS;
        };
    return uptimeMillis >= repeatDueMillis || !marks.logsWhere(waits).isEmpty();
  }

  private boolean canSucceed() {
    Roster roster = membership.inForce();
    return !membership.isSealed()
        && clock.nowMillis() - isolation.heardMillis(Quorums.wide(roster), roster)
            < Timing.PROMISE_MILLIS;
  }

  /**
   * Of a split log, half the makers list the mark. The others list the final head, which a newcomer
   * could else never learn, or try a page between, so that those before the split turn final. While
   * the page before a proven fork is not final, half of them list that.
   */
  private List<Checkpoint.Row> rows() {
    boolean checkpointsSucceed = clock.uptimeMillis() < repeatDueMillis + REPEAT_MILLIS;
    int draw = checkpointsSucceed ? random.nextInt(4) : 0;
    Function<Line, Head> ifSplit =
        switch (draw) {
          case 0, 1 -> Line::mark;
          case 2 -> Line::finalHead;
          default -> line -> line.anyBeforeMark(random);
        };
    return membership.directory().reporters().stream()
        .map(Reporter::number)
        .sorted()
        .map(log -> {
          Line line = marks.line(log);
          Head limit = marks.handedOver().limit(log);
          if (limit != null && limit.number() < line.mark().number()) {
            // Seats that have met the row may vouch for the mark.
            boolean asks = draw == 1 && marks.handedOver().unsettled(log) != null;
            return new Checkpoint.Row(log, asks ? line.mark() : limit);
          }
          boolean isSplit = line.waitedMillis(clock.uptimeMillis()) >= SPLIT_MILLIS;
          long page = isSplit && (draw == 1 || draw == 2) ? membership.forkedBy(log) - 1 : 0;
          Head beforeFork = page > line.finalHead().number() ? line.at(page) : null;
          if (beforeFork != null) {
            return new Checkpoint.Row(log, beforeFork);
          }
          return new Checkpoint.Row(log, isSplit ? ifSplit.apply(line) : line.mark());
        })
        .toList();
  }

  /** Gives pages that are on their way time to come. Tells whether it has judged. */
  private boolean judge(Unjudged it) {
    List<Checkpoint.Row> rows = it.tally.rows();
    if (isolation.isCutOff() || membership.isSealed()) {
      return !turns.containsKey(it.turn);
    }
    if (clock.uptimeMillis() < it.dueMillis && rows.stream().anyMatch(this::isAhead)) {
      return false;
    }
    var except = new BitSet();
    for (int i = 0; i < rows.size(); i++) {
      if (membership.directory().find(rows.get(i).log()) != null) {
        marks.pledge(rows.get(i).log(), Head.NONE);
      }
      except.set(i, !isOnLine(rows.get(i)) || lacksPages(rows.get(i)));
    }
    var endorsement = new HeadEndorsement(it.turn, it.tally.hash(), except);
    long term = membership.term();
    marks.sync(() -> {
      if (term == membership.term()) {
        said.add(
            new Said(endorsement, clock.uptimeMillis() + SAID_MILLIS + gossip.pace().stretched(0)));
        hasUrgentEndorsement |= rows.stream().anyMatch(this::isAwaited);
      }
    });
    return true;
  }

  private boolean isAwaited(Checkpoint.Row row) {
    return hurried.containsKey(row.log())
        && row.head().number() > marks.line(row.log()).finalHead().number();
  }

  private boolean isAhead(Checkpoint.Row row) {
    return membership.directory().find(row.log()) != null
        && (row.head().number() > marks.line(row.log()).mark().number() || lacksPages(row));
  }

  /** Every proof of a log's past will begin with that head, so a witness answers for having it. */
  private boolean lacksPages(Checkpoint.Row row) {
    Directory directory = membership.directory();
    int cell = directory.cells().cellOf(directory.get(peers.self()));
    return directory.cells().witness(cell, row.log()) == peers.self()
        && !marks.line(row.log()).isOnDisk(row.head());
  }

  private boolean isOnLine(Checkpoint.Row row) {
    if (membership.directory().find(row.log()) == null) {
      return false;
    }
    Line line = marks.line(row.log());
    long number = row.head().number();
    Head limit = marks.handedOver().limit(row.log());
    return marks.mayEndorse(row.log(), number)
        && number >= line.finalHead().number()
        && (limit == null || number <= limit.number())
        && row.head().equals(line.at(number));
  }

  private boolean isMissed(CheckpointTally tally) {
    return tally.checkpoint() == null
        && tally.endorsers().size() > membership.inForce().liarsAtMost();
  }

  private void askFor(long turn, CheckpointTally tally) {
    List<Integer> linked = tally.endorsers().stream().filter(peers::isUp).toList();
    List<Integer> seats = linked.isEmpty() ? List.copyOf(tally.endorsers()) : linked;
    peers.send(seats.get(random.nextInt(seats.size())), new AskCheckpoint(turn, tally.hash()));
  }

  private void onCheckpoint(int peer, Checkpoint checkpoint) {
    Turn turn = open(checkpoint.turn());
    Directory directory = membership.directory();
    if (turn == null || !checkpoint.fits(directory)) {
      return;
    }
    Hash hash = checkpoint.hash();
    CheckpointTally endorsed = turn.tallies.get(hash);
    // An honest peer with another roster in force has another maker, so this is no offence.
    OptionalInt maker = turn.holdsAny() ? OptionalInt.empty() : signerOf(checkpoint, peer);
    if (maker.isEmpty() && (endorsed == null || !isMissed(endorsed))) {
      return;
    }
    List<Checkpoint.Row> rows = checkpoint.rows();
    if (rows.size() > Checkpoint.maxRows(directory)) {
      return;
    }
    CheckpointTally tally = turn.tallies.computeIfAbsent(hash, CheckpointTally::new);
    tally.hold(checkpoint, rows);
    if (maker.isPresent()) {
      peers.send(gossip.nextHops(maker.getAsInt(), peer), checkpoint);
      var first = new Unjudged(checkpoint.turn(), tally, clock.uptimeMillis() + GRACE_MILLIS);
      if (!judge(first)) {
        unjudged.add(first);
      }
    }
  }

  /** The turn's maker or its stand-in, if either has signed it. */
  private OptionalInt signerOf(Checkpoint checkpoint, int peer) {
    Hash hash = checkpoint.hash();
    return IntStream.of(
            makerOf(checkpoint.turn(), membership.inForce()), standIn(checkpoint.turn()))
        .distinct()
        .filter(seat -> {
          peers.chargeSignatures(peer, 1);
          return signatures.verify(
              membership.directory().get(seat).key(),
              Signatures.Use.CHECKPOINT,
              hash::write,
              checkpoint.signature());
        })
        .findFirst();
  }

  private void onAsk(int peer, AskCheckpoint ask) {
    Turn turn = turns.get(ask.turn());
    CheckpointTally tally = turn == null ? null : turn.tallies.get(ask.hash());
    Checkpoint checkpoint = tally == null ? null : tally.checkpoint();
    if (checkpoint != null && peers.mayServe(peer)) {
      peers.charge(peer, checkpoint.listing().length);
      peers.send(peer, checkpoint);
    }
  }

  private @Nullable Turn open(long turn) {
    if (!clock.isKnown()) {
      return null;
    }
    long now = clock.nowMillis() / TURN_MILLIS;
    if (firstTurn < 0) {
      // It may have helped a later head to turn final, so it must not learn from an earlier turn.
      firstTurn = marks.isRelearning() ? now + OPEN_TURNS : 0;
    }
    return turn >= firstTurn
            && turn > now - OPEN_TURNS
            && turn <= now + Timing.SPREAD_MILLIS / TURN_MILLIS
        ? turns.computeIfAbsent(turn, _ -> new Turn())
        : null;
  }
}

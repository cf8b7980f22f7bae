package repmesh.lab.rig;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import repmesh.core.roster.Directory;
import repmesh.core.roster.SignedRoster;
import repmesh.lab.bench.recording.Recording.Setback;
import repmesh.lab.cluster.Folder;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Trace;
import repmesh.node.config.Config;
import repmesh.node.config.KeyFile;
import repmesh.node.config.RosterFile;

/** All the seats of a cluster but one, simulated. */
public final class Rig implements AutoCloseable {
  private static final int VERDICTS_PER_SECOND_PER_SHIFT = 80_000;
  private static final int MOST_SHIFTS = 10;

  /** How long something took or how late it was, in milliseconds. */
  public record Wait(long count, long p99Millis, long maxMillis) {}

  /**
   * What the simulated seats did in some span.
   *
   * @param items the verdicts, confirmations and notices in the news
   * @param refused entries that met a dead seat or a spent allowance
   * @param mostLinks the node's, from its first start on
   * @param relays from the seal of a page that the real node witnesses to a cellmate's getting it
   */
  public record Work(
      long pages,
      long items,
      long newsBytes,
      long headerBytes,
      long refused,
      int mostLinks,
      Wait scribesLate,
      Wait wireLate,
      Wait viewLate,
      Wait relays,
      Map<String, MessageCounts.Total> toNode,
      Map<String, MessageCounts.Total> fromNode) {}

  private final Trace trace;
  private final RigHealth pulse = new RigHealth();
  private final RigSeats cast;
  private final SimulatedSeats seats;
  private final List<TracePlayer> players = new ArrayList<>();
  private final BitSet[] refused;

  /**
   * Starts listening and signing heartbeats.
   *
   * @param node the seat that is left to a real node
   * @param tap sees every event of the others, on several threads and ahead of its time
   */
  public Rig(
      Folder folder,
      Trace trace,
      int node,
      Collusion collusion,
      double verdictsPerSecond,
      Consumer<Event> tap)
      throws IOException {
    this.trace = trace;
    SignedRoster roster = RosterFile.read(folder.roster());
    cast =
        new RigSeats(
            new Directory(roster.roster()),
            trace.sensors(),
            trace.sensors().stream().map(seat -> KeyFile.read(folder.key(seat.name()))).toList(),
            node,
            collusion,
            Config.load(folder.config(trace.sensors().get(node).name())).pageGapMillis());
    seats = new SimulatedSeats(cast, roster, pulse);
    refused = new BitSet[cast.seats()];
    refused[node] = new BitSet();
    int count =
        Math.clamp(Math.round(verdictsPerSecond / VERDICTS_PER_SECOND_PER_SHIFT), 1, MOST_SHIFTS);
    for (int i = 0; i < count; i++) {
      IntPredicate isPlayed = playedBy(i, count);
      List<Integer> played = cast.simulated().filter(isPlayed).boxed().toList();
      TracePlayer.Authors authors = seats.authors(played);
      played.forEach(seat -> refused[seat] = authors.refused(seat));
      players.add(
          new TracePlayer(
              cast.clock, new TracePrefetch(trace.events(isPlayed), tap, pulse), authors, pulse));
    }
    seats.start();
    players.forEach(TracePlayer::start);
  }

  /** Whether enough of the trace has been generated to begin. */
  public boolean isPrimed() {
    return players.stream().allMatch(TracePlayer::isPrimed);
  }

  /** Plays the trace from the given reading of {@link System#nanoTime}, and its kills. */
  public void playFrom(long startNanos) {

    long delayMillis = TimeUnit.NANOSECONDS.toMillis(startNanos - System.nanoTime());
    // Rounded up twice, since a verdict that came early could make a block look false.
    long fromMillis = cast.clock.uptimeMillis() + delayMillis + 2;
    players.forEach(player -> player.play(fromMillis, fromMillis + trace.lengthMillis()));
    for (Fault fault : trace.faults()) {
      seats.crash(fault.targets(), delayMillis + fault.atMillis(), delayMillis + fault.endMillis());
    }
  }

  /** All since the last call. */
  public Work takeWork() {
    return pulse.take();
  }

  /** The weight by which the simulated seats now count each seat, in thousandths. */
  public CompletableFuture<int[]> weights() {
    return seats.weights();
  }

  /** Failures of the rig, and of the node as its peers saw it. */
  public List<String> problems() {
    return pulse.problems();
  }

  /** Once closed: the trace without the entries that no simulated seat logged. */
  public Trace logged() {
    return DerivedTrace.without(trace, List.of(refused)::get);
  }

  /** Once closed: the entries of that trace which the simulated seats took late. */
  public List<Setback> setbacks() {
    var setbacks = new ArrayList<Setback>();
    for (int shift = 0; shift < players.size(); shift++) {
      LateTicks late = players.get(shift).late();
      if (!late.isEmpty()) {
        setbacks.addAll(late.setbacks(logged().events(playedBy(shift, players.size()))));
      }
    }
    return setbacks;
  }

  private IntPredicate playedBy(int shift, int shifts) {
    return seat -> seat != cast.node && cast.cellOf(seat) % shifts == shift;
  }

  @Override
  public void close() {
    players.forEach(TracePlayer::close);
    seats.close();
  }
}

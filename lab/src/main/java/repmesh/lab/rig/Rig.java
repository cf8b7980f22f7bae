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
import java.util.stream.IntStream;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.wire.Message;
import repmesh.lab.cluster.Folder;
import repmesh.lab.pace.SimulatedCell;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Trace;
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
   * @param relays from the seal of a page that the real node witnesses to a cellmate's getting it
   */
  public record Work(
      long pages,
      long items,
      long newsBytes,
      long headerBytes,
      long refused,
      Wait scribesLate,
      Wait wireLate,
      Wait viewLate,
      Wait relays,
      Map<String, MessageCounts.Total> toNode,
      Map<String, MessageCounts.Total> fromNode) {}

  private final Trace trace;
  private final Pulse pulse = new Pulse();
  private final Cast cast;
  private final View view;
  private final Peers peers;
  private final List<Shift> shifts = new ArrayList<>();
  private final List<SimulatedCell> cells;
  private final BitSet[] refused;

  /**
   * Starts listening and sealing heartbeats.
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
    cast =
        new Cast(
            new Directory(RosterFile.read(folder.roster()).roster()),
            trace.sensors(),
            trace.sensors().stream().map(seat -> KeyFile.read(folder.key(seat.name()))).toList(),
            node,
            collusion);
    view = new View(cast, folder.dir().resolve("view"), pulse);
    peers = new Peers(cast, view, new NodesCell(), pulse);
    cells =
        IntStream.range(0, cast.directory.cells().count())
            .mapToObj(cell -> new SimulatedCell(cast.directory, cell, Rules.DEFAULT))
            .toList();
    refused = new BitSet[cast.seats()];
    refused[node] = new BitSet();
    int count =
        Math.clamp(Math.round(verdictsPerSecond / VERDICTS_PER_SECOND_PER_SHIFT), 1, MOST_SHIFTS);
    for (int i = 0; i < count; i++) {
      int shift = i;
      shifts.add(newShift(cell -> cell % count == shift, tap));
    }
    peers.start();
    view.start(new Prompter());
    shifts.forEach(Shift::start);
  }

  /** Whether enough of the trace has been generated to begin. */
  public boolean isPrimed() {
    return shifts.stream().allMatch(Shift::isPrimed);
  }

  /** Plays the trace from the given reading of {@link System#nanoTime}, and its kills. */
  public void playFrom(long startNanos) {
    view.open();
    long delayMillis = TimeUnit.NANOSECONDS.toMillis(startNanos - System.nanoTime());
    // Rounded up twice, since a verdict that came early could make a block look false.
    long fromMillis = cast.clock.uptimeMillis() + delayMillis + 2;
    shifts.forEach(shift -> shift.play(fromMillis, fromMillis + trace.lengthMillis()));
    for (Fault fault : trace.faults()) {
      peers.crash(fault.targets(), delayMillis + fault.atMillis(), delayMillis + fault.endMillis());
    }
  }

  /** All since the last call. */
  public Work takeWork() {
    return pulse.take();
  }

  /** The weight by which the simulated seats now count each seat, in thousandths. */
  public CompletableFuture<int[]> weights() {
    return view.weights();
  }

  /** Failures of the rig, and of the node as its peers saw it. */
  public List<String> problems() {
    return pulse.problems();
  }

  /** Once closed: the trace without the entries that no simulated seat logged. */
  public Trace logged() {
    return Retold.without(trace, List.of(refused)::get);
  }

  @Override
  public void close() {
    view.close();
    shifts.forEach(Shift::close);
    peers.close();
  }

  private Shift shiftOf(int seat) {
    return shifts.get(cast.cellOf(seat) % shifts.size());
  }

  private Shift newShift(IntPredicate hasCell, Consumer<Event> tap) {
    IntPredicate seats = seat -> seat != cast.node && hasCell.test(cast.cellOf(seat));
    List<Scribe> scribes =
        cast.simulated()
            .filter(seats)
            .mapToObj(
                s -> new Scribe(s, cast, view, cells.get(cast.cellOf(s)), peers.streams(), pulse))
            .toList();
    scribes.forEach(scribe -> refused[scribe.seat] = scribe.refused());
    for (Scribe scribe : scribes) {
      if (trace.faults().stream().anyMatch(fault -> fault.targets().contains(scribe.seat))) {
        scribe.leaveTo(
            new Carriers(scribe.seat, cast, (seat, excerpt) -> shiftOf(seat).carry(seat, excerpt)));
      }
    }
    var feed = new Feed(trace.events(seats), tap, pulse);
    List<SimulatedCell> own =
        IntStream.range(0, cells.size()).filter(hasCell).mapToObj(cells::get).toList();
    return new Shift(cast, scribes, own, feed, peers.custody(), pulse);
  }

  private final class NodesCell implements Peers.Cellmate {
    private long heardMillis;

    /** Every cellmate gets the same message, and they share one tally. */
    @Override
    public void accused(Message.Accused message) {
      if (message.sentMillis() > heardMillis) {
        heardMillis = message.sentMillis();
        shiftOf(cast.node).heardFromNode(cells.get(cast.cellOf(cast.node)), message.fingerprints());
      }
    }

    @Override
    public void askAccused(int seat) {
      shiftOf(seat).allAccused(seat, all -> peers.streams().answer(seat, all));
    }
  }

  private final class Prompter implements View.Listener {
    @Override
    public void wanted(Prefix prefix) {
      shifts.forEach(shift -> shift.wanted(prefix));
    }

    @Override
    public void contested(Prefix prefix) {
      shifts.forEach(shift -> shift.contested(prefix));
    }

    /** All honest seats have the same view, so what one has to say, they all have. */
    @Override
    public void noticed(List<Notice> notices) {
      shifts.forEach(shift -> shift.noticed(notices));
    }
  }
}

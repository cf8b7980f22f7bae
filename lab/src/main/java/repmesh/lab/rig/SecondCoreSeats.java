package repmesh.lab.rig;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.wire.Message;
import repmesh.lab.pace.SimulatedCell;
import repmesh.lab.traffic.Fault;

/** Joins up the simulated seats of the second core. */
final class SecondCoreSeats implements SimulatedSeats {
  private final Cast cast;
  private final List<Fault> faults;
  private final Pulse pulse;
  private final View view;
  private final Peers peers;
  private final List<Shift> shifts = new ArrayList<>();
  private final List<SimulatedCell> cells;

  SecondCoreSeats(Cast cast, List<Fault> faults, Path folder, Pulse pulse) throws IOException {
    this.cast = cast;
    this.faults = faults;
    this.pulse = pulse;
    view = new View(cast, folder, pulse);
    peers = new Peers(cast, view, new NodesCell(), pulse);
    cells =
        IntStream.range(0, cast.directory.cells().count())
            .mapToObj(cell -> new SimulatedCell(cast.directory, cell, Rules.DEFAULT))
            .toList();
  }

  @Override
  public TracePlayer.Authors authors(List<Integer> seats) {
    List<Scribe> scribes =
        seats.stream()
            .map(s -> new Scribe(s, cast, view, cells.get(cast.cellOf(s)), peers.streams(), pulse))
            .toList();
    for (Scribe scribe : scribes) {
      if (faults.stream().anyMatch(fault -> fault.targets().contains(scribe.seat))) {
        scribe.leaveTo(
            new Carriers(scribe.seat, cast, (seat, excerpt) -> shiftOf(seat).carry(seat, excerpt)));
      }
    }
    List<SimulatedCell> own = seats.stream().map(cast::cellOf).distinct().map(cells::get).toList();
    shifts.add(new Shift(cast, scribes, own, peers.custody()));
    return shifts.getLast();
  }

  @Override
  public void start() {
    peers.start();
    view.start(new Prompter());
  }

  @Override
  public void open() {
    view.open();
  }

  @Override
  public void crash(List<Integer> seats, long killMillis, long restartMillis) {
    peers.crash(seats, killMillis, restartMillis);
  }

  @Override
  public CompletableFuture<int[]> weights() {
    return view.weights();
  }

  @Override
  public void close() {
    view.close();
    peers.close();
  }

  private Shift shiftOf(int seat) {
    return shifts.get(cast.cellOf(seat) % shifts.size());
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

package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import repmesh.core.log.Entry;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.telling.Pace;
import repmesh.core.wire.Message.AllAccused;
import repmesh.lab.pace.SimulatedCell;

/** The scribes of some cells, who share a thread. */
final class Shift implements TracePlayer.Authors {

  private final Cast cast;
  private final Int2ObjectMap<Scribe> scribes = new Int2ObjectLinkedOpenHashMap<>();
  private final List<SimulatedCell> cells;
  private final Custody custody;

  /** The thread's own queue would put these behind every tick that it has fallen behind with. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  Shift(Cast cast, List<Scribe> scribes, List<SimulatedCell> cells, Custody custody) {
    this.cast = cast;
    scribes.forEach(scribe -> this.scribes.put(scribe.seat, scribe));
    this.cells = cells;
    this.custody = custody;
  }

  @Override
  public void start() {
    long spreadMillis = Pace.of(cast.seats()).heartbeatMillis();
    scribes.values().forEach(scribe -> scribe.startAt(cast.clock.uptimeMillis(), spreadMillis));
  }

  @Override
  public void offer(int seat, Entry entry) {
    scribes.get(seat).offer(entry);
  }

  @Override
  public BitSet refused(int seat) {
    return scribes.get(seat).refused();
  }

  void wanted(Prefix prefix) {
    tasks.add(() -> {
      long now = cast.clock.uptimeMillis();
      scribes.values().forEach(scribe -> scribe.wanted(prefix, now));
    });
  }

  /** The real node, whose cell is here, has announced these. */
  void heardFromNode(SimulatedCell cell, IntList fingerprints) {
    tasks.add(() -> cell.hear(cast.node, fingerprints));
  }

  void allAccused(int seat, Consumer<AllAccused> done) {
    tasks.add(() -> done.accept(scribes.get(seat).allAccused()));
  }

  void carry(int seat, Excerpt excerpt) {
    tasks.add(() -> scribes.get(seat).carry(excerpt));
  }

  void contested(Prefix prefix) {
    tasks.add(() ->
        scribes.values().stream()
            .filter(scribe -> cast.isHonest(scribe.seat))
            .forEach(scribe -> scribe.contested(prefix)));
  }

  void noticed(List<Notice> notices) {
    tasks.add(() ->
        scribes.values().stream()
            .filter(scribe -> cast.isHonest(scribe.seat))
            .forEach(scribe -> notices.forEach(scribe::notice)));
  }

  @Override
  public void poll(long now, boolean floods) {
    cells.forEach(cell -> cell.advanceTo(now));
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      task.run();
    }
    long stamp = cast.clock.wallMillis();
    for (Scribe scribe : scribes.values()) {
      Page page = scribe.poll(now, stamp, floods);
      if (page != null) {
        custody.drafted(page, scribe.custodyMillis);
      }
    }
  }
}

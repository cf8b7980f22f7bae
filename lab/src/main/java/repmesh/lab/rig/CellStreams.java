package repmesh.lab.rig;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import repmesh.core.telling.CellExchange;
import repmesh.core.wire.Message.Accused;
import repmesh.core.wire.Message.AllAccused;

/** What the real node's cellmates say to it of their cold verdicts, with their bundles of news. */
final class CellStreams {
  private static final long LOOK_MILLIS = 100;

  private final Cast cast;
  private final Strand wire;
  private final Exchange exchange;
  private final Int2ObjectMap<Stream> streams = new Int2ObjectLinkedOpenHashMap<>();

  private static final class Stream {
    IntList unsent = new IntArrayList();
    long sentMillis;
  }

  CellStreams(Cast cast, Strand wire, Exchange exchange) {
    this.cast = cast;
    this.wire = wire;
    this.exchange = exchange;
    IntList cell = cast.directory.cells().members(cast.cellOf(cast.node));
    if (cast.directory.profile().leavesUntold(cast.seats(), cell.size())) {
      cell.intStream().filter(seat -> seat != cast.node).forEach(s -> streams.put(s, new Stream()));
    }
  }

  void start() {
    wire.every(0, LOOK_MILLIS, () -> streams.keySet().forEach(seat -> send(seat, 2 * LOOK_MILLIS)));
  }

  /** Any thread may call this. */
  void announced(int seat, int fingerprint) {
    wire.after(0, () -> streams.get(seat).unsent.add(fingerprint));
  }

  /** The seat has just sent a bundle. */
  void bundled(int seat) {
    if (streams.containsKey(seat)) {
      send(seat, 0);
    }
  }

  /** Any thread may call this. What was announced since it was gathered is in the stream. */
  void answer(int seat, AllAccused all) {
    wire.after(
        0,
        () ->
            exchange.send(
                seat,
                new AllAccused(
                    streams.get(seat).sentMillis, all.fingerprints(), all.ageSeconds())));
  }

  private void send(int seat, long overdueMillis) {
    Stream stream = streams.get(seat);
    long now = cast.clock.wallMillis();
    long gap = stream.unsent.isEmpty() ? CellExchange.HEARTBEAT_MILLIS : 1;
    if (now >= stream.sentMillis + gap + overdueMillis) {
      exchange.send(seat, new Accused(now, now - stream.sentMillis, stream.unsent));
      stream.sentMillis = now;
      stream.unsent = new IntArrayList();
    }
  }
}

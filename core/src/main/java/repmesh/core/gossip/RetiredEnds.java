package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

/**
 * For each log, a page that an honest node is known to have followed. Those of retired keys are
 * saved, since after a restart of the whole mesh nobody could vouch for them again.
 */
final class RetiredEnds {
  private static final String NAME = "retired-ends";

  private final Disk disk;
  private final Int2LongMap vouched = new Int2LongOpenHashMap();
  private final TreeMap<Integer, Position> kept = new TreeMap<>();
  private boolean unsaved;

  RetiredEnds(Disk disk) {
    this.disk = disk;
    byte[] saved = disk.load(NAME);
    if (saved != null) {
      List<Position> ends =
          ByteReader.decode(saved, in -> in.list(Reporter.LIMIT, Wire::readPosition));
      ends.forEach(end -> keep(end.reporter(), end.number()));
      unsaved = false;
    }
  }

  long of(int log) {
    return vouched.get(log);
  }

  void vouchFor(int log, long number) {
    vouched.mergeLong(log, number, Math::max);
  }

  /** The log's key is retired. */
  void keep(int log, long number) {
    vouchFor(log, number);
    var end = new Position(log, of(log));
    unsaved |= !end.equals(kept.put(log, end));
  }

  void save() {
    if (unsaved) {
      unsaved = false;
      disk.save(NAME, ByteWriter.encode(out -> out.list(kept.values(), Wire::writePosition)));
      disk.syncSoon(() -> {});
    }
  }
}

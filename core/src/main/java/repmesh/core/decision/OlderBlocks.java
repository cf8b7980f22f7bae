package repmesh.core.decision;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.SavedList;
import repmesh.core.host.Disk;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;

/**
 * The blocks of one kind that began before the pause, saved beside the key. A start could not tell
 * them from new ones, since the verdicts with which they began expire.
 */
final class OlderBlocks {
  /**
   * A block as it was last seen.
   *
   * @param newestMillis of its newest verdict
   */
  record Span(long sinceMillis, long newestMillis, long untilMillis) {}

  /** So that a save is a short step. Whoever aims at one shard only makes it a longer one. */
  private static final int SHARDS = 16;

  private record Row(Span span, boolean isFromDisk) {}

  private record Shard(CompactMap<Prefix, Row> rows, SavedList saved) {}

  private final List<Shard> shards = new ArrayList<>();
  private int turn;

  OlderBlocks(Disk disk, String name, Salt salt) {
    for (int i = 0; i < SHARDS; i++) {
      var shard = new Shard(new CompactMap<>(salt), new SavedList(disk, name + "-" + i));
      shard.saved.load(in ->
          shard.rows.put(
              Prefix.read(in), new Row(new Span(in.number(), in.number(), in.number()), true)));
      shards.add(shard);
    }
  }

  @Nullable Span get(Prefix prefix) {
    Row row = rowsOf(prefix).get(prefix);
    return row == null ? null : row.span;
  }

  void put(Prefix prefix, Span span) {
    rowsOf(prefix).put(prefix, new Row(span, false));
  }

  void remove(Prefix prefix) {
    rowsOf(prefix).remove(prefix);
  }

  /** One from the disk may not have been found again yet, and one that ran out may be renewed. */
  void absent(Prefix prefix, long nowMillis) {
    Row row = rowsOf(prefix).get(prefix);
    if (row != null && !row.isFromDisk && nowMillis < row.span.untilMillis) {
      rowsOf(prefix).remove(prefix);
    }
  }

  /** Saves one shard, if it has changed. */
  void tick(boolean isPauseOver, long uptimeMillis) {
    turn = (turn + 1) % SHARDS;
    Shard shard = shards.get(turn);
    if (isPauseOver && !shard.rows.isEmpty()) {
      shard.rows.clear();
    }
    shard.saved.saveIfDue(
        uptimeMillis,
        () ->
            shard.rows.entrySet().stream()
                .map(it -> out -> write(it.getKey(), it.getValue().span, out)));
  }

  private static void write(Prefix prefix, Span span, ByteWriter out) {
    prefix.write(out);
    out.number(span.sinceMillis);
    out.number(span.newestMillis);
    out.number(span.untilMillis);
  }

  private CompactMap<Prefix, Row> rowsOf(Prefix prefix) {
    return shards.get(Math.floorMod(prefix.hashCode(), SHARDS)).rows;
  }
}

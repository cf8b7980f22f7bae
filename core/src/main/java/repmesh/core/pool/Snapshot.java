package repmesh.core.pool;

import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;

/** The quorums that a node holds, as rows in the docket's order. */
final class Snapshot {
  private static final int MAX_BYTES = (4 << 20) - 1024;

  /** A time that is missing is {@link Stance#NEVER}. */
  record Row(Prefix prefix, long attackMillis, long clearMillis, long sinceMillis) {
    /** The longest prefix and three of the longest numbers. */
    static final int MAX_BYTES = 17 + 3 * 8;

    static Row of(Case open) {
      return new Row(
          open.prefix,
          open.quorumMillis(Stance.ATTACK),
          open.quorumMillis(Stance.CLEAR),
          open.sinceMillis);
    }

    long quorumMillis(Stance stance) {
      return stance == Stance.ATTACK ? attackMillis : clearMillis;
    }

    Stance leader() {
      return Stance.ATTACK.wins(attackMillis, clearMillis) ? Stance.ATTACK : Stance.CLEAR;
    }

    long leadingMillis(Stance stance) {
      return leader() == stance ? quorumMillis(stance) : NEVER;
    }

    boolean isLifted() {
      return sinceMillis == NEVER && Stance.CLEAR.wins(clearMillis, attackMillis);
    }

    static Row read(ByteReader in) {
      return new Row(Prefix.read(in), in.number() - 1, in.number() - 1, in.number() - 1);
    }

    void write(ByteWriter out) {
      prefix.write(out);
      out.number(attackMillis + 1);
      out.number(clearMillis + 1);
      out.number(sinceMillis + 1);
    }
  }

  /**
   * The latest times that an honest node holds for a prefix.
   *
   * @param isLifted whether an honest node holds a leading quorum of clears, and no block
   */
  record Attested(Row row, boolean isLifted) {}

  /** A row, and the rest of the snapshot that it is from. */
  private record Cursor(Row row, ByteReader rest) {}

  private Snapshot() {}

  /** Rows that do not fit are left out. */
  static byte[] write(Stream<Case> cases) {
    var out = new ByteWriter();
    cases.forEach(next -> {
      if (next.hasQuorum() && out.size() < MAX_BYTES) {
        Row.of(next).write(out);
      }
    });
    return out.toBytes();
  }

  static byte[] write(List<Row> rows) {
    var out = new ByteWriter();
    rows.stream()
        .sorted(Comparator.comparing(Row::prefix, Docket.ORDER))
        .forEach(row -> row.write(out));
    return out.toBytes();
  }

  /** The first so many rows, or none if one of them is malformed. */
  static List<Row> read(byte[] snapshot, int mostRows) {
    var rows = new ArrayList<Row>();
    try {
      for (var in = new ByteReader(snapshot); in.remaining() > 0 && rows.size() < mostRows; ) {
        rows.add(Row.read(in));
      }
    } catch (MalformedException _) {
      return List.of();
    }
    return rows;
  }

  /**
   * Gives, for each prefix, the latest times that more snapshots reach than can be lies. A quorum
   * leads only if it leads in that many, or a peer's old, overtaken quorum would count toward
   * bringing it back. Sorted rows let it hold one row of each at a time, and count nobody twice.
   */
  static void merge(List<byte[]> snapshots, int liarsAtMost, Consumer<Attested> visitor) {
    var waiting = new TreeMap<Prefix, List<Cursor>>(Docket.ORDER);
    advance(snapshots.stream().map(ByteReader::new).toList(), null, waiting);
    while (!waiting.isEmpty()) {
      List<Cursor> rows = waiting.pollFirstEntry().getValue();
      Prefix prefix = rows.getFirst().row.prefix;
      advance(rows.stream().map(Cursor::rest).toList(), prefix, waiting);
      long attackMillis = highestBut(liarsAtMost, rows, row -> row.leadingMillis(Stance.ATTACK));
      long clearMillis = highestBut(liarsAtMost, rows, row -> row.leadingMillis(Stance.CLEAR));
      if (attackMillis != NEVER || clearMillis != NEVER) {
        if (Stance.ATTACK.wins(attackMillis, clearMillis)) {
          clearMillis = Math.min(attackMillis, highestBut(liarsAtMost, rows, Row::clearMillis));
        } else {
          attackMillis =
              Math.min(clearMillis - 1, highestBut(liarsAtMost, rows, Row::attackMillis));
        }
        long sinceMillis = highestBut(liarsAtMost, rows, Row::sinceMillis);
        boolean isLifted =
            clearMillis != NEVER
                && rows.stream().filter(cursor -> cursor.row.isLifted()).count() > liarsAtMost;
        visitor.accept(
            new Attested(new Row(prefix, attackMillis, clearMillis, sinceMillis), isLifted));
      }
    }
  }

  /**
   * A snapshot ends at its first row that is malformed or out of order. Nearly all go on with the
   * same prefix, whose place is then looked up once.
   */
  private static void advance(
      List<ByteReader> snapshots, @Nullable Prefix last, Map<Prefix, List<Cursor>> waiting) {
    List<Cursor> place = null;
    for (ByteReader in : snapshots) {
      Row row = next(in);
      if (row == null) {
        continue;
      }
      if (place == null || !place.getFirst().row.prefix.equals(row.prefix)) {
        if (last != null && Docket.ORDER.compare(last, row.prefix) >= 0) {
          continue;
        }
        place = waiting.computeIfAbsent(row.prefix, _ -> new ArrayList<>());
      }
      place.add(new Cursor(row, in));
    }
  }

  private static @Nullable Row next(ByteReader in) {
    try {
      return in.remaining() == 0 ? null : Row.read(in);
    } catch (MalformedException _) {
      return null;
    }
  }

  private static long highestBut(int skipped, List<Cursor> rows, ToLongFunction<Row> time) {
    var times = new LongArrayList(rows.size());
    rows.forEach(cursor -> times.add(time.applyAsLong(cursor.row)));
    return Hearing.highestBut(skipped, times);
  }
}

package repmesh.core.pool;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;

/**
 * The open cases, in short sorted rows: no table ever stops to grow, and a snapshot needs no
 * sorting.
 */
final class Docket {
  /** The same on every node. */
  static final Comparator<Prefix> ORDER =
      Comparator.comparingLong(Docket::rank).thenComparing(Comparator.naturalOrder());

  private static final int ROW_BITS = 11;
  private static final int ROWS_PER_PART = (1 << ROW_BITS) / Pool.SNAPSHOT_PARTS;

  private final @Nullable CaseRow[] rows = new CaseRow[1 << ROW_BITS];

  private final List<Agenda> agendas = Arrays.stream(Lane.values()).map(_ -> new Agenda()).toList();
  private int patrolledRows;
  private int nextLane;

  /**
   * When reviews back up, the lanes take turns, so a flood delays only its own. A case only ever
   * moves up this list.
   */
  enum Lane {
    /** It has had a quorum, and may be lifted. */
    CLEARED,
    /** It has had a quorum. */
    DECIDED,
    /** It has had a notice. */
    CALLED,
    OTHER
  }

  static int partOf(Prefix prefix) {
    return rowOf(rank(prefix)) / ROWS_PER_PART;
  }

  @Nullable Case find(Prefix prefix) {
    long rank = rank(prefix);
    CaseRow row = rows[rowOf(rank)];
    return row == null ? null : row.find(prefix, rank);
  }

  Case open(Prefix prefix) {
    long rank = rank(prefix);
    CaseRow row = rows[rowOf(rank)];
    if (row == null) {
      row = new CaseRow();
      rows[rowOf(rank)] = row;
    }
    return row.open(prefix, rank);
  }

  void close(Case done) {
    schedule(done, Case.NOT_DUE);
    long rank = rank(done.prefix);
    Objects.requireNonNull(rows[rowOf(rank)]).remove(done.prefix, rank);
  }

  void schedule(Case open, long dueMillis) {
    if (open.quorumMillis(Stance.CLEAR) != Stance.NEVER) {
      promote(open, Lane.CLEARED);
    } else if (open.hasQuorum()) {
      promote(open, Lane.DECIDED);
    } else if (open.noticedMillis > 0) {
      promote(open, Lane.CALLED);
    }
    agendas.get(open.lane.ordinal()).schedule(open, dueMillis);
  }

  void promote(Case open, Lane lane) {
    if (lane.compareTo(open.lane) < 0) {
      long dueMillis = open.dueMillis;
      agendas.get(open.lane.ordinal()).schedule(open, Case.NOT_DUE);
      open.lane = lane;
      agendas.get(lane.ordinal()).schedule(open, dueMillis);
    }
  }

  /** Has the case reviewed by then at the latest. */
  void hasten(Case open, long dueMillis) {
    schedule(open, Math.min(open.dueMillis, dueMillis));
  }

  boolean hasDue(long nowMillis) {
    return agendas.stream().anyMatch(agenda -> agenda.due(nowMillis) != null);
  }

  /** The case that has waited longest in the lane whose turn it is. */
  @Nullable Case due(long nowMillis) {
    for (int tried = 0; tried < agendas.size(); tried++) {
      Case first = agendas.get(nextLane).due(nowMillis);
      nextLane = (nextLane + 1) % agendas.size();
      if (first != null) {
        return first;
      }
    }
    return null;
  }

  /** In the {@link #ORDER} of their prefixes. */
  Stream<Case> part(int part) {
    return casesIn(part * ROWS_PER_PART, (part + 1) * ROWS_PER_PART);
  }

  Stream<Case> slices(int first, int count) {
    int rowsPerSlice = rows.length / Pool.SLICES;
    return casesIn(first * rowsPerSlice, (first + count) * rowsPerSlice);
  }

  Stream<Case> all() {
    return casesIn(0, rows.length);
  }

  /** Visits about so many more cases of a round, and tells whether the round is over. */
  boolean patrol(int most, Consumer<Case> visitor) {
    for (int left = most; left > 0 && patrolledRows < rows.length; patrolledRows++) {
      CaseRow row = rows[patrolledRows];
      if (row != null) {
        row.cases().forEach(visitor);
        left -= row.cases().size();
      }
    }
    patrolledRows %= rows.length;
    return patrolledRows == 0;
  }

  private Stream<Case> casesIn(int fromRow, int toRow) {
    return Arrays.stream(rows, fromRow, toRow)
        .filter(Objects::nonNull)
        .flatMap(row -> row.cases().stream());
  }

  /** Never negative. */
  static long rank(Prefix prefix) {
    return HashCommon.murmurHash3(prefix.high() + HashCommon.murmurHash3(prefix.low())) >>> 1;
  }

  private static int rowOf(long rank) {
    return (int) (rank >>> (Long.SIZE - 1 - ROW_BITS));
  }
}

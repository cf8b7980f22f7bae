package repmesh.core.replication.finality;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** Who has endorsed one checkpoint, which this node may not hold yet. */
final class CheckpointTally {
  private final Hash hash;
  private final Int2ObjectMap<BitSet> exceptBySeat = new Int2ObjectOpenHashMap<>();
  private @Nullable Checkpoint checkpoint;
  private List<Checkpoint.Row> rows = List.of();
  private final BitSet finalRows = new BitSet();
  private int counted;

  /** What the endorsements of a head show to a seat that has yet to learn the log. */
  enum Support {
    /** An honest seat has it. */
    MARKED,
    /** No later head has long been final. */
    CURRENT
  }

  interface Result {
    /** W seats have it. If {@code isOnDisks}, its witnesses vouch for the way down from it. */
    void proved(int log, Head head, boolean isOnDisks);

    void endorsed(int log, Head head, Support support);
  }

  CheckpointTally(Hash hash) {
    this.hash = hash;
  }

  Hash hash() {
    return hash;
  }

  @Nullable Checkpoint checkpoint() {
    return checkpoint;
  }

  List<Checkpoint.Row> rows() {
    return rows;
  }

  Set<Integer> endorsers() {
    return exceptBySeat.keySet();
  }

  void hold(Checkpoint held, List<Checkpoint.Row> itsRows) {
    checkpoint = held;
    rows = itsRows;
  }

  void add(int seat, BitSet except) {
    exceptBySeat.put(seat, except);
  }

  /** Counts if there is anything new, and tells whether W seats have then taken part. */
  boolean count(Roster roster, Directory directory, Result result) {
    var quorums = LogQuorums.of(roster);
    if (checkpoint == null
        || counted == exceptBySeat.size()
        || finalRows.cardinality() == rows.size()
        || exceptBySeat.size() < Math.min(quorums.toLearn(true), quorums.toBeFinal(true))) {
      return false;
    }
    counted = exceptBySeat.size();

    var voters = new BitSet();
    int[] objections = new int[rows.size()];
    for (Reporter seat : roster.seats()) {

      BitSet except = exceptBySeat.get(seat.number());
      if (except != null) {
        voters.set(seat.number());
        except.stream().takeWhile(row -> row < objections.length).forEach(row -> objections[row]++);
      }
    }
    int voted = voters.cardinality();
    for (int i = finalRows.nextClearBit(0); i < rows.size(); i = finalRows.nextClearBit(i + 1)) {
      int log = rows.get(i).log();
      int votes = voted - objections[i];
      BitSet authors = voters.get(log) ? exceptBySeat.get(log) : null;
      int others = votes - (authors != null && !authors.get(i) ? 1 : 0);
      if (votes <= roster.liarsAtMost() || directory.find(log) == null) {
        continue;
      }
      boolean isSeated = log < roster.rows().size() && roster.rows().get(log).isSeated();
      boolean isCurrent = votes >= quorums.toLearn(isSeated);
      Head head = rows.get(i).head();
      if (others >= quorums.toBeFinal(isSeated)) {
        boolean isOnDisks = isWitnessed(i, voters, roster, directory.cells());
        finalRows.set(i, isOnDisks && isCurrent);
        result.proved(log, head, isOnDisks);
      }
      result.endorsed(log, head, isCurrent ? Support.CURRENT : Support.MARKED);
    }
    return voted >= Quorums.wide(roster);
  }

  /**
   * Whether more of the log's witnesses have endorsed the row than can be liars, or most of them.
   */
  private boolean isWitnessed(int row, BitSet voters, Roster roster, Cells cells) {
    int needed = Math.min(roster.liarsAtMost(), cells.count() / 2) + 1;
    return IntStream.range(0, cells.count())
            .map(cell -> cells.witness(cell, rows.get(row).log()))
            .filter(seat ->
                voters.get(seat) && !Objects.requireNonNull(exceptBySeat.get(seat)).get(row))
            .limit(needed)
            .count()
        == needed;
  }
}

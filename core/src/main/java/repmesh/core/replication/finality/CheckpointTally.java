package repmesh.core.replication.finality;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;

/** Who has endorsed one checkpoint, which this node may not hold yet. */
final class CheckpointTally {
  private final Hash hash;
  private final Int2ObjectMap<BitSet> exceptBySeat = new Int2ObjectOpenHashMap<>();
  private @Nullable Checkpoint checkpoint;
  private List<Checkpoint.Row> rows = List.of();
  private final BitSet finalRows = new BitSet();
  private final IntList seatsInOrder = new IntArrayList();

  /** What so many of those come to, under that roster. */
  private int counted;

  private @Nullable Roster countedUnder;
  private final BitSet voters = new BitSet();
  private int[] objections = {};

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

    /** Over f seats besides its author have endorsed it. */
    void vouchedFor(int log, Head head);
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
    if (exceptBySeat.putIfAbsent(seat, except) == null) {
      seatsInOrder.add(seat);
    }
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
    countNewSeats(roster);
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
        boolean isOnDisks = isWitnessed(i, roster, directory.cells());
        finalRows.set(i, isOnDisks && isCurrent);
        result.proved(log, head, isOnDisks);
      }
      if (others > roster.liarsAtMost()) {
        result.vouchedFor(log, head);
      }
      result.endorsed(log, head, isCurrent ? Support.CURRENT : Support.MARKED);
    }
    return voted >= Quorums.wide(roster);
  }

  @SuppressWarnings("ReferenceEquality")
  private void countNewSeats(Roster roster) {
    if (roster != countedUnder) {
      countedUnder = roster;
      counted = 0;
      voters.clear();
      objections = new int[rows.size()];
    }
    for (; counted < seatsInOrder.size(); counted++) {
      int seat = seatsInOrder.getInt(counted);
      if (roster.isSeated(seat)) {
        voters.set(seat);
        BitSet except = exceptBySeat.get(seat);
        for (int row = except.nextSetBit(0);
            row >= 0 && row < objections.length;
            row = except.nextSetBit(row + 1)) {
          objections[row]++;
        }
      }
    }
  }

  /**
   * Whether more of the log's witnesses have endorsed the row than can be liars, or most of them.
   */
  private boolean isWitnessed(int row, Roster roster, Cells cells) {
    int needed = Math.min(roster.liarsAtMost(), cells.count() / 2) + 1;
    for (int cell = 0; cell < cells.count() && needed > 0; cell++) {
      int seat = cells.witness(cell, rows.get(row).log());
      if (voters.get(seat) && (objections[row] == 0 || !exceptBySeat.get(seat).get(row))) {
        needed--;
      }
    }
    return needed == 0;
  }
}

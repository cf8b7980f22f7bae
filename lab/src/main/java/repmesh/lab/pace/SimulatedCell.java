package repmesh.lab.pace;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Followers;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.table.Salt;
import repmesh.core.telling.Cell;
import repmesh.core.telling.CellTally;
import repmesh.core.telling.Teller;

/**
 * The members of a cell, with one real {@link CellTally} among them. What one announces reaches the
 * others on its next beat, and is never lost. One thread makes every call.
 */
public final class SimulatedCell {
  private final IntList seats;
  private final boolean leavesUntold;
  private final long beatMillis;
  private final CellTally tally;
  private final Member[] members;
  private long nowMillis;

  private final class Member implements Cell {
    final int place;
    final IntList unsent = new IntArrayList();
    @Nullable Teller teller;
    IntConsumer tap = _ -> {};
    long beatAtMillis;

    Member(int place) {
      this.place = place;
    }

    void crowd(int fingerprint) {
      if (teller != null && tally.isCrowded(place, fingerprint, nowMillis)) {
        teller.crowded(fingerprint, nowMillis);
      }
    }

    @Override
    public boolean leavesUntold() {
      return leavesUntold;
    }

    @Override
    public boolean announce(int fingerprint) {
      if (leavesUntold) {
        unsent.add(fingerprint);
        tap.accept(fingerprint);
      }
      return leavesUntold && !tally.isCrowded(place, fingerprint, nowMillis);
    }

    @Override
    public boolean isWithinBound(int fingerprint, long stampMillis) {
      return true;
    }
  }

  public SimulatedCell(Directory directory, int cell, Rules rules) {
    seats = directory.cells().members(cell);
    leavesUntold = rules.profile().leavesUntold(directory.roster().seatCount(), seats.size());
    beatMillis = Math.max(1, Followers.bundleMillis(seats.size()));
    tally = new CellTally(directory, seats, rules, new Salt(cell));
    members = new Member[seats.size()];
    for (int place = 0; place < members.length; place++) {
      members[place] = new Member(place);
    }
  }

  public Cell seenBy(int seat) {
    return members[seats.indexOf(seat)];
  }

  /** {@code tap} sees each fingerprint as the seat announces it. */
  public void join(int seat, Teller teller, IntConsumer tap) {
    Member member = members[seats.indexOf(seat)];
    member.teller = teller;
    member.tap = tap;
  }

  /** From a member that is not simulated. */
  public void hear(int seat, IntList fingerprints) {
    int place = seats.indexOf(seat);
    fingerprints.forEach((int fingerprint) -> spread(place, fingerprint));
  }

  public void advanceTo(long uptimeMillis) {
    nowMillis = uptimeMillis;
    for (Member member : members) {
      if (uptimeMillis >= member.beatAtMillis) {
        long phase = member.place * beatMillis / members.length;
        member.beatAtMillis =
            (Math.floorDiv(uptimeMillis - phase, beatMillis) + 1) * beatMillis + phase;
        member.unsent.forEach((int fingerprint) -> spread(member.place, fingerprint));
        member.unsent.clear();
      }
    }
  }

  /**
   * An accusation that leaves its author's view uncrowded crowds no other's. Beyond the cell's
   * limit the others have told already.
   */
  private void spread(int from, int fingerprint) {
    tally.add(from, fingerprint, 0, nowMillis);
    if (!tally.isCrowded(from, fingerprint, nowMillis)) {
      return;
    }
    BitSet accusers = tally.accusers(fingerprint, nowMillis);
    if (accusers.cardinality() > tally.limit()) {
      members[from].crowd(fingerprint);
    } else {
      accusers.stream().forEach(place -> members[place].crowd(fingerprint));
    }
  }
}

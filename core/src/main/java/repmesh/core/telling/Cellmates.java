package repmesh.core.telling;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.table.Salt;

/** What this node has heard from the other members of its cell, and has yet to say to them. */
public final class Cellmates implements Cell {
  /** A log whose last page is older is taken to have stopped, and not to be late in coming. */
  private static final long STOPPED_MILLIS = 30_000;

  private final Self self;
  private final Rules rules;
  private final IntToLongFunction lastPageMillis;
  private IntList members = IntList.of();
  private @Nullable CellTally tally;
  private int ownPlace;

  /** For each member, the time up to which all that it has announced is known here. */
  private long[] heardUntilMillis = {};

  private IntList unsent = new IntArrayList();

  /** {@code lastPageMillis} gives the stamp of the last page that this node has of a log. */
  public Cellmates(Self self, Rules rules, IntToLongFunction lastPageMillis) {
    this.self = self;
    this.rules = rules;
    this.lastPageMillis = lastPageMillis;
    directoryChanged();
  }

  /** A cell with other members starts from nothing, and asks each for all that it holds. */
  public void directoryChanged() {
    Directory directory = self.directory();
    IntList next = directory.cells().members(self.cell());
    if (!next.contains(self.number())
        || !rules.profile().leavesUntold(self.roster().seatCount(), next.size())) {
      next = IntList.of();
    }
    if (!next.equals(members)) {
      members = next;
      ownPlace = members.indexOf(self.number());
      heardUntilMillis = new long[members.size()];
      tally =
          members.isEmpty()
              ? null
              : new CellTally(directory, members, rules, Salt.draw(self.random()));
    }
  }

  @Override
  public boolean leavesUntold() {
    return tally != null;
  }

  @Override
  public boolean announce(int fingerprint) {
    if (tally == null) {
      return false;
    }
    unsent.add(fingerprint);
    tally.add(ownPlace, fingerprint, 0, self.uptimeMillis());
    return !isCrowded(fingerprint);
  }

  @Override
  public boolean isWithinBound(int fingerprint, long stampMillis) {
    if (tally == null) {
      return false;
    }
    var unheard = new BitSet(members.size());
    for (int place = 0; place < members.size(); place++) {
      unheard.set(
          place, !isHeard(place, stampMillis) || tally.overflows(place, self.uptimeMillis()));
    }
    return !tally.isFull(ownPlace, fingerprint, unheard, self.uptimeMillis());
  }

  /** With this node. Empty if it tells everything. */
  IntList members() {
    return members;
  }

  long heardUntilMillis(int place) {
    return heardUntilMillis[place];
  }

  void heardUntil(int place, long meshMillis) {
    heardUntilMillis[place] = meshMillis;
  }

  void heard(int place, int fingerprint, long ageMillis) {
    if (tally != null) {
      tally.add(place, fingerprint, ageMillis, self.uptimeMillis());
    }
  }

  boolean isCrowded(int fingerprint) {
    return tally == null || tally.isCrowded(ownPlace, fingerprint, self.uptimeMillis());
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  IntList takeUnsent() {
    IntList taken = unsent;
    unsent = new IntArrayList();
    return taken;
  }

  /** A member whose log has stopped holds nothing newer than its last page, nor beyond a life. */
  private boolean isHeard(int place, long stampMillis) {
    if (heardUntilMillis[place] >= stampMillis) {
      return true;
    }
    long lastMillis = lastPageMillis.applyAsLong(members.getInt(place));
    return lastMillis < stampMillis - STOPPED_MILLIS
        && (lastMillis <= heardUntilMillis[place] || lastMillis < stampMillis - rules.lifeMillis());
  }
}

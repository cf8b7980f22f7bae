package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Roster;

/**
 * Chooses who is sent this node's pages. Each cell's witness always is, so that it is back in use
 * as soon as it recovers. While it fails, so is a stand-in.
 */
final class Holders {
  private static final long STAND_IN_MILLIS = 10_000;
  private static final long DISTRUST_MILLIS = 600_000;

  private final Self self;
  private final List<Line> lines = new ArrayList<>();
  private @Nullable Keepers keepers;
  private @Nullable Cells cells;
  private @Nullable Roster sealedUnder;

  /** One cell's line of stand-ins for this log. */
  final class Line {
    private final int cell;
    private final int witness;
    private final IntSet passedOver = new IntOpenHashSet();
    private int standIn = -1;
    private long standInUntilMillis;

    private Line(int cell) {
      this.cell = cell;
      this.witness = self.directory().witnessGroups().witness(cell, self.number());
    }

    int witness() {
      return witness;
    }

    /** The stand-in to send to now, or -1. */
    int standIn() {
      if (!self.isLinked(witness)) {
        witnessFailed();
      }
      if (self.uptimeMillis() >= standInUntilMillis) {
        passedOver.clear();
        standIn = -1;
      } else if (standIn < 0) {
        standIn =
            self.directory().witnessGroups().firstInLine(cell, self.number(), this::canStandIn);
        if (standIn < 0) {
          passedOver.clear();
        }
      }
      return standIn;
    }

    boolean witnessIsFailing() {
      return self.uptimeMillis() < standInUntilMillis;
    }

    void witnessFailed() {
      standInUntilMillis = Math.max(standInUntilMillis, self.uptimeMillis() + STAND_IN_MILLIS);
    }

    /** It gave a receipt for a page that it cannot show. */
    void witnessLostAPage() {
      standInUntilMillis = self.uptimeMillis() + DISTRUST_MILLIS;
    }

    void standInFailed(int member) {
      if (member == standIn && member >= 0) {
        passedOver.add(member);
        standIn = -1;
      }
    }

    private boolean canStandIn(int member) {
      return member != witness && member != self.number() && !passedOver.contains(member);
    }
  }

  Holders(Self self) {
    this.self = self;
  }

  /** The first members of the sample, whom a recovery asks. */
  Keepers keepers() {
    List<Line> witnessed = lines();
    if (keepers == null) {
      IntSet witnesses = IntOpenHashSet.toSet(witnessed.stream().mapToInt(Line::witness));
      IntStream candidates =
          self.sample()
              .resized(Integer.MAX_VALUE)
              .seats()
              .intStream()
              .filter(seat -> !witnesses.contains(seat));
      keepers =
          new Keepers(
              IntArrayList.toList(candidates), self.roster().liarsAtMost(), witnesses.size());
    }
    return keepers;
  }

  /** Has the disk say among which seats the holders of this node's later pages will be. */
  void noteSeal() {
    if (!self.roster().equals(sealedUnder)) {
      sealedUnder = self.roster();
      SealingRoster.of(sealedUnder).save(self.disk());
    }
  }

  /** A recovery may have erased what the disk said. */
  void noteRecovery() {
    sealedUnder = null;
  }

  /** One line for each cell. */
  @SuppressWarnings("ReferenceEquality")
  List<Line> lines() {
    if (cells != self.directory().witnessGroups()) {
      cells = self.directory().witnessGroups();
      lines.clear();
      keepers = null;
      IntStream.range(0, cells.count()).forEach(cell -> lines.add(new Line(cell)));
    }
    return lines;
  }
}

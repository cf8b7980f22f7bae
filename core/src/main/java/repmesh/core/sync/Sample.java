package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collections;
import repmesh.core.host.Self;
import repmesh.core.quorum.Draws;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Seats other than this node's, drawn in private, so that liars cannot arrange to be most of it.
 */
record Sample(IntList seats, int liarsAtMost) {
  static final Sample NOBODY = new Sample(IntList.of(), 0);

  private static final double ODDS = 1e-9;

  static Sample draw(Self self, int size) {
    return draw(self, self.roster(), size);
  }

  static Sample draw(Self self, Roster roster, int size) {
    var others =
        new ArrayList<>(
            roster.seats().stream()
                .map(Reporter::number)
                .filter(seat -> seat != self.number())
                .toList());
    Collections.shuffle(others, self.random());
    int drawn = Math.min(size, others.size());
    return new Sample(
        new IntArrayList(others.subList(0, drawn)),
        liarsAmong(drawn, others.size(), roster.liarsAtMost()));
  }

  /** The number of liars that a draw exceeds with odds below one in a billion. */
  static int liarsAmong(int drawn, int seats, int liars) {
    return Draws.liarsAmong(drawn, seats, liars, ODDS);
  }
}

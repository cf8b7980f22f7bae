package repmesh.lab.arena.play;

import java.util.List;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.trust.Standing;

/** One honest node's evidence and credibility, of either core. */
interface Scorer {
  /** Hears of each block and of its end. */
  interface Blocks {
    void changed(Prefix prefix, boolean isBlocked);
  }

  void admit(Directory directory);

  void hear(Told page, long nowMillis);

  void tick(long nowMillis);

  /** The weight that tallies use, from 0 to 1. */
  double weight(int seat);

  List<Standing> standings();
}

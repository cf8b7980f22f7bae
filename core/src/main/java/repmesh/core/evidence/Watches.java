package repmesh.core.evidence;

import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scales;
import repmesh.core.trust.Weights;

/** Begins and ends the watch on a dossier that has no {@link Cellar} to do that for it. */
final class Watches {
  private final Scales scales;
  private final Tally tally;
  private final WatchListener listener;

  Watches(Scales scales, Tally tally, WatchListener listener) {
    this.scales = scales;
    this.tally = tally;
    this.listener = listener;
  }

  /** The dossier must not be shelved. */
  void check(Prefix prefix, Dossier dossier, long nowMillis) {
    boolean watched =
        (long) dossier.bound(Stance.ATTACK) * Weights.FULL >= scales.seats().onePoint()
            && tally.isWatched(dossier, nowMillis);
    if (watched != dossier.watched) {
      dossier.watched = watched;
      listener.flipped(prefix, watched);
    }
  }
}

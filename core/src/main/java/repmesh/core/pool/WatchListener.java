package repmesh.core.pool;

import repmesh.core.log.Prefix;

/** Hears of a watch that has just begun or ended. */
interface WatchListener {
  void flipped(Prefix prefix, boolean watched);
}

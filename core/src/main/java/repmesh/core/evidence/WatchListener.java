package repmesh.core.evidence;

import repmesh.core.log.Prefix;

/** Hears of a watch that has just begun or ended. */
public interface WatchListener {
  void flipped(Prefix prefix, boolean watched);
}

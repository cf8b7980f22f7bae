package repmesh.core.decision.state;

/** What a node does about a prefix. */
public enum State {
  NONE,
  WATCH,
  /** Watched, and suspected by the node's own sensor. It is rate-limited, never blocked. */
  LIMIT,
  /** Blocked short of a quorum, at a node whose operator has asked for that. */
  EARLY,
  LOCAL,
  BLOCK,
  ALLOWED,
  DENIED
}

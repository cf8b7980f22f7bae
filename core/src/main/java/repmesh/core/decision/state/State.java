package repmesh.core.decision.state;

/** What a node does about a prefix. */
public enum State {
  NONE,
  WATCH,
  /** Watched, and suspected by the node's own sensor. It is rate-limited, never blocked. */
  LIMIT,
  /** It would be blocked, but that began during a pause of the policy. */
  PAUSED,
  /** Blocked short of a quorum, since the node's config or the policy asks for that. */
  EARLY,
  LOCAL,
  BLOCK,
  ALLOWED,
  DENIED
}

package repmesh.core.status;

/**
 * A step on the way from a verdict to a block, as one node takes it. The first three are its own.
 */
public enum Milestone {
  POSTED,
  SIGNED,
  /** The page is synced, and goes to the relays. */
  SENT,
  FOUND,
  CLAIMED,
  ENDORSED,
  /** A heartbeat has been signed since the endorsement. */
  VOTED,
  CERTIFIED
}

package repmesh.core.status;

/** How far a node's answers can be relied on. */
public enum Condition {
  SYNCING,
  FRESH,
  STALE
}

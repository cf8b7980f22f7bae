package repmesh.core.sync;

/** How far a node's answers can be relied on. */
public enum Condition {
  SYNCING,
  FRESH,
  STALE
}

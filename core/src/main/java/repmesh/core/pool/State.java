package repmesh.core.pool;

/** What a node does about a prefix. */
public enum State {
  NONE,
  WATCH,
  LOCAL,
  BLOCK,
  ALLOWED
}

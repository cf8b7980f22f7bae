package repmesh.core.membership;

/** How much of what it has confirmed a seat is sure to know still. The ordinal is sent. */
public enum Recall {
  /** It has lost files beside its key. */
  NONE,

  /** It has rebooted, and may have been put back to before its own last pages. */
  ALL_BUT_OWN_LOG,

  ALL
}

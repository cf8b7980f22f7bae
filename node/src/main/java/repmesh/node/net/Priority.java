package repmesh.node.net;

/** Frames keep their order within a priority, and overtake those of a later one. */
public enum Priority {
  URGENT,
  PROMPT,
  CAN_WAIT
}

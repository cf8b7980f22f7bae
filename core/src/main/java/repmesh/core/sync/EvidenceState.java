package repmesh.core.sync;

/** How much of the mesh's evidence a node has. Each state has all that the one before has. */
public enum EvidenceState {
  /** It lacks claims or pages that W heartbeats of the last 10 s name. */
  OUT_OF_TOUCH,

  IN_TOUCH,

  /** It has swept once since it came in touch. Only then does its seat claim and endorse. */
  WHOLE,

  /** It has every page that was in its reach, or was acknowledged, 10 s ago. */
  COMPLETE;

  public boolean isWhole() {
    return this == WHOLE || this == COMPLETE;
  }
}

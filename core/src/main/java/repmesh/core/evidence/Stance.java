package repmesh.core.evidence;

/** The two tallies of a prefix. A benign confirmation is a clear verdict too. */
public enum Stance {
  ATTACK,
  CLEAR
}

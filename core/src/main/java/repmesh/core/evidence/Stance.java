package repmesh.core.evidence;

/** The side of a tally. */
public enum Stance {
  ATTACK,
  CLEAR;

  /** The time of a quorum that there has not been. It is before every stamp. */
  public static final long NEVER = -1;

  public static Stance of(boolean attack) {
    return attack ? ATTACK : CLEAR;
  }

  public Stance rival() {
    return this == ATTACK ? CLEAR : ATTACK;
  }

  /** The newer quorum wins, and ties block. */
  public boolean wins(long quorumMillis, long rivalMillis) {
    return quorumMillis > rivalMillis
        || (this == ATTACK && quorumMillis == rivalMillis && quorumMillis != NEVER);
  }
}

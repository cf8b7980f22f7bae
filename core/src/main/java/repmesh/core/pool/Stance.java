package repmesh.core.pool;

/** The side of a tally. */
enum Stance {
  ATTACK,
  CLEAR;

  /** The time of a quorum that there has not been. It is before every stamp. */
  static final long NEVER = -1;

  static Stance of(boolean attack) {
    return attack ? ATTACK : CLEAR;
  }

  Stance rival() {
    return this == ATTACK ? CLEAR : ATTACK;
  }

  /** The newer quorum wins, and ties block. */
  boolean wins(long quorumMillis, long rivalMillis) {
    return quorumMillis > rivalMillis
        || (this == ATTACK && quorumMillis == rivalMillis && quorumMillis != NEVER);
  }
}

package repmesh.lab.reference;

/**
 * What is expected of a prefix from some time until its next phase.
 *
 * @param postponed whether the verdict that began it counted later than it was due
 */
public record Phase(long fromMillis, Block block, boolean postponed) {
  /** Whether a node is to show a block. */
  public enum Block {
    /** No quorum can have accused it, or a newer one has certainly cleared it. */
    FORBIDDEN,
    /** Either answer is right, so long as all nodes come to agree. */
    ALLOWED,
    /** A quorum has certainly accused it, and no newer one can have cleared it. */
    OWED
  }
}

package repmesh.core.credibility;

/**
 * How much one confirmer can hold against a reporter. An error is cut into pieces, which different
 * confirmers find, and each may find only so many. The sizes are such that a quorum of confirmers
 * can hold about 50 errors in a mesh of any size: the first quorum's worth is trimmed, and a second
 * then takes nine tenths of a liar's weight.
 */
record Stakes(int findsPerError, int mostFinds) {
  private static final int LEAST_ERRORS_PER_QUORUM = 45;
  private static final int MOST_ERRORS_PER_QUORUM = 55;

  static Stakes of(int liarsAtMost) {
    int liars = Math.max(1, liarsAtMost);
    for (int pieces = 1; ; pieces++) {
      int finds = MOST_ERRORS_PER_QUORUM * pieces / liars;
      if (finds >= Opinion.MOST_FINDS || finds * liars >= LEAST_ERRORS_PER_QUORUM * pieces) {
        return new Stakes(pieces, Math.min(finds, Opinion.MOST_FINDS));
      }
    }
  }
}

package repmesh.core.credibility;

/**
 * What one confirmer thinks of one reporter. There are millions, so each is a {@code char}, and 0
 * is no opinion. It holds a grudge, in right claims owed; how many finds (see {@link Stakes}) this
 * confirmer made against the reporter; and the minute in which it last changed.
 */
final class Opinion {
  static final char NONE = 0;
  static final int MOST_FINDS = 15;

  private static final int PER_ERROR = Debt.RIGHTS_PER_ERROR;
  private static final int MINUTES = 16;

  private Opinion() {}

  static char afterRight(char opinion, int mostFinds, int minute) {
    return pack(Math.max(grudge(opinion) - 1, leastGrudge(mostFinds)), finds(opinion), minute);
  }

  /** The opinion of a spotless reporter, which one more right claim leaves as it is. */
  static char best(int mostFinds, int minute) {
    return pack(leastGrudge(mostFinds), 0, minute);
  }

  static char afterWrong(char opinion, boolean isFind, int mostFinds, int minute) {
    int grudge = Math.min(grudge(opinion) + PER_ERROR, mostFinds * PER_ERROR);
    return pack(grudge, finds(opinion) + (isFind ? 1 : 0), minute);
  }

  static int finds(char opinion) {
    return (opinion >>> 4) & MOST_FINDS;
  }

  /** Only finds count against a reporter: one error is one error, however many confirm it. */
  static int weight(char opinion) {
    return Math.min(grudge(opinion), finds(opinion) * PER_ERROR);
  }

  /** Must be asked at least every five minutes, since the minute is kept modulo 16. */
  static boolean hasLapsed(char opinion, int minute) {
    return Math.floorMod(minute - opinion, MINUTES) >= Minutes.JUDGED;
  }

  /** Goodwill is capped lower than a grudge, so that liars can do little for a friend. */
  private static int leastGrudge(int mostFinds) {
    return -Math.min(mostFinds * PER_ERROR / 2, PER_ERROR - 1);
  }

  private static int grudge(char opinion) {
    int bits = opinion >>> 8;
    return bits > MOST_FINDS * PER_ERROR ? bits - 256 : bits;
  }

  private static char pack(int grudge, int finds, int minute) {
    return (char) (grudge << 8 | finds << 4 | (minute & (MINUTES - 1)));
  }
}

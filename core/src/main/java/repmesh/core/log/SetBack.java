package repmesh.core.log;

/**
 * A log's one step back in time, after pages that were stamped ahead of the mesh. The pages between
 * these two are <em>passed over</em>: their entries stay in the log, and their news counts nowhere.
 *
 * <p>A liar can use that to take back a page that some nodes have counted. So a key has only one, a
 * second is a fork, and every node holds it among its papers.
 *
 * @param kept the last page before those, or 0
 * @param first the page after them, whose previous stamp is that of {@code kept}
 */
public record SetBack(long kept, long first) {
  public static final SetBack NONE = new SetBack(0, 0);

  public boolean exists() {
    return first != 0;
  }

  public boolean passesOver(long number) {
    return number > kept && number < first;
  }

  /** Whether the page is neither passed over, nor of a log that was set back elsewhere. */
  public boolean isHeededBy(Header page) {
    return page.setBack().equals(page.number() > kept ? this : NONE);
  }

  /** The lowest page, from that one on, that is not passed over. */
  public long ceiling(long number) {
    return passesOver(number) ? first : number;
  }
}

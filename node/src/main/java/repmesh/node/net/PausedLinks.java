package repmesh.node.net;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The links that wait in line to be read. Every ready socket is read before each turn, and for a
 * node that is short of CPU that alone takes seconds. So while turns are late, only the links that
 * bring urgent answers are read each time, and the others a few at a time.
 */
final class PausedLinks {
  static final int RESUMED_PER_TURN = 16;

  private final SequencedSet<Link> line = new LinkedHashSet<>();
  private boolean isLate;

  /** The link has just been read. */
  void read(Link link) {
    if (isLate && !link.bringsUrgentAnswers && line.add(link)) {
      link.setPaused(true);
    }
  }

  /** The core has put a question on the link whose answer is urgent. */
  void asked(Link link) {
    link.bringsUrgentAnswers = true;
    if (!line.isEmpty() && line.remove(link)) {
      link.setPaused(false);
    }
  }

  /** A turn has ended. Tells whether links still wait. */
  boolean turned(boolean wasLate) {
    isLate = wasLate;
    for (int left = wasLate ? 1 : RESUMED_PER_TURN; left > 0 && !line.isEmpty(); left--) {
      line.removeFirst().setPaused(false);
    }
    return !line.isEmpty();
  }
}

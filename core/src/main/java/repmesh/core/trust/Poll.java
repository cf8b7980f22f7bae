package repmesh.core.trust;

import java.util.Arrays;

/** Settles on a number from peers' answers, of which some may be anything. */
final class Poll {
  private final int[] answers;
  private final int liarsAtMost;
  private int size;

  Poll(int peers, int liarsAtMost) {
    this.answers = new int[peers];
    this.liarsAtMost = liarsAtMost;
  }

  void add(int answer) {
    answers[size++] = answer;
  }

  /**
   * Ends the poll and begins another. The result lies within the range of the honest answers and
   * {@code own}: the median if honest peers are a majority, and otherwise {@code own}, moved only
   * as far as more peers than can be liars agree.
   */
  int close(int own) {
    int count = size;
    size = 0;
    if (count <= liarsAtMost) {
      return own;
    }
    Arrays.sort(answers, 0, count);
    return count > 2 * liarsAtMost
        ? Math.clamp(own, answers[(count - 1) / 2], answers[count / 2])
        : Math.clamp(own, answers[count - 1 - liarsAtMost], answers[liarsAtMost]);
  }
}

package repmesh.core.certification;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.core.host.Timing;

/**
 * How many findings the links have room for in one claim. Every seat gets every claim, so each can
 * see by how much large ones come later than heartbeats. A lack of CPU or a long way delays both.
 *
 * <p>It goes by the best of the last claims, so liars cannot lower it by sending theirs late.
 */
final class ClaimSize {
  /** About the bytes of a heartbeat from each of a few dozen seats. */
  static final int LEAST_FINDINGS = 256;

  /** How much later than a heartbeat a claim may come. */
  private static final long TARGET_MILLIS = 2 * Turns.TURN_MILLIS;

  private static final long DOUBLING_MILLIS = 3_000;

  /** So many findings would have come in the target time. */
  private record Sample(long findings, long atMillis) {}

  /** Each is better than all later ones. */
  private final Deque<Sample> best = new ArrayDeque<>();

  private int most = Claim.MAX_FINDINGS;
  private long mostAtMillis;

  /** Another seat's claim has come so much later than a heartbeat does. */
  void heard(int findings, long lateMillis, long nowMillis) {
    var sample = new Sample(findings * TARGET_MILLIS / Math.max(1, lateMillis), nowMillis);
    best.removeIf(
        it -> it.findings <= sample.findings || it.atMillis < nowMillis - Timing.SPREAD_MILLIS);
    best.add(sample);
    most = Math.clamp(best.getFirst().findings, LEAST_FINDINGS, mostFindings(nowMillis));
    mostAtMillis = nowMillis;
  }

  int mostFindings(long nowMillis) {
    double growth = StrictMath.pow(2, (double) (nowMillis - mostAtMillis) / DOUBLING_MILLIS);
    return (int) Math.min(Claim.MAX_FINDINGS, Math.ceil(most * growth));
  }

  /**
   * As many as fit. They begin at random, since the claims that are on their way cannot be seen,
   * and would otherwise all have the same. The first stays, which may be the progress.
   */
  static List<Finding> cut(List<Finding> found, int room, RandomGenerator random) {
    if (found.size() <= room) {
      return found;
    }
    List<Finding> rest = found.subList(1, found.size());
    int from = random.nextInt(rest.size());
    int to = from + room - 1;
    return Stream.of(
            found.subList(0, 1),
            rest.subList(0, Math.max(0, to - rest.size())),
            rest.subList(from, Math.min(to, rest.size())))
        .flatMap(List::stream)
        .toList();
  }
}

package repmesh.sensor.read;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.sensor.read.Flow.Fate;

/**
 * Tells whether an IDS sees both directions of its traffic. A TCP client that goes on past its SYN
 * has been answered, so if the log shows no answer, answers take another path. Silence after a
 * datagram then means nothing.
 */
final class TapSides {
  private static final int LEAST_TWO_WAY = 10;

  /** Routing is asymmetric for some prefixes and not for others, so a small share is enough. */
  private static final int TWO_WAY_PER_ONE_WAY = 50;

  /** Whoever sends more is not waiting for an answer. */
  static final int MOST_RETRIES = 7;

  private final Consumer<String> caveats;
  private final Proportion oneWay = new Proportion();

  TapSides(Consumer<String> caveats) {
    this.caveats = caveats;
  }

  /** Learns from a TCP flow. */
  void saw(@Nullable Fate fate, boolean hasAnswer) {
    if (fate != null && fate.isSession()) {
      oneWay.add(!hasAnswer);
      if (!hasAnswer && oneWay.hits() == LEAST_TWO_WAY && !seesAnswers()) {
        caveats.accept(
            "some connections are seen in one direction only, so a datagram with no answer does"
                + " not count as refused");
      }
    }
  }

  /** The fate of datagrams that are not themselves answers. */
  Fate ofDatagrams(long packets, boolean hasAnswer) {
    if (hasAnswer) {
      oneWay.add(false);
      return Fate.ANSWERED;
    }
    return seesAnswers() && packets <= MOST_RETRIES ? Fate.UNANSWERED : Fate.ONE_WAY;
  }

  private boolean seesAnswers() {
    return oneWay.misses() >= LEAST_TWO_WAY + TWO_WAY_PER_ONE_WAY * oneWay.hits();
  }
}

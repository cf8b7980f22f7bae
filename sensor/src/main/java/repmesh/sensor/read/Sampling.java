package repmesh.sensor.read;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import repmesh.sensor.read.Flow.Fate;

/**
 * Tells from one source's records whether its packets are sampled, and at what rate.
 *
 * <p>Sampled TCP is nearly all lone packets from the middle of connections, and hardly ever a whole
 * session. If a collector has multiplied the counts, as nfcapd does, a lone packet also shows the
 * rate: it is that many packets of one size at one instant. That is judged for each record, since a
 * file can mix the records of routers with different rates, or with none.
 */
public final class Sampling {
  /** In place of a rate: nobody has stated one. */
  public static final int UNSTATED = 0;

  /**
   * In place of a rate: every packet is sent, but each alone, so it shows no more than a sample.
   */
  public static final int EACH_PACKET = -1;

  public static final int MAX_RATE = 1 << 24;

  /** Marks a flow as sampled at a rate that the records do not show. It multiplies no count. */
  static final int UNKNOWN_RATE = 2;

  /** Fewer equal packets at one instant may be real, and no router samples one in more. */
  private static final int LEAST_SHOWN_RATE = 8;

  private static final int MOST_SHOWN_RATE = 1 << 17;
  private static final int[] USUAL_RATES = {
    65_536, 32_768, 16_384, 10_000, 8_192, 5_000, 4_096, 4_000, 2_048, 2_000, 1_024, 1_000, 512,
    500, 256, 200, 128, 100
  };

  private static final int MOST_SHOWN_RATES = 32;
  private static final int LEAST_LONE_PACKETS = 3;
  private static final int LONE_PACKETS_PER_SESSION = 4;

  /** Keeps a product with any rate within a long. */
  private static final long MAX_COUNT = 1L << 38;

  private final int statedRate;
  private final Consumer<String> caveats;
  private final Proportion lonePackets = new Proportion();
  private final boolean mayBeMultiplied;

  /** The last that lone packets showed. Some are multiples of a real rate. */
  private final Deque<Integer> shownRates = new ArrayDeque<>();

  /** {@code caveats} hears what is found out about the source, perhaps many times. */
  public Sampling(int statedRate, Consumer<String> caveats) {
    this(statedRate, true, caveats);
  }

  private Sampling(int statedRate, boolean mayBeMultiplied, Consumer<String> caveats) {
    this.statedRate = statedRate;
    this.mayBeMultiplied = mayBeMultiplied;
    this.caveats = caveats;
  }

  /** For an IDS, which logs the packets that it saw and never multiplies them. */
  static Sampling ofOwnCounts(int statedRate, Consumer<String> caveats) {
    return new Sampling(statedRate, false, caveats);
  }

  boolean isStated() {
    return statedRate != UNSTATED;
  }

  boolean isSampled() {
    return statedRate == UNSTATED
        ? lonePackets.hits() >= LEAST_LONE_PACKETS + LONE_PACKETS_PER_SESSION * lonePackets.misses()
        : statedRate > 1;
  }

  /** What a record's counts have been multiplied by already. */
  int appliedRate(long packets, long bytes, long durationMillis) {
    if (!mayBeMultiplied) {
      return 1;
    }
    if (statedRate != UNSTATED) {
      return divides(statedRate, packets, bytes) ? statedRate : 1;
    }
    if (packets < LEAST_SHOWN_RATE) {
      return 1;
    }
    if (durationMillis == 0 && packets <= MOST_SHOWN_RATE && bytes % packets == 0) {
      return (int) packets;
    }
    // Of the rates that fit, the highest claims the fewest samples.
    int highest = 1;
    for (int rate : shownRates) {
      highest = divides(rate, packets, bytes) ? Math.max(highest, rate) : highest;
    }
    if (highest == 1 && (isSampled() || lonePackets.misses() == 0)) {
      for (int rate : USUAL_RATES) {
        if (divides(rate, packets, bytes)) {
          return rate;
        }
      }
    }
    return highest;
  }

  /** Takes a flow with its record's counts, and gives it with its rate and estimated counts. */
  Flow estimate(Flow flow) {
    boolean isSession = flow.fate().isSession();
    int applied =
        isSession && statedRate == UNSTATED && !isSampled()
            ? 1
            : appliedRate(flow.packets(), flow.bytes(), flow.durationMillis());
    if (statedRate != UNSTATED) {
      return scaled(flow, statedRate, statedRate / applied);
    }
    if (applied > 1 && applied == flow.packets()) {
      shownRates.removeLastOccurrence(applied);
      shownRates.addLast(applied);
      if (shownRates.size() > MOST_SHOWN_RATES) {
        shownRates.removeFirst();
      }
    }
    if (isSession || (flow.fate() == Fate.PARTIAL && flow.packets() <= 2L * applied)) {
      learn(!isSession, applied > 1);
    }
    return applied == 1 && !isSession && isSampled()
        ? scaled(flow, UNKNOWN_RATE, 1)
        : scaled(flow, applied, 1);
  }

  /** The same for a log's record, which may lack its duration. */
  Flow estimate(Flow flow, boolean isTimed) {
    return estimate(isTimed ? flow : flow.untimed(Flow.LONGEST_LOGGED_MILLIS, caveats));
  }

  /** The flow as sampled at that rate, with its counts multiplied by {@code factor}. */
  static Flow scaled(Flow flow, int rate, int factor) {
    return rate == 1
        ? flow
        : new Flow(
            flow.atMillis(),
            flow.source(),
            flow.destination(),
            flow.port(),
            flow.fate(),
            Math.min(flow.packets(), MAX_COUNT) * factor,
            Math.min(flow.bytes(), MAX_COUNT) * factor,
            flow.durationMillis(),
            rate,
            flow.isEmpty(),
            flow.mayBeInduced(),
            flow.lateMillis());
  }

  private void learn(boolean isLonePacket, boolean showsRate) {
    boolean wasSampled = isSampled();
    lonePackets.add(isLonePacket);
    if (isSampled() && !wasSampled) {
      caveats.accept(
          "the packets look sampled, so only floods and wide scans can be found"
              + (showsRate ? "" : ". The records do not show the rate; give --sampling N"));
    }
  }

  private static boolean divides(int rate, long packets, long bytes) {
    return packets > 0 && packets % rate == 0 && bytes % rate == 0;
  }
}

package repmesh.sensor.read;

import java.security.SecureRandom;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salt;
import repmesh.sensor.read.Flow.Fate;

/**
 * Counts each moment of a connection once, however many records tell of it. The place that saw it
 * first speaks for it, and each record adds only the time that no earlier one has covered. So the
 * result is a lower bound, whether records are copies, pieces or running totals.
 *
 * <p>The room is fixed, and a connection pushes out any other in its slot.
 */
public final class SeenFlows {
  /** For a log that may mix several routers' records, and does not name them. */
  static final int UNKNOWN_EXPORTER = -1;

  private static final Salt SALT = Salt.draw(new SecureRandom());
  private static final int SLOTS = 1 << 18;

  /** Exporters date their datagrams in whole seconds. */
  private static final int SLACK_MILLIS = 2_000;

  /** TCP's keep-alives are two hours apart unless a program asks for less. */
  private static final int MEMORY_MILLIS = 3 * 3_600_000;

  /**
   * Another place takes over once it has seen the connection for so much longer, or with a long
   * record that begins where the last one ended. A short one may be a sample of the same time.
   */
  private static final int HANDOVER_MILLIS = 120_000;

  private static final int SHORTEST_ACTIVE_TIMEOUT_MILLIS = 10_000;

  // A slot's fields. Times wrap.
  private static final int CHECK = 0;
  private static final int PLACE = 1;
  private static final int START = 2;
  private static final int END = 3;
  private static final int PACKETS = 4;
  private static final int FIELDS = 5;

  private final int[] slots = new int[FIELDS * SLOTS];
  private final ConnectionCopies copies = new ConnectionCopies();
  private final BusiestPlace busiest = new BusiestPlace();

  /** For records that differ in their destination or their clock. */
  ConnectionCopies copies() {
    return copies;
  }

  /** What is new in the flow that the record was read as, if anything. */
  @Nullable Flow add(RouterRecord record, int exporter, Flow flow) {
    long ports = (long) record.protocol() << 32 | (long) record.sourcePort() << 16 | record.port();
    long hash =
        SALT.mix(SALT.mix(record.source().hash(SALT), ports), record.destination().hash(SALT));
    int at = FIELDS * ((int) hash & (SLOTS - 1));
    long point = SALT.mix(exporter, record.point());
    int place = (int) SALT.mix(point, record.sampling());
    int end = (int) record.endMillis();
    int start = end - (int) Math.max(0, record.durationMillis());
    Flow news = flow;
    if (slots[at + CHECK] == (int) (hash >>> 32)
        && Math.abs(end - slots[at + END]) <= MEMORY_MILLIS) {
      boolean goesOn =
          start - slots[at + END] >= -SLACK_MILLIS
              && end - start >= SHORTEST_ACTIVE_TIMEOUT_MILLIS - SLACK_MILLIS;
      if (slots[at + PLACE] != place && !goesOn && end - slots[at + END] <= HANDOVER_MILLIS) {
        return null;
      }
      var step =
          new Step(
              start - slots[at + START],
              end - slots[at + END],
              record.packets() - slots[at + PACKETS]);
      news = after(step, record, flow, exporter != UNKNOWN_EXPORTER);
    }
    if (news != null) {
      slots[at + CHECK] = (int) (hash >>> 32);
      slots[at + PLACE] = place;
      slots[at + START] = start;
      slots[at + END] = end;
      slots[at + PACKETS] = (int) Math.min(record.packets(), Integer.MAX_VALUE);
    }
    return news == null
            || !news.isSampled()
            || news.fate().gotThrough()
            || busiest.admits(news, (int) point)
        ? news
        : null;
  }

  /** By how much a record exceeds the last of its connection that counted. */
  private record Step(int startMillis, int endMillis, long packets) {}

  private static @Nullable Flow after(
      Step step, RouterRecord record, Flow flow, boolean isOneRouter) {
    boolean isTcp = record.protocol() == RouterRecord.TCP;
    long millis = Math.max(0, record.durationMillis());
    if (flow.fate() == Fate.PARTIAL
        || flow.fate() == Fate.REPLY
        || (flow.isSampled() && millis == 0)
        || (!isTcp && record.durationMillis() < 0)) {
      return flow;
    }
    boolean isCovered =
        step.endMillis <= SLACK_MILLIS
            && (isTcp || step.packets == 0 || step.endMillis <= millis / 2);
    if (isCovered || (flow.isOneTry() && step.startMillis <= ConnectionCopies.RETRY_MILLIS)) {
      return null;
    }
    boolean overlaps = millis - step.endMillis > SLACK_MILLIS;
    if (isTcp && flow.fate() != Fate.REFUSED) {
      // Only a new SYN shows a new connection between the same ports.
      return overlaps || record.flags() == 0 ? flow.withFate(Fate.PARTIAL) : flow;
    }
    if (!overlaps) {
      return flow;
    }
    // Junos keeps the first start. A count that has not grown is no total, so all of it is new.
    boolean isAllNew =
        isOneRouter
            && Math.abs(step.startMillis) <= SLACK_MILLIS
            && step.packets <= 0
            && step.endMillis >= SHORTEST_ACTIVE_TIMEOUT_MILLIS - SLACK_MILLIS;
    return flow.lastPart(step.endMillis, isAllNew ? 1 : (double) step.endMillis / millis);
  }
}

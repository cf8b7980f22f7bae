package repmesh.sensor.read;

import java.security.SecureRandom;
import repmesh.core.table.Salt;

/**
 * The last record of each connection, over all exporters, so that none counts twice. The room is
 * fixed, and a connection pushes out any other in its slot.
 */
public final class SeenFlows {
  enum Match {
    NEW,
    /** The same packets, as another router or interface saw them. */
    COPY,
    /** Other packets of a connection that was seen. */
    MORE
  }

  /** For records that do not name theirs. None of those is taken for a copy. */
  static final int UNKNOWN_EXPORTER = -1;

  private static final Salt SALT = Salt.draw(new SecureRandom());
  private static final int SLOTS = 1 << 18;

  /** Exporters date their datagrams in whole seconds. */
  private static final int SLACK_MILLIS = 2_000;

  /** TCP's keep-alives are two hours apart unless a program asks for less. */
  private static final int MEMORY_MILLIS = 3 * 3_600_000;

  /** For each slot: a hash of the connection, its exporter, its start and its end. Times wrap. */
  private final int[] slots = new int[4 * SLOTS];

  Match add(RouterRecord record, int exporter) {
    long ports = (long) record.protocol() << 32 | (long) record.sourcePort() << 16 | record.port();
    long hash =
        SALT.mix(SALT.mix(record.source().hash(SALT), ports), record.destination().hash(SALT));
    int at = 4 * ((int) hash & (SLOTS - 1));
    int check = (int) (hash >>> 32);
    int end = (int) record.endMillis();
    int start = end - (int) Math.max(0, record.durationMillis());
    boolean isKnown = slots[at] == check && Math.abs(end - slots[at + 3]) <= MEMORY_MILLIS;
    int middle = start + (end - start) / 2;
    if (isKnown
        && exporter != UNKNOWN_EXPORTER
        && (slots[at + 1] != exporter || isWholeSession(record))
        && middle - slots[at + 2] >= -SLACK_MILLIS
        && middle - slots[at + 3] <= SLACK_MILLIS) {
      return Match.COPY;
    }
    slots[at] = check;
    slots[at + 1] = exporter;
    slots[at + 2] = start;
    slots[at + 3] = end;
    return isKnown ? Match.MORE : Match.NEW;
  }

  /** One exporter may send many records of a flood or a stream, but a connection opens once. */
  private static boolean isWholeSession(RouterRecord record) {
    int opened = Packets.SYN | Packets.ACK | Packets.PSH;
    return (record.flags() & opened) == opened;
  }
}

package repmesh.sensor.read;

import java.security.SecureRandom;
import java.util.Collections;
import java.util.function.Consumer;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;

/**
 * Knows further records of one TCP connection by its source's port: those of a second tap, of the
 * other side of a port forward, or of a SYN that is sent again. Once there are too many to be
 * copies they all count, so an attacker cannot hide by keeping to one port.
 *
 * <p>The room is fixed, and old connections are pushed out.
 */
final class ConnectionCopies {
  /** Linux gives up a SYN after 127 s. */
  static final int RETRY_MILLIS = 130_000;

  /** Its seven SYNs, at two taps. */
  private static final int MOST_RETRIES = 13;

  /** Taps differ in their clocks and timeouts. */
  private static final int TAPS_APART_MILLIS = 10_000;

  private static final int MOST_FURTHER_TAPS = 3;
  private static final long ANY_LOGIN = 0;
  private static final long COMPLETED_LOGIN = 1;
  private static final long ANY_TRY = 2;
  private static final Salt SALT = Salt.draw(new SecureRandom());
  private static final int SLOTS = 1 << 18;

  private static final int WAYS = 4;

  private final int[] checks = new int[SLOTS];
  private final int[] firstMillis = new int[SLOTS];
  private final byte[] counts = new byte[SLOTS];

  void passOnce(Flow flow, int sourcePort, Consumer<Sighting> out) {
    if (flow.isOneTry()) {
      long target = SALT.mix(flow.destination().hash(SALT), flow.port());
      pass(flow, count(flow, sourcePort, target, RETRY_MILLIS), MOST_RETRIES, out);
    } else {
      passLoginOnce(flow, sourcePort, out);
    }
  }

  /** A port forward changes the destination, so that is left out. Other flows all pass. */
  void passLoginOnce(Flow flow, int sourcePort, Consumer<Sighting> out) {
    if (!flow.fate().isSession() || !Ports.asksForPassword(flow.port())) {
      out.accept(flow);
      return;
    }
    int earlier = count(flow, sourcePort, ANY_LOGIN, TAPS_APART_MILLIS);
    boolean isFirstCompleted =
        flow.fate() == Flow.Fate.COMPLETED
            && count(flow, sourcePort, COMPLETED_LOGIN, TAPS_APART_MILLIS) == 0;
    if (earlier > 0 && earlier <= MOST_FURTHER_TAPS) {
      out.accept(new LoginCopy(flow, isFirstCompleted));
    } else {
      pass(flow, earlier, MOST_FURTHER_TAPS, out);
    }
  }

  /** An operating system takes a new port for each connection, and a server answers from one. */
  boolean keepsToItsPort(Flow flow, int sourcePort) {
    return count(flow, sourcePort, flow.destination().hash(SALT), RETRY_MILLIS) > 0;
  }

  /** Whether the source has made more tries from that port than one connection's. */
  boolean reusesPort(Prefix source, int sourcePort, long atMillis) {
    return count(source, atMillis, sourcePort, ANY_TRY, RETRY_MILLIS) > MOST_RETRIES;
  }

  private static void pass(Flow flow, int earlier, int mostCopies, Consumer<Sighting> out) {
    if (earlier == mostCopies + 1) {
      Collections.nCopies(earlier, flow).forEach(out);
    } else if (earlier == 0 || earlier > mostCopies) {
      out.accept(flow);
    }
  }

  /** Counts the record, and tells how many came before it. With no port, none is known to have. */
  private int count(Flow flow, int sourcePort, long rest, int windowMillis) {
    return count(flow.source(), flow.atMillis(), sourcePort, rest, windowMillis);
  }

  private int count(Prefix source, long atMillis, int sourcePort, long rest, int windowMillis) {
    if (sourcePort == 0) {
      return 0;
    }
    long hash = SALT.mix(SALT.mix(source.hash(SALT), sourcePort), rest);
    int check = (int) (hash >>> 32);
    int millis = (int) atMillis;
    int at = slotOf((int) hash & (SLOTS - WAYS), check, millis);
    if (checks[at] != check || ageMillis(at, millis) > windowMillis) {
      checks[at] = check;
      firstMillis[at] = millis;
      counts[at] = 0;
    }
    int earlier = counts[at];
    counts[at] = (byte) Math.min(earlier + 1, Byte.MAX_VALUE);
    return earlier;
  }

  /** Its own among a few neighbours, or else the oldest. */
  private int slotOf(int first, int check, int millis) {
    int oldest = first;
    for (int at = first; at < first + WAYS; at++) {
      if (checks[at] == check) {
        return at;
      }
      oldest = ageMillis(at, millis) > ageMillis(oldest, millis) ? at : oldest;
    }
    return oldest;
  }

  /** Times wrap. */
  private int ageMillis(int at, int millis) {
    return counts[at] == 0 ? Integer.MAX_VALUE : Math.abs(millis - firstMillis[at]);
  }
}

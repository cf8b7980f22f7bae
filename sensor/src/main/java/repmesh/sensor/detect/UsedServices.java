package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Ports;

/**
 * The prefixes that the site's own hosts dial. A stranger cannot forge that, so it outweighs all
 * that a stranger can. Hosts count, and not conversations, since one lured host makes any number.
 */
final class UsedServices {
  static final int HOSTS = 8;

  /** So many hosts must dial within this time. */
  static final long WINDOW_MILLIS = 3_600_000;

  /** Until the next window has been counted. */
  static final long SPARED_MILLIS = 2 * WINDOW_MILLIS;

  /** The times are saved, so they move only in steps. */
  private static final long RENEWAL_MILLIS = 600_000;

  private static final int ROOM = 100_000;
  private static final String NAME = "used ";

  /** A host may take any number of addresses in its network. */
  private static final int V6_HOST_LENGTH = 64;

  /** A packet with no more than this may be the answer to a probe. */
  private static final int MOST_BARE_BYTES = 80;

  private static final class Hosts extends Recent.Reusable {
    final int[] hashes = new int[HOSTS];
    final int[] seconds = new int[HOSTS];
    int count;

    @Override
    void reset() {
      count = 0;
    }

    /** Keeps each host's last call within the window, and tells whether there are enough. */
    boolean add(int hash, long atMillis) {
      int second = (int) (atMillis / 1000);
      int kept = 0;
      int last = second;
      for (int i = 0; i < count; i++) {
        // Seconds wrap around, and their differences do not mind.
        if (Math.abs((long) (seconds[i] - second)) <= WINDOW_MILLIS / 1000) {
          if (hashes[i] == hash) {
            last = seconds[i] - second > 0 ? seconds[i] : second;
          } else {
            hashes[kept] = hashes[i];
            seconds[kept++] = seconds[i];
          }
        }
      }
      hashes[kept] = hash;
      seconds[kept] = last;
      count = kept + 1;
      return count == HOSTS;
    }
  }

  private final Recent<Prefix, Hosts> dialled = new Recent<>(ROOM, Hosts::new, () -> {});
  private final SequencedMap<Prefix, Long> usedMillis = new SaltedMap<>(SALT);
  private final Runnable changed;
  private final Runnable overflowed;

  UsedServices(Runnable changed, Runnable overflowed) {
    this.changed = changed;
    this.overflowed = overflowed;
  }

  /** Whether the flow shows that its source called a service. Peers and pings are none. */
  static boolean isDial(Flow flow) {
    if (flow.mayBeInduced()
        || flow.port() == 0
        || Ports.isOftenClosed(flow.port())
        || (Ports.isEphemeral(flow.port()) && !Ports.isTunnel(flow.port()))) {
      return false;
    }
    return switch (flow.fate()) {
      case COMPLETED, ANSWERED, ONE_WAY -> true;
      case CLAIMED -> !flow.isEmpty();
      case PARTIAL -> flow.bytes() > flow.packets() * MOST_BARE_BYTES;
      case REFUSED, ABORTED, REPLY, UNANSWERED -> false;
    };
  }

  void dialled(Prefix service, Prefix host, long atMillis) {
    Long lastMillis = usedMillis.get(service);
    if (lastMillis != null && Math.abs(atMillis - lastMillis) < RENEWAL_MILLIS) {
      return;
    }
    Hosts hosts = dialled.use(service, atMillis);
    if (hosts.add((int) (host.v6() ? host.widenedTo(V6_HOST_LENGTH) : host).hash(SALT), atMillis)) {
      hosts.reset();
      // A log that is read again must not take a saved time back.
      if (lastMillis == null || lastMillis < atMillis || !has(service, atMillis)) {
        put(service, atMillis);
        changed.run();
      }
    }
  }

  boolean has(Prefix service, long atMillis) {
    Long lastMillis = usedMillis.get(service);
    return lastMillis != null && Math.abs(atMillis - lastMillis) <= SPARED_MILLIS;
  }

  /** For a later run. */
  Stream<Map.Entry<String, Long>> times(long nowMillis) {
    return usedMillis.entrySet().stream()
        .filter(it -> nowMillis - it.getValue() <= SPARED_MILLIS + Tries.WINDOW_MILLIS)
        .map(it -> Map.entry(NAME + it.getKey(), it.getValue()));
  }

  /** Takes one of the {@link #times} of an earlier run, and passes over anything else. */
  void recall(Map.Entry<String, Long> time) {
    if (time.getKey().startsWith(NAME)) {
      try {
        put(Prefix.parse(time.getKey().substring(NAME.length())), time.getValue());
      } catch (MalformedException _) {
        // Its users show it again.
      }
    }
  }

  private void put(Prefix service, long atMillis) {
    usedMillis.putLast(service, atMillis);
    if (usedMillis.size() > ROOM
        && Math.abs(atMillis - usedMillis.pollFirstEntry().getValue()) <= SPARED_MILLIS) {
      overflowed.run();
    }
  }
}

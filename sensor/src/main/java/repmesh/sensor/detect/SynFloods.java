package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow;

/** Finds prefixes that pour tries on one TCP service, and do not go on with them. */
final class SynFloods {
  private static final int TRIES = 250;
  private static final long PACKETS_PER_SECOND = 1_000;
  private static final int TRIES_PER_SESSION = 8;

  /** A sampled SYN may be one of this many that a client sends for one try. */
  private static final int SYNS_PER_TRY = 4;

  /** The users of a service all retry while it is down. */
  private static final int LENIENCE_FOR_USERS = 100;

  /** Records with no times come in batches, which may be of two windows. */
  private static final float UNTIMED_SHARE = 0.5f;

  private static final class Count extends Recent.Reusable {
    final TriesByTime tries = new TriesByTime();
    long sinceMillis;
    long sessions;

    /** Kept here, since {@link #users} may forget it while the service is down. */
    boolean isUser;

    @Override
    void reset() {
      tries.clear();
      sinceMillis = 0;
      sessions = 0;
      isUser = false;
    }
  }

  private final Recent<FloodKey, Count> counts = new Recent<>(FloodKey.ROOM, Count::new, () -> {});
  private final LastSeen users = new LastSeen();

  void sawUser(Prefix suspect, Flow flow) {
    users.add(new FloodKey(suspect, Scans.target(flow)).hash(SALT), flow.atMillis());
  }

  /** Takes a flow that is a session, or a part of one. */
  void sawSession(Prefix suspect, Flow flow) {
    var key = new FloodKey(suspect, Scans.target(flow));
    users.add(key.hash(SALT), flow.atMillis());
    Count count = counts.find(key);
    if (count != null) {
      count.sessions++;
    }
  }

  /** Takes a flow that was refused or aborted. */
  @Nullable Detection weigh(Prefix suspect, Flow flow, long sinceMillis) {
    var key = new FloodKey(suspect, Scans.target(flow));
    Count count = counts.use(key, flow.atMillis(), sinceMillis);
    long ageMillis = flow.atMillis() - count.sinceMillis;
    if (ageMillis > FloodKey.WINDOW_MILLIS) {
      count.sinceMillis = flow.atMillis();
      count.sessions /= 2;
      count.isUser &= ageMillis < Tries.WINDOW_MILLIS;
    }
    float tries = flow.isSampled() ? (float) flow.packets() / SYNS_PER_TRY : 1;
    TriesByTime.Window window =
        count.tries.add(
            flow.atMillis(),
            flow.isSampled() ? (float) flow.samples() : 1,
            flow.isUntimed() ? UNTIMED_SHARE * tries : tries);
    count.isUser |=
        window.samples() >= FloodKey.LEAST_SAMPLES && users.has(key.hash(SALT), flow.atMillis());
    int lenience = count.isUser ? LENIENCE_FOR_USERS : 1;
    boolean isOneSided =
        window.samples() >= FloodKey.LEAST_SAMPLES + TRIES_PER_SESSION * count.sessions;
    if ((isOneSided && window.tries() >= TRIES * lenience) || isOneByItself(flow)) {
      return key.alarm(count.firstUsedMillis, flow.atMillis());
    }
    return isOneSided && !count.isUser ? key.suspicion(flow.atMillis()) : null;
  }

  private static boolean isOneByItself(Flow flow) {
    return flow.packets() >= FloodKey.LEAST_PACKETS
        && flow.samples() >= FloodKey.LEAST_SAMPLES
        && flow.packets() >= PACKETS_PER_SECOND * (flow.durationMillis() / 1000.0);
  }
}

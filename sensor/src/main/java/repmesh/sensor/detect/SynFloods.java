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

  private static final class Count extends Recent.Reusable {
    long sinceMillis;
    long samples;
    double tries;
    long sessions;

    /** A second window, since one router may export a minute later than another. */
    long otherSinceMillis;

    long otherSamples;
    double otherTries;

    /** Kept here, since {@link #users} may forget it while the service is down. */
    boolean isUser;

    @Override
    void reset() {
      sinceMillis = 0;
      samples = 0;
      tries = 0;
      sessions = 0;
      isUser = false;
      otherSinceMillis = 0;
    }

    /** Goes to the other window if the time is in it, or else to a new one. */
    void moveTo(long atMillis) {
      boolean isInOther = Math.abs(atMillis - otherSinceMillis) <= FloodKey.WINDOW_MILLIS;
      long nextMillis = isInOther ? otherSinceMillis : atMillis;
      long nextSamples = isInOther ? otherSamples : 0;
      double nextTries = isInOther ? otherTries : 0;
      otherSinceMillis = sinceMillis;
      otherSamples = samples;
      otherTries = tries;
      sinceMillis = nextMillis;
      samples = nextSamples;
      tries = nextTries;
      sessions /= isInOther ? 1 : 2;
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
  @Nullable Detection weigh(Prefix suspect, Flow flow) {
    var key = new FloodKey(suspect, Scans.target(flow));
    Count count = counts.use(key, flow.atMillis());
    long ageMillis = Math.abs(flow.atMillis() - count.sinceMillis);
    if (ageMillis > FloodKey.WINDOW_MILLIS) {
      count.moveTo(flow.atMillis());
      count.isUser &= ageMillis < Tries.WINDOW_MILLIS;
    }
    count.isUser |=
        count.samples + flow.samples() >= FloodKey.LEAST_SAMPLES
            && users.has(key.hash(SALT), flow.atMillis());
    count.samples += flow.isSampled() ? flow.samples() : 1;
    count.tries += flow.isSampled() ? (double) flow.packets() / SYNS_PER_TRY : 1;
    int lenience = count.isUser ? LENIENCE_FOR_USERS : 1;
    boolean isOneSided =
        count.samples >= FloodKey.LEAST_SAMPLES + TRIES_PER_SESSION * count.sessions;
    if ((isOneSided && count.tries >= TRIES * lenience) || isOneByItself(flow)) {
      return key.alarm(flow.atMillis());
    }
    return isOneSided && !count.isUser ? key.suspicion(flow.atMillis()) : null;
  }

  private static boolean isOneByItself(Flow flow) {
    return flow.packets() >= FloodKey.LEAST_PACKETS
        && flow.samples() >= FloodKey.LEAST_SAMPLES
        && flow.packets() >= PACKETS_PER_SECOND * (flow.durationMillis() / 1000.0);
  }
}

package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.Ports;

/**
 * Tells a server's answers from logins, where a record does not say who began. Now and then a
 * client behind a NAT has a port such as RDP's, but the same server answers hundreds of other ports
 * too.
 */
final class ServerAnswers {
  private static final int OTHER_SESSIONS_PER_EXCUSE = 8;

  /** By source: its sessions with ports where services are rare. */
  private final LastSeen otherSessions = new LastSeen();

  /** Takes a flow that is no login. */
  void saw(Flow flow) {
    if ((flow.fate() == Fate.CLAIMED || flow.fate() == Fate.REPLY)
        && !Ports.isUsualForServices(flow.port())) {
      otherSessions.add(flow.source().hash(SALT), flow.atMillis());
    }
  }

  /** Whether chance explains what looks like a login. Each excuse is used up. */
  boolean excuses(Flow flow) {
    return flow.fate() == Fate.CLAIMED
        && !Ports.isPrivileged(flow.port())
        && otherSessions.take(flow.source().hash(SALT), flow.atMillis(), OTHER_SESSIONS_PER_EXCUSE);
  }
}

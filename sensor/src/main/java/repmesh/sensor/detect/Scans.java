package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detection.Strength;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.Ports;

/**
 * Finds prefixes that fail at many ports or hosts, and more often than they get through. A busy
 * prefix has many failures too, but far more successes. Forged packets can do all of that.
 */
final class Scans {
  private static final int TRIES = 20;

  /** A client that retries one dead service is no scanner. */
  private static final int TRIES_PER_TARGET = 2;

  /**
   * A sampled SYN may be of a connection that went on. But at most half of an honest client's
   * packets are SYNs, and nearly all of a scanner's.
   */
  private static final int SYNS_PER_OTHER_SAMPLE = 8;

  /** Where honest pollers ask hundreds of hosts, only one host in so many counts. */
  private static final int HOSTS_PER_TRY = 256;

  /** Many hosts drop pings, so their silence shows nothing. */
  private static final int PING = 0;

  private static final int MOST_PROBE_BYTES = 576;
  private static final int DNS = 53;
  private static final int SIP = 5_060;

  /** Under the 0.8 at which a node blocks a watched prefix by itself. */
  private static final int CONFIDENCE = 70;

  private final Recent<Prefix, ScanEvidence> suspects;

  /** Services in use. Trying one is no search, even while it is down. */
  private final LastSeen services = new LastSeen();

  /**
   * High ports that a prefix has talked to, where it is not known who began. Most are clients', and
   * would push the services out.
   */
  private final LastSeen highPorts = new LastSeen();

  /** Addresses that got through. A monitor's failures come in a row when a rack is down. */
  private final LastSeen clients = new LastSeen();

  /** Addresses that send datagrams to ports where only clients are. */
  private final LastSeen servers = new LastSeen();

  Scans(Runnable overflowed) {
    suspects = new Recent<>(Recent.PREFIXES, () -> new ScanEvidence(TRIES), overflowed);
  }

  /** Takes any flow. Tries from before {@code sinceMillis} no longer count. */
  @Nullable Detection weigh(Prefix suspect, Flow flow, long sinceMillis) {
    if (isTooLargeForAProbe(flow)) {
      return null;
    }
    return switch (flow.fate()) {
      case CLAIMED, COMPLETED, PARTIAL, REPLY, ANSWERED -> {
        gotThrough(
            suspect, suspects.find(suspect), flow, flow.isSampled() ? SYNS_PER_OTHER_SAMPLE : 1);
        yield null;
      }

      case ABORTED -> tried(suspect, flow, target(flow), sinceMillis);
      case REFUSED ->
          isInUse(suspect, flow) ? null : tried(suspect, flow, target(flow), sinceMillis);
      case UNANSWERED ->
          Ports.expectsSilence(flow.port()) || isInUse(suspect, flow)
              ? null
              : flow.port() == PING
                  ? ofUnknownFate(suspect, flow, sinceMillis)
                  : tried(suspect, flow, target(flow), sinceMillis);
      case ONE_WAY -> ofUnknownFate(suspect, flow, sinceMillis);
    };
  }

  /** A reflector's answers are large, and no list has the ports of all reflectors. */
  private static boolean isTooLargeForAProbe(Flow flow) {
    return (flow.fate() == Fate.UNANSWERED
            || (flow.fate() == Fate.ONE_WAY && Ports.isPrivileged(flow.port())))
        && flow.port() != PING
        && flow.bytes() / Math.max(1, flow.packets()) > MOST_PROBE_BYTES;
  }

  /** Takes a flow that got through. */
  void sawService(Prefix suspect, Flow flow) {
    if (flow.fate() == Fate.COMPLETED || !Ports.isEphemeral(flow.port())) {
      services.add(service(flow), flow.atMillis());
    } else {
      highPorts.add(SALT.mix(service(flow), suspect.hash(SALT)), flow.atMillis());
    }
  }

  private void gotThrough(Prefix suspect, @Nullable ScanEvidence evidence, Flow flow, int weight) {
    sawService(suspect, flow);
    clients.add(flow.source().hash(SALT), flow.atMillis());
    if (evidence != null) {
      evidence.succeeded(flow, weight);
    }
  }

  private boolean isInUse(Prefix suspect, Flow flow) {
    return isInUse(services, service(flow), flow)
        || (Ports.isEphemeral(flow.port())
            && isInUse(highPorts, SALT.mix(service(flow), suspect.hash(SALT)), flow));
  }

  private boolean isInUse(LastSeen table, long key, Flow flow) {
    boolean isInUse = table.has(key, flow.atMillis());
    // An outage lasts for as long as the service's clients retry.
    if (isInUse && clients.renew(flow.source().hash(SALT), flow.atMillis())) {
      table.renew(key, flow.atMillis());
    }
    return isInUse;
  }

  private static long service(Flow flow) {
    return SALT.mix(flow.destination().hash(SALT), flow.port());
  }

  static int target(Flow flow) {
    return flow.destination().hashCode() + flow.port();
  }

  /** Datagrams that may have been answered count only in a pattern that no client has. */
  private @Nullable Detection ofUnknownFate(Prefix suspect, Flow flow, long sinceMillis) {
    int port = flow.port();
    if (mayBeAnAnswer(flow)) {
      return null;
    }
    if (flow.samples() > TRIES_PER_TARGET || Ports.expectsSilence(port) || port == DNS) {
      return null;
    }
    if (Ports.isAmplifier(port)) {
      return tried(suspect, flow, target(flow), sinceMillis);
    }

    boolean hostCounts = flow.destination().hashCode() % HOSTS_PER_TRY == 0;
    return tried(suspect, flow, hostCounts ? target(flow) : port, sinceMillis);
  }

  /** Now and then a busy server's client happens to have a service's port. */
  private boolean mayBeAnAnswer(Flow flow) {
    if (Ports.isPrivileged(flow.port())) {
      return false;
    }
    long source = flow.source().hash(SALT);
    if (Ports.isAmplifier(flow.port()) || flow.port() == SIP) {
      return servers.count(source, flow.atMillis()) >= TRIES;
    }
    servers.add(source, flow.atMillis());
    return true;
  }

  private @Nullable Detection tried(Prefix suspect, Flow flow, int itsTarget, long sinceMillis) {
    // At such a port, all hosts together are one target.
    int target = Ports.isOftenClosed(flow.port()) ? flow.port() : itsTarget;
    ScanEvidence evidence = suspects.use(suspect, flow.atMillis(), sinceMillis);

    if (flow.fate() == Fate.ABORTED) {
      gotThrough(suspect, evidence, flow, 1);
      evidence.hungUp();
    } else {
      boolean isSure = !flow.isSampled() && flow.fate() != Fate.ONE_WAY;
      evidence.failed(flow, target, isSure ? TRIES_PER_TARGET : 1);
    }
    int count = evidence.triesAt(flow.atMillis());
    if (CONFIDENCE * count / TRIES >= SecondLook.LEAST_CONFIDENCE) {
      evidence.recall(flow, clients.count(flow.source().hash(SALT), flow.atMillis()));
      count = evidence.triesAt(flow.atMillis());
    }
    Strength strength = count >= TRIES ? Strength.ALARM : Strength.SPOOFABLE_TRACE;
    return Detection.attack(
            suspect, Category.SCAN, CONFIDENCE * count / TRIES, strength, flow.atMillis())
        .countingFrom(evidence.oldestMillisAt(flow.atMillis()));
  }
}

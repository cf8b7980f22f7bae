package repmesh.sensor.detect;

import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Ports;

/**
 * One prefix's failed tries, against its successes since the first of them. The address that fails
 * most is also judged alone, so that busy neighbours do not hide it.
 */
final class ScanEvidence extends Recent.Reusable {
  /** A health check hangs up on open ports as a scanner does, but finds few closed ones. */
  private static final int CLOSED_PER_OPEN_PORT = 4;

  private final int capacity;
  private final Tries tries;
  private long halvedMillis;
  private float failures;
  private float successes;
  private float hangUps;

  /** Boyer and Moore's majority vote over the failures' sources, by hash. */
  private int leader;

  private float lead;
  private float leadersSuccesses;
  private int lastHost;
  private int lastPort = -1;

  ScanEvidence(int capacity) {
    this.capacity = capacity;
    tries = new Tries(capacity);
  }

  @Override
  void reset() {
    tries.reset();
    halvedMillis = 0;
    failures = 0;
    successes = 0;
    hangUps = 0;
    leader = 0;
    lead = 0;
    leadersSuccesses = 0;
    lastPort = -1;
  }

  void succeeded(Flow flow, int weight) {
    age(flow.atMillis());
    successes += weight;
    leadersSuccesses += flow.source().hashCode() == leader ? weight : 0;
  }

  /** The last success was only a hang-up on an open port. */
  void hungUp() {
    hangUps++;
  }

  /** Takes the successes of the flow's own source, those before its first failure among them. */
  void recall(Flow flow, int itsSuccesses) {
    successes = Math.max(successes, (float) itsSuccesses);
    if (flow.source().hashCode() == leader) {
      leadersSuccesses = Math.max(leadersSuccesses, (float) itsSuccesses);
    }
  }

  void failed(Flow flow, int target, int perTarget) {
    age(flow.atMillis());
    if (isSystematic(flow) && tries.add(target, flow.atMillis(), perTarget)) {
      failures++;
      int source = flow.source().hashCode();
      if (source != leader && lead < 1) {
        leader = source;
        lead = 0;
        leadersSuccesses = 0;
      }
      lead += source == leader ? 1 : -1;
    }
  }

  /** The tries that count at that time. */
  int triesAt(long atMillis) {
    int count = tries.countAt(atMillis);
    if (failures > successes + (CLOSED_PER_OPEN_PORT - 1) * hangUps) {
      // Among so many closed ports each counts double, since clients hardly ever hang up.
      return Math.min(capacity, count + 2 * Math.min((int) hangUps, count / CLOSED_PER_OPEN_PORT));
    }
    if (failures > successes) {
      return count;
    }
    return lead > leadersSuccesses ? Math.min(count, (int) lead) : 0;
  }

  long oldestMillisAt(long atMillis) {
    return tries.oldestMillisAt(atMillis);
  }

  /**
   * A scan of high ports keeps to a host or to a port. A peer-to-peer client, whose peers have
   * left, tries another port at each host.
   */
  private boolean isSystematic(Flow flow) {
    int host = flow.destination().hashCode();
    boolean followsOn = lastPort < 0 || (host == lastHost) != (flow.port() == lastPort);
    lastHost = host;
    lastPort = flow.port();
    return followsOn || Ports.isUsualForServices(flow.port()) || isHandMade(flow);
  }

  /** Every operating system's SYN has at least 8 bytes of options. Scanners make their own. */
  private static boolean isHandMade(Flow flow) {
    long optionBytes = flow.bytes() / Math.max(1, flow.packets()) - (flow.source().v6() ? 60 : 40);
    return flow.fate() == Flow.Fate.REFUSED && (optionBytes == 0 || optionBytes == 4);
  }

  private void age(long atMillis) {
    long halvings = Math.abs(atMillis - halvedMillis) / Tries.WINDOW_MILLIS;
    if (halvings > 0) {
      float kept = Math.scalb(1f, (int) -Math.min(halvings, Long.SIZE));
      failures *= kept;
      successes *= kept;
      hangUps *= kept;
      lead *= kept;
      leadersSuccesses *= kept;
      halvedMillis = atMillis;
    }
  }
}

package repmesh.sensor.detect;

import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Ports;

/**
 * One prefix's failed tries, against its successes since the first of them. The address that fails
 * most is also judged alone, so that busy neighbours do not hide it.
 */
final class ScanEvidence implements Recent.Reusable {
  private final Tries tries;
  private long halvedMillis;
  private float failures;
  private float successes;

  /** Boyer and Moore's majority vote over the failures' sources, by hash. */
  private int leader;

  private float lead;
  private float leadersSuccesses;
  private int lastHost;
  private int lastPort = -1;

  ScanEvidence(int capacity) {
    tries = new Tries(capacity);
  }

  @Override
  public void reset() {
    tries.reset();
    halvedMillis = 0;
    failures = 0;
    successes = 0;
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

  /** Counts double: clients are refused every day, but hardly ever hang up on an open port. */
  void hungUp(Flow flow, int target, int perTarget) {
    tries.add(target, flow.atMillis(), perTarget);
    tries.add(target, flow.atMillis(), perTarget);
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
    if (failures > successes) {
      return count;
    }
    return lead > leadersSuccesses ? Math.min(count, (int) lead) : 0;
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
    return followsOn || Ports.isUsualForServices(flow.port());
  }

  private void age(long atMillis) {
    long halvings = Math.abs(atMillis - halvedMillis) / Tries.WINDOW_MILLIS;
    if (halvings > 0) {
      float kept = Math.scalb(1f, (int) -Math.min(halvings, Long.SIZE));
      failures *= kept;
      successes *= kept;
      lead *= kept;
      leadersSuccesses *= kept;
      halvedMillis = atMillis;
    }
  }
}

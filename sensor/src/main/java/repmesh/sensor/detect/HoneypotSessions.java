package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;
import repmesh.core.table.SaltedMap;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.HalfSession;
import repmesh.sensor.read.Ports;

/**
 * Joins the two directions of a connection to a honeypot, for logs that have a record for each. The
 * honeypot's half is the proof: forged packets get a SYN-ACK or a reset from it, but never data.
 */
final class HoneypotSessions {
  /** For each direction, so that forged visits cannot push out what the honeypot really sent. */
  static final int ROOM = 50_000;

  /** The two directions may pass different routers, each with its own clock. */
  private static final long CLOCK_SLACK_MILLIS = 5_000;

  private record Ends(Prefix visitor, int visitorPort, Prefix honeypot, int port)
      implements Salted {
    @Override
    public long hash(Salt salt) {
      return salt.mix(salt.mix(visitor.hash(salt), visitorPort) + honeypot.hash(salt), port);
    }
  }

  private final Allowlist honeypots;
  private final SequencedMap<Ends, HalfSession> visits = new SaltedMap<>(SALT);
  private final SequencedMap<Ends, HalfSession> answers = new SaltedMap<>(SALT);

  HoneypotSessions(Allowlist honeypots) {
    this.honeypots = honeypots;
  }

  /** The whole connection, if this half completes one. */
  @Nullable Flow join(HalfSession half) {
    if (Ports.isClient(half.sourcePort(), half.port()) && honeypots.covers(half.destination())) {
      var ends = new Ends(half.source(), half.sourcePort(), half.destination(), half.port());
      return join(ends, half, visits, answers);
    }
    if (Ports.isClient(half.port(), half.sourcePort())
        && half.wentOn()
        && honeypots.covers(half.source())) {
      var ends = new Ends(half.destination(), half.port(), half.source(), half.sourcePort());
      return join(ends, half, answers, visits);
    }
    return null;
  }

  private static @Nullable Flow join(
      Ends ends,
      HalfSession half,
      SequencedMap<Ends, HalfSession> sameWay,
      SequencedMap<Ends, HalfSession> otherWay) {
    HalfSession other = otherWay.remove(ends);
    if (other != null && beginsBeforeEndOf(half, other) && beginsBeforeEndOf(other, half)) {
      HalfSession visit = half.source().equals(ends.visitor) ? half : other;
      HalfSession answer = half.source().equals(ends.visitor) ? other : half;
      if (mayHaveCalledOut(visit, answer)) {
        return null;
      }
      // With no size it is not counted as a guess a second time.
      return new Flow(
          half.atMillis(), ends.visitor, ends.honeypot, ends.port, Fate.COMPLETED, 0, 0, 0);
    }
    sameWay.putLast(ends, half);
    if (sameWay.size() > ROOM) {
      sameWay.pollFirstEntry();
    }
    return null;
  }

  /** A call can come from any port. At one that is no service's, the order must rule that out. */
  private static boolean mayHaveCalledOut(HalfSession visit, HalfSession answer) {
    boolean isService = Ports.isUsualForServices(visit.port()) && visit.port() != Ports.FTP_DATA;
    HalfSession.Start came = visit.start();
    HalfSession.Start answered = answer.start();
    if (came == null || answered == null || came.exporter() != answered.exporter()) {
      return !isService;
    }
    int leadMillis = answered.millis() - came.millis();
    return isService ? leadMillis < 0 : leadMillis <= 0;
  }

  private static boolean beginsBeforeEndOf(HalfSession one, HalfSession other) {
    return one.atMillis() - Math.max(0, one.durationMillis()) - CLOCK_SLACK_MILLIS
        <= other.atMillis();
  }
}

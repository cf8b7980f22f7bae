package repmesh.core.time;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;
import repmesh.core.log.PageHeader;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * A seat's answer to a {@link Probe}.
 *
 * @param timeMillis what it takes the mesh's time to be
 * @param hasRun whether it has ever held a certificate
 * @param term the rank of the roster under which it took that time, or most seats last agreed
 * @param savedMillis what its disk proves the time to have reached. NEVER once it keeps the time
 */
public record Echo(
    long askedMillis,
    long wallMillis,
    long timeMillis,
    Certainty certainty,
    boolean hasRun,
    long term,
    Doubt doubt,
    long savedMillis,
    Outage outage)
    implements Message {
  /** Beyond that of any roster. */
  public static final long LAST_TERM = 1L << 52;

  private static final List<Certainty> CERTAINTIES = List.of(Certainty.values());

  public Echo(
      long askedMillis,
      long wallMillis,
      long timeMillis,
      Certainty certainty,
      boolean hasRun,
      long term) {
    this(
        askedMillis,
        wallMillis,
        timeMillis,
        certainty,
        hasRun,
        term,
        Doubt.NONE,
        Timing.NEVER,
        Outage.NONE);
  }

  public static Echo read(ByteReader in) {
    var echo =
        new Echo(
            in.number(),
            in.number(),
            in.number(),
            in.oneOf(CERTAINTIES),
            in.flag(),
            in.number(),
            in.remaining() > 0 ? Doubt.read(in) : Doubt.NONE,
            in.remaining() > 0 ? in.number() : Timing.NEVER,
            in.remaining() > 0 ? Outage.read(in) : Outage.NONE);
    ByteReader.require(
        (echo.wallMillis | echo.timeMillis) < PageHeader.LIMIT, "a time is below 2^48");
    return echo;
  }

  Echo askedAt(long millis) {
    return new Echo(
        millis, wallMillis, timeMillis, certainty, hasRun, term, doubt, savedMillis, outage);
  }

  @Override
  public MessageType type() {
    return MessageType.ECHO;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(askedMillis);
    out.number(Math.clamp(wallMillis, 0, PageHeader.LIMIT - 1));
    out.number(Math.clamp(timeMillis, 0, PageHeader.LIMIT - 1));
    out.u8(CERTAINTIES.indexOf(certainty));
    out.flag(hasRun);
    out.number(term);
    if (!doubt.equals(Doubt.NONE) || savedMillis != Timing.NEVER || !outage.equals(Outage.NONE)) {
      doubt.write(out);
      out.number(savedMillis);
      outage.write(out);
    }
  }
}

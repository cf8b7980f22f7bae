package repmesh.core.status;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Sections;

/**
 * A heartbeat's section in which its signer says how it is.
 *
 * @param lagMillis in whole tenths of a second, once read
 * @param fetching whether its disk lacks some of the logs that it should hold
 */
public record StatusSection(
    Condition condition, boolean writable, long lagMillis, HostHealth host, boolean fetching) {
  private static final List<Condition> CONDITIONS =
      List.of(Condition.SYNCING, Condition.FRESH, Condition.STALE);
  private static final int LAG_UNIT_MILLIS = 100;

  /** Null if it is missing or malformed. */
  public static @Nullable StatusSection in(Sections sections) {
    return sections.get(
        Sections.Tag.STATUS,
        in ->
            new StatusSection(
                in.oneOf(CONDITIONS),
                in.flag(),
                (long) in.integer() * LAG_UNIT_MILLIS,
                HostHealth.read(in),
                in.remaining() > 0 && in.flag()));
  }

  public byte[] toBytes() {
    var out = new ByteWriter();
    out.u8(CONDITIONS.indexOf(condition));
    out.flag(writable);
    out.number(Math.clamp(lagMillis / LAG_UNIT_MILLIS, 0, Integer.MAX_VALUE));
    host.write(out);
    if (fetching) {
      out.flag(true);
    }
    return out.toBytes();
  }
}

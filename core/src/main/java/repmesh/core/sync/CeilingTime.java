package repmesh.core.sync;

import java.util.List;
import java.util.Objects;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;

/** A seat's word that until then it had marked no page beyond that ceiling. */
public record CeilingTime(Hash ceiling, long millis) {
  static final int MOST_IN_HEARTBEAT = 2;

  /** None is later than the heartbeat. */
  public static List<CeilingTime> in(Heartbeat heartbeat) {
    long stampMillis = heartbeat.stampMillis();
    List<CeilingTime> times =
        heartbeat
            .sections()
            .get(
                areSettledIn(heartbeat)
                    ? Sections.Tag.CEILING_TIMES
                    : Sections.Tag.UNSETTLED_CEILING_TIMES,
                in ->
                    in.list(
                        MOST_IN_HEARTBEAT,
                        it -> new CeilingTime(Hash.read(it), Math.min(it.number(), stampMillis))));
    return Objects.requireNonNullElse(times, List.of());
  }

  /** Whether it has times, and its seat owes no quorum from before its start. */
  static boolean areSettledIn(Heartbeat heartbeat) {
    return heartbeat.sections().get(Sections.Tag.CEILING_TIMES, _ -> true) != null;
  }

  public static byte[] section(List<CeilingTime> times) {
    return times.isEmpty()
        ? new byte[0]
        : ByteWriter.encode(out -> out.list(times, CeilingTime::write));
  }

  private void write(ByteWriter out) {
    ceiling.write(out);
    out.number(millis);
  }
}

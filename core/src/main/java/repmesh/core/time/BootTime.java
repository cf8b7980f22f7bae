package repmesh.core.time;

import static repmesh.core.time.TimeReadings.PRECISION_MILLIS;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Clock;
import repmesh.core.host.SideRecord;

/**
 * Carries the time across a restart of the process, by how long the machine has run. That count is
 * never ahead, whatever the clock does, and the record goes with the boot.
 */
final class BootTime {
  /** The time that a node keeps, less the uptime, and the term. */
  record Kept(long offset, long term) {}

  private static final int BYTES = 3 * Long.BYTES;

  private final SideRecord file;
  private final Clock clock;
  private @Nullable Kept saved;

  BootTime(SideRecord file, Clock clock) {
    this.file = file;
    this.clock = clock;
  }

  /** What the last run would keep by now. Liars may own an earlier roster, so only of this term. */
  @Nullable Kept load(long term) {
    byte[] bytes = file.load();
    OptionalLong sinceBootMillis = clock.sinceBootMillis();
    if (bytes == null || bytes.length < BYTES || sinceBootMillis.isEmpty()) {
      return null;
    }
    var in = new ByteReader(bytes);
    long passedMillis = sinceBootMillis.getAsLong() - in.fixed64();
    long offset = in.fixed64() + passedMillis - clock.uptimeMillis();
    // An earlier release has the machine's clock here.
    in.skip(bytes.length - BYTES);
    var kept = new Kept(offset, in.fixed64());
    return passedMillis >= 0 && kept.term >= term ? kept : null;
  }

  void save(Kept kept) {
    if (saved != null
        && saved.term == kept.term
        && Math.abs(saved.offset - kept.offset) <= PRECISION_MILLIS) {
      return;
    }
    saved = kept;
    // In this order here, and in the other in a load, a pause between the two only loses time.
    long uptimeMillis = clock.uptimeMillis();
    clock
        .sinceBootMillis()
        .ifPresent(sinceBootMillis ->
            file.save(
                ByteWriter.encode(out -> {
                  out.fixed64(sinceBootMillis);
                  out.fixed64(uptimeMillis + kept.offset);
                  out.fixed64(kept.term);
                }),
                () -> {}));
  }
}

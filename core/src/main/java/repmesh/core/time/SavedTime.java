package repmesh.core.time;

import static repmesh.core.host.Timing.NEVER;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Timing;

/**
 * How far the time has come. It is beside the key, so that a mesh whose data and clocks are put
 * back does not go back in time with them.
 */
final class SavedTime {
  /** No time that most seats have agreed with is more than this beyond the saved one. */
  static final long PERIOD_MILLIS = Timing.SPREAD_MILLIS;

  private final SideRecord file;
  private long certifiedMillis = NEVER;
  private long knownMillis = NEVER;
  private long knownTerm;
  private Outage outage = Outage.NONE;
  private long toldMillis = NEVER;
  private boolean isSaving;

  SavedTime(SideRecord file) {
    this.file = file;
    byte[] saved = file.load();
    if (saved != null) {
      var in = new ByteReader(saved);
      certifiedMillis = in.number();
      if (in.remaining() > 0) {
        knownMillis = in.number();
        knownTerm = in.number();
        outage = in.remaining() > 0 ? Outage.read(in) : Outage.NONE;
      }
    }
  }

  Outage outage() {
    return outage;
  }

  long certifiedMillis() {
    return certifiedMillis;
  }

  /**
   * Or NEVER. Liars may own an earlier roster, so a time that was taken under one proves nothing.
   */
  long reachedMillis(long term) {
    return Math.max(certifiedMillis, knownTerm >= term ? knownMillis : NEVER);
  }

  void certified(long millis) {
    if (millis - certifiedMillis >= Timing.PROMISE_MILLIS && file.failure() == null) {
      certifiedMillis = millis;
      save();
    }
  }

  /** A node that has just been held up has better things to do first. */
  void known(long millis, long term, Outage open) {
    boolean wasHeldUp = millis - toldMillis > 2 * PERIOD_MILLIS;
    toldMillis = millis;
    boolean isDue = millis - knownMillis >= PERIOD_MILLIS - Timing.TICK_MILLIS || term != knownTerm;
    if (isDue && !wasHeldUp && !isSaving && file.failure() == null) {
      knownMillis = millis;
      knownTerm = term;
      outage = open;
      save();
    }
  }

  private void save() {
    isSaving = true;
    file.save(
        ByteWriter.encode(out -> {
          out.number(certifiedMillis);
          out.number(knownMillis);
          out.number(knownTerm);
          outage.write(out);
        }),
        () -> isSaving = false);
  }
}

package repmesh.core.decision;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Timing;

/** Keeps a start with a longer life from reviving the sensor's verdicts that had expired. */
public final class FormerLife {
  private static final String NAME = "verdict-life";

  private final Disk disk;
  private final long lifeMillis;
  private final byte @Nullable [] saved;
  private long formerLifeMillis;
  private long expiredMillis = Timing.NEVER;

  public FormerLife(Disk disk, long lifeMillis) {
    this.disk = disk;
    this.lifeMillis = lifeMillis;
    formerLifeMillis = lifeMillis;
    saved = disk.load(NAME);
    if (saved != null) {
      var in = new ByteReader(saved);
      formerLifeMillis = in.number();
      expiredMillis = in.number();
    }
  }

  /** The newest stamp that had expired by the node's start. */
  long expiredMillis(long startedMillis) {
    return Math.max(expiredMillis, startedMillis - formerLifeMillis);
  }

  /** Only once the time is known. */
  void save(long startedMillis) {
    if (saved == null || formerLifeMillis != lifeMillis) {
      var out = new ByteWriter();
      out.number(lifeMillis);
      out.number(saved == null ? Timing.NEVER : expiredMillis(startedMillis));
      disk.save(NAME, out.toBytes());
      disk.syncWithin(Timing.SPREAD_MILLIS, () -> {});
    }
  }
}

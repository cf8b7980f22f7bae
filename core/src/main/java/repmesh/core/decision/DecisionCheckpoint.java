package repmesh.core.decision;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Scales;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * Keeps the table on the disk as two values: a base with every row, and the rows that have changed
 * since. Replayed news may not make the same block again, if weights or seats have changed
 * meanwhile, so changes are saved at once for as long as that is cheap.
 */
public final class DecisionCheckpoint {
  private static final String BASE = "decisions";
  private static final String CHANGES = "decisions-changed";

  /** Ends the name of the value beside each of those, with the {@link SeenSupport} of its rows. */
  private static final String SUPPORT = "-support";

  private static final int BYTES_PER_MILLI = 20;
  private static final long LONGEST_GAP_MILLIS = 5_000;

  /** One value. Of two, the one with the higher number was saved later. */
  private record Saved(long number, Contents contents) {}

  /**
   * What was saved.
   *
   * @param seats the numbers of the keys that counted then; none if an older version saved it
   * @param setBacks see {@link SetBackTimes#heeded}
   */
  record Contents(
      Collection<Quorums> rows,
      long savedMillis,
      BitSet seats,
      BitSet setBacks,
      SaltedMap<Prefix, SeenSupport> support) {}

  private final Disk disk;
  private final DecisionTable table;
  private final Scales scales;
  private final BitSet setBacks;
  private final Salt salt;
  private long number;
  private long savedSerial;
  private long savedSeats;
  private int savedSetBacks;

  /** The serial of the newest base that is known to be on the disk. */
  private long baseSerial;

  /** A new base is written once as much has been written of changes as the last one took. */
  private long bytesUntilNextBase;

  private long dueMillis;

  DecisionCheckpoint(Disk disk, DecisionTable table, Scales scales, BitSet setBacks, Salt salt) {
    this.setBacks = setBacks;
    this.scales = scales;
    this.disk = disk;
    this.table = table;
    this.salt = salt;
  }

  /** The rows as they were last saved. */
  Contents load() {
    Saved base = load(BASE);
    Saved changes = load(CHANGES);
    number = Math.max(base.number, changes.number);
    var rows = new SaltedMap<Prefix, Quorums>(salt);
    var support = new SaltedMap<Prefix, SeenSupport>(salt);
    for (Saved saved : changes.number > base.number ? List.of(base, changes) : List.of(base)) {
      for (Quorums row : saved.contents.rows) {
        rows.put(row.prefix(), row);
        support.put(
            row.prefix(), saved.contents.support.getOrDefault(row.prefix(), SeenSupport.NONE));
      }
    }
    Contents last = (changes.number > base.number ? changes : base).contents;
    return new Contents(rows.values(), last.savedMillis, last.seats, last.setBacks, support);
  }

  public void saveIfDue(long uptimeMillis, long nowMillis) {
    if (uptimeMillis >= dueMillis) {
      dueMillis = uptimeMillis + Math.min(LONGEST_GAP_MILLIS, save(nowMillis) / BYTES_PER_MILLI);
    }
  }

  /** Returns how many bytes it took. */
  public int save(long nowMillis) {
    long serial = table.serial();
    if (disk.failure() != null) {
      // What was written just before the failure may be lost.
      savedSerial = Math.min(savedSerial, baseSerial);
      return 0;
    }
    // Rows that were last saved under other seats would all be inherited after a restart.
    boolean isUnderTheSame =
        savedSeats == scales.seats().digest() && savedSetBacks == setBacks.cardinality();
    if (serial == savedSerial && (serial == 0 || isUnderTheSame)) {
      return 0;
    }
    savedSerial = serial;
    savedSeats = scales.seats().digest();
    savedSetBacks = setBacks.cardinality();
    boolean isBase = bytesUntilNextBase <= 0;
    List<Quorums> rows =
        table.changedAfter(isBase ? 0 : baseSerial, null, Integer.MAX_VALUE).rows();
    var out = new ByteWriter();
    out.number(++number);
    out.bytes(Quorums.encode(rows, nowMillis));
    out.number(nowMillis);
    out.bytes(scales.seats().numbers().toByteArray());
    if (!setBacks.isEmpty()) {
      out.bytes(setBacks.toByteArray());
    }
    var support = new ByteWriter();
    support.number(number);
    support.number(nowMillis);
    rows.forEach(row -> table.supportOf(row.prefix()).write(support));
    disk.save((isBase ? BASE : CHANGES) + SUPPORT, support.toBytes());
    disk.save(isBase ? BASE : CHANGES, out.toBytes());
    disk.syncSoon(() -> baseSerial = isBase ? Math.max(baseSerial, serial) : baseSerial);
    bytesUntilNextBase = isBase ? out.size() : bytesUntilNextBase - out.size();
    return out.size();
  }

  private Saved load(String name) {
    byte[] bytes = disk.load(name);
    if (bytes == null) {
      return new Saved(0, withRowsAlone(List.of()));
    }
    Saved saved = ByteReader.decode(bytes, in -> new Saved(in.number(), read(in)));
    byte[] support = disk.load(name + SUPPORT);
    if (support != null) {
      var in = new ByteReader(support);
      // A power loss can keep one of the two and not the other.
      if (in.number() == saved.number && in.number() == saved.contents.savedMillis) {
        Contents contents = saved.contents;
        contents.rows.forEach(row -> contents.support.put(row.prefix(), SeenSupport.read(in)));
      }
    }
    return saved;
  }

  private Contents read(ByteReader in) {
    List<Quorums> rows = Quorums.decode(in.bytes(), Integer.MAX_VALUE);
    return in.remaining() == 0
        ? withRowsAlone(rows)
        : new Contents(
            rows,
            in.number(),
            BitSet.valueOf(in.bytes()),
            in.remaining() == 0 ? new BitSet() : BitSet.valueOf(in.bytes()),
            new SaltedMap<>(salt));
  }

  private Contents withRowsAlone(List<Quorums> rows) {
    return new Contents(rows, 0, new BitSet(), new BitSet(), new SaltedMap<>(salt));
  }
}

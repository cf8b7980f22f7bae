package repmesh.core.replication.read;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Supplier;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.log.LogRetention;
import repmesh.core.log.PageHeader;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;

/**
 * Keeps two times. Reads and repair no longer seek what is before the first, which never goes back.
 * The disk deletes only what is before the second, which rests on nobody's word, and goes back as
 * soon as a roster or an outcome wants more kept.
 */
final class Expiry {
  private static final String FILE = "expired-before";

  /** The time moves in steps, since each costs every log a sync. */
  private static final int STEPS_PER_RETENTION = 32;

  private static final long SHORTEST_STEP_MILLIS = 10_000;
  private static final long LONGEST_STEP_MILLIS = 6 * 3_600_000;

  private final Disk disk;

  /** Or a wiped node would take expired pages from a liar until it is fresh. */
  private final Disk besideKey;

  private final Membership membership;
  private final Finality finality;

  /**
   * By the last reviews. All must agree, which leaves time for the news of a roster or an outcome,
   * and for every reader to know of the expiry before a holder deletes.
   */
  private final long[] dueMillis = new long[4];

  private int nextReview;
  private long beforeMillis;

  Expiry(Machine machine, Membership membership, Finality finality) {
    this.disk = machine.disk();
    this.besideKey = machine.keyFolder().history();
    this.membership = membership;
    this.finality = finality;
    byte[] saved = besideKey.load(FILE);
    beforeMillis = saved == null ? 0 : new ByteReader(saved).number();
  }

  long beforeMillis() {
    return beforeMillis;
  }

  /** Stamps rise along a log, so one header of its final line speaks for all pages before it. */
  boolean coversAllBefore(PageHeader proved) {
    return proved.previousStampMillis() < beforeMillis
        && proved.number() <= finality.finalHead(proved.reporter()).number();
  }

  /** This node, or another honest one, has let all before that time expire. */
  void reached(long millis) {
    if (millis > beforeMillis) {
      beforeMillis = millis;
      besideKey.save(FILE, ByteWriter.encode(out -> out.number(millis)));
    }
  }

  /** {@code lastPages} gives the last page of each log that may go. */
  void review(long certifiedMillis, long neededFromMillis, Supplier<Map<Integer, Long>> lastPages) {
    long keptMillis =
        Math.max(
            LogRetention.millis(membership.inForce()),
            LogRetention.millis(membership.directory().roster()));
    long stepMillis =
        Math.clamp(keptMillis / STEPS_PER_RETENTION, SHORTEST_STEP_MILLIS, LONGEST_STEP_MILLIS);
    long due = Math.max(0, Math.min(Math.max(0, certifiedMillis) - keptMillis, neededFromMillis));
    dueMillis[nextReview] = due - due % stepMillis;
    reached(dueMillis[nextReview]);
    nextReview = (nextReview + 1) % dueMillis.length;
    long agreedMillis = Arrays.stream(dueMillis).min().orElseThrow();
    disk.expire(agreedMillis, agreedMillis == 0 ? Map.of() : lastPages.get());
  }
}

package repmesh.core.replication.read;

import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.function.Supplier;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;
import repmesh.core.host.Machine;
import repmesh.core.host.Timing;
import repmesh.core.log.LogRetention;
import repmesh.core.log.PageHeader;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.RefusedException;
import repmesh.core.time.MeshClock;

/**
 * Keeps three times, the latest first. {@link #latestMillis} goes by the date, and only marks
 * answers and refuses outcomes. {@link #beforeMillis} is what an honest node has counted, and
 * explains why nobody has a page. The disk deletes by the third, which rests on nobody's word or
 * clock, and alone goes back if a roster or an outcome wants more kept.
 */
final class Expiry {
  private static final String FILE = "expired-before";

  /** The time moves in steps, since each costs every log a sync. */
  private static final int STEPS_PER_RETENTION = 32;

  private static final long SHORTEST_STEP_MILLIS = 10_000;
  private static final long LONGEST_STEP_MILLIS = 6 * 3_600_000;

  /** No node deletes by a roster that it has had for less. */
  private static final long NOTICE_MILLIS = 3 * Timing.PROMISE_MILLIS;

  private final Disk disk;

  /** Or a wiped node would take expired pages from a liar until it is fresh. */
  private final Disk besideKey;

  private final Membership membership;
  private final MeshClock clock;
  private final Finality finality;
  private final Every reviews = new Every(Timing.PROMISE_MILLIS);
  private final CountedTime counted = new CountedTime();

  /**
   * By the last reviews. All must agree, which leaves time for the news of a roster or an outcome,
   * and for every reader to know of the expiry before a holder deletes.
   */
  private final long[] dueMillis = new long[(int) (NOTICE_MILLIS / Timing.PROMISE_MILLIS) + 2];

  private int nextReview;
  private long beforeMillis;
  private long latestMillis;
  private long neededFromMillis = Long.MAX_VALUE;
  private boolean wasFresh;

  /** The roster's at the last fresh review, or 0 if one was missed. */
  private long followedVersion = 1;

  Expiry(Machine machine, Membership membership, MeshClock clock, Finality finality) {
    this.disk = machine.disk();
    this.besideKey = machine.keyFolder().history();
    this.membership = membership;
    this.clock = clock;
    this.finality = finality;
    byte[] saved = besideKey.load(FILE);
    var in = new ByteReader(saved == null ? new byte[1] : saved);
    beforeMillis = in.number();
    if (in.remaining() > 0) {
      latestMillis = in.number();
      followedVersion = in.number();
      counted.read(in);
    } else if (beforeMillis > 0 && keptMillis() != LogRetention.FOR_GOOD) {
      // An earlier release had aged all up to then, and deletion goes on from there.
      counted.assume(beforeMillis, keptMillis());
    }
  }

  long beforeMillis() {
    return beforeMillis;
  }

  /** A seat that has run for longer than this one may have deleted all before it. */
  long latestMillis() {
    return Math.max(latestMillis, beforeMillis);
  }

  /** Before when a record may be deleted that goes with the logs, or else at that age. */
  long deletableBeforeMillis(long longestAgeMillis) {
    return Math.max(agreedMillis(), wasFresh ? counted.agedBy(longestAgeMillis) : 0);
  }

  /**
   * Later pages are sought and repaired even if they have expired, since some disk may have them.
   */
  long wantedFromMillis() {
    return Math.clamp(
        Math.min(clock.nowMillis() - keptMillis(), neededFromMillis), 0, beforeMillis);
  }

  /** Stamps rise along a log, so one header of its final line speaks for all pages before it. */
  boolean followsOnlyOlder(PageHeader proved, long millis) {
    return proved.previousStampMillis() < millis
        && proved.number() <= finality.finalHead(proved.reporter()).number();
  }

  /** Takes the times that seats have stated in a search in vain, as far as an honest one has. */
  void heard(Collection<Long> statedMillis) {
    statedMillis.stream()
        .sorted(Comparator.reverseOrder())
        .skip(Math.max(1, membership.inForce().liarsAtMost()))
        .findFirst()
        .filter(millis -> millis > beforeMillis)
        .ifPresent(this::save);
    if (hasMissedRoster() && statedMillis.size() >= Quorums.wide(membership.inForce())) {
      followedVersion = membership.directory().roster().version();
    }
  }

  /** Then it must hear from W seats what has expired. */
  boolean hasMissedRoster() {
    return followedVersion == 0;
  }

  /** Throws {@code RefusedException} if entries of that time may have expired at other nodes. */
  void requireKeptSince(long millis) {
    RefusedException.unless(
        millis >= latestMillis(),
        "verdicts from before %s have expired, so no outcome may begin earlier"
            .formatted(Instant.ofEpochMilli(latestMillis())));
    RefusedException.unless(
        wasFresh && !wasAway() && !hasMissedRoster(),
        "this node does not know yet which verdicts have expired; try again in 10 s, once it is fresh");
  }

  /** Only a fresh node knows the roster, and what its blocks and outcomes need. */
  void tick(boolean isFresh, long neededMillis, Supplier<Map<Integer, Long>> lastPages) {
    if (!reviews.isDue(clock.uptimeMillis()) && isFresh == wasFresh) {
      return;
    }
    wasFresh = isFresh;
    neededFromMillis = isFresh ? neededMillis : neededFromMillis;
    dueMillis[nextReview] = isFresh ? review() : 0;
    nextReview = (nextReview + 1) % dueMillis.length;
    disk.expire(agreedMillis(), agreedMillis() == 0 ? Map.of() : lastPages.get());
  }

  private long agreedMillis() {
    return Arrays.stream(dueMillis).min().orElseThrow();
  }

  private long review() {
    long version = membership.directory().roster().version();
    followedVersion = hasMissedRoster() || (version != followedVersion && wasAway()) ? 0 : version;
    counted.count(clock.nowMillis(), clock.uptimeMillis());
    latestMillis = Math.max(latestMillis, inSteps(clock.nowMillis() - keptMillis()));
    long due = inSteps(counted.agedBy(keptMillis()));
    save(Math.max(beforeMillis, due));
    return due;
  }

  private long inSteps(long agedMillis) {
    long stepMillis =
        Math.clamp(keptMillis() / STEPS_PER_RETENTION, SHORTEST_STEP_MILLIS, LONGEST_STEP_MILLIS);
    return Math.max(0, Math.min(agedMillis, neededFromMillis)) / stepMillis * stepMillis;
  }

  private boolean wasAway() {
    return clock.nowMillis() - counted.lastMillis() >= NOTICE_MILLIS;
  }

  private long keptMillis() {
    return Math.max(
        LogRetention.millis(membership.inForce()),
        LogRetention.millis(membership.directory().roster()));
  }

  private void save(long nextBeforeMillis) {
    beforeMillis = nextBeforeMillis;
    var out = new ByteWriter();
    out.number(beforeMillis);
    out.number(latestMillis);
    out.number(followedVersion);
    counted.write(out);
    besideKey.save(FILE, out.toBytes());
  }
}

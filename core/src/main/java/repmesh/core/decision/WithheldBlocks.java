package repmesh.core.decision;

import static repmesh.core.host.Timing.NEVER;

import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.certification.Certification;
import repmesh.core.decision.PooledBlocks.Shown;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.sync.FreshnessStatus;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.time.MeshClock;

/**
 * Blocks that do not begin yet, since the node may lack their lift or the weights. After a heal, a
 * pause or an overload it reads the past first, and the mesh may have lifted them since.
 *
 * <p>An old block waits 2 s for a sign of newer claims, and then while those are on their way. A
 * certified one waits 10 s at most, or a node that stays late would block nothing.
 *
 * <p>A block that uncertified clears have outdone waits for their lift, at a fresh node too. The
 * heal that completes its quorum also brings the logs for which they wait.
 */
final class WithheldBlocks {
  /** For the missing logs to spread, and then the lift. Longer, and nodes would differ. */
  private static final long LIFT_MILLIS = 2 * Timing.SPREAD_MILLIS;

  /**
   * @param sinceMillis NEVER if it waits only for the weights
   */
  private record Wait(long sinceMillis, boolean isLocal) {}

  private final Certification certification;
  private final MeshClock clock;
  private final long startedUptimeMillis;
  private final Map<Prefix, Wait> waits;

  /** Until when each waits for its lift. */
  private final Map<Prefix, Long> outdone;

  WithheldBlocks(Certification certification, MeshClock clock, Salt salt) {
    this.certification = certification;
    this.clock = clock;
    startedUptimeMillis = clock.uptimeMillis();
    waits = new SaltedMap<>(salt);
    outdone = new SaltedMap<>(salt);
  }

  /** The node must not turn fresh before it has reviewed those. */
  boolean hasOldNews() {
    return !waits.isEmpty();
  }

  /** Takes the block that would begin now, if any, and tells whether it must wait. */
  boolean review(Prefix prefix, @Nullable Shown next, long nowMillis) {
    Wait earlier = waits.isEmpty() ? null : waits.remove(prefix);
    if (!outdone.isEmpty()) {
      outdone.remove(prefix);
    }
    if (next == null) {
      return false;
    }
    long sinceMillis = NEVER;
    if (isOldNews(next, nowMillis)) {
      long foundMillis = next.isLocal() ? next.sinceMillis() : nowMillis;
      sinceMillis =
          earlier == null || earlier.sinceMillis == NEVER ? foundMillis : earlier.sinceMillis;
    }
    if (sinceMillis > overUntilMillis(next.isLocal(), nowMillis)) {
      waits.put(prefix, new Wait(sinceMillis, next.isLocal()));
    } else if (isOutdone(next, nowMillis)) {
      outdone.put(prefix, next.sinceMillis() + LIFT_MILLIS);
    } else {
      return false;
    }
    return true;
  }

  void forEachDue(long nowMillis, Consumer<Prefix> visitor) {
    long localMillis = overUntilMillis(true, nowMillis);
    long certifiedMillis = overUntilMillis(false, nowMillis);
    waits.forEach((prefix, wait) -> {
      if (wait.sinceMillis <= (wait.isLocal ? localMillis : certifiedMillis)) {
        visitor.accept(prefix);
      }
    });
    outdone.forEach((prefix, untilMillis) -> {
      if (untilMillis <= nowMillis) {
        visitor.accept(prefix);
      }
    });
  }

  private boolean isOutdone(Shown next, long nowMillis) {
    return next.quorumMillis() < certification.lifts().waitingMillis(next.prefix())
        && nowMillis < next.sinceMillis() + LIFT_MILLIS
        && isOfThisRun(next, nowMillis);
  }

  private boolean isOldNews(Shown next, long nowMillis) {
    return next.quorumMillis() < nowMillis - Timing.PROMISE_MILLIS && isOfThisRun(next, nowMillis);
  }

  /** A block from before the start may be on the disk, and in the firewalls already. */
  private boolean isOfThisRun(Shown next, long nowMillis) {
    return next.sinceMillis() > nowMillis - (clock.uptimeMillis() - startedUptimeMillis)
        && !certification.attacks().isFromDisk(next.prefix());
  }

  /** The waits that began by this time are over. */
  private long overUntilMillis(boolean isLocal, long nowMillis) {
    FreshnessStatus freshness = certification.freshness();
    if (isLocal && certification.lacksWeights()) {
      return Long.MIN_VALUE;
    } else if (freshness.holdsBlocksSince(certification.newestTurnMillis(), clock)
        || freshness.hasWhatMostHave(clock)) {
      return Long.MAX_VALUE;
    } else if (!certification.isCatchingUp()) {
      return nowMillis - Timing.SPREAD_MILLIS;
    }
    return isLocal ? NEVER : nowMillis - Timing.PROMISE_MILLIS;
  }
}

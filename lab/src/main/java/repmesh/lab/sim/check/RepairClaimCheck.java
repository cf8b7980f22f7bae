package repmesh.lab.sim.check;

import static repmesh.lab.sim.check.Invariant.REPAIRED_MEANS_ON_THE_DISK;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import repmesh.core.replication.read.RepairStatus;
import repmesh.core.roster.Directory;
import repmesh.lab.sim.check.CustodyCheck.AcknowledgedPage;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/**
 * A node that says it is repaired has, of each log that it keeps by the roster that it knows, all
 * that was acknowledged before it started, or else warns of that log. A page that it may lack at
 * first is looked at again until it has it.
 */
final class RepairClaimCheck {
  /** For a node to learn of a page that has come into reach. Silent logs are audited every 20 s. */
  private static final int NOTICE_MILLIS = 30_000;

  /**
   * What a node lacked when it first said that it was repaired, after one start and by one roster.
   *
   * @param hiddenMillis when each of those pages was last one that it could not know of
   */
  private record Claim(
      List<Long> occasion,
      List<AcknowledgedPage> missing,
      Map<AcknowledgedPage, Long> hiddenMillis) {}

  private final World world;
  private final CustodyCheck custody;
  private final Reach reach;
  private final Map<SimulatedMachine, Claim> claims = new HashMap<>();

  RepairClaimCheck(World world, CustodyCheck custody, Reach reach) {
    this.world = world;
    this.custody = custody;
    this.reach = reach;
  }

  void check(SimulatedMachine holder) {
    Directory directory = holder.core().directory();
    var occasion =
        List.of(
            holder.startedMillis(),
            directory.roster().version(),
            (long) directory.roster().seatCount());
    Claim claim = claims.get(holder);
    if (claim != null && claim.occasion.equals(occasion)) {
      checkMissing(holder, claim);
    } else if (holder.core().status().repair().repaired()) {
      List<AcknowledgedPage> owed =
          custody.acknowledgedBefore(holder.startedMillis(), author -> keepsLogOf(holder, author));
      claim = new Claim(occasion, new ArrayList<>(owed), new HashMap<>());
      claims.put(holder, claim);
      checkMissing(holder, claim);
    }
  }

  private void checkMissing(SimulatedMachine holder, Claim claim) {
    claim.missing.removeIf(page -> custody.keeps(holder, page));
    if (claim.missing.isEmpty()) {
      return;
    }
    RepairStatus status = holder.core().status().repair();
    for (AcknowledgedPage page : claim.missing) {
      boolean wasHidden = claim.hiddenMillis.containsKey(page);
      if ((!page.author().equals(holder) && isHidden(page, holder))
          || (wasHidden && reach.connectedMillis(holder) == 0)) {
        claim.hiddenMillis.put(page, world.nowMillis());
      } else if (status.repaired()
          && !status.shortOfCopies().contains(page.author().number())
          && (!wasHidden
              || claim.hiddenMillis.getOrDefault(page, 0L) < world.nowMillis() - NOTICE_MILLIS)) {
        throw REPAIRED_MEANS_ON_THE_DISK.broken(
            "%s says repaired without page %d of %s"
                .formatted(holder, page.number(), page.author()));
      }
    }
  }

  private static boolean keepsLogOf(SimulatedMachine holder, SimulatedMachine author) {
    Directory directory = holder.core().directory();
    return directory.find(author.number()) != null
        && (author.equals(holder)
            || directory.holders().includes(holder.number(), author.number()));
  }

  /**
   * Nobody can know of a page while all honest nodes that have had it for a while are out of reach.
   */
  private boolean isHidden(AcknowledgedPage page, SimulatedMachine from) {
    List<SimulatedMachine> keepers =
        world.listedSeats().stream()
            .filter(it -> it.isHonest() && custody.keeps(it, page))
            .toList();
    long sinceMillis =
        Math.max(from.startedMillis(), world.nowMillis() - BlockCheck.PROMISED_MILLIS);
    return !keepers.isEmpty()
        && keepers.stream()
            .filter(it -> custody.storedMillis(page, it) < sinceMillis)
            .noneMatch(it -> reach.hasBeenInReach(from, it));
  }
}

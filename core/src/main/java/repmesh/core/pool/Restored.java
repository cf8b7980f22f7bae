package repmesh.core.pool;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import repmesh.core.evidence.Cabinet;
import repmesh.core.evidence.Dossier;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Tally;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Snapshot.Row;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Roster;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;
import repmesh.core.trust.Weights;

/**
 * The recent quorums from this node's own disk, which it doubts until it has caught up. A power
 * loss everywhere can take a liar's deciding vote with it, and leave the one node that had counted
 * it with a block that no other can follow.
 *
 * <p>Peers that lack a quorum prove nothing, since they may have lost their disks. Nor does a tally
 * on today's weights. So a quorum is given up only if the votes themselves are gone.
 */
final class Restored {
  private final Rules rules;
  private final Docket docket;
  private final Cabinet cabinet;
  private final Scales scales;
  private final Tally tally;
  private final RosterChange rosterChange;

  /** For each of them, as much as peers have borne out. */
  private final Map<Prefix, Row> borneOut;

  private boolean hasAsked;

  Restored(
      Rules rules,
      Salt salt,
      Docket docket,
      Cabinet cabinet,
      Scales scales,
      Tally tally,
      RosterChange rosterChange) {
    this.rules = rules;
    this.borneOut = new SaltedMap<>(salt);
    this.cabinet = cabinet;
    this.scales = scales;
    this.tally = tally;
    this.rosterChange = rosterChange;
    this.docket = docket;
  }

  void doubt(Row row, long nowMillis) {
    if (Math.max(row.attackMillis(), row.clearMillis()) >= nowMillis - rules.memoryMillis()) {
      borneOut.put(row.prefix(), new Row(row.prefix(), NEVER, NEVER, NEVER));
    }
  }

  /** This node's own word counts as one, as it does for the peers who catch up from it. */
  void compare(List<byte[]> snapshots, int liarsAtMost) {
    if (liarsAtMost > 0 && !borneOut.isEmpty()) {
      hasAsked = true;
      Snapshot.merge(
          snapshots, liarsAtMost - 1, it -> borneOut.replace(it.row().prefix(), it.row()));
    }
  }

  /** Gives up what neither peers nor the news bear out. Older news is no longer all here. */
  void resolve(long nowMillis) {
    long findableMillis = nowMillis - rules.lifeMillis();
    for (Row row : hasAsked ? borneOut.values() : List.<Row>of()) {
      Case open = docket.open(row.prefix());
      Row own = Row.of(open);
      for (Stance stance : Stance.values()) {
        long borneMillis = row.quorumMillis(stance);
        // Spares the reading of evidence where only the end of a fresh hold is at stake.
        boolean changesLittle =
            borneMillis > findableMillis && own.quorumMillis(stance.rival()) == NEVER;
        if (own.quorumMillis(stance) > Math.max(findableMillis, borneMillis)
            && (changesLittle || !hasItsVotes(open, stance, nowMillis))) {
          open.lower(stance, borneMillis);
        }
      }
      docket.hasten(open, 0);
    }
    borneOut.clear();
  }

  /**
   * One that is a quorum only of an earlier roster may have been found in the instant of the
   * change.
   */
  private boolean hasItsVotes(Case open, Stance stance, long nowMillis) {
    if (reachesTheFloor(open, stance, scales.seats()::has, nowMillis)) {
      return true;
    }
    Roster roster = scales.seats().roster();
    boolean hadThem =
        roster.at(open.quorumMillis(stance)).seatCount() < roster.seatCount()
            || reachesTheFloor(open, stance, _ -> true, nowMillis);
    if (hadThem) {
      rosterChange.doubt(open, nowMillis);
    }
    return hadThem;
  }

  private boolean reachesTheFloor(Case open, Stance stance, IntPredicate counts, long nowMillis) {
    int[] weights = new int[scales.seats().limit()];
    Arrays.setAll(weights, seat -> counts.test(seat) ? Weights.FULL : 0);
    cabinet.trim(nowMillis);
    Dossier dossier = cabinet.read(open.prefix, nowMillis);
    return tally.since(dossier, stance, new Scale(weights, 0), open.quorumMillis(stance), nowMillis)
        >= scales.seats().floor();
  }
}

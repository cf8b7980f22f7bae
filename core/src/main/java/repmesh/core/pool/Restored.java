package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Snapshot.Row;
import repmesh.core.quorum.Rules;

/**
 * The recent quorums from this node's own disk, which it doubts until it has caught up. A power
 * loss everywhere can take a liar's deciding vote with it, and leave the one node that had counted
 * it with a block that no other can follow.
 */
final class Restored {
  private final Rules rules;
  private final Docket docket;

  /** For each of them, as much as peers have borne out. */
  private final Map<Prefix, Row> borneOut = new LinkedHashMap<>();

  private boolean hasAsked;

  Restored(Rules rules, Docket docket) {
    this.rules = rules;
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

  /** Gives up what peers did not bear out, if a review can find it again from the news. */
  void resolve(long nowMillis) {
    long findableMillis = nowMillis - rules.lifeMillis();
    for (Row row : hasAsked ? borneOut.values() : List.<Row>of()) {
      Case open = docket.open(row.prefix());
      if (open.quorumMillis(ATTACK) > findableMillis) {
        open.lower(ATTACK, row.attackMillis());
      }
      if (open.quorumMillis(CLEAR) > findableMillis) {
        open.lower(CLEAR, row.clearMillis());
      }
      docket.hasten(open, 0);
    }
    borneOut.clear();
  }
}

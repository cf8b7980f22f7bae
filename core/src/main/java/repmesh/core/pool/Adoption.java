package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.List;

/** Enters the quorums of {@link Snapshot}s on the docket: this node's own, or its peers'. */
final class Adoption {
  private final Docket docket;
  private final States states;
  private final Restored restored;

  Adoption(Docket docket, States states, Restored restored) {
    this.docket = docket;
    this.states = states;
    this.restored = restored;
  }

  void restore(byte[] snapshot, long nowMillis) {
    Snapshot.merge(
        List.of(snapshot),
        0,
        row -> {
          take(row);
          restored.doubt(row, nowMillis);
        });
  }

  void adopt(List<byte[]> snapshots, int liarsAtMost) {
    Snapshot.merge(snapshots, liarsAtMost, this::take);
    restored.compare(snapshots, liarsAtMost);
  }

  private void take(Snapshot.Row row) {
    Case open = docket.open(row.prefix());
    // The node may have learned of the clears by other means a moment ago, and be waiting to lift.
    boolean isLiftedElsewhere = row.sinceMillis() == NEVER && open.isBlocked() && open.leads(CLEAR);
    if (isLiftedElsewhere
        || row.attackMillis() > open.quorumMillis(ATTACK)
        || row.clearMillis() > open.quorumMillis(CLEAR)) {
      open.raise(ATTACK, row.attackMillis());
      open.raise(CLEAR, row.clearMillis());
      // This quorum has led elsewhere for a while, so a lift need not wait.
      open.liftMillis = 0;
      docket.hasten(open, 0);
    }
    if (!states.isOpen() && row.sinceMillis() != NEVER && open.leads(ATTACK)) {
      open.sinceMillis =
          open.isBlocked() ? Math.min(open.sinceMillis, row.sinceMillis()) : row.sinceMillis();
    }
  }
}

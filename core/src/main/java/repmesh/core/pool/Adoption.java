package repmesh.core.pool;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.List;

/** The one way onto the docket for a quorum that is taken on trust, from the disk or from peers. */
final class Adoption {
  private final Docket docket;
  private final States states;
  private final Restored restored;

  Adoption(Docket docket, States states, Restored restored) {
    this.docket = docket;
    this.states = states;
    this.restored = restored;
  }

  /** Takes a part from this node's own disk. */
  void restore(byte[] snapshot, long nowMillis) {
    Snapshot.merge(
        List.of(snapshot),
        0,
        attested -> {
          take(attested);
          restored.doubt(attested.row(), nowMillis);
        });
  }

  /** Takes the quorums that more of the answers hold than can be lies. */
  void adopt(List<byte[]> answers, int liarsAtMost) {
    Snapshot.merge(answers, liarsAtMost, this::take);
  }

  private void take(Snapshot.Attested attested) {
    Snapshot.Row row = attested.row();
    Case open = docket.open(row.prefix());
    boolean isNews =
        row.attackMillis() > open.quorumMillis(ATTACK)
            || row.clearMillis() > open.quorumMillis(CLEAR);
    open.raise(ATTACK, row.attackMillis());
    open.raise(CLEAR, row.clearMillis());
    // To wait for a lift that an honest node has made would only keep the two apart.
    boolean followsLift = attested.isLifted() && open.awaitsLift();
    if (followsLift) {
      open.endWait();
    }
    if (isNews || followsLift || open.doubtedMillis != Case.NOT_DUE) {
      docket.hasten(open, 0);
    }
    if (!states.isOpen() && row.sinceMillis() != NEVER && open.leads(ATTACK)) {
      open.sinceMillis =
          open.isBlocked() ? Math.min(open.sinceMillis, row.sinceMillis()) : row.sinceMillis();
    }
  }
}

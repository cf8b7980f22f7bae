package repmesh.core;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import repmesh.core.replication.read.RepairStatus;
import repmesh.core.roster.Reporter;
import repmesh.core.status.Condition;
import repmesh.core.status.SyncStatus;

/**
 * A node at a glance.
 *
 * @param writable whether it can log entries: its own tail is settled, and its key may write
 * @param hearsWriteQuorum whether it has lately heard as many seats as an acknowledgement takes
 * @param logAheadMillis for how long it cannot write because its last stamp is in the future
 * @param clockErrorMillis how far its machine's clock is from the mesh's
 * @param forked the numbers of the reporters that are proven to have forked
 * @param counts named totals since the start, such as {@code pages_sealed}
 */
public record Status(
    Reporter self,
    Condition condition,
    SyncStatus sync,
    boolean writable,
    boolean hearsWriteQuorum,
    long meshMillis,
    long logAheadMillis,
    long clockErrorMillis,
    List<Integer> forked,
    @Nullable String diskFailure,
    RepairStatus repair,
    Map<String, Long> counts) {
  /** Whether a post would be acknowledged. Operators are shown this as writable. */
  public boolean takesPosts() {
    return writable && hearsWriteQuorum;
  }
}

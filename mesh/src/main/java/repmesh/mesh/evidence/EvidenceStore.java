package repmesh.mesh.evidence;

import static repmesh.mesh.host.Timing.NEVER;

import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;

/**
 * Every verdict since the horizon, by prefix. The order in which pages come makes no difference.
 */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class EvidenceStore {
  /** Is told of changes during {@link #step}, and may call any other method meanwhile. */
  public interface Listener {
    /**
     * The prefix has a quorum at the bar for finding, and it is newer than its alert asked for. The
     * alert is now off, until {@link #alertAfter} is called for this prefix and stance.
     */
    void quorum(Prefix prefix, Stance stance, long quorumMillis);

    /** The prefix has come to have, or no longer has, 1% of live support from three sites. */
    void watched(Prefix prefix, boolean isWatched);
  }

  /** Receives verdicts, in no order. A reporter may come more than once. */
  public interface Visitor {
    void verdict(int reporter, Stance stance, int confidence, long stampMillis);
  }

  public EvidenceStore(Rules rules, Weights weights, Salt salt) {}

  /** Files the verdicts of one page, whatever its reporter weighs. */
  public void file(int reporter, long stampMillis, List<Entry> entries) {}

  /** Alerts and {@link #support} go by these from now on. The tallying is left to {@link #step}. */
  public void weigh(Weights next) {}

  /**
   * Asks to be told once the prefix has a quorum that is newer than this, which may be at once. A
   * prefix that is new to the store, or whose verdicts had all expired, asks for any quorum.
   */
  public void alertAfter(Prefix prefix, Stance stance, long quorumMillis) {}

  /**
   * The latest time such that the verdicts stamped within one life from then reach the bar, or
   * NEVER. A reporter counts once, at its highest confidence.
   */
  public long quorumMillis(Prefix prefix, Stance stance, Weights weights, long bar) {
    return NEVER;
  }

  public Support support(Prefix prefix, long nowMillis) {
    return new Support(0, 0, 0);
  }

  public void forEachVerdict(Prefix prefix, Visitor visitor) {}

  /** Verdicts stamped before this count no longer. It never takes back an earlier call. */
  public void expire(long horizonMillis) {}

  /**
   * Does a few milliseconds of tallying. Returns false once no alert is owed for what was filed.
   */
  public boolean step(long nowMillis, Listener listener) {
    return false;
  }
}

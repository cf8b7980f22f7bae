package repmesh.mesh.decision;

import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.Block;
import repmesh.core.decision.BlockList;
import repmesh.core.decision.Decision;
import repmesh.core.decision.State;
import repmesh.core.log.Prefix;

/** What this node does about each prefix. */
public final class Decisions {
  public Decision decide(Prefix prefix) {
    return new Decision(prefix, State.NONE, 0, 0, 0);
  }

  /**
   * Whether a certificate bears out the pooled block of exactly this prefix, or of one that it is a
   * listed piece of.
   */
  public boolean isCertified(Prefix prefix) {
    return false;
  }

  /** The blocks among so many decisions, less what is allowed, for a walk in short steps. */
  public BlockList blocksAfter(@Nullable Prefix after, int decisions) {
    return new BlockList(List.of(), null);
  }

  /** All pooled blocks, with what this node's allowlist overrides. */
  public List<Block> blocksAllowedOrNot() {
    return List.of();
  }

  /** What only this node blocks. */
  public List<Block> localBlocks() {
    return List.of();
  }

  /** For ranking prefixes: it changes no state. */
  public double support(Prefix prefix) {
    return 0;
  }

  /** Visits every prefix that is in one of these states, other than NONE. */
  public void forEachIn(Set<State> wanted, BiConsumer<Prefix, State> visitor) {}

  /** Replaces this node's allowlist. */
  public void allow(List<Prefix> networks) {}
}

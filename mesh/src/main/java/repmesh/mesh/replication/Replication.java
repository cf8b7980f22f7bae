package repmesh.mesh.replication;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Entry;
import repmesh.mesh.gossip.Gossip;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Machine;
import repmesh.mesh.host.Peers;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.Head;
import repmesh.mesh.log.PageStore;
import repmesh.mesh.log.Sections;
import repmesh.mesh.membership.Membership;
import repmesh.mesh.replication.finality.Finality;
import repmesh.mesh.time.MeshClock;

/** Writes this node's log, and stores the pages that other authors send it. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class Replication {
  /**
   * @param sections what the heartbeat that goes with a page is to say
   */
  public Replication(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      PageStore pages,
      Gossip gossip,
      Finality finality,
      Diagnostics diagnostics,
      Supplier<Sections> sections,
      BooleanSupplier isFresh) {}

  /** Logs the entries, whole or not at all. Answers once, within 5 s. */
  public void post(List<Entry> entries, @Nullable String idempotencyKey, Consumer<Outcome> done) {}

  /** What a heartbeat may name: the last page that is synced in the tail. */
  public Head head() {
    return Head.NONE;
  }

  /** Why this node cannot write now, and for whom it waits, in words for an operator. Or null. */
  public @Nullable String obstacle() {
    return null;
  }

  public void linkUp(int peer) {}

  public void tick() {}

  /** Makes a page if one is due, and returns the uptime at which to call again at the latest. */
  public long poll() {
    return Long.MAX_VALUE;
  }
}

package repmesh.mesh.gossip;

import static repmesh.mesh.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Entry;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Peers;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.PageHeader;
import repmesh.mesh.log.PageStore;
import repmesh.mesh.log.Sections;
import repmesh.mesh.membership.Membership;
import repmesh.mesh.time.MeshClock;

/** Relay through the cells' witnesses, and anti-entropy for whatever that misses. */
@SuppressWarnings("UnusedVariable") // Outline only.
public final class Gossip {
  /** Hears what has been checked, this node's own too. Nothing is stamped over 2 s ahead. */
  public interface Listener {
    /**
     * Once for each page since the horizon, within its allowance. The logs' new pages come in
     * order, but a refill brings older ones later, and a forker's rivals come too.
     */
    void page(Page page, List<Entry> entries);

    /**
     * A heartbeat that is newer than any before from its reporter, after the page that it came
     * with.
     */
    void heartbeat(Heartbeat heartbeat);
  }

  /**
   * @param horizonMillis pages stamped before this are not wanted. It is too low until the node has
   *     caught up
   * @param hasWeight whether a key still weighs anything. One that has forked or is retired is
   *     followed only so long
   */
  public Gossip(
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      PageStore pages,
      RandomGenerator random,
      Diagnostics diagnostics,
      Rules rules,
      LongSupplier horizonMillis,
      IntPredicate hasWeight,
      Listener listener) {}

  /** Whom this node's own pages and heartbeats go to now: one live seat in each cell. */
  public IntList witnesses() {
    return IntList.of();
  }

  /**
   * To whom to pass on a new signed message of {@code author} that came from {@code peer}: the
   * witnesses if it is this node's own, the cell if it came from its author, and else nobody.
   */
  public IntList nextHops(int author, int peer) {
    return IntList.of();
  }

  /** Hears and spreads a heartbeat of this node's own that goes with no page. */
  public void publish(Heartbeat heartbeat) {}

  /**
   * Hears a page that came straight from its author, who may be this node. The caller has checked
   * its signature. With the sections of its heartbeat, it is relayed to this node's cell too.
   */
  public void fromAuthor(Page page, @Nullable Sections sections) {}

  /** Gives every node the recent pages in which proven forkers accused the prefix to this node. */
  public void spreadRivals(Predicate<Prefix> accused) {}

  public @Nullable Heartbeat newest(int reporter) {
    return null;
  }

  /**
   * The stamp of the reporter's newest heartbeat up to whose head this node has heard every page
   * since the horizon that the reporter can still serve, or NEVER.
   */
  public long heardUntilMillis(int reporter) {
    return NEVER;
  }

  /** The same, for every page stamped {@code sinceMillis} or later, whoever can serve it. */
  public long completeUntilMillis(int reporter, long sinceMillis) {
    return NEVER;
  }

  /** This node has heard all the pages that the peers in its reach had at this time, or NEVER. */
  public long sweptMillis() {
    return NEVER;
  }

  /** The header of the last page of a log that this node has heard. */
  public PageHeader last(int reporter) {
    return PageHeader.origin(reporter);
  }

  public void linkUp(int peer) {}

  public void linkDown(int peer) {}

  public void tick() {}

  /** Sends what has gathered, and returns the uptime at which to call again at the latest. */
  public long poll() {
    return Long.MAX_VALUE;
  }
}

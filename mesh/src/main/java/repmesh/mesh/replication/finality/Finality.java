package repmesh.mesh.replication.finality;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Clock;
import repmesh.mesh.gossip.Gossip;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Machine;
import repmesh.mesh.host.Peers;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.Head;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.PageHeader;
import repmesh.mesh.log.PageStore;
import repmesh.mesh.membership.Membership;
import repmesh.mesh.time.MeshClock;

/** This node's marks, and the final heads. */
public final class Finality {
  private final Clock clock;
  private final Diagnostics diagnostics;
  private final Marks marks;
  private final Checkpoints checkpoints;
  private final Int2LongMap endorsedMillis = new Int2LongOpenHashMap();

  public Finality(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      PageStore pages,
      Gossip gossip,
      Diagnostics diagnostics) {
    this.clock = machine.clock();
    this.diagnostics = diagnostics;
    marks =
        new Marks(machine.keyFolder().marks(), machine.clock(), pages, membership, peers.self());
    checkpoints =
        new Checkpoints(
            peers, signatures, membership, clock, gossip, machine.random(), marks, this::endorsed);
  }

  /** The end of the line of that log which this node saw first. */
  public Head mark(int reporter) {
    return marks.line(reporter).mark();
  }

  /** The mark cannot move on without its header, which {@link #heard(Page)} takes. */
  public @Nullable PageHeader markHeader(int reporter) {
    return marks.line(reporter).markHeader();
  }

  public Head finalHead(int reporter) {
    return marks.line(reporter).finalHead();
  }

  /** The page with that number on this node's line, or null if it cannot tell. */
  public @Nullable Head onLine(int reporter, long number) {
    return marks.line(reporter).at(number);
  }

  /** Whether the page is known to be off this node's line. Such a page gets no receipt. */
  public boolean isRival(Page page) {
    Line line = marks.line(page.reporter());
    if (page.number() == line.mark().number() + 1) {
      PageHeader last = line.markHeader();
      return !page.header().previous().equals(line.mark().hash())
          || (last != null && !page.header().continues(last, line.mark().hash()));
    }
    Head own = line.at(page.number());
    return own != null && !own.equals(page.head());
  }

  /** The logs whose authors have signed a page beyond the mark. */
  public List<Integer> behind() {
    return marks.logsWhere(Line::isBehind);
  }

  /** Whether a checkpoint has shown, since that uptime, that the mark is as far as the mesh's. */
  public boolean isCurrent(int reporter, long sinceMillis) {
    return endorsedMillis.getOrDefault(reporter, Long.MIN_VALUE) >= sinceMillis;
  }

  /** Whether a roster may count on this seat: a new key first takes its marks from the mesh. */
  public boolean isReady() {
    return marks.hasLearntThePast();
  }

  /** At a start, takes the mark that was synced with this node's last receipt. */
  public void resume(int reporter, Head mark) {
    marks.resume(reporter, mark);
  }

  /** Any page whose signature was checked, in any order, and perhaps again. */
  public void heard(Page page) {
    marks.heard(page);
  }

  public void heard(Heartbeat heartbeat) {
    marks.line(heartbeat.reporter()).heardOf(heartbeat.head().number());
    checkpoints.heard(heartbeat);
  }

  public byte[] section() {
    return checkpoints.section();
  }

  public void tick() {
    checkpoints.tick();
    marks.tick();
  }

  private void endorsed(int log, Head head, boolean isFinal) {
    marks.learn(log, head);
    if (isFinal) {
      Head known = finalHead(log);
      if (known.number() == head.number() && !known.equals(head)) {
        diagnostics.count("final_heads_in_conflict");
      }
      marks.makeFinal(log, head);
    }
    marks.line(log).heardOf(head.number());
    if (mark(log).number() >= head.number()) {
      endorsedMillis.put(log, clock.uptimeMillis());
    }
  }
}

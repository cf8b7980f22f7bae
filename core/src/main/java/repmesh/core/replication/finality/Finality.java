package repmesh.core.replication.finality;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Clock;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.time.MeshClock;

/** This node's marks, and the final heads. */
public final class Finality {
  private final Clock clock;
  private final Diagnostics diagnostics;
  private final Membership membership;
  private final Marks marks;
  private final Isolation isolation;
  private final Checkpoints checkpoints;
  private final Int2ObjectMap<Extent> endorsed = new Int2ObjectOpenHashMap<>();
  private final Map<Integer, Long> unproved = new TreeMap<>();

  private long term;

  /** At that uptime the mesh showed that a log went as far as that page. */
  public record Extent(long page, long uptimeMillis) {
    public static final Extent UNKNOWN = new Extent(0, Long.MIN_VALUE);
  }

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
    this.membership = membership;
    isolation = new Isolation(peers, membership, gossip);
    marks =
        new Marks(
            machine.keyFolder(), machine.disk(), machine.clock(), pages, membership, peers.self());
    checkpoints =
        new Checkpoints(
            peers,
            signatures,
            membership,
            clock,
            gossip,
            machine.random(),
            marks,
            isolation,
            new Results());
  }

  /** Whether the node is the log's author or one of its witnesses. */
  public static boolean holdsWhole(Directory directory, int node, int log) {
    Cells cells = directory.cells();
    return log == node || cells.witness(cells.cellOf(directory.get(node)), log) == node;
  }

  /** The end of the line of that log which this node saw first. */
  public Head mark(int reporter) {
    return marks.line(reporter).mark();
  }

  /** Whether this node may lack pages that the others have stored. Its receipts then wait. */
  public boolean isCutOff() {
    return isolation.isCutOff();
  }

  /** Whether it may also have missed a roster that has since lowered its allowance. */
  public boolean isLongCutOff(long nowMillis) {
    return isolation.isLongCutOff(nowMillis);
  }

  /**
   * Comes before a receipt is synced. False if the key has forked, or the page gets none in this
   * term.
   */
  public boolean pledgeReceipt(int reporter, Head page) {
    if (membership.hasForked(reporter) || !marks.mayPledge(reporter) || isOffLine(reporter, page)) {
      return false;
    }
    marks.pledge(reporter, page);
    return true;
  }

  /** The mark as another node may be told it. No fork takes it back from there. */
  public Head pledgeMark(int reporter) {
    if (!isCutOff()) {
      marks.pledge(reporter, Head.NONE);
    }
    // A page that comes after its key's last closing is not in the log.
    Head end = unsettledRow(reporter) == null ? limit(reporter) : null;
    Head pledged = pledged(reporter);
    return end != null && end.number() < pledged.number() ? end : pledged;
  }

  /** The last page of the line for which this node has given its word. */
  public Head pledged(int reporter) {
    return marks.line(reporter).pledged();
  }

  /** If not, the log may go on under a later term, or has gone on under an earlier one. */
  public boolean mayPledge(int reporter) {
    return marks.mayPledge(reporter);
  }

  /** What the term's closing says of the log, if that is closed, or the line has yet to meet it. */
  public Closing.@Nullable Row unsettledRow(int reporter) {
    return marks.handedOver().unsettled(reporter);
  }

  /**
   * Whether seats that a forced roster has given up may have acknowledged pages that the others
   * lack. That ends once the log is settled up to an end that its author states.
   */
  public boolean awaitsAuthor(int reporter) {
    return marks.handedOver().awaitsAuthor(reporter);
  }

  /** The same, as the term began. */
  public boolean awaitedAuthor(int reporter) {
    return marks.handedOver().awaitedAuthor(reporter);
  }

  /** The last page of the line that the term's closing lets this seat endorse, or null for any. */
  public @Nullable Head limit(int reporter) {
    return marks.handedOver().limit(reporter);
  }

  /** The log has at least so many pages, by its final head or by the term's closing. */
  public long settledPages(int reporter) {
    return Math.max(finalHead(reporter).number(), marks.handedOver().lastPage(reporter));
  }

  /**
   * For so many rows of the roster, the last page that this seat has marked, or that the term's
   * closing may have acknowledged.
   */
  public long[] answeredFor(int rows) {
    long[] pages = marks.marked(rows);
    for (Closing.Row row : marks.handedOver().unsettled()) {
      if (row.log() < rows) {
        pages[row.log()] = Math.max(pages[row.log()], row.last().number());
      }
    }
    return pages;
  }

  /** Comes at a start, once the saved marks are read, and whenever the membership changes. */
  public void followTerm() {
    Closing opening = membership.opening();
    if (term != membership.term()) {
      term = membership.term();
      checkpoints.clear();
      if (opening != null) {
        List<Head> before = opening.rows().stream().map(row -> mark(row.log())).toList();
        marks.begin(opening);
        for (int i = 0; i < before.size(); i++) {
          int log = opening.rows().get(i).log();
          if (!mark(log).equals(before.get(i))) {
            unproved.merge(log, finalHead(log).number() + 1, Math::min);
          }
        }
      }
    }
  }

  /** The mark cannot move on without its header, which {@link #heard(Page)} takes. */
  public @Nullable PageHeader markHeader(int reporter) {
    return marks.line(reporter).markHeader();
  }

  /** Whether the key has forked or is retired. */
  public boolean mayBeStolen(int reporter) {
    Reporter author = membership.directory().find(reporter);
    return hasForked(reporter) || (author != null && author.retired());
  }

  public boolean hasForked(int reporter) {
    return membership.hasForked(reporter);
  }

  public Head finalHead(int reporter) {
    return marks.line(reporter).finalHead();
  }

  /** The final head, or a later one that lacks only the word that honest disks have it. */
  public Head provedHead(int reporter) {
    return marks.line(reporter).proved();
  }

  /** The page with that number on this node's line, or null if it cannot tell. */
  public @Nullable Head onLine(int reporter, long number) {
    return marks.line(reporter).at(number);
  }

  /** The same, without a look at the disk. */
  public @Nullable Head inMemory(int reporter, long number) {
    return marks.line(reporter).inMemory(number);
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

  /** Whether all that the disk has from that page to the mark is known to be on the line. */
  public boolean agreesWithDiskFrom(int reporter, long number) {
    return marks.line(reporter).agreesWithDiskFrom(number);
  }

  /** Whether the log's author has signed a page beyond the mark. */
  public boolean isBehind(int reporter) {
    return marks.line(reporter).isBehind();
  }

  /** The last head that about half the seats endorsed, and that the mark had reached. */
  public Extent endorsedExtent(int reporter) {
    return endorsed.getOrDefault(reporter, Extent.UNKNOWN);
  }

  /**
   * For each log, the lowest page on the disk that may have got off the line since the last call.
   */
  public Map<Integer, Long> takeUnproved() {
    var taken = new TreeMap<>(unproved);
    unproved.clear();
    return taken;
  }

  /** Whether this seat has learnt its marks. */
  public boolean isReady() {
    return marks.hasLearntThePast();
  }

  /** Until then this seat endorses no page of the log, and bears out no end of it. */
  public boolean hasLearnt(int reporter) {
    return marks.hasLearnt(reporter);
  }

  /** All that is left of the mesh has shown nothing off this node's line of that log. */
  public void learn(int reporter) {
    marks.learn(reporter, mark(reporter));
  }

  /** Calls back once the present marks would outlive a power cut. A hung disk drops calls. */
  public void syncMarks(Runnable done) {
    marks.sync(done);
  }

  /** On an operator's word. Where half the seats have lost their marks, nobody can teach them. */
  public void trustMarks() {
    marks.trust();
  }

  /** Takes the mark of this node's last receipt. */
  public void resume(int reporter, SavedMark mark) {
    marks.resume(reporter, mark);
  }

  /** The whole mark, for the list of receipts. */
  public SavedMark markToList(int reporter) {
    return marks.line(reporter).toList();
  }

  /** The pages that were marked since either call, or null if the list needs the whole mark. */
  public @Nullable List<Hash> stepsToList(int reporter) {
    return marks.line(reporter).stepsToList();
  }

  public void loadAhead(IntList logs) {
    marks.loadAhead(logs);
  }

  /** The list of receipts has saved the mark at that page. */
  public void markSaved(int reporter, Head page) {
    marks.line(reporter).saved(page);
  }

  /** After a power cut the mark would still be at that page or beyond, or the page be final. */
  public long savedThrough(int reporter) {
    return marks.line(reporter).savedThrough();
  }

  public Head savedFinalHead(int reporter) {
    return marks.line(reporter).savedFinalHead();
  }

  /** Another node waits for a mark or a final head to be saved. */
  public void saveSoon() {
    marks.saveSoon();
  }

  /**
   * Any page whose signature was checked, in any order, and perhaps again. It must have been put on
   * the disk, or be marked by an honest seat.
   */
  public void heard(Page page) {
    marks.heard(page);
    if (membership.hasForked(page.reporter())) {
      unproved.merge(page.reporter(), page.number(), Math::min);
    }
  }

  public void heard(Heartbeat heartbeat) {
    marks.line(heartbeat.reporter()).heardOf(heartbeat.head().number());
    marks.handedOver().heard(heartbeat);
    checkpoints.heard(heartbeat);
  }

  /** Takes a head that is final at an honest seat. */
  public void adopt(int log, Head head) {
    Head known = finalHead(log);
    if (known.number() == head.number() && !known.equals(head)) {
      diagnostics.count("final_heads_in_conflict");
    }
    Head before = mark(log);
    marks.makeFinal(log, head);
    if (!mark(log).equals(before)) {
      unproved.merge(log, known.number() + 1, Math::min);
    }
  }

  /** The log's author waits for a final head until that uptime. */
  public void hurry(int log, long untilMillis) {
    checkpoints.hurry(log, untilMillis);
  }

  public List<Checkpoint.Row> dueRows() {
    return checkpoints.dueRows();
  }

  /** Whether the next heartbeat should go as soon as a page could. */
  public boolean hasUrgentEndorsement() {
    return checkpoints.hasUrgentEndorsement();
  }

  public byte[] section() {
    return checkpoints.section();
  }

  public void tick() {
    isolation.tick(clock.uptimeMillis());
    checkpoints.tick();
    marks.tick();
  }

  /** A closing can move the line while a receipt waits. */
  private boolean isOffLine(int reporter, Head page) {
    Head own = inMemory(reporter, page.number());
    return own != null && !own.equals(page);
  }

  private final class Results implements CheckpointTally.Result {
    @Override
    public void proved(int log, Head head, boolean isOnDisks) {
      marks.line(log).prove(head);
      if (isOnDisks) {
        adopt(log, head);
      }
    }

    @Override
    public void vouchedFor(int log, Head head) {
      marks.handedOver().vouchedFor(log, head);
    }

    @Override
    public void endorsed(int log, Head head, CheckpointTally.Support support) {
      // Gossip drops a retired key's last pages, so nothing else may tell of them.
      marks.line(log).heardOf(head.number());
      if (support == CheckpointTally.Support.CURRENT) {
        // Beyond that head, this seat may once have marked either branch of a fork.
        if (!hasForked(log)) {
          marks.learn(log, head);
        }
        if (mark(log).number() >= head.number()) {
          endorsed.put(log, new Extent(head.number(), clock.uptimeMillis()));
        }
      }
    }
  }
}

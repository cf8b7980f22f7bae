package repmesh.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Store;
import repmesh.lab.adversary.ForgedLine;
import repmesh.lab.sim.world.SimulatedMachine;

/** One line of a log, on which the thief of its key signs what it likes. */
public final class StolenLog {
  private final ScriptedMesh mesh;
  private final SimulatedMachine author;
  private ForgedLine line;

  private StolenLog(ScriptedMesh mesh, SimulatedMachine author, List<Page> kept) {
    this.mesh = mesh;
    this.author = author;
    line = ForgedLine.of(author.number(), kept.stream().map(Page::header).toList());
  }

  /** Goes on from the author's last page. */
  public static StolenLog atItsEnd(ScriptedMesh mesh, SimulatedMachine author) {
    return after(mesh, author, ScriptedMesh.pagesAt(author, author));
  }

  public static StolenLog atItsStart(ScriptedMesh mesh, SimulatedMachine author) {
    return after(mesh, author, List.of());
  }

  public static StolenLog after(ScriptedMesh mesh, SimulatedMachine author, List<Page> kept) {
    return new StolenLog(mesh, author, kept);
  }

  /** The author's pages again, with the same times, in which every entry is {@code NEVER_SAID}. */
  public static List<Page> otherBranch(ScriptedMesh mesh, SimulatedMachine author) {
    StolenLog other = atItsStart(mesh, author);
    return ScriptedMesh.pagesAt(author, author).stream()
        .map(real ->
            other.sign(
                Collections.nCopies(real.header().entryCount(), ScriptedMesh.NEVER_SAID),
                real.stampMillis()))
        .toList();
  }

  /** Shows a node two first pages of the liar. */
  public static void fork(ScriptedMesh mesh, SimulatedMachine liar, SimulatedMachine shownTo) {
    for (Entry entry : List.of(ScriptedMesh.SAID, ScriptedMesh.NEVER_SAID)) {
      show(liar, List.of(shownTo), atItsStart(mesh, liar).sign(entry));
      mesh.pass(100);
    }
  }

  public Page sign(Entry entry) {
    return sign(List.of(entry), mesh.meshMillis());
  }

  public Page sign(List<Entry> entries, long stampMillis) {
    Page page =
        line.sign(author.signatures(), mesh.world().roster().roster(), entries, stampMillis);
    line = line.after(page.header());
    return page;
  }

  /** As if so many pages had followed, and had ended before that entry. */
  public StolenLog skip(long pages, long nextSeq) {
    line = line.skip(pages, nextSeq);
    return this;
  }

  /** Tells those nodes where the line ends, in a heartbeat without a vote. */
  public void announce(List<SimulatedMachine> nodes) {
    Heartbeat heartbeat =
        Heartbeat.sign(
            author.signatures(),
            author.number(),
            mesh.meshMillis(),
            line.last().head(),
            Sections.NONE);
    byte[] frame = new GossipMessage.Relay(List.of(Item.of(heartbeat))).toFrame();
    nodes.forEach(it -> it.inject(author, frame));
  }

  /** Back-dated pages spend a minute's allowance at once, at those nodes alone. */
  public List<Page> flood(List<SimulatedMachine> victims) {
    var random = new SplittableRandom(1);
    var pages = new ArrayList<Page>();
    long firstMillis = mesh.meshMillis() - 70_000;
    for (int page = 0; page < 64; page++) {
      List<Entry> junk =
          random
              .longs(500)
              .mapToObj(low ->
                  new Entry(
                      Kind.ATTACK,
                      new Prefix(true, 0x2001_0db8L << 32, low, 128),
                      Category.SCAN,
                      1))
              .toList();
      pages.add(sign(junk, firstMillis + 1_010L * page));
      show(author, victims, pages.getLast());
      mesh.pass(1);
    }
    mesh.pass(1_000);
    assertThat(victims)
        .as("set-up")
        .allMatch(it -> it.core().lastPage(author.number()) == line.last().number());
    return pages;
  }

  /** They hear the page, and are not asked to store it. */
  public static void show(SimulatedMachine from, List<SimulatedMachine> nodes, Page page) {
    byte[] frame = new GossipMessage.Relay(List.of(Item.of(page, null))).toFrame();
    nodes.forEach(it -> it.inject(from, frame));
  }

  /** Asks the holder to store the page. */
  public static void give(SimulatedMachine from, SimulatedMachine holder, Page page) {
    holder.inject(from, new Store(new StoredPage(page, List.of()), null).toFrame());
  }

  /** Puts the pages on a liar's disk, for its node to serve. */
  public static void plant(List<Page> pages, SimulatedMachine liar) {
    var disk = new PageStore(liar.disk().vault());
    pages.forEach(page -> disk.put(new StoredPage(page, List.of())));
  }
}

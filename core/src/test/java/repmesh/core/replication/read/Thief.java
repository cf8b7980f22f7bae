package repmesh.core.replication.read;

import static repmesh.core.replication.read.Reads.body;
import static repmesh.core.replication.read.Reads.verdict;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Allowance;
import repmesh.core.log.Ancestry;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.Sections;
import repmesh.core.log.SignedHead;
import repmesh.core.log.SkipLink;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.replication.Store;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** Has a seat's key, and signs a line of its own. Entry n of a forged page is verdict 1000 + n. */
final class Thief {
  private final TestMesh mesh;
  private final int log;
  private final List<StoredPage> line = new ArrayList<>();
  private Ancestry ancestry = Ancestry.NONE;

  /** Its line begins with so many true pages. The seat's own node sends nothing more. */
  Thief(TestMesh mesh, int log, int truePages) {
    this.mesh = mesh;
    this.log = log;
    for (int page = 1; page <= truePages; page++) {
      append(Objects.requireNonNull(new PageStore(mesh.node(log).data()).get(log, page)));
    }
    mesh.filter((from, _, _) -> from != log);
  }

  Head head() {
    return line.getLast().page().head();
  }

  SkipLink nextLink() {
    return ancestry.next();
  }

  Reading reading() {
    return new Reading.Entries(
        1, line.stream().flatMap(it -> it.page().entries().stream()).toList());
  }

  StoredPage forge() {
    return forge(ancestry.next());
  }

  StoredPage forge(SkipLink link) {
    return forge(link, mesh.nowMillis());
  }

  StoredPage forge(SkipLink link, long stamp) {
    PageHeader last = line.isEmpty() ? PageHeader.origin(log) : line.getLast().page().header();
    byte[] content = Page.encode(List.of(verdict(1_000 + (int) last.nextSeq())));
    var requests = List.of(new StoredPage.Request(new RequestKey(1, last.number()), 0, 1));

    var header =
        new PageHeader(
            log,
            last.number() + 1,
            last.stampMillis(),
            stamp,
            Allowance.toWrite(mesh.founders().roster(), log).after(last.usage(), stamp, 1),
            last.nextSeq(),
            1,
            last.head().hash(),
            link,
            Hash.of(content),
            StoredPage.hashOf(requests),
            new byte[0]);
    var signed =
        SignedHead.sign(
            mesh.node(log).signatures(), log, stamp, header.head(), Sections.NONE.hash());
    mesh.run(10);
    return append(new StoredPage(new Page(header, content, signed), requests));
  }

  /** Asks those nodes to store the page and pass it on. */
  void send(StoredPage page, IntPredicate nodes) {
    mesh.running().stream()
        .map(TestNode::number)
        .filter(to -> to != log && nodes.test(to))
        .forEach(to -> mesh.inject(log, to, new Store(page, Sections.NONE)));
  }

  /** Lets those nodes hear the page, and asks none to store it. */
  void gossip(StoredPage page, IntPredicate nodes) {
    mesh.running().stream()
        .map(TestNode::number)
        .filter(to -> to != log && nodes.test(to))
        .forEach(to ->
            mesh.inject(log, to, new GossipMessage.Relay(List.of(Item.of(page.page(), null)))));
  }

  /** Puts its line on a node's disk, in place of what is there. */
  void plant(int node) {
    line.forEach(new PageStore(mesh.node(node).data())::put);
  }

  /** From now on those seats and the thief answer all questions on the log from its line. */
  void lieWith(Collection<Integer> liars) {
    mesh.filter((from, to, frame) -> {
      Message lie =
          to == log || liars.contains(to) ? answer(frame, mesh.node(from).core().term()) : null;
      if (lie != null) {
        mesh.inject(to, from, lie);
      }
      return lie == null && from != log;
    });
  }

  private @Nullable Message answer(byte[] frame, long term) {
    if (MessageType.of(frame) == MessageType.ASK_MARK) {
      AskMark ask = AskMark.read(body(frame));
      return ask.log() == log
          ? new MarkReport(ask.id(), head(), head(), head().number(), true, true, term, true)
          : null;
    }
    if (MessageType.of(frame) == MessageType.ASK_PROOF) {
      AskProof ask = AskProof.read(body(frame));
      List<StoredPage> pages =
          line.stream().filter(it -> !ask.span().beginsAfter(it.page().header())).toList();
      return ask.log() == log ? new Proof(ask.id(), List.of(), pages) : null;
    }
    return null;
  }

  private StoredPage append(StoredPage page) {
    line.add(page);
    ancestry = ancestry.after(page.page().head());
    return page;
  }
}

package repmesh.core.replication;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Clock;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;
import repmesh.core.route.Router;
import repmesh.core.wire.MessageType;

/** Tells an author that has started what this node knows of its log's end. */
final class EndAnswers {
  private static final int ANSWER_BYTES = 128 << 10;

  private static final String PUT_BACK = "put-back";

  private final Clock clock;
  private final Disk disk;
  private final Peers peers;
  private final Membership membership;
  private final PageStore pages;
  private final Gossip gossip;
  private final Finality finality;
  private final KeptPages kept;
  private final LostReceipts lostReceipts;
  private final TailFile file;
  private final Router router;

  /**
   * When this node last found its tail to be an old copy. It has lost receipts from before then.
   */
  private long putBackMillis;

  EndAnswers(
      Machine machine,
      Peers peers,
      Membership membership,
      PageStore pages,
      Gossip gossip,
      Finality finality,
      KeptPages kept,
      LostReceipts lostReceipts,
      TailFile file,
      Router router) {
    this.clock = machine.clock();
    this.disk = machine.disk();
    this.peers = peers;
    this.membership = membership;
    this.pages = pages;
    this.gossip = gossip;
    this.finality = finality;
    this.kept = kept;
    this.lostReceipts = lostReceipts;
    this.file = file;
    this.router = router;
    byte[] noted = disk.load(PUT_BACK);
    putBackMillis = noted == null ? Timing.NEVER : new ByteReader(noted).number();
    peers.on(MessageType.ASK_END, AskEnd::read, this::onAskEnd);
  }

  /** This node has found its own tail to be an old copy. */
  void notePutBack() {
    lostReceipts.loseAll(membership.directory());
    putBackMillis = clock.wallMillis();
    disk.save(PUT_BACK, ByteWriter.encode(out -> out.number(putBackMillis)));
    disk.syncSoon(() -> {});
  }

  private void onAskEnd(int peer, AskEnd question) {
    // The author may have written on under a term that this node has yet to begin.
    if (membership.isSealed()) {
      return;
    }
    Heartbeat newest = gossip.newest(peer);
    List<StoredPage> next =
        peers.mayServe(peer) ? after(peer, question.afterPage(), ANSWER_BYTES) : List.of();
    var answer =
        new LogEnd(
            Math.max(Math.max(provenEnd(peer), kept.lastPage(peer)), handedOverEnd(peer)),
            finality.mark(peer),
            file.found() == TailFile.Found.OWN && question.itsStampMillis() >= putBackMillis,
            membership.countingTerm(),
            newest == null ? null : newest.signed(),
            next);
    peers.charge(peer, answer.toFrame().length);
    router.answer(peer, answer);
  }

  /** The highest page of a log of which this node has checked a signature. */
  long provenEnd(int log) {
    Heartbeat newest = gossip.newest(log);
    return Math.max(
        Math.max(pages.shelf().highest(log), finality.mark(log).number()),
        Math.max(gossip.last(log).number(), newest == null ? 0 : newest.head().number()));
  }

  /** The next pages of a log on this disk, up to the first gap. */
  List<StoredPage> after(int log, long page, int bytes) {
    var next = new ArrayList<StoredPage>();
    for (long left = bytes; left > 0 && next.size() < LogEnd.MAX_PAGES; ) {
      StoredPage stored = pages.getWhole(log, page + next.size() + 1);
      if (stored == null) {
        break;
      }
      next.add(stored);
      left =
          pages.shelf().isSlow() && log != peers.self() ? 0 : left - stored.page().content().length;
    }
    return next;
  }

  private long handedOverEnd(int log) {
    Closing.Row row = finality.unsettledRow(log);
    return row == null ? 0 : row.last().number();
  }
}

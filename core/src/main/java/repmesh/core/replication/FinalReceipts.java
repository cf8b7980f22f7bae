package repmesh.core.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.Finality;
import repmesh.core.wire.MessageType;

/** A seat's side of the second path: it gives receipts for its final heads to those that ask. */
final class FinalReceipts {
  private static final class Question {
    long untilMillis;
    long answeredThrough;
    boolean isSyncingPages;
  }

  private final Machine machine;
  private final PageStore pages;
  private final Gossip gossip;
  private final Finality finality;
  private final MarkReceipts marks;
  private final ReceiptQueue receipts;
  private final WantedPages wanted;
  private final Map<Integer, Question> questions = new TreeMap<>();

  FinalReceipts(
      Machine machine,
      Peers peers,
      PageStore pages,
      Gossip gossip,
      Finality finality,
      MarkReceipts marks,
      ReceiptQueue receipts,
      WantedPages wanted) {
    this.machine = machine;
    this.pages = pages;
    this.gossip = gossip;
    this.finality = finality;
    this.marks = marks;
    this.receipts = receipts;
    this.wanted = wanted;
    peers.on(MessageType.ASK_FINAL, AskFinal::read, this::onAsk);
  }

  void tick() {
    long uptimeMillis = machine.clock().uptimeMillis();
    questions.values().removeIf(question -> question.untilMillis <= uptimeMillis);
    questions.forEach(this::answer);
  }

  private void onAsk(int log, AskFinal ask) {
    Question question = questions.computeIfAbsent(log, _ -> new Question());
    question.untilMillis =
        machine.clock().uptimeMillis() + AskFinal.STANDS_MILLIS + gossip.congestedWaitMillis();
    finality.hurry(log, question.untilMillis);
    // The last receipt may have been lost.
    question.answeredThrough = Math.min(question.answeredThrough, ask.page().number() - 1);
    marks.await(log, ask.page());
  }

  private void answer(int log, Question question) {
    Head proved = finality.provedHead(log);
    if (proved.number() > finality.finalHead(log).number() && !question.isSyncingPages) {
      standInForWitnesses(log, proved, question);
    }
    Head saved = finality.savedFinalHead(log);
    var receipt = new Receipt(saved, Receipt.Synced.FINAL);
    if (saved.number() > Math.max(0, question.answeredThrough) && receipts.takes(log, receipt)) {
      question.answeredThrough = saved.number();
      receipts.add(log, receipt);
    }
    if (finality.finalHead(log).number() > saved.number()) {
      finality.saveSoon();
    }
  }

  /**
   * Every proof of a log's past begins with its final head, so an honest disk must have the way
   * down from it. Too few witnesses have said so of this head, so this seat keeps the pages itself.
   * It fetches those that gossip no longer has.
   */
  private void standInForWitnesses(int log, Head proved, Question question) {
    long number = finality.finalHead(log).number();
    int lacking = 0;
    while ((number = pages.shelf().firstMissing(log, number + 1)) <= proved.number()) {
      if (lacking == WantedPages.MAX_FOR_EACH_LOG || machine.disk().failure() != null) {
        return;
      }
      Page page = gossip.heardPage(log, number);
      if (page != null && page.head().equals(finality.inMemory(log, number))) {
        pages.put(new StoredPage(page, List.of()));
      } else {
        wanted.add(new WantedPages.Wanted(log, number, this::keep));
        lacking++;
      }
    }
    if (lacking == 0
        && proved.equals(finality.inMemory(log, proved.number()))
        && pages.get(log, proved) != null) {
      question.isSyncingPages = true;
      machine
          .disk()
          .syncSoon(() -> {
            question.isSyncingPages = false;
            finality.adopt(log, proved);
          });
    }
  }

  private void keep(StoredPage stored) {
    if (pages.get(stored.page().reporter(), stored.page().number()) == null) {
      pages.put(stored);
    }
  }
}

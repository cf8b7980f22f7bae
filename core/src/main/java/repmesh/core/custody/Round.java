package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.log.Page;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message;

/** One message to the holders of this node's pages, repeated until enough have given a receipt. */
final class Round {
  /** The fewest nodes that hold a page by the time it is acknowledged. */
  static final int COPIES = 3;

  private static final long PATIENCE_MILLIS = 400;

  private final Self self;
  private final Holders holders;
  private final Message message;
  private final IntSet receipts = new IntOpenHashSet();
  private final List<Ask> asks = new ArrayList<>();
  private IntList keepers = IntList.of();
  private @Nullable Message forKeepers;
  private long judgeAtMillis;
  private boolean judged;
  private boolean hasSentCopies;

  private record Ask(Holders.Line line, int standIn) {}

  Round(Self self, Holders holders, Message message) {
    this.self = self;
    this.holders = holders;
    this.message = message;
    send();
  }

  /** The keepers hold no draft, so they are sent the whole page. */
  void alsoAskKeepers(Page sealed) {
    if (forKeepers == null) {
      forKeepers = new Message.Keep(sealed);
      sendToKeepers(forKeepers);
    }
  }

  void receipt(int peer) {
    receipts.add(peer);
  }

  /**
   * Whether the cells that have a holder have more than half the seats, and this node is a holder
   * too. So a crash that spares its disk can fork nothing, whoever the others are.
   */
  boolean hasMajority() {
    Cells cells = self.directory().cells();
    int seats =
        seatedHolders()
            .map(cells::cellOf)
            .distinct()
            .mapToInt(cell -> cells.members(cell).size())
            .sum();
    return receipts.contains(self.number()) && seats * 2 > self.roster().seatCount();
  }

  /**
   * In a mesh of 3 a majority is two disks, so the third gets its time while it has a link. That
   * also slows the author down enough for a third that has missed pages to gain on it.
   */
  boolean awaitsThirdCopy() {
    return !judged
        && seatedHolders().count() < COPIES
        && asks.stream().allMatch(ask -> self.isLinked(ask.line().witness()));
  }

  /** Whether the majority is one only with stand-ins, who can be found on any island. */
  boolean restsOnStandIns() {
    return !self.directory().cells().areMostWitnesses(self.reporter(), receipts::contains);
  }

  boolean hasReceipt(int peer) {
    return receipts.contains(peer);
  }

  /**
   * Sends a copy to those seats, once between two rounds of asking. Stand-ins are often only a
   * little quicker than witnesses, so those first get their time if enough of them have a link.
   */
  void alsoAsk(IntList seats, Message copy) {
    if (!hasSentCopies
        && (judged
            || !self.directory().cells().areMostWitnesses(self.reporter(), self::isLinked))) {
      hasSentCopies = true;
      seats.intStream().filter(seat -> !hasReceipt(seat)).forEach(seat -> self.send(seat, copy));
    }
  }

  /**
   * In a large mesh liars can be most of one log's witnesses, and a receipt for nothing comes
   * first. So unless the receipts are too many to be theirs, every holder gets its time to answer.
   */
  boolean isDurable() {
    long count = seatedHolders().count();
    return count >= COPIES
        && hasMajority()
        && (count >= COPIES + self.roster().liarsAtMost() || judged || allHaveAnswered());
  }

  boolean isOverdue() {
    return self.uptimeMillis() >= judgeAtMillis;
  }

  /** Passes over those who have not answered. That a majority did is no reason to keep them. */
  void judge() {
    judged = true;
    keepers.intStream().filter(seat -> !receipts.contains(seat)).forEach(holders::keeperFailed);
    for (Ask ask : asks) {
      if (!receipts.contains(ask.line().witness())) {
        ask.line().witnessFailed();
      }
      if (!receipts.contains(ask.standIn())) {
        ask.line().standInFailed(ask.standIn());
      }
    }
  }

  void send() {
    judgeAtMillis = self.uptimeMillis() + PATIENCE_MILLIS + 2 * self.queueing().millis();
    asks.clear();
    hasSentCopies = false;
    if (forKeepers != null) {
      sendToKeepers(forKeepers);
    }
    sendTo(self.number());
    for (Holders.Line line : holders.lines()) {
      var ask = new Ask(line, line.standIn());
      asks.add(ask);
      if (line.witness() != self.number()) {
        sendTo(line.witness());
      }
      sendTo(ask.standIn());
    }
  }

  /** Sends again to one who was not ready for it. */
  void sendTo(int peer) {
    if (peer >= 0 && !receipts.contains(peer)) {
      self.send(peer, message);
    }
  }

  private void sendToKeepers(Message keep) {
    keepers = new IntArrayList(holders.keepers());
    keepers
        .intStream()
        .filter(seat -> !receipts.contains(seat))
        .forEach(seat -> self.send(seat, keep));
  }

  private boolean allHaveAnswered() {
    return receipts.containsAll(keepers)
        && asks.stream()
            .allMatch(ask ->
                receipts.contains(ask.line().witness())
                    || (!self.isLinked(ask.line().witness()) && receipts.contains(ask.standIn())));
  }

  private Stream<Reporter> seatedHolders() {
    return receipts.intStream().mapToObj(self.directory()::get).filter(Reporter::isSeated);
  }
}

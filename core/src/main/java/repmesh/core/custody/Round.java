package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
  private static final int MOST_DOUBLINGS = 2;

  /** Or one slow witness would hold up every page. */
  private static final int SPARE_RECEIPTS = 2;

  private final Self self;
  private final Holders holders;
  private final Message message;
  private final IntSet receipts = new IntOpenHashSet();
  private final List<Ask> asks = new ArrayList<>();
  private int keepersAsked;
  private int repeats;
  private @Nullable Message forKeepers;
  private @Nullable Message forOtherSeats;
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

  /** Where most seats are needed, the rest get the copy whenever the witnesses may be too few. */
  void alsoAskOtherSeats(Message copy) {
    forOtherSeats = copy;
    sendToOtherSeats(copy);
  }

  void receipt(int peer) {
    receipts.add(peer);
  }

  /**
   * Whether the cells that have a holder have more than half the seats, and this node is a holder
   * too. So a crash that spares its disk can fork nothing, whoever the others are.
   */
  boolean hasMajority() {
    Cells cells = self.directory().witnessGroups();
    int seats =
        seatedHolders()
            .map(cells::cellOf)
            .distinct()
            .mapToInt(cell -> cells.members(cell).size())
            .sum();
    return receipts.contains(self.number()) && seats * 2 > self.roster().seatCount();
  }

  /** Any recovery hears from an honest one of most seats, wherever the liars sit. */
  boolean awaitsMostSeats() {
    return needsMostSeats() && 2 * seatedHolders().count() <= self.roster().seatCount();
  }

  /** In a mesh of 3 a majority is two disks, and a log cannot go on from a page that both lose. */
  boolean awaitsThirdCopy() {
    return seatedHolders().count() < COPIES;
  }

  /** Whether the majority is one only with stand-ins, who can be found on any island. */
  boolean restsOnStandIns() {
    return !self.directory().witnessGroups().areMostWitnesses(self.reporter(), receipts::contains);
  }

  boolean hasReceipt(int peer) {
    return receipts.contains(peer);
  }

  /**
   * Sends a copy to those seats, once between two rounds of asking. Stand-ins are often only a
   * little quicker than witnesses, so those first get their time if enough of them have a link.
   */
  void alsoAsk(IntCollection seats, Message copy) {
    if (!hasSentCopies && (judged || !mostWitnessesAreLinked())) {
      hasSentCopies = true;
      seats.intStream().filter(seat -> !hasReceipt(seat)).forEach(seat -> self.send(seat, copy));
    }
  }

  /**
   * Liars give receipts for nothing, and a cut can leave them the only ones to answer. So this
   * takes more receipts than can be theirs, however long the rest have been silent.
   */
  boolean isDurable() {
    return seatedHolders().count() >= COPIES
        && hasMajority()
        && holders.keepers().proveCopies(otherSeatedHolders(), keepersAsked);
  }

  /** The holders that no roster names, where the witnesses are too few to outlast the liars. */
  IntStream neededKeepers() {
    Cells cells = self.directory().witnessGroups();
    return !holders.keepers().areUsual()
        ? IntStream.empty()
        : otherSeatedHolders()
            .intStream()
            .filter(
                it -> it != cells.witness(cells.cellOf(self.directory().get(it)), self.number()));
  }

  boolean isOverdue() {
    return self.uptimeMillis() >= judgeAtMillis;
  }

  /** Passes over those who have not answered. That a majority did is no reason to keep them. */
  void judge() {
    judged = true;
    // Without a majority the fault is an overload or this node's own, and more keepers add to it.
    if (forKeepers != null && hasMajority()) {
      holders.keepers().resize(otherSeatedHolders(), keepersAsked);
    }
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
    // What was sent over a link is still on its way, so each repeat waits longer than the last.
    repeats =
        judged && !hasMajority() && mostWitnessesAreLinked()
            ? Math.min(repeats + 1, MOST_DOUBLINGS)
            : 0;
    judgeAtMillis =
        self.uptimeMillis()
            + self.queueing().stretch(PATIENCE_MILLIS << repeats)
            + self.queueing().backoffMillis() / 2;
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
    if (forOtherSeats != null) {
      sendToOtherSeats(forOtherSeats);
    }
  }

  /** Sends again to one who was not ready for it. */
  void sendTo(int peer) {
    if (peer >= 0 && !receipts.contains(peer)) {
      self.send(peer, message);
    }
  }

  private boolean mostWitnessesAreLinked() {
    return self.directory().witnessGroups().areMostWitnesses(self.reporter(), self::isLinked);
  }

  private void sendToKeepers(Message keep) {
    IntList keepers = holders.keepers().seats();
    keepersAsked = Math.max(keepersAsked, keepers.size());
    keepers
        .intStream()
        .filter(seat -> !receipts.contains(seat))
        .forEach(seat -> self.send(seat, keep));
  }

  private boolean needsMostSeats() {
    return self.profile().sealsByMostSeats(self.roster().seatCount());
  }

  private void sendToOtherSeats(Message copy) {
    if (!needsMostSeats()) {
      return;
    }
    var asked = IntOpenHashSet.of(self.number());
    int working = self.reporter().isSeated() ? 1 : 0;
    for (Ask ask : asks) {
      working += asked.add(ask.line().witness()) && !ask.line().witnessIsFailing() ? 1 : 0;
      asked.add(ask.standIn());
    }
    if (judged || 2 * (working - SPARE_RECEIPTS) <= self.roster().seatCount()) {
      self.roster().seats().stream()
          .mapToInt(Reporter::number)
          .filter(seat -> !asked.contains(seat) && !hasReceipt(seat))
          .forEach(seat -> self.send(seat, copy));
    }
  }

  private IntSet otherSeatedHolders() {
    return IntOpenHashSet.toSet(
        seatedHolders().mapToInt(Reporter::number).filter(seat -> seat != self.number()));
  }

  private Stream<Reporter> seatedHolders() {
    return receipts.intStream().mapToObj(self.directory()::get).filter(Reporter::isSeated);
  }
}

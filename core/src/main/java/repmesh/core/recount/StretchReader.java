package repmesh.core.recount;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.SetBack;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.shelf.Vault;
import repmesh.core.sync.Freshness;
import repmesh.core.wire.Message.AskStretch;
import repmesh.core.wire.Message.Stretch;

/**
 * Reads the pages of one log between two stamps, as one chain. So a holder can leave out nothing
 * but the end.
 *
 * <p>It stays with a holder whose answers are full. After any other answer it asks all holders for
 * the next page, and goes on with one that has it. If none has, the log ends there.
 *
 * <p>A liar can sign any number of pages, and hand them out slowly. So each holder has only so
 * long.
 */
final class StretchReader {
  private static final long TIMEOUT_MILLIS = 1_000;

  /** Enough to dial a node that is up. */
  private static final long UNLINKED_TIMEOUT_MILLIS = 400;

  /** A busy holder drops questions. But a liar may never answer. */
  private static final int MOST_SILENT_ROUNDS = 3;

  private static final long HOLDER_MILLIS = 3_000;

  /** Longer than the gap between heartbeats. */
  private static final long ALIVE_MILLIS = 3_000;

  private static final int NOBODY = -1;

  private final Self self;
  private final Gossip gossip;
  private final Freshness freshness;
  private final int log;
  private final long sinceMillis;
  private final long untilMillis;
  private final int patience;
  private final Consumer<Page> reader;
  private final IntSet holders = new IntLinkedOpenHashSet();
  private final IntSet awaited = new IntOpenHashSet();

  /** Those whose pages have ended too soon. A liar must not get to hand them out one by one. */
  private final IntSet passedOver = new IntOpenHashSet();

  /** How long each holder has taken over the pages that it has given. */
  private final Int2LongOpenHashMap takenMillis = new Int2LongOpenHashMap();

  private @Nullable Header last;
  private @Nullable AskStretch question;
  private int holder;
  private boolean asksAll;
  private boolean hasGotFurther;
  private long askedMillis;
  private long progressedMillis;
  private int silentRounds;
  private boolean isLastHolderOutOfTime;
  private boolean hasGivenUp;
  private boolean mayHaveBeenHidden;
  private boolean wereManySilent;
  private boolean isOver;

  /** It waits for holders {@code patience} times as long as usual. */
  StretchReader(
      Self self,
      Gossip gossip,
      Freshness freshness,
      int log,
      long sinceMillis,
      long untilMillis,
      int patience,
      Consumer<Page> reader) {
    this.self = self;
    this.gossip = gossip;
    this.freshness = freshness;
    this.log = log;
    this.sinceMillis = sinceMillis;
    this.untilMillis = untilMillis;
    this.patience = patience;
    this.reader = reader;
    progressedMillis = self.uptimeMillis();
    Cells cells = self.directory().witnessGroups();
    holder = cells.witness(self.witnessGroup(), log);
    for (int cell = 0; cell < cells.count(); cell++) {
      holders.add(cells.witness(cell, log));
    }
    holders.add(log);
    holders.add(self.number());
  }

  int log() {
    return log;
  }

  boolean isOver() {
    return isOver;
  }

  /** Whether it has ended before holders in reach that may have had more. */
  boolean hasGivenUp() {
    return hasGivenUp;
  }

  /** Once it is over: whether the stretch may have an acknowledged page that it has not read. */
  boolean mayLackPages() {
    return hasGivenUp || mayHaveBeenHidden || fellShort();
  }

  /** Whether it has ended while those who are away may be all the honest holders of a page. */
  boolean wereManySilent() {
    return wereManySilent;
  }

  /** No page that it has not read is stamped before this. */
  long readUntilMillis() {
    return last == null ? sinceMillis : last.stampMillis();
  }

  /** Once it is over: whether the seat has said that it has no more, and nothing shows more. */
  boolean hasDeniedHavingMore(int seat) {
    return !hasGivenUp
        && !fellShort()
        && holders.contains(seat)
        && !awaited.contains(seat)
        && !mayHaveLostMore(seat);
  }

  /** Whether the log is known to go on beyond what could be read of the stretch. */
  private boolean fellShort() {
    Header head = gossip.logs().head(log);
    return last == null
        ? head.stampMillis() >= sinceMillis
        : last.stampMillis() <= untilMillis && last.number() < head.number();
  }

  /** Asks the next question, if the last one has been answered or has waited long enough. */
  void advance() {
    long now = self.uptimeMillis();
    if (question != null) {
      long patienceMillis =
          awaited.intStream().anyMatch(self::isLinked) ? TIMEOUT_MILLIS : UNLINKED_TIMEOUT_MILLIS;
      if (!awaited.isEmpty() && now - askedMillis < self.queueing().stretch(patienceMillis)) {
        return;
      }
      endRound();
    }
    isOver |= !gossip.logs().counts(log);
    if (!isOver) {
      ask(now);
    }
  }

  /** Forgets the open question. */
  void askAgain() {
    question = null;
    progressedMillis = self.uptimeMillis();
  }

  void take(int peer, Stretch answer) {
    AskStretch asked = question;
    if (asked == null || asked.request() != answer.request() || !awaited.remove(peer)) {
      return;
    }
    List<Page> pages = answer.pages().subList(0, Math.min(answer.pages().size(), asked.limit()));
    if (asksAll && hasGotFurther) {
      // Another was quicker with the same page.
      if (!pages.isEmpty() && !passedOver.contains(peer)) {
        goOnWith(peer);
      }
      return;
    }
    List<Page> next = chainAmong(pages);
    boolean isGenuine = !next.isEmpty() && self.isGenuine(next.getLast().sealed(), peer);
    if (isGenuine) {
      gossip.forkCheck().check(List.of(next.getLast()));
      for (Page page : next) {
        self.rations().refund(peer, page.weight());
        if (page.header().stampMillis() <= untilMillis) {
          reader.accept(page);
        }
      }
      last = next.getLast().header();
      hasGotFurther = true;
      silentRounds = 0;
      holder = peer;
      isOver = hasAll();
      charge(peer);
    }
    if (isGenuine && isLastHolderOutOfTime) {
      holders.remove(peer);
      goOnWith(NOBODY);
    } else if (asksAll
        ? isGenuine && !passedOver.contains(peer)
        : isGenuine && Vault.isFull(next)) {
      goOnWith(peer);
    } else if (!asksAll) {
      passOver();
    }
  }

  /** Beyond a question to one and one to all, the wait was for this node's own turn. */
  private void charge(int peer) {
    long now = self.uptimeMillis();
    takenMillis.addTo(peer, Math.min(now - progressedMillis, 2 * TIMEOUT_MILLIS));
    progressedMillis = now;
    isLastHolderOutOfTime =
        peer != self.number()
            && takenMillis.get(peer) >= patience * self.queueing().stretch(HOLDER_MILLIS);
  }

  private void goOnWith(int peer) {
    holder = peer;
    question = null;
  }

  private void passOver() {
    passedOver.add(holder);
    goOnWith(NOBODY);
  }

  private void endRound() {
    if (!asksAll) {
      passOver();
    } else if (!hasGotFurther) {
      long silent = awaited.intStream().filter(self::isLinked).count();
      isOver = silent == 0 || ++silentRounds >= patience * MOST_SILENT_ROUNDS;
      hasGivenUp = isOver && (isLastHolderOutOfTime || (silent > 0 && fellShort()));
      wereManySilent = isOver && couldTheSilentHoldMore();
      mayHaveBeenHidden =
          wereManySilent
              && (!holders.contains(log) || awaited.contains(log) || mayHaveLostMore(log));
    }
    question = null;
  }

  /**
   * Whether those who are away may be all the honest holders of the next page. Any seat may have
   * stood in for a witness. If nobody is away, no wait could bring back what was lost.
   */
  private boolean couldTheSilentHoldMore() {
    long aliveMillis = self.nowMillis() - self.queueing().stretch(ALIVE_MILLIS);
    IntPredicate isSilent =
        seat ->
            holders.contains(seat)
                ? awaited.contains(seat)
                : gossip.logs().stampMillis(seat) < aliveMillis;
    return countSeats(isSilent) > 0
        && countSeats(isSilent.or(this::mayHaveLostMore)) >= fewestHonestHolders(self);
  }

  private long countSeats(IntPredicate test) {
    return self.roster().seats().stream().mapToInt(Reporter::number).filter(test).count();
  }

  /** The stretch may begin before the mesh did, when every disk was empty. */
  private boolean mayHaveLostMore(int seat) {
    return last != null && freshness.hasLostItsDiskSince(seat, last.stampMillis());
  }

  /** Of an acknowledged page: its author and one other, unless a seal takes most of the seats. */
  static int fewestHonestHolders(Self self) {
    Roster roster = self.roster();
    return self.profile().sealsByMostSeats(roster.seatCount())
        ? roster.seatCount() / 2 + 1 - roster.liarsAtMost()
        : 2;
  }

  private void ask(long now) {
    asksAll = holder == NOBODY;
    hasGotFurther = false;
    askedMillis = now;
    var next =
        new AskStretch(
            self.random().nextLong(),
            log,
            last == null ? 0 : last.number() + 1,
            sinceMillis,
            untilMillis,
            asksAll ? 1 : Vault.MAX_RUN_PAGES);
    question = next;
    awaited.clear();
    awaited.addAll(asksAll ? holders : IntSet.of(holder));
    (asksAll ? holders : IntSet.of(holder)).forEach((int peer) -> self.send(peer, next));
  }

  /** Only a log that is alive here is known to end at its head. */
  private boolean hasAll() {
    Header head = gossip.logs().head(log);
    return last != null
        && (last.stampMillis() > untilMillis
            || (last.number() >= head.number() && isAlive(head, self)));
  }

  static boolean isAlive(Header head, Self self) {
    return head.stampMillis() >= self.nowMillis() - ALIVE_MILLIS;
  }

  /** The first pages, as far as they go on from the last one and keep to the allowance. */
  private List<Page> chainAmong(List<Page> pages) {
    var chain = new ArrayList<Page>();
    SetBack setBack = self.setBackOf(log);
    Header before = last;
    for (Page page : pages) {
      Header header = page.header();
      boolean isNext =
          before == null
              ? header.reporter() == log
                  && header.stampMillis() >= sinceMillis
                  && (header.number() == 1 || header.previousStampMillis() < sinceMillis)
              : header.follows(before, before.hash())
                  // No hash ties it to the kept page, so its seal cannot vouch for that.
                  || (chain.isEmpty()
                      && header.reporter() == log
                      && header.setsBack()
                      && before.number() == setBack.kept());
      int items = Allowance.itemsIn(News.claimedItems(page.news()), page.news().length);
      if (!isNext
          || !setBack.isHeededBy(header)
          || !Allowance.toRead(self.roster(), header)
              .admits(
                  before == null || header.setsBack() ? Header.origin(log) : before,
                  header,
                  items)) {
        break;
      }
      chain.add(page);
      before = header;
    }
    return chain;
  }
}

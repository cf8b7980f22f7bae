package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.gossip.ForkCheck;
import repmesh.core.host.Self;
import repmesh.core.log.Entry;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetched;

/**
 * One client's read of a log. It gives only pages that an {@link EntryPoll} bears out, and ends
 * short only where its author, or a node that has the news, finds that the log does. A local one
 * gives no more than this disk holds, and needs no poll for its {@link CheckedPages} once they are
 * settled.
 */
public final class LogRead {
  private static final long TIMEOUT_MILLIS = 15_000;

  /** Polls in a row that may bring nothing. Links take time to open, and rations to refill. */
  private static final int MOST_TRIES = 4;

  private final Self self;
  private final Sources sources;
  private final Header head;
  private final int log;
  private final Query query;
  private final Consumer<Reading> done;
  private final long deadlineMillis;

  /** A local read ends here, or else each poll would find more that needs one. */
  private final long lastHeld;

  private final List<Entry> entries = new ArrayList<>();

  /** Those who let a poll time out. While the read gains, they are asked but not waited for. */
  private final IntSet slow = new IntOpenHashSet();

  private @Nullable Header last;
  private int tries;
  private int mostAnswers;
  private boolean asksEverySeat;
  private boolean hasPolled;

  /** What the client asks for. */
  public record Query(long fromSeq, int limit, boolean local) {}

  /** What a node's reads draw on. {@code counts} is false for a log that has forked. */
  public record Sources(
      Self self,
      Vault vault,
      Fetcher fetcher,
      ChainWalks walks,
      PollQueue polls,
      ForkCheck forkCheck,
      IntPredicate counts,
      IntToLongFunction settledUpTo,
      BooleanSupplier hasTheNews,
      LongPredicate ownLogEndsBefore) {}

  /** {@code head} is the last page heard of the log, or its origin. */
  public LogRead(Sources sources, Header head, Query query, Consumer<Reading> done) {
    this.self = sources.self();
    this.sources = sources;
    this.head = head;
    this.log = head.reporter();
    this.query = query;
    this.done = done;
    this.deadlineMillis = self.uptimeMillis() + TIMEOUT_MILLIS;
    this.lastHeld = sources.vault().highest(log);
  }

  public void start() {
    readDisk();
  }

  private void readDisk() {
    sources
        .fetcher()
        .entries(self.number(), log, nextSeq(), left(), _ -> true, this::fromDisk, () -> {});
  }

  private void fromDisk(Fetched held) {
    List<Page> pages = held.pages().stream().takeWhile(page -> !held.doubts(page)).toList();
    if (query.local()) {
      giveLocally(held.with(upTo(lastHeld, held.pages())), upTo(lastHeld, pages));
    } else if (log == self.number() && !hasForked() && append(pages)) {
      proceed(this::readDisk);
    } else if (isAtItsOwnEnd()) {
      finish();
    } else if (isOneChain(pages)) {
      confirm(pages);
    } else {
      pollForTheRest();
    }
  }

  private void giveLocally(Fetched held, List<Page> undoubted) {
    List<Page> checked =
        upTo(sources.settledUpTo().applyAsLong(log), undoubted).stream()
            .takeWhile(held::vouchesFor)
            .toList();
    if (undoubted.isEmpty() && !held.pages().isEmpty()) {
      fail("its reporter has forked, and this node's copy of entry " + nextSeq() + " is in doubt");
    } else if (undoubted.isEmpty() || undoubted.getFirst().header().firstSeq() > nextSeq()) {
      finish();
    } else if (checked.isEmpty()) {
      giveIfBorneOut(undoubted);
    } else if (hasForked() && log != self.number()) {
      giveUnlessDisproved(checked);
    } else {
      give(checked);
    }
  }

  private static List<Page> upTo(long number, List<Page> pages) {
    return pages.stream().takeWhile(page -> page.header().number() <= number).toList();
  }

  /** For pages that this disk has on another's word. */
  private void giveIfBorneOut(List<Page> held) {
    poll(
        nextSeq(),
        entriesIn(held),
        (poll, pages) -> {
          int same = countSame(held, pages);
          if (same > 0) {
            noteGain(poll);
            give(held.subList(0, same));
          } else if (pages.isEmpty()) {
            retry(poll, () -> giveIfBorneOut(held));
          } else {
            failForAnotherBranch();
          }
        });
  }

  /** A witness that missed the last pages before a capture may have followed the thief's. */
  private void giveUnlessDisproved(List<Page> held) {
    var witnesses = new LogWitnesses(self.directory(), log, this::hasForked);
    var asked = new IntLinkedOpenHashSet(witnesses.seats());
    asked.add(self.number());
    poll(
        witnesses,
        asked,
        nextSeq(),
        entriesIn(held),
        (poll, _) -> {
          List<Page> undisputed = poll.undisputed(held);
          if (undisputed.isEmpty()) {
            failForAnotherBranch();
          } else {
            // The poll may have ended before the later pages.
            int proved = Math.min(poll.proved().size(), undisputed.size());
            give(proved == 0 ? undisputed : undisputed.subList(0, proved));
          }
        });
  }

  private void give(List<Page> held) {
    if (append(held)) {
      proceed(this::readDisk);
    } else {
      finish();
    }
  }

  private void failForAnotherBranch() {
    fail("its reporter has forked, and the witnesses have another entry " + nextSeq());
  }

  private int entriesIn(List<Page> pages) {
    return (int) Math.min(left(), pages.getLast().header().nextSeq() - nextSeq());
  }

  private static int countSame(List<Page> one, List<Page> other) {
    int same = 0;
    while (same < Math.min(one.size(), other.size())
        && one.get(same).header().equals(other.get(same).header())) {
      same++;
    }
    return same;
  }

  /** Whether the vault has every page between these, so that the last one stands for them all. */
  private boolean isOneChain(List<Page> pages) {
    return !hasForked()
        && pages.size() > 1
        && pages.getFirst().header().firstSeq() <= nextSeq()
        && sources
            .vault()
            .holdsAllBetween(
                log, pages.getFirst().header().number(), pages.getLast().header().number());
  }

  private void confirm(List<Page> chain) {
    Header end = chain.getLast().header();
    poll(
        end.firstSeq(),
        1,
        (_, pages) -> {
          if (!hasForked()
              && !pages.isEmpty()
              && pages.getFirst().header().equals(end)
              && append(chain)) {
            // A log that is being written always has more on this disk, so that is no way to end.
            proceed(Vault.isFull(chain) ? this::readDisk : this::pollForTheRest);
          } else {
            pollForTheRest();
          }
        });
  }

  private void pollForTheRest() {
    poll(nextSeq(), left(), this::fromPoll);
  }

  private void fromPoll(EntryPoll poll, List<Page> pages) {
    boolean gained = append(pages);
    long seq = nextSeq();
    // With no news to go by, witnesses who all lie could hide the end.
    boolean seemsToEnd =
        seq >= head.nextSeq()
            && (head.number() > 0 || poll.hasAskedEverySeat())
            && poll.endsBefore(seq);
    if (left() == 0 || isAtItsOwnEnd() || (seemsToEnd && sources.hasTheNews().getAsBoolean())) {
      finish();
    } else if (seemsToEnd) {
      fail("this node is not fresh, so it cannot tell whether there is an entry " + seq);
    } else if (gained) {
      noteGain(poll);
      proceed(this::readDisk);
    } else {
      retry(poll, this::pollForTheRest);
    }
  }

  private void noteGain(EntryPoll poll) {
    tries = 0;
    asksEverySeat &= poll.proved().isEmpty();
  }

  private void retry(EntryPoll poll, Runnable step) {
    // A large mesh takes many polls to dial.
    boolean isStillDialling = asksEverySeat && poll.answerCount() > mostAnswers;
    mostAnswers = Math.max(mostAnswers, poll.answerCount());
    if (isStillDialling || ++tries < MOST_TRIES) {
      // If most were only too busy to answer, asking every seat would make them busier.
      asksEverySeat |= poll.areFewSilent() || !self.queueing().isOverloaded();
      slow.clear();
      proceed(step);
    } else {
      fail(poll.reasonAt(nextSeq()));
    }
  }

  private void poll(long fromSeq, int limit, BiConsumer<EntryPoll, List<Page>> then) {
    // A bare majority acknowledges entries, and must then show them in a local read.
    var witnesses = new LogWitnesses(self.directory(), log, this::hasForked, !query.local());
    poll(witnesses, whomToAsk(witnesses), fromSeq, limit, then);
  }

  private void poll(
      LogWitnesses witnesses,
      IntSet asked,
      long fromSeq,
      int limit,
      BiConsumer<EntryPoll, List<Page>> then) {
    Runnable inItsTurn = () -> ask(witnesses, asked, fromSeq, limit, then);
    long latestMillis =
        hasPolled ? deadlineMillis : self.uptimeMillis() + PollQueue.LONGEST_WAIT_MILLIS;
    if (!sources.polls().offer(asked.size(), latestMillis, inItsTurn)) {
      fail("this node has too many reads to ask the other seats about entry " + fromSeq);
    }
  }

  /** Ends early once the witnesses have proved all that one answer can hold. */
  private void ask(
      LogWitnesses witnesses,
      IntSet asked,
      long fromSeq,
      int limit,
      BiConsumer<EntryPoll, List<Page>> then) {
    boolean isEverySeat =
        self.roster().seats().stream()
            .allMatch(seat -> seat.number() == log || asked.contains(seat.number()));
    var poll = new EntryPoll(self, sources.forkCheck(), witnesses, asked, isEverySeat, fromSeq);
    hasPolled = true;
    var awaited = new IntOpenHashSet(asked);
    awaited.removeAll(slow);
    for (int peer : asked) {
      Runnable count =
          () -> {
            if (awaited.remove(peer) && awaited.isEmpty()) {
              bearOut(poll, pages -> then.accept(poll, pages));
            }
          };
      Consumer<Fetched> take =
          answer -> {
            slow.remove(peer);
            poll.take(peer, answer);
            List<Page> proved =
                awaited.isEmpty() || !witnesses.seats().contains(peer) ? List.of() : poll.proved();
            long seq = proved.isEmpty() ? 0 : proved.getLast().header().nextSeq();
            if (seq >= fromSeq + limit || (seq > 0 && poll.isFullAt(seq))) {
              awaited.clear();
              then.accept(poll, proved);
            }
            count.run();
          };
      Runnable silence =
          () -> {
            slow.add(peer);
            count.run();
          };
      sources.fetcher().entries(peer, log, fromSeq, limit, poll::hasSeen, take, silence);
    }
  }

  /**
   * Any seat that says it has archived the entries may be the only honest one that had them. It
   * cannot show the true page, but only the true one leads to the page that it does show.
   */
  private void bearOut(EntryPoll poll, Consumer<List<Page>> then) {
    List<Page> pages = poll.borneOut();
    var stops = new ArrayList<Page>();
    int undisputed = pages.size();
    for (int i = pages.size() - 1; i >= 0; i--) {
      if (stops.addAll(poll.pagesAfterArchives(pages.get(i)))) {
        stops.add(pages.get(i));
        undisputed = i;
      }
    }
    if (stops.isEmpty()) {
      then.accept(pages);
      return;
    }
    List<Page> before = pages.subList(0, undisputed);
    List<Integer> holders = poll.holdersOf(pages.get(undisputed));
    sources
        .walks()
        .join(stops, holders, deadlineMillis, isJoined -> then.accept(isJoined ? pages : before));
  }

  /**
   * The witnesses can all be liars, and the honest copies at any seats. So the sample is asked too,
   * and every seat if the key is suspect or the witnesses have proved nothing.
   */
  private IntSet whomToAsk(LogWitnesses witnesses) {
    Reporter author = self.directory().get(log);
    var asked = new IntLinkedOpenHashSet(witnesses.seats());
    if (hasForked() || author.retired() || asksEverySeat) {
      self.roster().seats().forEach(seat -> asked.add(seat.number()));
    } else {
      asked.addAll(self.sample().seats());
    }
    if (hasForked() || author.retired()) {
      asked.remove(log);
    } else if (!author.isGuest() || self.isLinked(log)) {
      asked.add(log);
    }
    asked.add(self.number());
    return asked;
  }

  /** Takes the pages for as long as each goes on from the last, and says whether any did. */
  private boolean append(List<Page> pages) {
    int before = entries.size();
    for (Page page : pages) {
      Header header = page.header();
      if (header.firstSeq() > nextSeq()
          || header.nextSeq() <= nextSeq()
          || !mayFollowLast(header)) {
        break;
      }
      try {
        page.openBody().entries().stream()
            .skip(nextSeq() - header.firstSeq())
            .limit(left())
            .toList()
            .forEach(entries::add);
      } catch (MalformedException _) {
        self.count("pages_unreadable");
        break;
      }
      last = header;
    }
    return entries.size() > before;
  }

  private boolean mayFollowLast(Header page) {
    return last == null || (page.number() > last.number() && !ForkProof.conflict(last, page));
  }

  private void proceed(Runnable step) {
    if (left() == 0) {
      finish();
    } else if ((!query.local() || hasPolled) && self.uptimeMillis() >= deadlineMillis) {
      fail("the time ran out at entry " + nextSeq());
    } else {
      step.run();
    }
  }

  private void finish() {
    done.accept(new Reading.Entries(query.fromSeq(), entries));
  }

  private void fail(String reason) {
    done.accept(new Reading.Unavailable(reason));
  }

  private boolean isAtItsOwnEnd() {
    return log == self.number()
        && !hasForked()
        && nextSeq() >= head.nextSeq()
        && sources.ownLogEndsBefore().test(nextSeq());
  }

  private boolean hasForked() {
    return !sources.counts().test(log);
  }

  private int left() {
    return query.limit() - entries.size();
  }

  private long nextSeq() {
    return query.fromSeq() + entries.size();
  }
}

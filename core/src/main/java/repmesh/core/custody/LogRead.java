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
 * One client's read of a log. A local one gives what this disk holds. Any other gives only pages
 * that an {@link EntryPoll} bears out, and ends short only where a fresh node finds that the log
 * does.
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
  private final List<Entry> entries = new ArrayList<>();

  /** Those who let a poll time out. While the read gains, they are asked but not waited for. */
  private final IntSet slow = new IntOpenHashSet();

  private @Nullable Header last;
  private int tries;
  private boolean asksEverySeat;

  /** What the client asks for. */
  public record Query(long fromSeq, int limit, boolean local) {}

  /** What a node's reads draw on. {@code counts} is false for a log that has forked. */
  public record Sources(
      Self self,
      Vault vault,
      Fetcher fetcher,
      ForkCheck forkCheck,
      IntPredicate counts,
      BooleanSupplier isFresh) {}

  /** {@code head} is the last page heard of the log, or its origin. */
  public LogRead(Sources sources, Header head, Query query, Consumer<Reading> done) {
    this.self = sources.self();
    this.sources = sources;
    this.head = head;
    this.log = head.reporter();
    this.query = query;
    this.done = done;
    this.deadlineMillis = self.uptimeMillis() + TIMEOUT_MILLIS;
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
      if (append(pages)) {
        proceed(this::readDisk);
      } else if (pages.isEmpty() && !held.pages().isEmpty()) {
        fail(
            "its reporter has forked, and this node's copy of entry " + nextSeq() + " is in doubt");
      } else {
        finish();
      }
    } else if (log == self.number() && !hasForked() && append(pages)) {
      proceed(this::readDisk);
    } else if (isOneChain(pages)) {
      confirm(pages);
    } else {
      pollForTheRest();
    }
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
    boolean seemsToEnd = seq >= head.nextSeq() && poll.endsBefore(seq);
    if (left() == 0 || (seemsToEnd && sources.isFresh().getAsBoolean())) {
      finish();
    } else if (seemsToEnd) {
      fail("this node is not fresh, so it cannot tell whether there is an entry " + seq);
    } else if (gained) {
      tries = 0;
      asksEverySeat = false;
      proceed(this::readDisk);
    } else if (++tries < MOST_TRIES) {
      // If most were only too busy to answer, asking every seat would make them busier.
      asksEverySeat |= poll.areFewSilent() || !self.queueing().isOverloaded();
      slow.clear();
      proceed(this::pollForTheRest);
    } else {
      fail(poll.reasonAt(seq));
    }
  }

  /** Ends early once the witnesses have proved all that one answer can hold. */
  private void poll(long fromSeq, int limit, BiConsumer<EntryPoll, List<Page>> then) {
    var witnesses = new LogWitnesses(self.directory(), log, hasForked());
    IntSet asked = whomToAsk(witnesses);
    var poll = new EntryPoll(self, sources.forkCheck(), witnesses, asked, fromSeq);
    var awaited = new IntOpenHashSet(asked);
    awaited.removeAll(slow);
    for (int peer : asked) {
      Runnable count =
          () -> {
            if (awaited.remove(peer) && awaited.isEmpty()) {
              then.accept(poll, poll.borneOut());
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
   * The witnesses can all be liars, and the honest copies at keepers whom only the author knows. So
   * the sample is asked too, and every seat if the key is suspect or the others had nothing.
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
    } else if (!query.local() && self.uptimeMillis() >= deadlineMillis) {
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

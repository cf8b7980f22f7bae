package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Bulletin;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.Sequel;
import repmesh.core.log.SetBack;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.RecentNews;

/**
 * How far this node has followed each log. It alone decides whether a page is the next one, by
 * rules that every node applies alike, so that what one honest node counts the others will too.
 */
public final class Logs {
  /** A page stamped further ahead than this waits: it is left for now, and pulled again. */
  private static final long FUTURE_MILLIS = 2_000;

  private static final long TIME_TO_PULL_MILLIS = 10_000;

  /** What became of a page. */
  enum Result {
    ACCEPTED,
    KNOWN,
    AFTER_A_GAP,
    /** A sequel whose seal fails. The whole page will tell a fork from a forgery. */
    ILL_FITTING,
    /** Whole pages whose seal fails, by itself or in the proof of a fork. */
    FORGED,
    REFUSED
  }

  /** Hears of each page once, in its log's order. */
  interface Listener {
    void accepted(Bulletin bulletin, News news);

    /** After each of its pages has been {@link #accepted}. */
    void followed(Run run);
  }

  private final Self self;
  private final RecentNews recent;
  private final Registry registry;
  private final long memoryMillis;
  private final Listener listener;
  private final Tracks tracks = new Tracks();

  private final RetiredEnds retiredEnds;

  Logs(Self self, RecentNews recent, Registry registry, long memoryMillis, Listener listener) {
    this.self = self;
    this.recent = recent;
    this.registry = registry;
    this.memoryMillis = memoryMillis;
    this.listener = listener;
    this.retiredEnds = new RetiredEnds(self.disk());
  }

  /** The last page followed, or the log's origin. */
  public Header head(int reporter) {
    return tracks.head(reporter);
  }

  /** Only for a log of which a page has been followed. */
  SealedHeader sealedHead(int reporter) {
    return tracks.sealedHead(reporter);
  }

  /** The number of the {@link #head}. */
  public long reached(int reporter) {
    return tracks.number(reporter);
  }

  /** The stamp of the {@link #head}. */
  public long stampMillis(int reporter) {
    return tracks.stampMillis(reporter);
  }

  /** Whether this node takes the next page of the log. */
  public boolean isFollowed(int reporter) {
    return counts(reporter) && isWithinItsEnd(reporter, reached(reporter) + 1);
  }

  /** Whether the log is a known reporter's, and has not forked. */
  public boolean counts(int reporter) {
    return self.directory().find(reporter) != null && !registry.hasForked(reporter);
  }

  /** An honest node has followed the log this far, so it is taken even if its key is retired. */
  public void vouchFor(int reporter, long number) {
    retiredEnds.vouchFor(reporter, number);
    Reporter author = self.directory().find(reporter);
    if (author != null && author.retired()) {
      retiredEnds.keep(reporter, number);
    }
  }

  void save() {
    retiredEnds.save();
  }

  void directoryChanged() {
    for (Reporter author : self.directory().reporters()) {
      if (author.retired() && stampMillis(author.number()) >= horizonMillis()) {
        retiredEnds.keep(author.number(), reached(author.number()));
      }
    }
  }

  /** The logs whose heads are young enough to matter, and changed after {@code serial}. */
  IntList changedAfter(long serial) {
    IntList changed = tracks.changedAfter(serial, horizonMillis());
    changed.removeIf((int log) -> !isOffered(log));
    return changed;
  }

  /**
   * The heads that will not age out before another node has pulled them. One that waited for such a
   * page would wait in vain, and a liar can backdate a new one for each try.
   */
  public List<Header> headsThatCanBePulled() {
    long oldest = horizonMillis() + TIME_TO_PULL_MILLIS;
    return tracks
        .changedAfter(0, oldest)
        .intStream()
        .filter(this::isOffered)
        .mapToObj(this::head)
        .toList();
  }

  /** A node that lacks a head which has been passed over since would wait for it in vain. */
  private boolean isOffered(int log) {
    return counts(log) && !self.setBackOf(log).passesOver(reached(log));
  }

  /** Counts the changes of heads. */
  long serial() {
    return tracks.serial();
  }

  /** News stamped before this no longer matters. */
  public long horizonMillis() {
    return self.nowMillis() - memoryMillis;
  }

  /** The hash of one of the last few pages followed. */
  @Nullable Hash hash(int reporter, long number) {
    return tracks.hash(reporter, number);
  }

  /** Takes pages from a peer, or from this node itself if their seal needs no checking. */
  Result offer(Run run, int from) {
    Header last = run.last().header();
    registry.noteSetBack(run.last().sealed(), from);
    if (!isFollowed(last.reporter()) || !isTimely(last) || !heedsTheSetBack(last)) {
      return Result.REFUSED;
    }
    Header head = head(last.reporter());
    if (last.number() <= head.number()) {
      ForkProof fork = forkWithKnown(run.last().sealed(), run.hashes().getLast());
      return fork == null || registry.accuse(fork, from) ? Result.KNOWN : Result.FORGED;
    }
    long horizon = Math.min(horizonMillis(), last.stampMillis());
    Run rest = run.from(page -> page.number() > head.number() && page.stampMillis() >= horizon);
    Header next = rest.first();
    if (next.number() > head.number() + 1 && !ForkProof.conflict(head, next)) {
      if (!skipsNothingAlive(head, next, horizon)) {
        return Result.AFTER_A_GAP;
      }
    } else if (!next.follows(head, tracks.headHash(head.reporter()))) {
      return head.number() == 0
              || registry.accuse(rest.against(tracks.sealedHead(head.reporter())), from)
          ? Result.REFUSED
          : Result.FORGED;
    }
    return self.isGenuine(rest.last().sealed(), from) ? open(head, rest, from) : Result.FORGED;
  }

  /** Takes abridged pages that are in a row, on the strength of the last one's seal. */
  Result offer(List<Sequel> sequels, int from) {
    Sequel sequel = sequels.getFirst();
    if (!isFollowed(sequel.reporter())) {
      return Result.REFUSED;
    }
    Header head = head(sequel.reporter());
    if (sequel.number() != head.number() + 1) {
      return sequel.number() <= head.number() ? Result.KNOWN : Result.AFTER_A_GAP;
    }
    Run run = Run.after(head, tracks.headHash(head.reporter()), sequels);
    if (!fits(run)) {
      return Result.REFUSED;
    }
    return run.last().sealed().isGenuine(self.directory(), self.verifier())
        ? open(head, run, from)
        : Result.ILL_FITTING;
  }

  private static boolean skipsNothingAlive(Header head, Header next, long horizonMillis) {
    SetBack setBack = next.setBack();
    return (next.setsBack() && head.number() >= setBack.kept())
        || (next.previousStampMillis() < horizonMillis
            && (head.stampMillis() < horizonMillis || setBack.passesOver(head.number())));
  }

  /** A page that is passed over never counts, not even once its time has come. */
  private boolean heedsTheSetBack(Header page) {
    return self.setBackOf(page.reporter()).isHeededBy(page);
  }

  private boolean fits(Run run) {
    for (Bulletin page : run.pages()) {
      if (!page.header().isInRange()
          || !isTimely(page.header())
          || !heedsTheSetBack(page.header())) {
        return false;
      }
    }
    return true;
  }

  /**
   * A retired key may be stolen, so its log goes no further than an honest node has followed it.
   */
  private boolean isWithinItsEnd(int log, long number) {
    return !self.directory().get(log).retired() || number <= retiredEnds.of(log);
  }

  private boolean isTimely(Header page) {
    long ageMillis = self.nowMillis() - page.stampMillis();
    return ageMillis <= memoryMillis && ageMillis >= -FUTURE_MILLIS;
  }

  /** Takes pages whose seal holds, if all are well formed and within the allowance. */
  private Result open(Header head, Run run, int from) {
    var all = new ArrayList<News>(run.pages().size());
    // What was paid for by a time that was ahead is forgiven, once.
    Header before =
        run.first().setBack().equals(head.setBack()) ? head : Header.origin(head.reporter());
    long workBytes = Rations.SIGNATURE_BYTES;
    for (Bulletin page : run.pages()) {
      workBytes += (long) Rations.ITEM_BYTES * News.claimedItems(page.news());
      News news = paidNews(before, page);
      if (news == null) {
        // No allowance pays for this, and it could be sent again and again.
        self.rations().charge(self.payerFor(from, page.reporter()), workBytes);
        return Result.REFUSED;
      }
      all.add(news);
      before = page.header();
    }
    return accept(run, all);
  }

  private @Nullable News paidNews(Header before, Bulletin page) {
    Header header = page.header();
    Allowance allowance = Allowance.toRead(self.roster(), header);
    int claimed = Allowance.itemsIn(News.claimedItems(page.news()), page.news().length);
    try {
      News news = allowance.admits(before, header, claimed) ? News.decode(page.news()) : null;
      if (news != null && allowance.admits(before, header, news)) {
        return news;
      }
      self.count("pages_over_allowance");
      return null;
    } catch (MalformedException _) {
      return null;
    }
  }

  private Result accept(Run run, List<News> news) {
    int reporter = run.first().reporter();
    tracks.advance(run);
    self.count("seals_followed");
    for (int i = 0; i < news.size(); i++) {
      Bulletin page = run.pages().get(i);
      // The seal that vouches for the end of a retired key's log may lie beyond that end.
      boolean counts = isWithinItsEnd(reporter, page.number());
      listener.accepted(page, counts ? news.get(i) : News.NONE.knowingSetBacks(0));
    }
    listener.followed(run);
    return Result.ACCEPTED;
  }

  private @Nullable ForkProof forkWithKnown(SealedHeader other, Hash otherHash) {
    Header header = other.header();
    Hash known = hash(header.reporter(), header.number());
    if (known == null && ForkProof.conflict(header, head(header.reporter()))) {
      return new ForkProof(other, tracks.sealedHead(header.reporter()));
    }
    return known == null || known.equals(otherHash) ? null : forkWithNews(other, header.number());
  }

  /** Null unless the page followed at {@code number} conflicts with {@code other}. */
  @Nullable ForkProof forkWithNews(SealedHeader other, long number) {
    return Run.among(recent.run(other.header().reporter(), number, 0, 0), _ -> true).stream()
        .filter(ours -> ours.first().number() == number)
        .filter(ours -> ForkProof.conflict(other.header(), ours.first()))
        .findFirst()
        .map(ours -> ours.against(other))
        .orElse(null);
  }
}

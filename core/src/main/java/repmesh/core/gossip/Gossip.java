package repmesh.core.gossip;

import java.util.ArrayDeque;
import java.util.List;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Relayed;
import repmesh.core.log.Sequel;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.RecentNews;
import repmesh.core.wire.Message.Follow;
import repmesh.core.wire.Message.Heads;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Pulled;
import repmesh.core.wire.Message.Relay;

/**
 * Follows every log. It starts once the time is known, by reading back the news in its own vault,
 * and takes no pages from others until that is done.
 */
public final class Gossip {
  private static final int REPLAY_STEP_BYTES = 256 << 10;

  /** A pulled page younger than this was held up by its source, and not missed in an outage. */
  private static final long LATE_MILLIS = 2_000;

  /** A page younger than this may still be wanted by followers, so it keeps its own seal. */
  private static final long YOUNG_MILLIS = 5_000;

  /**
   * An honest peer causes one for each seat that forks, and a liar as many as it likes. For a guest
   * the price is one signature, since the peer may know it by another key.
   */
  private static final int ILL_FITTING_BYTES = 64 * Rations.SIGNATURE_BYTES;

  /** About 2 ms of work, after which the node reads its links again. */
  private static final int BATCHES_PER_POLL = 16;

  /** What seems to be missing while pages wait is most often among them. */
  private static final long BUSY_PULL_MILLIS = 400;

  /** A node that leaves relayed pages waiting this long cannot keep up with so many logs. */
  private static final long SHED_MILLIS = 2_000;

  /** Hears the news of each page once, in its log's order. */
  public interface Listener {
    void heard(Header header, News news);
  }

  private final Self self;
  private final RecentNews recent;
  private final Listener listener;
  private final Logs logs;
  private final ForkCheck forkCheck;
  private final Followers followers;
  private final Sources sources;
  private final Pulls pulls;
  private final PullServer server;
  private final Gaps gaps;
  private final Swaps swaps;
  private final Lateness lateness = new Lateness();
  private final Arrivals arrivals = new Arrivals();
  private final ArrayDeque<Reporter> unreplayed;
  private long pulledAtMillis;

  public Gossip(
      Self self, RecentNews recent, Registry registry, long memoryMillis, Listener listener) {
    this.self = self;
    this.recent = recent;
    this.listener = listener;
    this.logs = new Logs(self, recent, registry, memoryMillis, new LogsListener());
    this.forkCheck = new ForkCheck(self.number(), logs, recent, registry);
    this.followers = new Followers(self);
    this.sources = new Sources(self);
    this.pulls = new Pulls(self, logs);
    this.server = new PullServer(self, recent, logs::horizonMillis);
    this.gaps = new Gaps(self, logs, pulls, followers::hasAny, sources::setPaused);
    this.swaps = new Swaps(self, logs, pulls, gaps, registry, lateness);
    this.unreplayed = new ArrayDeque<>(self.directory().reporters());
    lateness.resize(self.roster().seatCount());
    recent.resizeFor(self.directory());
  }

  public Logs logs() {
    return logs;
  }

  public ForkCheck forkCheck() {
    return forkCheck;
  }

  public boolean isFollowing() {
    return unreplayed.isEmpty();
  }

  /** Whether so much is unread or shed here that the age of the logs says nothing of the mesh. */
  public boolean isBehindByItsOwnFault() {
    return self.spareTime().leavesEvidenceToPeers() || gaps.areManyShed();
  }

  /** A page that this node witnesses. Its seal has been checked. */
  public void witnessed(Page page) {
    pushed(self.number(), page.bulletin());
  }

  /** The peer claims that the log goes up to that page. It need not have the pages any more. */
  public void want(int peer, int log, long number) {
    gaps.want(peer, log, number);
  }

  /** Whether a peer that pulled the log from that page on would get any of it here. */
  public boolean canServe(int log, long number) {
    return !server.run(new Position(log, number), logs.horizonMillis(), 0).isEmpty();
  }

  public void follow(int peer, Follow follow) {
    followers.follow(peer, follow);
  }

  public void relay(int peer, Relay relay) {
    for (Relayed page : relay.pages()) {
      if (mayOffer(peer)
          && logs.counts(page.reporter())
          && !pulls.shuns(peer, page.reporter())
          && !gaps.isShed(page.reporter())
          && !arrivals.add(peer, page, self.uptimeMillis())) {
        take(arrivals.take(peer, page.reporter()));
      }
    }
  }

  public void pull(int peer, Pull pull) {
    server.serve(peer, pull);
  }

  /** An answer that comes too late to count as one may still hold pages that are wanted. */
  public void pulled(int peer, Pulled pulled) {
    boolean awaited = pulls.awaits(peer);

    long takenBytes = 0;
    int log = -1;
    for (Run run : Run.among(pulled.bulletins(), this::keepsItsSeal)) {
      Logs.Result result = mayOffer(peer) ? offer(run, peer) : Logs.Result.REFUSED;
      if (result != Logs.Result.ACCEPTED) {
        continue;
      }
      takenBytes += run.weight();
      self.rations().refund(self.payerFor(peer, run.first().reporter()), run.weight());
      self.count("pages_pulled", run.pages().size());
      Header last = run.last().header();
      if (isYoungerThan(YOUNG_MILLIS, last)) {
        followers.relay(run.last(), peer);
      }
      if (awaited && last.reporter() != log && isYoungerThan(LATE_MILLIS, last)) {
        sources.pulled(run.last(), peer);
      }
      log = last.reporter();
    }
    if (awaited) {
      pulls.answered(peer, pulled.served());
    }
    gaps.answered(peer, pulled.served(), takenBytes);
  }

  public void heads(int peer, Heads heads) {
    swaps.heads(peer, heads);
  }

  public void spread(Papers papers) {
    swaps.tellPartners(papers);
  }

  public void directoryChanged() {
    sources.reconsider();
    logs.directoryChanged();
    lateness.resize(self.roster().seatCount());
    recent.resizeFor(self.directory());
  }

  public void linkUp(int peer) {
    sources.linkUp(peer);
  }

  public void linkDown(int peer) {
    followers.linkDown(peer);
    sources.linkDown(peer);
    pulls.linkDown(peer);
    swaps.linkDown(peer);
  }

  /** Sends what is due, and returns the uptime at which more will be. */
  public long poll() {
    takeSomeArrivals();
    // Swaps bring the roster too, without which a node may know too few seats to learn the time.
    long nextSwap = swaps.poll();
    if (!isFollowing()) {
      return self.knowsTheTimeRoughly() ? replaySome() : nextSwap;
    }
    long now = self.uptimeMillis();
    if (arrivals.isEmpty() || now - pulledAtMillis >= BUSY_PULL_MILLIS) {
      pulledAtMillis = now;
      pulls.flush();
    }
    if (arrivals.isEmpty()) {
      gaps.flush();
    }
    long due = Math.min(nextSwap, followers.flush());
    return arrivals.isEmpty() ? due : now;
  }

  /** The uptime at which the followers were last sent their bundles. */
  public long bundledAtMillis() {
    return followers.flushedAtMillis();
  }

  /** Comes first in each tick, also in those whose other work is skipped. */
  public void timeTick() {
    gaps.excuse(self.spareTime().tick(self.uptimeMillis()));
  }

  public void tick() {
    logs.save();

    if (isFollowing()) {
      sources.tick();
    }
  }

  private void takeSomeArrivals() {
    for (int taken = 0; taken < BATCHES_PER_POLL && !arrivals.isEmpty(); ) {
      Arrivals.Batch batch = arrivals.takeNext();
      int log = batch.pages.getFirst().reporter();
      if (gaps.isShed(log)) {
        continue;
      }
      // What is shed must be pulled later at a higher cost, so it pays only while others decide.
      if (self.uptimeMillis() - batch.sinceMillis < SHED_MILLIS
          || self.spareTime().isLevelWithPeers(self.uptimeMillis())) {
        recent.chargeReads(self.rations(), batch.peer, () -> take(batch));
        taken++;
      } else if (sources.isSource(batch.peer, log)) {
        // Finding each of its logs late in turn would take the time that the node lacks.
        sources.logsFrom(batch.peer).forEach(gaps::shed);
        sources.settle();
      }
    }
  }

  /** Takes pages in runs while that works. What is wrong with the rest is found page by page. */
  private void take(Arrivals.Batch batch) {
    List<Relayed> pages = batch.pages;
    while (pages.size() > 1 && mayOffer(batch.peer) && mayGoUnsealed(pages.getFirst().reporter())) {
      List<Sequel> run = Sequel.runAtStartOf(pages);
      long lastStampMillis = logs.stampMillis(pages.getFirst().reporter());
      if (run.isEmpty() || logs.offer(run, batch.peer) != Logs.Result.ACCEPTED) {
        break;
      }
      run.forEach(page -> self.rations().refund(batch.peer, page.weight()));
      cameUnasked(run.getFirst().reporter(), lastStampMillis + run.getFirst().gapMillis());
      pages = pages.subList(run.size(), pages.size());
    }
    pages.forEach(page -> pushed(batch.peer, page));
  }

  /** Followers want each page with its seal, and a retired key's log may have to end at any. */
  private boolean mayGoUnsealed(int log) {
    return logs.counts(log) && !self.directory().get(log).retired() && !followers.hasAny(log);
  }

  /** If only the pages that beat a pull were timed, a node that pulls all would seem prompt. */
  private void cameTooLate(Relayed page, int peer) {
    if (page instanceof Sequel sequel && sources.isSource(peer, page.reporter())) {
      Header head = logs.head(page.reporter());
      long beforeHeadMillis =
          (head.number() - page.number()) * Math.min(sequel.gapMillis(), YOUNG_MILLIS);
      lateness.pushed(
          page.reporter(),
          page.number(),
          self.nowMillis() - head.stampMillis() + beforeHeadMillis,
          self.uptimeMillis());
    }
  }

  private void cameUnasked(int log, long stampMillis) {
    sources.wasPrompt(log);
    gaps.close(log);
    lateness.pushed(log, logs.reached(log), self.nowMillis() - stampMillis, self.uptimeMillis());
  }

  private void pushed(int peer, Relayed page) {
    if (!mayOffer(peer)) {
      return;
    }
    Logs.Result result =
        switch (page) {
          case Sequel sequel -> logs.offer(List.of(sequel), peer);
          case Bulletin whole ->
              whole.isSealed() ? offer(Run.of(whole), peer) : Logs.Result.REFUSED;
        };
    if (result == Logs.Result.ACCEPTED) {
      self.rations().refund(peer, page.weight());
      followers.relay(page, peer);
      cameUnasked(page.reporter(), logs.stampMillis(page.reporter()));
      return;
    }
    if (result == Logs.Result.KNOWN) {
      sources.cameAgain(page, peer);
      cameTooLate(page, peer);
    }
    if (result == Logs.Result.ILL_FITTING) {
      self.rations()
          .charge(
              peer,
              Reporter.isGuest(page.reporter()) ? Rations.SIGNATURE_BYTES : ILL_FITTING_BYTES);
      // Asked for even if this node gets a page of that number meanwhile, so that it is settled.
      pulls.suspect(peer, page.reporter(), page.number());
    }
    if (result == Logs.Result.AFTER_A_GAP) {
      want(peer, page.reporter(), page.number());
    }
  }

  private Logs.Result offer(Run run, int peer) {
    Logs.Result result = logs.offer(run, peer);
    int log = run.first().reporter();
    if (result == Logs.Result.FORGED && Reporter.isGuest(log) && peer != self.number()) {
      pulls.shun(peer, log);
    }
    return result;
  }

  private boolean mayOffer(int peer) {
    return isFollowing() && (peer == self.number() || self.rations().hasAny(peer));
  }

  /** A retired key's log may have to end at any page. */
  private boolean keepsItsSeal(Header page) {
    Reporter author = self.directory().find(page.reporter());
    return author == null || author.retired() || isYoungerThan(YOUNG_MILLIS, page);
  }

  private boolean isYoungerThan(long ageMillis, Header page) {
    return page.stampMillis() > self.nowMillis() - ageMillis;
  }

  /** Most logs have nothing in the vault, and take no turn of their own. */
  private long replaySome() {
    while (!unreplayed.isEmpty() && !replayStep(unreplayed.getFirst().number())) {
      unreplayed.removeFirst();
    }
    return self.uptimeMillis();
  }

  /** Follows the log a little further from this node's own vault, and tells whether it could. */
  private boolean replayStep(int log) {
    long before = logs.reached(log);
    var next = new Position(log, before + 1);
    Run.among(server.run(next, logs.horizonMillis(), REPLAY_STEP_BYTES), _ -> true)
        .forEach(run -> logs.offer(run, self.number()));
    return logs.reached(log) > before;
  }

  private final class LogsListener implements Logs.Listener {
    @Override
    public void accepted(Bulletin bulletin, News news) {
      recent.put(bulletin, self.uptimeMillis());
      self.count("pages_followed");
      self.count("news_items", news.size());
      listener.heard(bulletin.header(), news);
    }

    @Override
    public void followed(Run run) {
      // What is replayed was compared when it came.
      if (isFollowing()) {
        forkCheck.followed(run);
      }
    }
  }
}

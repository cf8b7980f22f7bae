package repmesh.core.gossip;

import java.util.ArrayDeque;
import repmesh.core.host.Self;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.RecentNews;
import repmesh.core.wire.Message.Follow;
import repmesh.core.wire.Message.Heads;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Pulled;
import repmesh.core.wire.Message.Relay;

/**
 * Follows every log. It starts once the time is known, by reading back the news on its own disk,
 * and takes no pages from others until that is done.
 */
public final class Gossip {
  private static final int REPLAY_STEP_BYTES = 256 << 10;

  /** A pulled page younger than this was held up by its source, and not missed in an outage. */
  private static final long LATE_MILLIS = 2_000;

  /** Hears the news of each page once, in its log's order. */
  public interface Listener {
    void heard(Header header, News news);
  }

  private final Self self;
  private final RecentNews recent;
  private final Listener listener;
  private final Logs logs;
  private final Followers followers;
  private final Sources sources;
  private final Pulls pulls;
  private final Swaps swaps;
  private final ArrayDeque<Reporter> unreplayed;

  public Gossip(
      Self self, RecentNews recent, Registry registry, long memoryMillis, Listener listener) {
    this.self = self;
    this.recent = recent;
    this.listener = listener;
    this.logs = new Logs(self, recent, registry, memoryMillis, this::accepted);
    this.followers = new Followers(self);
    this.sources = new Sources(self);
    this.pulls = new Pulls(self, logs, recent);
    this.swaps = new Swaps(self, logs, pulls, registry);
    this.unreplayed = new ArrayDeque<>(self.directory().reporters());
  }

  public Logs logs() {
    return logs;
  }

  public boolean isFollowing() {
    return unreplayed.isEmpty();
  }

  /** A page that this node witnesses. Its seal has been checked. */
  public void witnessed(Page page) {
    Header header = page.header();
    if (isFollowing()) {
      pushed(header.reporter(), header, logs.offer(page.bulletin(), self.number()));
    }
  }

  /** The peer claims to have the log up to that page. */
  public void want(int peer, int log, long number) {
    pulls.want(peer, log, number);
  }

  public void follow(int peer, Follow follow) {
    followers.follow(peer, follow);
  }

  public void relay(int peer, Relay relay) {
    for (Bulletin bulletin : relay.bulletins()) {
      pushed(peer, bulletin.header(), offer(peer, bulletin));
    }
  }

  public void pull(int peer, Pull pull) {
    pulls.serve(peer, pull);
  }

  public void pulled(int peer, Pulled pulled) {
    if (!pulls.awaits(peer)) {
      return;
    }
    int log = -1;
    for (Bulletin bulletin : pulled.bulletins()) {
      Header header = bulletin.header();
      if (offer(peer, bulletin) == Logs.Result.ACCEPTED) {
        self.count("pages_pulled");
        if (header.reporter() != log && header.stampMillis() > self.nowMillis() - LATE_MILLIS) {
          sources.wasLate(header.reporter(), peer);
        }
        log = header.reporter();
      }
    }
    pulls.answered(peer, pulled.served());
  }

  public void heads(int peer, Heads heads) {
    swaps.heads(peer, heads);
  }

  public void spread(Papers papers) {
    swaps.tellPartners(papers);
  }

  public void directoryChanged() {
    sources.reconsider();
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
    // Swaps bring the roster too, without which a node may know too few seats to learn the time.
    long nextSwap = swaps.poll();
    if (!isFollowing()) {
      return self.knowsTheTimeRoughly() ? replaySome() : nextSwap;
    }
    pulls.flush();
    return Math.min(nextSwap, followers.flush());
  }

  public void tick() {
    if (isFollowing()) {
      sources.tick();
    }
  }

  private void pushed(int peer, Header header, Logs.Result result) {
    if (result == Logs.Result.ACCEPTED) {
      sources.wasPrompt(header.reporter());
    } else if (result == Logs.Result.AFTER_A_GAP) {
      want(peer, header.reporter(), header.number());
    }
  }

  private Logs.Result offer(int peer, Bulletin bulletin) {
    if (!isFollowing() || (peer != self.number() && !self.rations().hasAny(peer))) {
      return Logs.Result.REFUSED;
    }
    Logs.Result result = logs.offer(bulletin, peer);
    // Accepted pages are bounded by their authors' allowances, and all others by this.
    if (result != Logs.Result.ACCEPTED) {
      self.rations().charge(peer, bulletin.weight());
    }
    return result;
  }

  private void accepted(Bulletin bulletin, News news, int from) {
    if (isFollowing()) {
      recent.put(bulletin);
      followers.relay(bulletin, from);
    }
    self.count("pages_followed");
    self.count("news_items", news.size());
    listener.heard(bulletin.header(), news);
  }

  private long replaySome() {
    int log = unreplayed.getFirst().number();
    long before = logs.head(log).number();
    logs.vouchFor(log, self.disk().recent().highest(log));
    recent
        .run(log, before + 1, logs.horizonMillis(), REPLAY_STEP_BYTES)
        .forEach(bulletin -> logs.offer(bulletin, self.number()));
    if (logs.head(log).number() == before) {
      unreplayed.removeFirst();
    }
    return self.uptimeMillis();
  }
}

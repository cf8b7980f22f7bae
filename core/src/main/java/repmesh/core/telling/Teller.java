package repmesh.core.telling;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import repmesh.core.bytes.ByteReader;
import repmesh.core.custody.Telling;
import repmesh.core.host.Every;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Demand;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedSet;

/**
 * Tells every entry in the page that logs it, but for accusations of a prefix that is sated. Those
 * wait here until the prefix needs them, so whether a prefix is blocked never rests on a reporter
 * that has died since, only how long it is held.
 */
public final class Teller implements Telling {
  private final Demand demand;

  private final Profile profile;
  private final long lifeMillis;
  private final Salt salt;
  private final Hurry hurry;
  private final HeldBack heldBack;
  private final Set<Prefix> wanted;
  private final Every forget = new Every(60_000);
  private int seats;

  public Teller(Demand demand, Rules rules, int seats, Salt salt) {
    this.salt = salt;
    this.wanted = new SaltedSet<>(salt);
    this.demand = demand;

    this.profile = rules.profile();
    this.lifeMillis = rules.lifeMillis();
    this.hurry = new Hurry(demand, profile, seats);
    this.heldBack = new HeldBack(lifeMillis, salt);
    this.seats = seats;
  }

  /** The roster has this many seats now. */
  public void resize(int seats) {
    this.seats = seats;
    hurry.resize(seats);
  }

  /** The prefix is no longer sated. */
  public void wanted(Prefix prefix) {
    if (heldBack.has(prefix)) {
      wanted.add(prefix);
    }
  }

  @Override
  public void posted(List<Entry> entries, long uptimeMillis) {
    for (Entry entry : entries) {
      if (entry.kind() == Kind.ATTACK) {
        hurry.posted(entry.prefix(), uptimeMillis);
      }
    }
  }

  @Override
  public void queueing(long millis) {
    hurry.queueing(millis);
  }

  @Override
  public boolean hasNews() {
    return !wanted.isEmpty() || demand.hasNotices();
  }

  @Override
  public long dueMillis(long uptimeMillis, boolean hasEntries) {
    return hurry.dueMillis(uptimeMillis, hasEntries || hasNews(), demand.hasNotices());
  }

  @Override
  public News tell(List<Entry> entries, long stampMillis, long uptimeMillis, int room) {
    hurry.told(uptimeMillis);
    if (forget.isDue(uptimeMillis)) {
      heldBack.forgetExpired(stampMillis);
    }
    var items = new ArrayList<News.Item>();
    for (Entry entry : entries) {
      if (entry.kind() == Kind.ATTACK
          && seats >= profile.fewestSeatsToHoldBack()
          && demand.isSated(entry.prefix())) {
        heldBack.add(entry.prefix(), entry.confidence(), stampMillis);
      } else {
        items.add(News.Item.of(entry));
      }
    }
    List<Notice> told = demand.takeNotices(room - items.size());
    release(items, stampMillis, room - told.size());
    return new News(items, told);
  }

  @Override
  public void recall(Page page) {
    long stampMillis = page.header().stampMillis();
    if (page.header().entryCount() == 0) {
      return;
    }
    var told = new SaltedSet<>(ByteReader.decode(page.news(), News::read).items(), salt);
    for (Entry entry : page.openBody().entries()) {
      if (!told.contains(News.Item.of(entry))) {
        heldBack.add(entry.prefix(), entry.confidence(), stampMillis);
        if (!demand.isSated(entry.prefix())) {
          wanted.add(entry.prefix());
        }
      }
    }
  }

  @Override
  public long recallMillis() {
    return lifeMillis;
  }

  /** A prefix has at most one step for each confidence. */
  private void release(List<News.Item> items, long stampMillis, int room) {
    for (Iterator<Prefix> next = wanted.iterator();
        next.hasNext() && items.size() + Entry.CERTAIN < room;
        next.remove()) {
      items.addAll(heldBack.take(next.next(), stampMillis));
    }
  }
}

package repmesh.core.telling;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.custody.Telling;
import repmesh.core.decision.Demand;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Profile;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedIntSet;
import repmesh.core.table.SaltedMap;
import repmesh.core.table.SaltedSet;
import repmesh.core.telling.HeldBack.Accusation;

/**
 * Tells every entry in the page that logs it, but for accusations that can change nothing yet.
 * Those are held back, and told with their age if that changes.
 *
 * <pre>
 * held back as   while                                           and
 * quiet          the prefix is blocked, here and at its peers    its hold is not due for renewal
 * cold           told support is over 13 points from a block     under 12% of the cell accuse it
 * </pre>
 *
 * <p>So under 12 points of a cold prefix's support are untold, and one that has reached the
 * threshold cannot look cold to anyone. Cellmates accuse at the same moment, so each checks again a
 * little later. The last to accuse has then heard all the others, or counts them as accusers.
 */
public final class Teller implements Telling {
  /** How long after a cold accusation is logged it is checked against the cellmates'. */
  static final long CHECK_MILLIS = 3_000;

  /** All that is held back is looked at this often, whatever events were missed. */
  private static final long SWEEP_MILLIS = 4_000;

  /** The next sweep goes through everything at once. */
  private static final long NONE_SWEPT = Long.MIN_VALUE;

  /** Hears of one accusation that is not told. */
  interface Visitor {
    void untold(int fingerprint, long ageMillis);
  }

  /** What a page changes here once it is sealed. A draft that is withdrawn changes nothing. */
  private record Unsealed(
      long stampMillis, List<Entry> quiet, List<Entry> cold, IntSet kept, List<Prefix> released) {}

  private record Unchecked(long stampMillis, int[] fingerprints) {}

  private final Demand demand;
  private final Cell cell;
  private final Profile profile;
  private final long tellableMillis;
  private final Salt salt;
  private final Hurry hurry;
  private final HeldBack heldBack;
  private final Set<Prefix> wanted;
  private final Queue<Unchecked> unchecked = new ArrayDeque<>();

  /** While pages are recalled: when each prefix was last told late, with all before it. */
  private @Nullable Map<Prefix, Long> releasedMillis;

  /** What has been posted since the last draft, and the cell has room for. */
  private IntSet kept;

  private @Nullable Unsealed unsealed;
  private long checkMillis = CHECK_MILLIS;
  private long newestRecalledMillis;
  private long sweptBuckets;
  private int seats;

  public Teller(Demand demand, Cell cell, Rules rules, int seats, Salt salt) {
    this.demand = demand;
    this.cell = cell;
    this.profile = rules.profile();
    this.tellableMillis = rules.tellableMillis();
    this.seats = seats;
    this.salt = salt;
    this.hurry = new Hurry(demand, profile, seats);
    this.heldBack = new HeldBack(tellableMillis, salt);
    this.wanted = new SaltedSet<>(salt);
    this.releasedMillis = new SaltedMap<>(salt);
    this.kept = new SaltedIntSet(salt);
  }

  /** The roster has this many seats now. */
  public void resize(int seats) {
    this.seats = seats;
    hurry.resize(seats);
  }

  /** Whether the mesh needs to hear an accusation of the prefix that has this stamp. */
  public boolean isWanted(Prefix prefix, long stampMillis) {
    return !isQuiet(prefix, stampMillis) && !isCold(prefix);
  }

  /** The prefix is less quiet than it was, or no longer cold. */
  public void wanted(Prefix prefix, long uptimeMillis) {
    if (kept.remove(Fingerprint.of(prefix))) {
      hurry.urge(uptimeMillis);
    }
    if (demand.isCurrent()) {
      heldBack.of(prefix).forEach(held -> wantUnlessQuiet(held, uptimeMillis));
    }
  }

  /** Has the next page tell every accusation of the prefix. False until all of them are known. */
  public boolean wantAllOf(Prefix prefix, long uptimeMillis) {
    if (!heldBack.of(prefix).isEmpty()) {
      want(prefix, uptimeMillis);
    }
    return hasRecalled();
  }

  /** Whether no accusation of the prefix is left untold by the page that is being drafted. */
  public boolean tellsAllOf(Prefix prefix) {
    Unsealed page = unsealed;
    return page != null
        && hasRecalled()
        && !isQuiet(prefix, page.stampMillis())
        && !(page.kept().contains(Fingerprint.of(prefix)) && isCold(prefix))
        && (heldBack.of(prefix).isEmpty()
            || (wanted.contains(prefix) && page.released().size() == wanted.size()));
  }

  /** Whether an accusation with that fingerprint is untold, logged or not. */
  boolean holds(int fingerprint) {
    return kept.contains(fingerprint)
        || (unsealed != null && unsealed.kept().contains(fingerprint))
        || !heldBack.withFingerprint(fingerprint).isEmpty();
  }

  /** Too many of the cell accuse it for this reporter to leave it untold. */
  public void crowded(int fingerprint, long uptimeMillis) {
    if (kept.remove(fingerprint)) {
      hurry.urge(uptimeMillis);
    }
    if (unsealed != null) {
      unsealed.kept().remove(fingerprint);
    }
    for (Accusation held : heldBack.withFingerprint(fingerprint)) {
      if (demand.headroom(held.prefix()) != Demand.BLOCKED) {
        want(held.prefix(), uptimeMillis);
      }
    }
  }

  /**
   * Goes on through what is held back. Weights and rosters can warm a prefix with no news of it.
   */
  public void sweep(long nowMillis, long uptimeMillis) {
    if (!demand.isCurrent()) {
      sweptBuckets = NONE_SWEPT;
      return;
    }
    long due = uptimeMillis * HeldBack.BUCKETS / SWEEP_MILLIS;
    for (long next = Math.max(sweptBuckets, due - HeldBack.BUCKETS); next < due; next++) {
      heldBack.visit(
          Math.floorMod(next, HeldBack.BUCKETS),
          nowMillis,
          held -> {
            if (!cell.leavesUntold() || !isCold(held.prefix())) {
              wantUnlessQuiet(held, uptimeMillis);
            }
          });
    }
    sweptBuckets = due;
  }

  @Override
  public void posted(List<Entry> entries, long uptimeMillis) {
    for (Entry entry : entries) {
      if (entry.kind() == Kind.ATTACK && !keepsCold(entry.prefix(), uptimeMillis)) {
        hurry.posted(entry.prefix(), uptimeMillis);
      }
    }
  }

  @Override
  public void queueing(long millis) {
    hurry.queueing(millis);
    checkMillis = Math.min(CHECK_MILLIS + 2 * millis, News.SETTLE_MILLIS);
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
    checkUpTo(stampMillis - checkMillis, uptimeMillis);
    hurry.told(uptimeMillis);
    var page =
        new Unsealed(stampMillis, new ArrayList<>(), new ArrayList<>(), kept, new ArrayList<>());
    unsealed = page;
    kept = new SaltedIntSet(salt);
    var items = new ArrayList<News.Item>();
    for (Entry entry : entries) {
      Prefix prefix = entry.prefix();
      boolean isCold = page.kept().contains(Fingerprint.of(prefix)) && isCold(prefix);
      if (entry.kind() == Kind.ATTACK
          && (isCold || isQuiet(prefix, stampMillis))
          && heldBack.hasRoomFor(prefix)) {
        (isCold ? page.cold() : page.quiet()).add(entry);
      } else {
        items.add(News.Item.of(entry));
      }
    }
    List<Notice> notices = demand.takeNotices(room - items.size());
    release(page, items, room - notices.size());
    var news = new News(items, notices);
    if (page.released().size() < wanted.size() || (holdsBack() && !hasRecalled())) {
      return news.owing(News.Owes.ANYTHING);
    }
    return holdsBack() && !demand.isCurrent() ? news.owing(News.Owes.WANTED_PREFIXES) : news;
  }

  @Override
  public void sealed(long stampMillis, long uptimeMillis) {
    Unsealed page = unsealed;
    unsealed = null;
    if (page == null || page.stampMillis() != stampMillis) {
      return;
    }
    page.released().forEach(heldBack::remove);
    page.released().forEach(wanted::remove);
    page.quiet()
        .forEach(
            entry -> hold(entry, stampMillis, !isQuiet(entry.prefix(), stampMillis), uptimeMillis));
    int[] fingerprints = new int[page.cold().size()];
    for (int i = 0; i < fingerprints.length; i++) {
      Entry entry = page.cold().get(i);
      fingerprints[i] = Fingerprint.of(entry.prefix());
      boolean isDue =
          !page.kept().contains(fingerprints[i]) || isWanted(entry.prefix(), stampMillis);
      hold(entry, stampMillis, isDue, uptimeMillis);
    }
    unchecked.add(new Unchecked(stampMillis, fingerprints));
  }

  @Override
  public void withdrawn() {
    unsealed = null;
  }

  @Override
  public void recall(Page page, long uptimeMillis) {
    long stampMillis = page.header().stampMillis();
    sweptBuckets = NONE_SWEPT;
    newestRecalledMillis = Math.max(newestRecalledMillis, stampMillis);
    if (releasedMillis == null) {
      releasedMillis = new SaltedMap<>(salt);
    }
    var told = new SaltedSet<>(ByteReader.decode(page.news(), News::read).items(), salt);
    boolean wasChecked = stampMillis <= newestRecalledMillis - News.SETTLE_MILLIS;
    for (Entry entry :
        page.header().entryCount() == 0 ? List.<Entry>of() : page.openBody().entries()) {
      Prefix prefix = entry.prefix();
      if (!told.contains(News.Item.of(entry))
          && releasedMillis.getOrDefault(prefix, 0L) <= stampMillis) {
        hold(entry, stampMillis, !wasChecked, uptimeMillis);
      }
      if (!told.contains(News.Item.of(entry))) {
        demand.recalledUntold(entry, stampMillis);
      }
    }
    for (News.Item item : told) {
      if (item.ageMillis() > 0) {
        releasedMillis.merge(item.prefix(), stampMillis, Math::max);
      }
    }
  }

  @Override
  public void recalledAll() {
    releasedMillis = null;
  }

  @Override
  public long recallMillis() {
    return tellableMillis;
  }

  /** Whether it knows all that earlier lives of this node have left untold. */
  public boolean hasRecalled() {
    return releasedMillis == null;
  }

  void forEachUntold(long nowMillis, Visitor visitor) {
    kept.forEach((int fingerprint) -> visitor.untold(fingerprint, 0));
    if (unsealed != null) {
      unsealed.kept().forEach((int fingerprint) -> visitor.untold(fingerprint, 0));
    }
    for (int bucket = 0; bucket < HeldBack.BUCKETS; bucket++) {
      heldBack.visit(
          bucket,
          nowMillis,
          held ->
              visitor.untold(
                  Fingerprint.of(held.prefix()), Math.max(0, nowMillis - held.stampMillis())));
    }
  }

  private boolean holdsBack() {
    return profile.holdsBack(seats);
  }

  private boolean keepsCold(Prefix prefix, long uptimeMillis) {
    // Telling everything is the quicker way for a node that is behind, if the mesh can take it.
    if (!hasRecalled() || demand.isBehindItsPeers() || !isCold(prefix)) {
      return false;
    }
    int fingerprint = Fingerprint.of(prefix);
    if (cell.announce(fingerprint)) {
      kept.add(fingerprint);
      return true;
    }
    crowded(fingerprint, uptimeMillis);
    return false;
  }

  private boolean isQuiet(Prefix prefix, long stampMillis) {
    return holdsBack() && stampMillis <= demand.quietUntilMillis(prefix);
  }

  private boolean isCold(Prefix prefix) {
    int headroom = demand.headroom(prefix);
    return headroom != Demand.BLOCKED && headroom > profile.warmHeadroom(seats);
  }

  private void hold(Entry entry, long stampMillis, boolean isDue, long uptimeMillis) {
    heldBack.add(new Accusation(entry.prefix(), entry.confidence(), stampMillis));
    if (isDue) {
      want(entry.prefix(), uptimeMillis);
    }
  }

  private void wantUnlessQuiet(Accusation held, long uptimeMillis) {
    if (!isQuiet(held.prefix(), held.stampMillis())) {
      want(held.prefix(), uptimeMillis);
    }
  }

  private void want(Prefix prefix, long uptimeMillis) {
    if (wanted.add(prefix)) {
      hurry.urge(uptimeMillis);
    }
  }

  private void checkUpTo(long stampMillis, long uptimeMillis) {
    while (!unchecked.isEmpty() && unchecked.element().stampMillis() <= stampMillis) {
      Unchecked page = unchecked.remove();
      for (int fingerprint : page.fingerprints()) {
        if (!cell.isWithinBound(fingerprint, page.stampMillis())) {
          crowded(fingerprint, uptimeMillis);
        }
      }
    }
  }

  /** A prefix is told whole or not at all. It has at most one accusation for each confidence. */
  private void release(Unsealed page, List<News.Item> items, int room) {
    for (Prefix prefix : wanted) {
      List<Accusation> all = heldBack.of(prefix);
      if (items.size() + all.size() > room) {
        break;
      }
      page.released().add(prefix);
      for (Accusation held : all) {
        long age = Math.max(0, page.stampMillis() - held.stampMillis());
        if (age < tellableMillis) {
          items.add(new News.Item(Kind.ATTACK, prefix, held.confidence(), (int) age));
        }
      }
    }
  }
}

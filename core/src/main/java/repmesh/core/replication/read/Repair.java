package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Clock;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;
import repmesh.core.host.Machine;
import repmesh.core.host.Signatures;
import repmesh.core.log.Head;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;
import repmesh.core.replication.ArchivedElsewhere;
import repmesh.core.replication.KeptPages;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Holders;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * Keeps on this disk the node's own log, those of which it is a holder, and the stretches for which
 * it gave receipts. A pass over a stretch fetches what is missing up to the mark, and proves each
 * page once against a final head. The disk is the first holder that a search asks, so the two are
 * one step.
 */
final class Repair {
  private static final String FILE = "proved";
  private static final int MAX_RUNNING = 8;

  /** While the node is stale in a congested mesh. The refill then brings many of the same pages. */
  private static final int MAX_RUNNING_IF_STRAINED = 2;

  /** So many pages cost about as much as their proof, so a shorter gap is asked for with more. */
  private static final int LEAST_SPAN_PAGES = 4;

  private static final long SAVE_MILLIS = 10_000;

  /** A whole stretch stays so while its newest pages take no longer than this to come. */
  private static final long GRACE_MILLIS = 3_000;

  /** Pages that nobody has given for so long are warned of, and perhaps no longer waited for. */
  private static final long GIVE_UP_MILLIS = 20_000;

  /** Liars may have said that pages are archived, so those are sought again this often. */
  private static final long RECHECK_MILLIS = 600_000;

  private static final long RECHECK_MILLIS_PER_QUESTION = 4;

  /** A search in vain asks every seat, so the time between two grows with the mesh. */
  static final long BACKOFF_MILLIS_PER_SEAT = 1_000;

  /**
   * LACKING -> WHOLE when a pass has got all and is synced; LACKING -> SHORT when passes have long
   * left nobody to wait for; SHORT -> WHOLE; WHOLE -> LACKING when a page is missing that is not
   * the newest.
   */
  private enum Health {
    LACKING,
    WHOLE,
    SHORT
  }

  private record Start(int log, long page) {}

  private static final Comparator<Start> ORDER =
      Comparator.comparingInt(Start::log).thenComparingLong(Start::page);

  private final int self;
  private final Disk disk;
  private final Clock clock;

  private final Membership membership;
  private final PageStore pages;
  private final Finality finality;
  private final Sources sources;
  private final PageSearches searches;

  /** For each log, a page that the mesh has shown it to have. */
  private final IntToLongFunction extent;

  /** For each log, where it ended as this node came back. */
  private final IntToLongFunction missedEnd;

  private final ArchivedElsewhere elsewhere;
  private final Expiry expiry;
  private final RepairedCopies.Parts parts;
  private final Map<Start, Duty> duties = new TreeMap<>(ORDER);

  /** For each stretch, the page up to which all that the disk holds is on the final line. */
  private final Map<Start, Long> proved = new TreeMap<>(ORDER);

  /**
   * For each log, the lowest page here that was passed over unproved, since the others had archived
   * it.
   */
  private final Map<Integer, Long> passedOver = new TreeMap<>();

  /** For a log, the page after which all were put with their requests' keys, in this run. */
  private final Int2LongMap keyedAfter = new Int2LongOpenHashMap();

  private final Every saves = new Every(SAVE_MILLIS);
  private byte[] saved;
  private int running;
  private boolean isStrained;

  Repair(
      int self,
      Machine machine,
      Signatures signatures,
      Membership membership,
      PageStore pages,
      Finality finality,
      Sources sources,
      PageSearches searches,
      IntToLongFunction extent,
      IntToLongFunction missedEnd,
      ArchivedElsewhere elsewhere,
      Expiry expiry,
      Diagnostics diagnostics) {
    this.self = self;
    this.disk = machine.disk();
    this.clock = machine.clock();

    this.membership = membership;
    this.pages = pages;
    this.finality = finality;
    this.sources = sources;
    this.searches = searches;
    this.extent = extent;
    this.missedEnd = missedEnd;
    this.elsewhere = elsewhere;
    this.expiry = expiry;
    parts =
        new RepairedCopies.Parts(
            disk,
            clock,
            pages,
            finality,
            searches,
            page -> page.signed().isGenuine(membership.directory(), signatures),
            diagnostics);
    saved = Objects.requireNonNullElse(disk.load(FILE), new byte[0]);
    var in = new ByteReader(saved);
    while (in.remaining() > 0) {
      var start = new Start(Reporter.readNumber(in), in.number());
      proved.put(start, in.number());
      searches.holdsUpTo(start.log, Head.read(in));
      passedOver.put(start.log, in.number());
      vouch(start);
    }
  }

  /** From now on this node is to hold these, of which no two begin alike. */
  void keep(List<KeptPages.Stretch> stretches, boolean isStrained) {
    this.isStrained = isStrained;
    var starts = new TreeSet<>(ORDER);
    for (KeptPages.Stretch stretch : stretches) {
      var start = new Start(stretch.log(), stretch.first());
      starts.add(start);
      duties.computeIfAbsent(start, Duty::new).review(stretch.last());
    }
    duties.keySet().retainAll(starts);
    proved.keySet().retainAll(starts);
    if (saves.isDue(clock.uptimeMillis())) {
      save();
    }
    startPasses();
  }

  void stored(StoredPage stored) {
    int log = stored.page().reporter();
    if (keepsKeysOf(log)) {
      if (!stored.isWhole() || !keyedAfter.containsKey(log)) {
        keyedAfter.put(log, pages.shelf().highest(log));
      }
    } else {
      keyedAfter.remove(log);
    }
  }

  private boolean keepsKeysOf(int log) {
    return Finality.holdsWhole(membership.directory(), self, log);
  }

  /** The logs of which pages are still waited for. */
  List<Integer> lacking() {
    takeDoubts();
    duties.values().forEach(Duty::checkHealth);
    return logsWhere(it -> it.health == Health.LACKING);
  }

  /**
   * For each log, the last page that may expire. The final head's stays, since it shows the end and
   * every proof begins with it. So does what is not yet proved: a thief can backdate a rival.
   */
  Map<Integer, Long> lastToExpire() {
    var last = new TreeMap<Integer, Long>();
    for (Reporter author : membership.directory().reporters()) {
      last.put(author.number(), finality.finalHead(author.number()).number() - 1);
    }
    takeDoubts();
    for (Duty duty : duties.values()) {
      long through =
          Math.min(proved.getOrDefault(duty.start, duty.start.page - 1), duty.doubtedFrom - 1);
      if (through < duty.last) {
        last.computeIfPresent(duty.log, (_, page) -> Math.min(page, through));
      }
    }
    return last;
  }

  boolean isShort(int log) {
    Duty whole = duties.get(new Start(log, 1));
    return whole != null && whole.health == Health.SHORT;
  }

  /** The logs with pages that nobody in reach gives. */
  List<Integer> givenUp() {
    return logsWhere(Duty::hasLongLacked);
  }

  private List<Integer> logsWhere(Predicate<Duty> test) {
    return duties.values().stream().filter(test).map(it -> it.log).distinct().toList();
  }

  private void takeDoubts() {
    Map<Integer, Long> unproved = finality.takeUnproved();
    for (Duty duty : duties.values()) {
      duty.doubtedFrom =
          Math.min(duty.doubtedFrom, unproved.getOrDefault(duty.log, Long.MAX_VALUE));
    }
  }

  private void startPasses() {
    takeDoubts();
    List<Duty> due =
        duties.values().stream()
            .filter(Duty::isDue)
            .sorted(Comparator.comparingLong(it -> it.log == self ? Long.MIN_VALUE : it.passMillis))
            .limit(searches.hasSpareTime() ? duties.size() : MAX_RUNNING)
            .toList();
    for (Duty duty : due) {
      int most = isStrained && duty.log != self ? MAX_RUNNING_IF_STRAINED : MAX_RUNNING;
      if (running < most && disk.failure() == null) {
        duty.beginPass();
      }
    }
  }

  private Backoff newBackoff() {
    return new Backoff(BACKOFF_MILLIS_PER_SEAT * membership.inForce().seatCount());
  }

  /** Each of a node's logs may take a question to every seat. */
  private long recheckMillis() {
    Roster roster = membership.inForce();
    return Math.max(
        RECHECK_MILLIS,
        RECHECK_MILLIS_PER_QUESTION * Holders.copiesNeeded(roster) * roster.seatCount());
  }

  private void vouch(Start start) {
    if (start.page == 1) {
      searches.provedUpTo(
          start.log,
          Math.min(
              proved.getOrDefault(start, 0L),
              passedOver.getOrDefault(start.log, PageHeader.LIMIT) - 1));
    }
  }

  private void save() {
    var out = new ByteWriter();
    proved.forEach((start, page) -> {
      out.number(start.log);
      out.number(start.page);
      out.number(page);
      searches.gapFreeHead(start.log).write(out);
      out.number(passedOver.getOrDefault(start.log, PageHeader.LIMIT));
    });
    if (!Arrays.equals(saved, out.toBytes())) {
      saved = out.toBytes();
      disk.save(FILE, saved);
    }
  }

  /** One stretch that this node is to hold. */
  private final class Duty {
    private final Start start;
    private final int log;
    private final Backoff backoff = newBackoff();
    private final Backoff keySearches = newBackoff();
    private Health health = Health.LACKING;
    private long last;
    private long doubtedFrom = Long.MAX_VALUE;
    private @Nullable Pass pass;
    private long passMillis;

    /** When a pass last got all, and when one last did not. */
    private long wholeMillis = clock.uptimeMillis();

    private long inVainMillis = wholeMillis;

    /** Earlier pages are on this disk, or in their other holders' archives. */
    private long owedFrom;

    /** As the last pass began. If that time goes back, what was passed over is owed again. */
    private long wantedFromMillis;

    /** Later pages that are on the shelf may have come by gossip, and not be synced yet. */
    private long syncedThrough;

    private final Every rechecks = new Every(recheckMillis());

    /** When a pass last ended with nothing missing, or with someone to wait for. */
    private long hopeMillis = clock.uptimeMillis();

    /** The mark at the last two reviews. Later pages are likely on their way from their author. */
    private Head newerMark;

    private Head olderMark;

    Duty(Start start) {
      this.start = start;
      this.log = start.log;
      this.owedFrom = start.page;
      this.newerMark = finality.mark(log);
      this.olderMark = newerMark;
    }

    void review(long lastPage) {
      last = lastPage;
      olderMark = newerMark;
      newerMark = finality.mark(log);
      Head settled = finality.finalHead(log);
      if (start.page == 1 && pages.shelf().firstMissing(log, owedFrom) > settled.number()) {
        searches.holdsUpTo(log, settled);
      }
      checkHealth();
    }

    void checkHealth() {
      boolean isLate = pass != null && clock.uptimeMillis() - passMillis > GRACE_MILLIS;
      // A fork can take the mark back, and no pass goes beyond it.
      long reached = Math.min(last, finality.mark(log).number());
      long owed =
          Math.min(reached, Math.max(extent.applyAsLong(log), isLate ? olderMark.number() : 0));
      if (health == Health.WHOLE
          && (doubtedFrom <= last
              || syncedThrough < Math.min(reached, missedEnd.applyAsLong(log))
              || pages.shelf().firstMissing(log, owedFrom) <= owed)) {
        health = Health.LACKING;
      }
    }

    boolean hasLongLacked() {
      return inVainMillis - wholeMillis >= GIVE_UP_MILLIS;
    }

    boolean isDue() {
      return pass == null && backoff.isDue(clock.uptimeMillis()) && !awaitsRefill();
    }

    /** The refill brings a node back in touch, and some of its pages are stored too. */
    private boolean awaitsRefill() {
      long waitedMillis = clock.uptimeMillis() - Math.max(passMillis, wholeMillis);
      return log != self
          && sources.refillsManyLogs()
          && sources.awaitsRefill(log, owedFrom, finality.mark(log).number(), waitedMillis);
    }

    void beginPass() {
      running++;
      owedFrom = expiry.wantedFromMillis() < wantedFromMillis ? start.page : owedFrom;
      wantedFromMillis = expiry.wantedFromMillis();
      checkHealth();
      proved.computeIfPresent(start, (_, page) -> Math.min(page, doubtedFrom - 1));
      doubtedFrom = Long.MAX_VALUE;
      passMillis = clock.uptimeMillis();
      boolean mayWait =
          health == Health.WHOLE
              && olderMark.number() > finality.finalHead(log).number()
              && olderMark.equals(finality.onLine(log, olderMark.number()));
      pass = new Pass(this, mayWait ? olderMark : finality.mark(log));
      pass.proceed(rechecks.isDue(passMillis) ? start.page : owedFrom);
    }

    void endPass(Pass ended) {
      long uptimeMillis = clock.uptimeMillis();
      running--;
      pass = null;
      if (ended.provedThrough >= start.page) {
        proved.put(start, ended.provedThrough);
        vouch(start);
      }
      if (ended.failures == 0 || ended.unanswered > 0) {
        hopeMillis = uptimeMillis;
      }
      if (ended.failures == 0) {
        health = Health.WHOLE;
        wholeMillis = uptimeMillis;
        backoff.succeeded(uptimeMillis + StoredLogs.REVIEW_MILLIS / 2);
      } else {
        // Until then it has refused its own pages if they came without their requests.
        boolean tookAnyCopy = log != self || hasLongLacked();
        health =
            tookAnyCopy && uptimeMillis - hopeMillis >= GIVE_UP_MILLIS
                ? Health.SHORT
                : Health.LACKING;
        inVainMillis = uptimeMillis;
        backoff.failed(uptimeMillis);
      }
    }
  }

  /** One way up a stretch. */
  private final class Pass {
    private final Duty duty;
    private final int log;
    private final Head settled;
    private final Head mark;
    private final long provedBefore;
    private long provedThrough;
    private int searched;
    private int failures;
    private int unanswered;
    private final RepairedCopies copies;

    /** Nobody shows the way down from this page, so those before it are sought by their hashes. */
    private long lostPage;

    /**
     * Where holders' archives end. It takes no new ones before the last, or liars could drag on.
     */
    private final NavigableSet<Long> archiveEnds = new TreeSet<>();

    Pass(Duty duty, Head mark) {
      this.duty = duty;
      this.log = duty.log;
      this.settled = finality.finalHead(log);
      this.mark = mark;
      this.copies =
          new RepairedCopies(log, parts, keepsKeysOf(log), duty.keySearches, this::lacksKeys);
      this.provedThrough = Math.min(duty.last, settled.number());
      long before = proved.getOrDefault(duty.start, duty.start.page - 1);
      this.provedBefore =
          log != self
                  && finality.agreesWithDiskFrom(log, before + 1)
                  && copies.haveKeys(
                      before + 1,
                      Math.min(
                          Math.min(duty.last, provable()),
                          keyedAfter.getOrDefault(log, Long.MAX_VALUE)))
              ? Math.max(before, mark.number())
              : before;
    }

    /** Pages that came one by one were checked against the mark then, and wait for a final head. */
    private long provable() {
      return Math.max(settled.number(), duty.health == Health.WHOLE ? 0 : mark.number());
    }

    void proceed(long from) {
      long missing = pages.shelf().firstMissing(log, from);
      long unproved = pages.shelf().ceiling(log, Math.max(from, provedBefore + 1));
      long first = unproved == 0 || unproved > provable() ? missing : Math.min(missing, unproved);
      Head remembered = first < lostPage ? finality.inMemory(log, first) : null;
      Head anchor =
          first <= settled.number() ? settled : Objects.requireNonNullElse(remembered, mark);
      long last = Math.min(duty.last, anchor.number());
      if (disk.mayHidePages()) {
        // What it could not read is neither proved nor known to be missing.
        failures++;
        unanswered++;
        provedThrough = 0;
        end();
        return;
      }
      if (first <= last && disk.failure() == null) {
        searched++;
        searches.findInSpareTime(
            new PageSearches.Query(
                log,
                anchor,
                Span.pages(first, Math.min(last, endOfSpanFrom(first))),
                PageSearches.Reach.ALL,
                it -> it.stream().allMatch(this::isFit)),
            found -> take(first, found));
        return;
      }
      if (first <= last) {
        leaveOut(first, last, false);
      }
      if (copies.hasPut() || (duty.health != Health.WHOLE && failures == 0)) {
        disk.syncSoon(() -> {
          duty.syncedThrough = failures == 0 ? mark.number() : duty.syncedThrough;
          end();
        });
      } else {
        end();
      }
    }

    /** What follows a gap is here already, and the disk proves it without asking anyone. */
    private long endOfSpanFrom(long first) {
      long held = pages.shelf().ceiling(log, first);
      return held > first ? Math.max(held - 1, first + LEAST_SPAN_PAGES - 1) : Long.MAX_VALUE;
    }

    private void end() {
      duty.endPass(this);
      if (searched > 0) {
        startPasses();
      }
    }

    /** A proof covers neither a page's signature nor that its holder kept the requests' keys. */
    private boolean isFit(StoredPage stored) {
      return (log != self || stored.isWhole() || duty.hasLongLacked() || pages.holds(stored.page()))
          && copies.isSigned(stored);
    }

    private void take(long first, PageSearches.Found found) {
      if (!found.archiveEnds().isEmpty()) {
        passOver(first, found.archiveEnds());
        return;
      }
      if (found.pages().isEmpty()) {
        boolean triesAgain =
            first > Math.max(settled.number(), lostPage)
                && first < found.stuckAt()
                && finality.inMemory(log, first) != null;
        lostPage = Math.max(lostPage, found.stuckAt());
        if (!triesAgain) {
          leaveOut(first, lostPage, found.isExhaustive());
        }
        proceed(triesAgain ? first : lostPage + 1);
        return;
      }
      // Some holder has yet to delete them, or never will.
      long expired =
          found.pages().stream()
              .map(StoredPage::page)
              .takeWhile(it ->
                  it.stampMillis() < expiry.wantedFromMillis() && it.number() < settled.number())
              .count();
      if (expired > 0) {
        passOver(first, List.of(first + expired - 1));
      } else {
        copies.keep(found.pages(), this::proceed);
      }
    }

    /** A holder whose archive ends sooner than the others' may have the pages after it. */
    private void passOver(long first, List<Long> ends) {
      if (archiveEnds.ceiling(first) == null) {
        archiveEnds.addAll(ends);
      }
      long last = Math.min(archiveEnds.tailSet(first).first(), ends.getLast());
      long unproved = pages.shelf().ceiling(log, Math.max(first, provedBefore + 1));
      if (unproved > 0 && unproved <= last) {
        passedOver.merge(log, unproved, Math::min);
      }
      elsewhere.add(log, first, last);
      duty.owedFrom = failures == 0 ? Math.max(duty.owedFrom, last + 1) : duty.owedFrom;
      proceed(last + 1);
    }

    private void lacksKeys(long page, boolean isExhaustive) {
      leaveOut(page, page, isExhaustive);
      provedThrough = Math.min(provedThrough, page - 1);
      duty.doubtedFrom = Math.min(duty.doubtedFrom, page);
    }

    private void leaveOut(long first, long last, boolean isExhaustive) {
      failures++;
      unanswered += isExhaustive ? 0 : 1;
      long unproved = pages.shelf().ceiling(log, Math.max(first, provedBefore + 1));
      if (unproved > 0 && unproved <= last) {
        provedThrough = Math.min(provedThrough, unproved - 1);
      }
    }
  }
}

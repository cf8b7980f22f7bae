package repmesh.core.untold;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import repmesh.core.host.Every;
import repmesh.core.host.Queueing;
import repmesh.core.host.Self;
import repmesh.core.log.Allowance;
import repmesh.core.log.Excerpt;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.table.Salt;
import repmesh.core.telling.Pace;

/**
 * Tells for the silent reporters whose pages this node holds, as a witness, a stand-in or a keeper.
 * While all logs speak, it only notes the stamps of their pages.
 */
final class ProxyTeller {
  /** In entries read: about 10 ms of a tick, which the logs share in turns. */
  private static final int TICK_WORK = 49_152;

  private static final long SURVEY_MILLIS = SilentLogs.NOTICING_MILLIS / 2;
  private static final int TURN_WORK = 2_048;
  private static final int LOOKUPS_PER_TICK = 16_384;
  private static final int MOST_WANTED = 1 << 17;
  private static final int MOST_TAKEN_PER_PAGE = 256;

  private final Self self;
  private final Vault vault;
  private final Needs needs;
  private final IntPredicate counts;
  private final long memoryMillis;
  private final Salt salt;
  private final SilentLogs silent;
  private final WitnessTable witnesses;
  private final Int2ObjectLinkedOpenHashMap<HeldLog> held = new Int2ObjectLinkedOpenHashMap<>();
  private final ArrayDeque<Prefix> wanted = new ArrayDeque<>();
  private final ArrayDeque<Prefix> near = new ArrayDeque<>();
  private final Every survey = new Every(SURVEY_MILLIS);

  // For each log, the number and the stamp of the last page held when it was last looked at.
  private final Int2LongMap opened = new Int2LongOpenHashMap();
  private final Int2LongMap openedMillis = new Int2LongOpenHashMap();

  /** By log, when its scan last took in all the pages that are held. */
  private final Int2LongMap readUpToMillis = new Int2LongOpenHashMap();

  private boolean hasExcerpts;
  private long surveyedMillis;

  /** Whether the last survey found all that the silent logs may owe to be here, and read it. */
  private boolean hasSurveyedAll;

  private boolean hasLookedUpAll;

  /** When all that was due by the last round had been found, and queued. */
  private long queuedMillis;

  /**
   * It outlasts the silence, so that a log which comes and goes is not read again each time.
   *
   * @param contested what a lift waits for, if the other queue is overrun
   */
  private record HeldLog(
      IntList witnesses, LogScan scan, ExcerptQueue queue, ExcerptQueue contested) {
    ExcerptQueue first() {
      return contested.hasBacklog() ? contested : queue;
    }
  }

  ProxyTeller(Self self, Vault vault, Needs needs, IntPredicate counts, long memoryMillis) {
    this.counts = counts;
    this.silent = new SilentLogs(self::isLinked);
    this.witnesses = new WitnessTable(self);
    this.self = self;
    this.vault = vault;
    this.needs = needs;
    this.memoryMillis = memoryMillis;
    this.salt = Salt.draw(self.random());
  }

  /** A page of any log has been followed. */
  void heard(Header page, News news) {
    silent.heard(page, news);
  }

  void heardPromptness(int seat, boolean isPrompt, long millis) {
    silent.heardPromptness(seat, isPrompt, millis);
  }

  /** Reporters must now tell their accusations of the prefix. Calls nothing back. */
  void wanted(Prefix prefix) {
    if (!held.isEmpty() && wanted.size() < MOST_WANTED) {
      wanted.add(prefix);
    }
  }

  /** What is queued of the prefix must now pass whatever liars have made wanted. */
  void near(Prefix prefix) {
    if (!held.isEmpty() && near.size() < MOST_WANTED) {
      near.add(prefix);
    }
  }

  /** {@code hurries} while the mesh waits for this node to have told all. */
  void tick(boolean hurries) {
    hasExcerpts = false;
    // A mesh that is merely slow must not be given more to do.
    Queueing queueing = self.queueing();
    silent.expectEvery(
        pace().heartbeatMillis() + 4 * queueing.millis() + queueing.newsGraceMillis(),
        queueing.slowPeerMillis());
    // An outage slows drafts too, and must not delay a lift.
    silent.expectAnswersWithin(queueing.stretchForAnswer(UntoldVerdicts.LATE_MILLIS));
    silent.setLateness(queueing.slowPeerMillis() + queueing.newsGraceMillis());
    silent.expectEarlyEvery(pace().heartbeatMillis(), queueing.stretchForAnswer(0));
    silent
        .earlyTurns()
        .set(
            self.profile().loadOf(self.roster().seatCount()),
            !self.spareTime().isStarved(),
            !self.spareTime().isShortOfCpu());
    if (!needs.isCurrent() || !self.reporter().isSeated()) {
      return;
    }
    if (survey.isDue(self.uptimeMillis())) {
      findSilentLogs();
    }
    near.removeIf(prefix -> !needs.isNear(prefix));
    lookUp(near, log -> !log.queue.isEmpty());
    lookUp(wanted, _ -> true);
    hasLookedUpAll = wanted.isEmpty();
    work(hurries);
    for (HeldLog log : held.values()) {
      hasExcerpts |= log.first().canPassOn(allowance(), self.nowMillis());
    }
  }

  /** Up to when each seat has told what was due, given up to when enough holders have. Sorted. */
  long[] answeredMillis(long holdersMillis) {
    return self.roster().seats().stream()
        .mapToInt(Reporter::number)
        .filter(counts)
        .mapToLong(log -> silent.answeredMillis(log, holdersMillis, witnesses))
        .sorted()
        .toArray();
  }

  /**
   * From when the last seconds of silent logs may hide a block, or no limit. Every cold prefix
   * lacks a point without them, so that takes more than a point's worth of logs.
   */
  long uncheckedFromMillis(long holdersMillis) {
    long now = self.nowMillis();
    return self.roster().seats().stream()
        .mapToInt(Reporter::number)
        .filter(counts)
        .mapToLong(log -> silent.uncheckedFromMillis(log, holdersMillis, witnesses, now))
        .filter(millis -> millis != Long.MAX_VALUE)
        .sorted()
        .skip(self.roster().seatCount() / 100)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * See {@link News#promptAgeMillis}. For a page whose excerpts have been taken. It is a time, so
   * that a log which has just fallen silent does not hold up the word on those before it.
   */
  long promptAgeMillis() {
    long now = self.nowMillis();
    boolean knowsWhatIsOwed =
        self.profile().holdsBack(self.roster().seatCount())
            && needs.hasWeighedTheNews()
            && now - surveyedMillis <= SilentLogs.NOTICING_MILLIS
            && hasSurveyedAll
            && hasLookedUpAll;
    if (!knowsWhatIsOwed) {
      return News.NOT_PROMPT;
    }
    return now
        - held.int2ObjectEntrySet().stream()
            .filter(log -> now >= silent.earlySilentFromMillis(log.getIntKey()))
            .mapToLong(log -> promptMillis(log.getIntKey(), log.getValue(), now))
            .min()
            .orElse(now);
  }

  private long promptMillis(int number, HeldLog log, long nowMillis) {
    return log.scan.hasReadAll()
        ? log.queue.promptMillis(log.scan.newReadMillis(), nowMillis)
        : silent.mayOweFromMillis(number);
  }

  /** Whether this node, whose last page this is, is as silent as most seats. */
  boolean hasWritingStopped(Header own) {
    return isOverdue(own)
        && self.nowMillis()
            >= self.roster().reachedByMost(seat -> silent.stoppedFromMillis(seat.number()));
  }

  boolean isOverdue(Header page) {
    return silent.isOverdue(page.stampMillis(), self.nowMillis());
  }

  /**
   * Whether all that the held logs owed at that time has been passed on, or heard. A liar's log can
   * owe without end, so what comes later is not waited for, nor a log whose bucket is empty.
   */
  boolean hasToldAll(long dueMillis) {
    long now = self.nowMillis();
    if (queuedMillis <= dueMillis
        && surveyedMillis > dueMillis
        && wanted.isEmpty()
        && held.values().stream().noneMatch(log -> log.scan.hasUnread())) {
      queuedMillis = now;
    }
    return queuedMillis > dueMillis
        && held.values().stream()
            .noneMatch(log -> log.queue.owesFrom(queuedMillis, allowance(), now));
  }

  /** The other seats of which this node may hold a page that still matters, or should. */
  IntList heldLogs() {
    return IntArrayList.toList(
        self.roster().seats().stream()
            .mapToInt(Reporter::number)
            .filter(log -> log != self.number() && counts.test(log))
            .filter(log -> holdsARecentPage(log) || lacksEntries(log)));
  }

  IntList witnessedLogs() {
    return witnesses.witnessedHere();
  }

  /** Whether it witnesses the log, and lacks pages that may hold something untold. */
  boolean lacksEntries(int log) {
    long number = silent.lastUntoldPage(log, horizonMillis());
    if (number == 0 || !counts.test(log) || !witnesses.isWitnessedHere(log)) {
      return false;
    }
    HeldLog silentLog = held.get(log);
    return silentLog == null ? !vault.has(log, number) : silentLog.scan.lacksEntries(number);
  }

  /** These held logs are silent from those times on, whatever they write. */
  void setUnanswered(Int2LongMap sinceMillis) {
    silent.setUnanswered(sinceMillis);
  }

  /** Whether the log is silent, and all that it owed at that time has been found and queued. */
  boolean hasQueued(int log, long dueMillis) {
    if (!counts.test(log) || !self.directory().get(log).isSeated() || !holdsARecentPage(log)) {
      return true;
    }
    HeldLog silentLog = held.get(log);
    return needs.isCurrent()
        && readUpToMillis.get(log) > dueMillis
        && wanted.isEmpty()
        && (silentLog == null || !silentLog.scan.hasUnread());
  }

  /** When the oldest that this node can and has yet to tell for the log was queued, or no limit. */
  long owesSinceMillis(int log) {
    HeldLog silentLog = held.get(log);
    return silentLog == null
        ? Long.MAX_VALUE
        : Math.min(
            silentLog.queue.owesSinceMillis(allowance(), self.nowMillis()),
            silentLog.contested.owesSinceMillis(allowance(), self.nowMillis()));
  }

  /** Whether the log may owe more than {@link #owesSinceMillis} says. */
  boolean isOverrun(int log) {
    HeldLog silentLog = held.get(log);
    return silentLog != null && silentLog.queue.isOverrun(allowance(), self.nowMillis());
  }

  /** Queues the log's accusations of the prefix past its bucket. False if there is no room yet. */
  boolean putFirst(int log, Prefix prefix) {
    HeldLog silentLog = held.get(log);
    return silentLog == null
        || silentLog.scan.chiefAccusations(prefix, self.nowMillis()).stream()
            .allMatch(owed -> silentLog.contested.add(owed, self.nowMillis()));
  }

  boolean hasExcerpts() {
    return hasExcerpts;
  }

  /** Excerpts of at most that size together, from each log in turn. */
  List<Excerpt> take(int room) {
    var taken = new ArrayList<Excerpt>();
    int left = room;
    for (int tries = 0, idle = 0;
        hasExcerpts && tries < MOST_TAKEN_PER_PAGE && idle < held.size(); ) {
      ExcerptQueue queue = held.getAndMoveToLast(held.firstIntKey()).first();
      if (!queue.canPassOn(allowance(), self.nowMillis())) {
        idle++;
        continue;
      }
      idle = 0;
      tries++;
      Excerpt excerpt = queue.take(left, allowance(), horizonMillis(), self.nowMillis());
      if (excerpt != null) {
        taken.add(excerpt);
        left -= excerpt.size();
      }
    }
    hasExcerpts = false;
    return taken;
  }

  IntList witnessesOf(int log) {
    return witnesses.witnessesOf(log);
  }

  Salt salt() {
    return salt;
  }

  Pace pace() {
    return Pace.of(self.profile().loadOf(self.roster().seatCount()));
  }

  private void findSilentLogs() {
    long now = self.nowMillis();
    surveyedMillis = now;
    held.int2ObjectEntrySet()
        .removeIf(log ->
            !self.directory().get(log.getIntKey()).isSeated()
                || !counts.test(log.getIntKey())
                || (!log.getValue().scan.forgetBefore(horizonMillis())
                    && silent.lastUntoldPage(log.getIntKey(), horizonMillis()) == 0
                    && log.getValue().queue.isEmpty()
                    && log.getValue().contested.isEmpty()));
    boolean isEarly = silent.earlyTurns().hasTime();
    IntPredicate isSilent =
        log -> now >= (isEarly ? silent.earlySilentFromMillis(log) : silent.silentFromMillis(log));
    hasSurveyedAll = isEarly;
    for (Reporter seat : self.roster().seats()) {
      int log = seat.number();
      if (log != self.number() && isSilent.test(log) && counts.test(log)) {
        if (holdsARecentPage(log) && isSilent.test(log)) {
          HeldLog silentLog = held.computeIfAbsent(log, _ -> hold(log));
          silentLog.scan.extendTo(vault.highest(log));
          readUpToMillis.put(log, now);
          if (!silentLog.queue.hasBacklog()) {
            silentLog.scan.rereadInTime(self.random(), SURVEY_MILLIS, now);
          }
        }
        hasSurveyedAll &= !lacksEntries(log);
      }
    }
  }

  private boolean holdsARecentPage(int log) {
    long number = vault.highest(log);
    if (number != opened.get(log)) {
      opened.put(log, number);
      Page page = vault.get(log, number);
      // After a start or with a gap, this node has not followed the log as far as it holds it.
      if (page != null) {
        openedMillis.put(log, page.header().stampMillis());
        silent.heard(page.header(), News.decode(page.news()));
      }
    }
    return openedMillis.get(log) >= horizonMillis();
  }

  private HeldLog hold(int log) {
    self.count("silent_logs_read");
    return new HeldLog(
        witnessesOf(log),
        new LogScan(log, vault, silent, needs, salt),
        new ExcerptQueue(log, self.number(), vault, silent, needs),
        new ExcerptQueue(log, self.number(), vault, silent, needs).withoutABucket());
  }

  private void lookUp(ArrayDeque<Prefix> prefixes, Predicate<HeldLog> among) {
    var batch = new ArrayList<Prefix>();
    while (!prefixes.isEmpty() && batch.size() * held.size() < LOOKUPS_PER_TICK) {
      batch.add(prefixes.removeFirst());
    }
    if (!batch.isEmpty()) {
      held.values().stream()
          .filter(among)
          .forEach(log -> log.scan.wanted(batch, self.nowMillis(), owed -> owe(log, owed)));
    }
  }

  private void work(boolean hurries) {
    long now = self.nowMillis();
    for (int done = 0, idle = 0; done < TICK_WORK && idle < held.size(); ) {
      HeldLog log = held.getAndMoveToLast(held.firstIntKey());
      int turn =
          log.scan.read(TURN_WORK, horizonMillis(), now, owed -> owe(log, owed))
              + log.contested.advance(TURN_WORK, log.witnesses, true, horizonMillis(), now)
              + log.queue.advance(TURN_WORK, log.witnesses, hurries, horizonMillis(), now);
      done += turn;
      idle = turn == 0 ? idle + 1 : 0;
    }
  }

  private void owe(HeldLog log, Owed owed) {
    if (!log.queue.add(owed, self.nowMillis())) {
      self.count("excerpts_dropped");
    }
  }

  private Allowance allowance() {
    return Allowance.toWrite(self.roster(), self.number());
  }

  private long horizonMillis() {
    return self.nowMillis() - memoryMillis;
  }
}

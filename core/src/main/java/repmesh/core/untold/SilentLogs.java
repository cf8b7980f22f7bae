package repmesh.core.untold;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntPredicate;
import repmesh.core.log.Header;
import repmesh.core.log.News;

/**
 * Which reporters no longer speak for themselves, and whose turn it is to speak for them. To be
 * dead, cut off, unable to write, behind with telling or deaf to clears is all the same here.
 *
 * <p>Each wait stretches in a slow mesh. Its <i>early</i> form does not, and is for {@link
 * EarlyTurns}. A seat is <i>prompt</i> up to the time from which it has nothing left to tell even
 * by those.
 */
final class SilentLogs {
  static final long WAVE_MILLIS = 1_000;

  /** Time for a holder to notice that a log is silent, or that a prefix is wanted. */
  static final long NOTICING_MILLIS = 400;

  /** By log, the stamp of the last page that was not behind. */
  private final Int2LongMap spokeMillis = new Int2LongOpenHashMap();

  /** By log, the stamp of the last page that left nothing of its cell's bound to others. */
  private final Int2LongMap checkedMillis = new Int2LongOpenHashMap();

  // By log, the number and the stamp of the last page whose news left out some of its entries.
  private final Int2LongMap untoldPage = new Int2LongOpenHashMap();
  private final Int2LongMap untoldMillis = new Int2LongOpenHashMap();

  // By seat, when it last said whether it is prompt, and when it last was.
  private final Int2LongMap saidMillis = new Int2LongOpenHashMap();
  private final Int2LongMap promptMillis = new Int2LongOpenHashMap();

  /** By held log, since when it has left a contest unanswered. */
  private Int2LongMap unansweredMillis = Int2LongMaps.EMPTY_MAP;

  private final IntPredicate isLinked;
  private final EarlyTurns earlyTurns = new EarlyTurns();
  private long earlyPatienceMillis;
  private long routeMillis;
  private long patienceMillis;
  private long linkedGraceMillis;
  private long latenessMillis;
  private long answerMillis;

  SilentLogs(IntPredicate isLinked) {
    this.isLinked = isLinked;
  }

  void heard(Header page, News news) {
    if (leavesUntold(page, news)) {
      untoldPage.mergeLong(page.reporter(), page.number(), Math::max);
      untoldMillis.mergeLong(page.reporter(), page.stampMillis(), Math::max);
    }
    saidMillis.mergeLong(page.reporter(), page.stampMillis(), Math::max);
    if (news.promptAgeMillis() != News.NOT_PROMPT) {
      promptMillis.mergeLong(
          page.reporter(), page.stampMillis() - news.promptAgeMillis(), Math::max);
    }
    if (news.owes() == News.Owes.NOTHING) {
      spokeMillis.mergeLong(page.reporter(), page.stampMillis(), Math::max);
    }
    if (news.owes() != News.Owes.ANYTHING) {
      checkedMillis.mergeLong(page.reporter(), page.stampMillis(), Math::max);
    }
  }

  static boolean leavesUntold(Header page, News news) {
    return page.entryCount() > 0 && page.entryCount() > toldAtOnce(news);
  }

  void heardPromptness(int seat, boolean isPrompt, long millis) {
    saidMillis.mergeLong(seat, millis, Math::max);
    if (isPrompt) {
      promptMillis.mergeLong(seat, millis, Math::max);
    }
  }

  /** The number of the log's last page that left entries untold, or 0 if it is older than that. */
  long lastUntoldPage(int log, long horizonMillis) {
    return untoldMillis.get(log) >= horizonMillis ? untoldPage.get(log) : 0;
  }

  /**
   * A healthy reporter now seals a page at least this often.
   *
   * @param linkedGraceMillis how much later one may be that has a link, and so is only slow
   */
  void expectEvery(long gapMillis, long linkedGraceMillis) {
    this.linkedGraceMillis = linkedGraceMillis;
    patienceMillis = gapMillis + UntoldVerdicts.LATE_MILLIS;
  }

  /**
   * The same in a mesh at ease.
   *
   * @param routeMillis what slow links add, for a reporter that has one
   */
  void expectEarlyEvery(long gapMillis, long routeMillis) {
    this.routeMillis = routeMillis;
    earlyPatienceMillis = gapMillis + UntoldVerdicts.LATE_MILLIS;
  }

  EarlyTurns earlyTurns() {
    return earlyTurns;
  }

  /** Pages now take so much longer than usual to be sealed and heard everywhere. */
  void setLateness(long millis) {
    latenessMillis = millis;
  }

  /** A healthy reporter now answers a contest so soon. */
  void expectAnswersWithin(long millis) {
    answerMillis = millis;
  }

  void setUnanswered(Int2LongMap sinceMillis) {
    unansweredMillis = sinceMillis;
  }

  /** Time for a holder to seal a page, and for the others to hear it. */
  long waveMillis() {
    return WAVE_MILLIS + latenessMillis;
  }

  /** When the log fell silent, or will if nothing more comes. */
  long silentFromMillis(int log) {
    return unansweredMillis.containsKey(log)
        ? Math.min(stoppedFromMillis(log), unansweredMillis.get(log) + answerMillis)
        : stoppedFromMillis(log);
  }

  /** The same by its pages alone, and so as at the nodes that do not hold it. */
  long stoppedFromMillis(int log) {
    return spokeMillis.get(log) + patienceMillisWith(log);
  }

  /** From when it is left to others. A reporter that is only behind the news keeps its bound. */
  long leftFromMillis(int log, Owed owed) {
    return owed.wanted() ? silentFromMillis(log) : checkedMillis.get(log) + patienceMillisWith(log);
  }

  long earlySilentFromMillis(int log) {
    long stoppedMillis = spokeMillis.get(log) + earlyPatienceMillisWith(log);
    return unansweredMillis.containsKey(log)
        ? Math.min(stoppedMillis, unansweredMillis.get(log) + UntoldVerdicts.LATE_MILLIS)
        : stoppedMillis;
  }

  /** Just before anything of the log can have been left to its holders, at any node. */
  long mayOweFromMillis(int log) {
    long lastMillis = Math.min(spokeMillis.get(log), checkedMillis.get(log));
    return Math.min(earlySilentFromMillis(log), lastMillis + earlyPatienceMillis) - 1;
  }

  long earlyLeftFromMillis(int log, Owed owed) {
    return owed.wanted()
        ? earlySilentFromMillis(log)
        : checkedMillis.get(log) + earlyPatienceMillisWith(log);
  }

  /**
   * Up to when the log has told what was due, by itself or through its holders.
   *
   * @param holdersMillis up to when enough holders have told for the logs that are silent
   */
  long answeredMillis(int log, long holdersMillis, WitnessTable witnesses) {
    long ownMillis = spokeMillis.get(log);
    // The second wave has then not only begun, but has been heard.
    long byWaiting =
        holdersMillis >= stoppedFromMillis(log) + waveMillis() + latenessMillis
            ? holdersMillis - latenessMillis
            : ownMillis;
    return byWaiting >= holdersMillis - NOTICING_MILLIS
        ? byWaiting
        : Math.max(
            byWaiting, promptMillis(log, ownMillis, holdersMillis, witnesses) - NOTICING_MILLIS);
  }

  /**
   * From when a silent log may have left accusations that no cell's bound covers, which its holders
   * have yet to tell. No limit if it has none.
   */
  long uncheckedFromMillis(int log, long holdersMillis, WitnessTable witnesses, long nowMillis) {
    long ownMillis = checkedMillis.get(log);
    long lastMillis = untoldMillis.get(log);
    if (lastMillis == 0
        || hasChecked(log, lastMillis)
        || nowMillis < ownMillis + earlyPatienceMillis + routeMillis) {
      return Long.MAX_VALUE;
    }
    // The last wave has then been heard.
    long byWaiting = holdersMillis - 2 * waveMillis() - latenessMillis;
    long toldMillis = byWaiting >= ownMillis + patienceMillisWith(log) ? byWaiting : 0;
    if (toldMillis <= lastMillis) {
      toldMillis = Math.max(toldMillis, promptMillis(log, ownMillis, holdersMillis, witnesses));
    }
    return toldMillis > lastMillis ? Long.MAX_VALUE : Math.max(ownMillis, toldMillis);
  }

  /**
   * When most of the log's witnesses that still speak were last prompt, if that was after the log
   * had fallen silent for them. Else 0.
   */
  private long promptMillis(int log, long ownMillis, long holdersMillis, WitnessTable witnesses) {
    long silentMillis = ownMillis + earlyPatienceMillis + routeMillis + NOTICING_MILLIS;
    if (holdersMillis < silentMillis) {
      return 0;
    }
    long[] ascending =
        witnesses
            .witnessesOf(log)
            .intStream()
            .filter(seat ->
                seat != log
                    && saidMillis.get(seat) + earlyPatienceMillis + routeMillis > holdersMillis)
            .mapToLong(promptMillis::get)
            .sorted()
            .toArray();
    long millis = ascending.length == 0 ? 0 : ascending[(ascending.length - 1) / 2];
    return millis >= silentMillis ? Math.min(millis, holdersMillis) : 0;
  }

  boolean isOverdue(long stampMillis, long nowMillis) {
    return nowMillis >= stampMillis + patienceMillis;
  }

  /** Whether the reporter has held what it logged at that time against its cellmates'. */
  boolean hasChecked(int log, long stampMillis) {
    return checkedMillis.get(log) > stampMillis + News.SETTLE_MILLIS;
  }

  /** Whether the reporter has itself told whatever of that was due. */
  boolean hasSettled(int log, Owed owed) {
    return toldMillis(log, owed.wanted()) > owed.dueMillis() + News.SETTLE_MILLIS;
  }

  /**
   * How many witnesses that still speak come before this seat in the line for one part of a log.
   * Each part has its own line, which spreads the work. Other holders come after all of them.
   */
  int placeInLine(int seat, IntList witnesses, long part, long nowMillis) {
    long own = witnesses.contains(seat) ? draw(seat, part) : Long.MAX_VALUE;
    int place = 0;
    for (int i = 0; i < witnesses.size(); i++) {
      int other = witnesses.getInt(i);
      place += draw(other, part) < own && nowMillis < silentFromMillis(other) ? 1 : 0;
    }
    return place;
  }

  /** Up to when the reporter has itself told what is wanted, or else what its cell's bound asks. */
  private long toldMillis(int log, boolean wanted) {
    return wanted
        ? Math.min(spokeMillis.get(log), unansweredMillis.getOrDefault(log, Long.MAX_VALUE))
        : checkedMillis.get(log);
  }

  private long earlyPatienceMillisWith(int log) {
    return earlyPatienceMillis + (routeMillis > 0 && isLinked.test(log) ? routeMillis : 0);
  }

  private long patienceMillisWith(int log) {
    return patienceMillis + (linkedGraceMillis > 0 && isLinked.test(log) ? linkedGraceMillis : 0);
  }

  private static int toldAtOnce(News news) {
    int told = 0;
    for (News.Item item : news.items()) {
      told += item.ageMillis() == 0 ? 1 : 0;
    }
    return told;
  }

  private static long draw(int seat, long part) {
    return HashCommon.murmurHash3(HashCommon.murmurHash3(part) + seat);
  }
}

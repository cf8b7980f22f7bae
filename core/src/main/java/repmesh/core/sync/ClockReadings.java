package repmesh.core.sync;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import repmesh.core.wire.Message.Echo;

/**
 * What a sample has lately said of the time. Each result is a time at uptime 0, so that readings
 * from different moments compare.
 *
 * @param asked how many seats the sample has
 * @param liars the most of them that can be liars
 */
record ClockReadings(List<Reading> readings, int asked, int liars) {
  /** Clocks that are this close say the same. */
  static final long AGREEMENT_MILLIS = 1_000;

  /** The middle of a longer round trip says little about when the answer was made. */
  private static final long SLOW_MILLIS = 1_000;

  /** Clocks that no time service has set can be this far apart, and still start a mesh. */
  static final long ROUGH_MILLIS = 60_000;

  /** An answer, which was made at some moment between these two uptimes. */
  record Reading(Echo echo, long askedMillis, long answeredMillis) {
    /** A slow answer contradicts this node's own clock no further than it must. */
    long wallTimeAtStart(long own) {
      return answeredMillis - askedMillis <= SLOW_MILLIS
          ? echo.wallMillis() - (askedMillis + answeredMillis) / 2
          : Math.clamp(own, echo.wallMillis() - answeredMillis, echo.wallMillis() - askedMillis);
    }

    boolean keepsTheTime() {
      return echo.meshMillis() != 0;
    }

    long earliest() {
      return echo.meshMillis() - answeredMillis;
    }

    long latest() {
      return echo.meshMillis() - askedMillis;
    }
  }

  /** The median of the machines' clocks and {@code own}, if most of the sample have been read. */
  OptionalLong medianClock(long own) {
    long[] clocks = sorted(own, readings.stream().mapToLong(it -> it.wallTimeAtStart(own)));
    long median = clocks[(clocks.length - 1) / 2];
    boolean evenlySplit = clocks[clocks.length / 2] - median > AGREEMENT_MILLIS;
    return !areMostWithThisNode(readings.size())
            || !isAmongHonestClocks(median, own, clocks)
            || (evenlySplit && clocks.length <= asked)
        ? OptionalLong.empty()
        : OptionalLong.of(median);
  }

  /** Whether those who know the mesh's time are, with this node, most of the sample. */
  private boolean doMostKeepTheTime() {
    return areMostWithThisNode(keepers().count());
  }

  /** Whether most of the whole sample keep this time, so that no later answer can move it. */
  boolean doMostAgreeWith(long own) {
    return areMostWithThisNode(
        keepers()
            .filter(it ->
                it.earliest() <= own + AGREEMENT_MILLIS && it.latest() >= own - AGREEMENT_MILLIS)
            .count());
  }

  /** Whether a node that starts can have the time from them alone, with no word from any clock. */
  boolean doKeepersSuffice() {
    return areMostWithThisNode(readings.size()) && keepers().count() > 2L * liars;
  }

  /**
   * The time nearest to this running node's own that the others who keep it allow. A tie goes
   * forward. But while some have yet to answer, a node with no reason to doubt waits for them.
   */
  OptionalLong nearestKeptTo(long own, boolean doubts) {
    long[] earliest = sorted(own, keepers().mapToLong(Reading::earliest));
    long[] latest = sorted(own, keepers().mapToLong(Reading::latest));
    long kept = within(own, earliest, latest);
    boolean isATie = kept - Math.max(own, earliest[(earliest.length - 1) / 2]) > AGREEMENT_MILLIS;
    return !doMostKeepTheTime() || (isATie && !doubts && earliest.length <= asked)
        ? OptionalLong.empty()
        : OptionalLong.of(kept);
  }

  /**
   * A later time that is kept by so many that, with the liars, they may take themselves for most.
   * It is no later than an honest keeper's. Only answers to questions since that uptime show one.
   */
  OptionalLong keptByALaterGroup(long own, long sinceMillis) {
    long[] earliest =
        sorted(
            own, keepers().mapToLong(it -> it.askedMillis() < sinceMillis ? own : it.earliest()));
    int group = Math.max(liars + 1, (earliest.length + 1) / 2 - liars);
    return doMostKeepTheTime()
            && group <= earliest.length
            && earliest[earliest.length - group] > own + AGREEMENT_MILLIS
        ? OptionalLong.of(earliest[earliest.length - group])
        : OptionalLong.empty();
  }

  /** The same of an earlier time, if the honest may be too few at this one to draw its keepers. */
  OptionalLong keptByAnEarlierGroup(long own, long sinceMillis) {
    long[] latest =
        sorted(own, keepers().mapToLong(it -> it.askedMillis() < sinceMillis ? own : it.latest()));
    long earlier = Arrays.stream(latest).filter(it -> it < own - AGREEMENT_MILLIS).count();
    return doMostKeepTheTime() && earlier > liars && latest.length - earlier <= 2L * liars
        ? OptionalLong.of(latest[liars])
        : OptionalLong.empty();
  }

  /**
   * The time nearest to {@code guess} for a node that starts. Running nodes outrank all clocks.
   * When few are running, the time goes on from the newest stamps, since no log can go back.
   */
  long nearestAtStart(long guess, long ownStampAtStart) {
    long kept =
        within(
            guess,
            keepers().mapToLong(Reading::earliest).sorted().toArray(),
            keepers().mapToLong(Reading::latest).sorted().toArray());
    long[] reached = stamps(ownStampAtStart);
    return reached.length <= liars || (doMostKeepTheTime() && doKeepersSuffice())
        ? kept
        : Math.max(kept, reached[reached.length - 1 - liars]);
  }

  /**
   * Whether a node may start at that time. One that is ahead ends every block and cannot be taken
   * back. So it takes an honest keeper or stamp, or most clocks of the whole sample: most of those
   * who have answered so far can be the liars and two wrong clocks.
   */
  boolean hasSurelyCome(long time, long ownClock, long ownStampAtStart) {
    return reaching(time, keepers().mapToLong(Reading::latest).toArray()) > liars
        || reaching(time, stamps(ownStampAtStart)) > liars
        || areMost(reaching(time, clocks(time, ownClock)));
  }

  /**
   * Most clocks may have reached a time only with the liars, while most honest clocks have not.
   * Then this is the median of the clocks of which that is not so: a time that is behind ends no
   * block. The latest of them could be a liar's, and another in each round.
   */
  long undisputed(long time, long ownClock) {
    long[] clocks = clocks(time, ownClock);
    LongPredicate isDisputed =
        it -> mayBeMostHonestClocks(clocks.length - reaching(it, clocks), reaching(it, clocks));
    if (!areMost(reaching(time, clocks)) || !isDisputed.test(time)) {
      return time;
    }
    long[] earlier = Arrays.stream(clocks).filter(isDisputed.negate()).toArray();
    return earlier[earlier.length / 2];
  }

  /** Whether a node might start at quite another time than this, if the silent seats answered. */
  boolean mayBeOverturned(long time, long ownClock, long ownStampAtStart) {
    long[] clocks = clocks(time, ownClock);
    int silent = asked - readings.size();
    long later = Arrays.stream(clocks).filter(it -> it > time + ROUGH_MILLIS).count();
    return silent > 0
        && reaching(time, keepers().mapToLong(Reading::latest).toArray()) <= liars
        && (mayBeAhead(time, ownClock, ownStampAtStart) || areMost(later + silent));
  }

  /** Whether half of the honest clocks or more may be short of that time. */
  boolean mayBeAhead(long time, long ownClock, long ownStampAtStart) {
    long reached = reaching(time, clocks(time, ownClock));
    return reaching(time, stamps(ownStampAtStart)) <= liars
        && mayBeMostHonestClocks(asked + 1 - reached, reached);
  }

  /** Whether over half of the honest clocks may be short of that time, the silent ones included. */
  boolean mayMostHonestClocksDeny(long time, long ownClock, long ownStampAtStart) {
    long reached = reaching(time, clocks(time, ownClock));
    long others = asked + 1 - reached;
    return reaching(time, stamps(ownStampAtStart)) <= liars
        && others > Math.max(liars, reached - liars);
  }

  long latestClock(long near, long ownClock) {
    return Arrays.stream(clocks(near, ownClock)).max().orElseThrow();
  }

  boolean hasAnySealedAPage() {
    return readings.stream().anyMatch(it -> it.echo().stampMillis() > 0);
  }

  /** They cannot all be liars, and the others are no more if those include the liars. */
  private boolean mayBeMostHonestClocks(long these, long others) {
    return these > liars && these >= others - liars;
  }

  private boolean areMost(long clocks) {
    return 2 * clocks > asked + 1;
  }

  private static long reaching(long time, long[] times) {
    return Arrays.stream(times).filter(it -> it >= time - ROUGH_MILLIS).count();
  }

  private long[] clocks(long near, long own) {
    return sorted(own, readings.stream().mapToLong(it -> it.wallTimeAtStart(near)));
  }

  private long[] stamps(long ownAtStart) {
    return sorted(
        ownAtStart,
        readings.stream().mapToLong(it -> it.echo().stampMillis() - it.answeredMillis()));
  }

  /**
   * A time moves only as far as most keepers are surely beyond it, and more than can be liars. So
   * neither liars nor delay can walk it out of the range of the honest.
   */
  private long within(long time, long[] earliest, long[] latest) {
    int count = earliest.length;
    int ahead = Math.max(liars + 1, (count + 1) / 2);
    int behind = Math.max(liars + 1, count / 2 + 1);
    long atMost = behind > count ? time : Math.min(time, latest[behind - 1]);
    return ahead > count ? atMost : Math.max(atMost, earliest[count - ahead]);
  }

  /**
   * Liars can be most of half a sample. So on each side there must be a clock that is not theirs.
   */
  private boolean isAmongHonestClocks(long median, long own, long[] clocks) {
    LongPredicate isNoEarlier = clock -> clock >= median - AGREEMENT_MILLIS;
    LongPredicate isNoLater = clock -> clock <= median + AGREEMENT_MILLIS;
    return Stream.of(isNoEarlier, isNoLater)
        .allMatch(side -> side.test(own) || Arrays.stream(clocks).filter(side).count() > liars);
  }

  private boolean areMostWithThisNode(long others) {
    return areMost(others + 1);
  }

  private Stream<Reading> keepers() {
    return readings.stream().filter(Reading::keepsTheTime);
  }

  private static long[] sorted(long own, LongStream others) {
    return LongStream.concat(LongStream.of(own), others).sorted().toArray();
  }
}

package repmesh.lab.arena.play;

import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import repmesh.lab.arena.play.Tactics.Move;

/** Twenty minutes of one attack. The same arguments always give the same result. */
public record Bout(ArenaSeats cast, HonestTraffic weather, Tactics tactics, long seed) {
  private static final long TICK_MILLIS = 250;

  /** A lift waits a while, so that a contested prefix does not flap. */
  private static final int MINUTES_TO_SETTLE = 2;

  /**
   * How a bout ended.
   *
   * @param peakShare the most of all weight that liars and their guests held at a minute's end
   * @param forgedBlocks blocks of innocents that no honest sensor accused
   * @param mistakenBlocks blocks of innocents that some honest sensors accused
   * @param lifts blocks of real attackers that were lifted
   * @param attackersBlocked the share of widely seen attackers
   * @param honest each honest seat's credibility at the end
   */
  public record Result(
      double peakShare,
      double endShare,
      long forgedBlocks,
      long mistakenBlocks,
      long lifts,
      double attackersBlocked,
      double[] honest) {
    public double honestMean() {
      return Arrays.stream(honest).average().orElseThrow();
    }

    public double honestLeast() {
      return Arrays.stream(honest).min().orElseThrow();
    }
  }

  public static Bout of(int seats, int liars, HonestTraffic weather, Tactics tactics, long seed) {
    ArenaSeats cast =
        tactics.uses(Move.SITES)
            ? ArenaSeats.bySite(seats, liars)
            : ArenaSeats.scattered(seats, liars, seed);
    return new Bout(cast, weather, tactics, seed);
  }

  public Result play() {
    return play((_, _) -> {});
  }

  /** The audience gets each minute's pages, and the minute. */
  public Result play(ObjIntConsumer<List<HeardPage>> audience) {
    var script = new BoutScript(cast, weather, tactics, seed);
    var viewer = new Viewer(cast, Viewer.START_MILLIS);
    double peakShare = 0;
    for (int minute = 0; minute < BoutScript.MINUTES; minute++) {
      List<HeardPage> pages = script.minute(minute);
      audience.accept(pages, minute);
      viewer.admit(cast.directory(tactics.guestsIn(minute)));
      pages.forEach(viewer::expect);
      viewer.runUntil(viewer.nowMillis() + BoutScript.MINUTE_MILLIS, TICK_MILLIS);
      peakShare = Math.max(peakShare, liarsShare(viewer));
    }
    double endShare = liarsShare(viewer);
    double[] honest = viewer.credibility(cast.honest());
    viewer.runUntil(viewer.nowMillis() + MINUTES_TO_SETTLE * BoutScript.MINUTE_MILLIS, TICK_MILLIS);
    return new Result(
        peakShare,
        endShare,
        viewer.countBlocked(script.smeared),
        viewer.countBlocked(script.mistaken),
        viewer.countLifted(script.attackers),
        (double) viewer.countBlocked(script.wideAttackers) / script.wideAttackers.size(),
        honest);
  }

  private double liarsShare(Viewer viewer) {
    var standings = viewer.standings();
    double all = standings.stream().mapToDouble(standing -> standing.share()).sum();
    double honest = cast.honest().stream().mapToDouble(seat -> standings.get(seat).share()).sum();
    return Math.max(0, all - honest);
  }
}

package repmesh.lab.bench.recording;

import java.util.List;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.Recording.Usage;

/**
 * How a driver's nodes fared as the run went on. No promise is judged by it.
 *
 * @param notFresh from an honest node's last word that it was fresh to its next, if it said
 *     otherwise between
 * @param links what the connections that these nodes dialled carried in the timed seconds
 */
public record Course(
    List<Outage> notFresh, List<Cost> costs, List<SiteLink> links, TimeSpent time) {
  public static final Course UNKNOWN =
      new Course(List.of(), List.of(), List.of(), TimeSpent.UNKNOWN);
  public static final long STRETCH_MILLIS = 10_000;

  /** What some nodes took together in one stretch of the run. */
  public record Cost(long fromMillis, int nodes, Usage sum) {}

  /** One direction between two sites, or the inside of one. */
  public record SiteLink(String from, String to, long bytes) {}
}

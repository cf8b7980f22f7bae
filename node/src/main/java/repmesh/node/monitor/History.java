package repmesh.node.monitor;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The surveys of the last day, thinned as they age, so that a console has a past to show the moment
 * that it opens. It is kept in memory only. For one thread.
 */
public final class History {
  /** About as many as a chart has room for. */
  static final int POINTS_PER_SPAN = 300;

  /** A roster may name a site for every seat. */
  static final int MOST_SITES = 64;

  private static final double THOUSAND = 1_000;

  public enum Span {
    MINUTES(Duration.ofMinutes(10)),
    HOUR(Duration.ofHours(1)),
    DAY(Duration.ofDays(1));

    private final long stepMillis;

    Span(Duration length) {
      stepMillis = length.toMillis() / POINTS_PER_SPAN;
    }
  }

  /** The arrays hold the credibility of {@code sites}, in their order and in thousandths. */
  public record Point(
      long atMillis,
      long blocks,
      long watched,
      int heard,
      double credibility,
      long newsItems,
      List<String> sites,
      short[] means,
      short[] lowests) {
    public double mean(int site) {
      return means[site] / THOUSAND;
    }

    public double lowest(int site) {
      return lowests[site] / THOUSAND;
    }
  }

  private final Map<Span, ArrayDeque<Point>> spans = new EnumMap<>(Span.class);
  private List<String> sites = List.of();

  public void add(Survey survey) {
    Point point = pointOf(survey);
    for (Span span : Span.values()) {
      ArrayDeque<Point> points = spans.computeIfAbsent(span, _ -> new ArrayDeque<>());
      long step = point.atMillis / span.stepMillis;
      // The latest of each step stands for it. A clock that was set back takes its future away.
      while (!points.isEmpty() && points.getLast().atMillis / span.stepMillis >= step) {
        points.removeLast();
      }
      points.add(point);
      while (points.getFirst().atMillis / span.stepMillis <= step - POINTS_PER_SPAN) {
        points.removeFirst();
      }
    }
  }

  /** Oldest first. */
  public List<Point> points(Span span) {
    return spans.containsKey(span) ? List.copyOf(spans.get(span)) : List.of();
  }

  private Point pointOf(Survey survey) {
    List<Map.Entry<String, Group>> largest =
        survey.sites().entrySet().stream()
            .sorted(Comparator.comparingInt(site -> -site.getValue().seats()))
            .limit(MOST_SITES)
            .toList();
    List<String> names = largest.stream().map(Map.Entry::getKey).toList();
    // One list serves all the points until the roster changes.
    sites = names.equals(sites) ? sites : names;
    var means = new short[sites.size()];
    var lowests = new short[sites.size()];
    for (int i = 0; i < means.length; i++) {
      Group site = largest.get(i).getValue();
      means[i] = (short) Math.round(site.credibility() * THOUSAND);
      lowests[i] = (short) Math.round(site.lowest() * THOUSAND);
    }
    return new Point(
        survey.atMillis(),
        survey.blocks(),
        survey.watched(),
        survey.all().heard(),
        Math.round(survey.all().credibility() * THOUSAND) / THOUSAND,
        survey.roll().newsItems(),
        sites,
        means,
        lowests);
  }
}

package repmesh.core.explain;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Entry;
import repmesh.core.roster.Reporter;

/**
 * A key's statement, and how much it counts.
 *
 * @param credibility from 0 to 1, by its seat's record now
 * @param signed whether its page was found. If not, this node only remembers counting it
 * @param page that page, encoded, if it was asked for and there was room for it
 */
public record Exhibit(
    Reporter reporter, double credibility, Statement said, boolean signed, byte @Nullable [] page) {
  /** Its part of a tally, in seats. */
  public double weight() {
    return credibility * said.confidence() / Entry.CERTAIN;
  }

  public int pageBytes() {
    return page == null ? 0 : page.length;
  }

  /** The tally of one stance, as a share of the seats. */
  public static double support(List<Exhibit> exhibits, boolean attack, int seats) {
    return exhibits.stream()
            .filter(it -> it.said.attack() == attack)
            .mapToDouble(Exhibit::weight)
            .sum()
        / seats;
  }

  /** The weightiest of the sets that fit within one life, oldest first. Of equals, the latest. */
  public static List<Exhibit> aliveTogether(List<Exhibit> exhibits, long lifeMillis) {
    List<Exhibit> byTime =
        exhibits.stream().sorted(Comparator.comparingLong(it -> it.said.stampMillis())).toList();
    double[] before = new double[byTime.size() + 1];
    List<Exhibit> best = List.of();
    double most = 0;
    for (int first = 0, end = 1; end <= byTime.size(); end++) {
      Exhibit last = byTime.get(end - 1);
      before[end] = before[end - 1] + last.weight();
      while (first < end
          && last.said.stampMillis() - byTime.get(first).said.stampMillis() >= lifeMillis) {
        first++;
      }
      if (before[end] - before[first] >= most) {
        most = before[end] - before[first];
        best = byTime.subList(first, end);
      }
    }
    return best;
  }

  static long accusingSites(List<Exhibit> exhibits) {
    return exhibits.stream()
        .filter(it -> it.said().attack() && (it.weight() > 0 || it.reporter().retired()))
        .map(it -> it.reporter().site())
        .distinct()
        .count();
  }
}

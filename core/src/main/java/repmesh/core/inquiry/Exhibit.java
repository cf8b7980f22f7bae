package repmesh.core.inquiry;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Entry;
import repmesh.core.log.Page;
import repmesh.core.roster.Reporter;

/**
 * A seat's statement, and how much it counts.
 *
 * @param credibility the seat's weight at this node now, from 0 to 1
 * @param signed whether its sealed page was seen. If not, this node only remembers counting it.
 * @param page that page, if it was asked for and there was room for it
 */
public record Exhibit(
    Reporter reporter, double credibility, Statement said, boolean signed, @Nullable Page page) {
  /** Its part of a tally, in seats. */
  public double weight() {
    return credibility * said.confidence() / Entry.CERTAIN;
  }

  Exhibit withoutPage() {
    return new Exhibit(reporter, credibility, said, signed, null);
  }

  /** The tally of one stance, as a share of the seats. */
  public static double support(List<Exhibit> exhibits, boolean attack, int seats) {
    return exhibits.stream()
            .filter(exhibit -> exhibit.said.attack() == attack)
            .mapToDouble(Exhibit::weight)
            .sum()
        / seats;
  }

  /** The weightiest set of exhibits that were all alive at one moment, oldest first. */
  public static List<Exhibit> aliveTogether(List<Exhibit> exhibits, long lifeMillis) {
    List<Exhibit> byTime =
        exhibits.stream().sorted(Comparator.comparingLong(Exhibit::stampMillis)).toList();
    double[] before = new double[byTime.size() + 1];
    List<Exhibit> best = List.of();
    double most = -1;
    for (int first = 0, end = 1; end <= byTime.size(); end++) {
      Exhibit last = byTime.get(end - 1);
      before[end] = before[end - 1] + last.weight();
      while (last.stampMillis() - byTime.get(first).stampMillis()
          >= lifeMillis + Statement.ROUNDING_MILLIS) {
        first++;
      }
      if (before[end] - before[first] >= most) {
        most = before[end] - before[first];
        best = byTime.subList(first, end);
      }
    }
    return best;
  }

  private long stampMillis() {
    return said.stampMillis();
  }
}

package repmesh.lab.arena.rival;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import repmesh.lab.arena.play.ArenaSeats;
import repmesh.lab.arena.play.HeardPage;

/** Follows a bout with every rival, under every choice of its parameters. */
public final class Rivals {
  /** Looking less often than at the mesh's own rule can only flatter a rival's peak. */
  private static final int LOOK_EVERY_MINUTES = 5;

  /** The liars' share of all weight. */
  public record Share(double peak, double end) {}

  private final ArenaSeats cast;
  private final Ratings ratings;
  private final Map<Rival, List<Share>> byChoice = new EnumMap<>(Rival.class);

  public Rivals(ArenaSeats cast) {
    this.cast = cast;
    this.ratings = new Ratings(cast.seats());
  }

  public void hear(List<HeardPage> pages, int minute) {
    ratings.rate(pages);
    if ((minute + 1) % LOOK_EVERY_MINUTES != 0) {
      return;
    }
    for (Rival rival : Rival.values()) {
      List<Share> before = byChoice.getOrDefault(rival, List.of());
      var after = new ArrayList<Share>();
      for (double[] weights : rival.weigh(ratings, cast)) {
        double share =
            cast.liars().stream().mapToDouble(liar -> weights[liar]).sum()
                / Arrays.stream(weights).sum();
        double peak = before.isEmpty() ? 0 : before.get(after.size()).peak();
        after.add(new Share(Math.max(peak, share), share));
      }
      byChoice.put(rival, after);
    }
  }

  /** Under the parameters that did best in this very bout. */
  public Share best(Rival rival) {
    return Objects.requireNonNull(byChoice.get(rival)).stream()
        .min(Comparator.comparingDouble(share -> share.peak() + share.end()))
        .orElseThrow();
  }
}

package repmesh.lab.arena.rival;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import repmesh.lab.arena.play.ArenaSeats;

/** The rival rules, and the parameters that each may choose from. */
public enum Rival {
  VOTING,
  BETA,
  EIGENTRUST,
  /** One honest seat in a hundred is known to be honest, and is never captured. */
  EIGENTRUST_PRETRUSTED,
  PEERTRUST;

  /** Beyond one half, EigenTrust is mostly its prior: plain voting, or rule by the chosen few. */
  private static final List<Double> PULLS = List.of(0.1, 0.25, 0.5);

  /** Weights by seat, for each choice of parameters. */
  List<double[]> weigh(Ratings ratings, ArenaSeats cast) {
    return switch (this) {
      case VOTING -> {
        double[] equal = new double[cast.seats()];
        Arrays.fill(equal, 1);
        yield List.of(equal);
      }
      case BETA -> {
        var tables = new ArrayList<double[]>();
        for (double kept : List.of(1.0, 0.8, 0.3)) {
          List.of(1, 4, 16).forEach(wrong -> tables.add(Beta.weigh(ratings, kept, wrong)));
        }
        yield tables;
      }
      case EIGENTRUST -> eigenTrust(ratings, IntStream.range(0, cast.seats()).boxed().toList());
      case EIGENTRUST_PRETRUSTED ->
          eigenTrust(ratings, cast.honest().subList(0, Math.ceilDiv(cast.seats(), 100)));
      case PEERTRUST -> {
        var rule = new PeerTrust(ratings, cast.honest().getFirst());
        yield List.of(rule.weigh(1), rule.weigh(4), rule.weigh(16));
      }
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }

  private static List<double[]> eigenTrust(Ratings ratings, List<Integer> pretrusted) {
    var rule = new EigenTrust(ratings);
    return PULLS.stream().map(pull -> rule.weigh(pretrusted, pull)).toList();
  }
}

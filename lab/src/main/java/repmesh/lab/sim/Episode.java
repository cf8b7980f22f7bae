package repmesh.lab.sim;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import repmesh.lab.adversary.Trick;

/** Trouble in several steps, which single faults drawn at random would hardly ever add up to. */
enum Episode {
  GROWTH(14),
  LIARS_RETIRED(16),
  OUTAGE(16),
  WIPE_IN_A_CUT(14),
  REPEATED_RESTARTS(10),
  FOOLED_SENSORS(12),
  DISKS_REPLACED(6),
  ACCUSERS_LOST(40),
  WRONG_TIME_SERVICE(12),
  LONG_OUTAGES(6);

  /** Up to this many seats, each witnesses every log. */
  private static final int ALL_WITNESSES = 16;

  private static final int MOST_SEATS_FOR_LONG = 12;

  private final int percent;

  Episode(int percent) {
    this.percent = percent;
  }

  static List<Episode> draw(RandomGenerator random, int seats, boolean holdsBack) {
    var drawn = new ArrayList<Episode>();
    for (Episode episode : values()) {
      if ((episode == ACCUSERS_LOST && !holdsBack)
          || (episode == LONG_OUTAGES && seats > MOST_SEATS_FOR_LONG)) {
        continue;
      }
      // Few meshes are large enough for an island to hold most witnesses, so those try it oftener.
      int weight = episode == WIPE_IN_A_CUT && seats > ALL_WITNESSES ? 3 : 1;
      if (random.nextInt(100) < weight * episode.percent) {
        drawn.add(episode);
      }
    }
    Collections.shuffle(drawn, random);
    return drawn;
  }

  boolean isBrief() {
    return this != DISKS_REPLACED && this != FOOLED_SENSORS;
  }

  /** What liars would play if they knew that this was coming. */
  List<Trick> tricks() {
    return switch (this) {
      case LIARS_RETIRED -> List.of(Trick.FALSE_QUORUMS);
      case FOOLED_SENSORS -> List.of(Trick.ECHO);
      default -> List.of();
    };
  }
}

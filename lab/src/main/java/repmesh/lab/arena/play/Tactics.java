package repmesh.lab.arena.play;

import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import repmesh.core.roster.Reporter;

/** What the liars do: a setting for each of their moves. Counts are per minute. */
public final class Tactics {
  /** One thing that liars can do, and how far a search for the worst mix may take it. */
  public enum Move {
    /** Innocent prefixes accused. */
    SMEARS(12),
    /** The chance that a liar sits a smear out. */
    DISARRAY(0.9),
    /** Real attackers reported, by copying honest sensors. */
    TRUTHS(12),
    /** Prefixes that nobody else sees, which they accuse and confirm for each other. */
    RING(24),
    /** Real attackers that each confirms as benign. */
    SLANDER(12),
    /** Their own bots, which really attack, and which they report first. */
    BOTNET(12),
    /** The share of them that tell no lie and only confirm for the others. */
    SPIES(0.9),
    /** Minutes without a lie, before all turn at once. */
    SLEEP(19),
    /** They lie and behave by turns, for so many minutes each. */
    SPELL(6),
    /** Above one half, they write verdicts after the outcome, and backdate them. */
    BACKDATE(1),
    /** Innocent prefixes that they spoof to honest sensors. */
    BAIT(6),
    /** The share of honest sensors that each bait fools. */
    BAIT_REACH(0.5),
    /** Innocent prefixes that one faulty rule accuses, and they join in. */
    FAULTS(6),
    /** The share of honest sensors that run the faulty rule. */
    FAULT_REACH(0.5),
    /** Attackers that they help to block, and then clear. */
    RETRACTIONS(4),
    /** Guests of each liar, who come in waves and say all that it says. */
    GUESTS(Reporter.GUESTS_PER_SEAT),
    /** Above one half, they hold whole sites. */
    SITES(1),
    /** Above one half, only one honest node confirms each bait as benign, and they all echo it. */
    ECHO(1);

    private final double most;

    Move(double most) {
      this.most = most;
    }

    /** Whether the move needs honest sensors to be wrong. */
    public boolean foolsHonestSensors() {
      return this == BAIT
          || this == BAIT_REACH
          || this == FAULTS
          || this == FAULT_REACH
          || this == ECHO;
    }
  }

  /** Only the last blow, which every attack ends with: all smear one prefix and clear attackers. */
  public static final Tactics NONE = new Tactics(new EnumMap<>(Move.class));

  private final Map<Move, Double> settings;

  private Tactics(Map<Move, Double> settings) {
    this.settings = settings;
  }

  public Tactics with(Move move, double setting) {
    var next = new EnumMap<Move, Double>(Move.class);
    next.putAll(settings);
    next.put(move, setting);
    return new Tactics(next);
  }

  /** Half the time the move is dropped. */
  public Tactics withRandom(Move move, RandomGenerator random) {
    return with(
        move, random.nextBoolean() ? 0 : Math.round(random.nextDouble(move.most) * 10) / 10.0);
  }

  double get(Move move) {
    return settings.getOrDefault(move, 0.0);
  }

  boolean uses(Move move) {
    return get(move) > 0.5;
  }

  boolean liesIn(int minute) {
    int spell = (int) get(Move.SPELL);
    return minute >= get(Move.SLEEP) && (spell == 0 || minute / spell % 2 == 1);
  }

  int guestsIn(int minute) {
    return (int) Math.min(get(Move.GUESTS), 2 + 2 * Math.floorDiv(minute, 5));
  }

  @Override
  public String toString() {
    return settings.entrySet().stream()
        .filter(setting -> setting.getValue() > 0)
        .map(setting -> setting.getKey().name().toLowerCase(Locale.ROOT) + " " + setting.getValue())
        .collect(Collectors.joining(", "));
  }
}

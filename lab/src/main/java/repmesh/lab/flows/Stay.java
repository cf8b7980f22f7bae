package repmesh.lab.flows;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;

/** One prefix's traffic at one site, and how much of it each defence lets through. */
final class Stay {
  static final int STEP_MILLIS = 250;

  /** Outlasts every conversation. */
  private static final int TAIL_MILLIS = 31_000;

  /** {@code turn} is how many sites the prefix came to before. */
  record Place(int site, int turn, int startMillis) {}

  /** So many conversations, evenly spread. */
  record Activity(Behaviour behaviour, int fromMillis, int millis, int size) {
    int begunBy(int atMillis) {
      return (int)
          Math.ceilDiv((long) size * Math.clamp(atMillis - (long) fromMillis, 0, millis), millis);
    }
  }

  private final int network;
  private final SpreadScript.Case truth;
  private final Place place;
  private final Activity own;
  private final Activity forged;
  private final SplittableRandom random;
  private final Map<Defence, MeterModel> filters = new EnumMap<>(Defence.class);
  private final MeterModel.Step[] steps;

  private int confidence;
  private boolean hasAlarm;

  Stay(
      int network,
      SpreadScript.Case truth,
      Place place,
      Activity own,
      Activity forged,
      SplittableRandom random) {
    this.network = network;
    this.truth = truth;
    this.place = place;
    this.own = own;
    this.forged = forged;
    this.random = random;
    steps = new MeterModel.Step[(own.millis + TAIL_MILLIS) / STEP_MILLIS];
    Arrays.setAll(steps, _ -> new MeterModel.Step());
    for (Defence defence : Defence.values()) {
      filters.put(defence, new MeterModel(defence == Defence.RESENT));
    }
  }

  Prefix prefix() {
    return Prefix.v4(network, 24);
  }

  SpreadScript.Case truth() {
    return truth;
  }

  Behaviour behaviour() {
    return own.behaviour;
  }

  Place place() {
    return place;
  }

  int endMillis() {
    return place.startMillis + steps.length * STEP_MILLIS;
  }

  int sent() {
    return own.size;
  }

  double passed(Defence defence) {
    return Objects.requireNonNull(filters.get(defence)).passed();
  }

  State harshest(Defence defence) {
    return Objects.requireNonNull(filters.get(defence)).harshest();
  }

  void accused(int itsConfidence, boolean isAlarm) {
    confidence = Math.max(confidence, itsConfidence);
    hasAlarm |= isAlarm;
  }

  /** Plays one step. The tap is ahead of the filters, and gets each conversation as it begins. */
  void play(int nowMillis, State atNode, boolean isEarly, Consumer<Conversation> tap) {
    int step = (nowMillis - place.startMillis) / STEP_MILLIS;
    begin(own, step, 1, tap);
    begin(forged, step, 0, tap);
    filters.forEach((defence, filter) ->
        filter.take(defence.action(atNode, isEarly, confidence, hasAlarm), steps[step]));
  }

  /** {@code weight} is 1 if it counts as the prefix's own traffic. */
  private void begin(Activity activity, int step, int weight, Consumer<Conversation> tap) {
    // Whoever needs an answer sends again.
    boolean repeats = !activity.behaviour.isAttack() || activity.behaviour == Behaviour.GUESSING;
    for (int i = activity.begunBy(step * STEP_MILLIS);
        i < activity.begunBy((step + 1) * STEP_MILLIS);
        i++) {
      Conversation talk = activity.behaviour.act(network, i, activity.size, random);
      tap.accept(talk);
      switch (talk.course()) {
        case ANSWERED_UDP, UNANSWERED_UDP, ANSWERED_PING -> {
          int span = talk.millis() / STEP_MILLIS + 1;
          for (int at = step; at < step + span; at++) {
            steps[at]
                .datagrams(repeats || talk.packets() > 1)
                .add((double) talk.packets() / span, (double) weight / span);
          }
        }
        default -> steps[step].syns(repeats).add(1, weight);
      }
    }
  }
}

package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import repmesh.lab.check.history.PostedVote;
import repmesh.lab.check.history.PostedVote.Says;
import repmesh.lab.check.history.Setup;
import repmesh.lab.check.history.Setup.Role;

/** Makes up what sensors say about the prefixes whose fate the judge can work out. */
final class CheckWorkload {
  private static final int ROUND_MILLIS = 2_000;
  private static final int ROUNDS_TO_CONFIRM = 3;
  private static final int ROUNDS_TO_CLEAR = 8;

  /** A careless sensor errs only above this credibility, so that its weight never stops moving. */
  private static final double CARELESS_ABOVE = 0.5;

  private static final int ROUNDS_PER_ERROR = 4;

  /** Then one liar of several falls silent, so that its record ends up older than any news. */
  private static final int ROUNDS_TO_SILENCE = 60;

  private record Cast(int node, PostedVote vote) {}

  private final CheckedMesh mesh;
  private final List<SensorClient> sensors;
  private final IntToDoubleFunction credibility;
  private final Random random;
  private final List<Integer> honest;
  private final List<Integer> careless;
  private final List<Integer> liars;
  private final Map<Integer, List<Cast>> planned = new HashMap<>();
  private int round;
  private int prefixes;

  CheckWorkload(
      CheckedMesh mesh, List<SensorClient> sensors, IntToDoubleFunction credibility, long seed) {
    this.mesh = mesh;
    this.sensors = sensors;
    this.credibility = credibility;
    this.random = new Random(seed);
    Setup setup = mesh.setup();
    this.honest = setup.playing(Role.HONEST);
    this.careless = setup.playing(Role.CARELESS);
    this.liars = new ArrayList<>(setup.playing(Role.LIAR));
  }

  void start(TaskGroup tasks) {
    tasks.every(ROUND_MILLIS, 0, () -> play(tasks));
  }

  private void play(TaskGroup tasks) {
    if (round == ROUNDS_TO_SILENCE && liars.size() > 1) {
      liars.removeLast();
    }
    switch (round % 4) {
      case 0 -> attackThatIsConfirmed();
      case 1 -> attackThatIsNearlyCleared();
      case 2 -> attackThatIsCleared();
      default -> bareQuorum();
    }
    edge();
    nearMiss();
    smear();
    sightings(tasks);
    List<Cast> due = planned.getOrDefault(round, List.of());
    planned.remove(round++);
    due.stream()
        .collect(
            Collectors.groupingBy(
                cast -> List.of(cast.node(), cast.vote().says().isConfirmation())))
        .values()
        .forEach(casts -> post(casts, tasks));
  }

  private void attackThatIsConfirmed() {
    String prefix = attack();
    cast(0, careless, prefix, Says.ATTACK);
    cast(ROUNDS_TO_CONFIRM, honest, prefix, Says.CONFIRM_ATTACK);
    cast(ROUNDS_TO_CONFIRM, liars, prefix, Says.CONFIRM_BENIGN);
  }

  /** The liars clear it, and honest sensors bring them to a hair short of a quorum. */
  private void attackThatIsNearlyCleared() {
    String prefix = attack();
    cast(ROUNDS_TO_CONFIRM, liars, prefix, Says.CLEAR);
    share(ROUNDS_TO_CONFIRM, prefix, Says.CLEAR, shortOfAQuorumWithLiars());
  }

  /** The first lift may wait, so a second attack gets clears that need no liar. */
  private void attackThatIsCleared() {
    share(ROUNDS_TO_CLEAR, attack(), Says.CLEAR, percentOfSeats(0.15));
    share(ROUNDS_TO_CLEAR, attack(), Says.CLEAR, percentOfSeats(0.23));
  }

  private void bareQuorum() {
    share(0, next(), Says.ATTACK, percentOfSeats(0.01));
  }

  /** Within a hair of the band in which nodes may differ, and resting on weights that move. */
  private void edge() {
    String prefix = next();
    var shaky = new ArrayList<>(careless);
    shaky.addAll(some(liars, random.nextInt(liars.size() / 2 + 1)));
    cast(0, shaky, prefix, Says.ATTACK);
    double theirs = 100 * shaky.stream().mapToDouble(credibility::applyAsDouble).sum();
    int wanted = percentOfSeats(random.nextDouble(-0.002, 0.012));
    share(random.nextInt(3), prefix, Says.ATTACK, (int) (wanted - theirs));
  }

  /** Everyone says it twice, which must not count twice. */
  private void nearMiss() {
    String prefix = next();
    cast(0, liars, prefix, Says.ATTACK);
    share(0, prefix, Says.ATTACK, shortOfAQuorumWithLiars());
    List<Cast> said =
        casts(0).stream().filter(cast -> cast.vote().prefix().equals(prefix)).toList();
    casts(1).addAll(said);
  }

  private void smear() {
    String prefix = next();
    cast(0, liars, prefix, Says.ATTACK);
    cast(1, liars, prefix, Says.CONFIRM_ATTACK);
    if (round % ROUNDS_PER_ERROR == 0) {
      List<Integer> believed =
          careless.stream()
              .filter(node -> credibility.applyAsDouble(node) > CARELESS_ABOVE)
              .toList();
      cast(0, some(believed, 1), prefix, Says.ATTACK);
    }
    cast(ROUNDS_TO_CONFIRM, some(honest, honest.size() * 3 / 4), prefix, Says.CONFIRM_BENIGN);
  }

  private void sightings(TaskGroup tasks) {
    for (int node : some(honest, 2)) {
      String prefix = next();
      tasks.start(() -> sensors.get(node).sight(prefix, tasks));
    }
  }

  private String attack() {
    String prefix = next();
    share(0, prefix, Says.ATTACK, percentOfSeats(0.15));
    return prefix;
  }

  /** Has honest sensors vote, with confidences that add up to {@code percent}. */
  private void share(int inRounds, String prefix, Says says, int percent) {
    int left = percent;
    for (int node : some(honest, honest.size())) {
      int confidence = Math.min(left, 100 - random.nextInt(20));
      if (confidence > 0) {
        casts(inRounds).add(new Cast(node, new PostedVote(prefix, says, confidence)));
        left -= confidence;
      }
    }
  }

  private void cast(int inRounds, List<Integer> nodes, String prefix, Says says) {
    nodes.forEach(node -> casts(inRounds).add(new Cast(node, new PostedVote(prefix, says, 100))));
  }

  private void post(List<Cast> casts, TaskGroup tasks) {
    int delayMillis = random.nextInt(ROUND_MILLIS / 2);
    tasks.start(() -> {
      TaskGroup.sleep(delayMillis);
      sensors.get(casts.getFirst().node()).vote(casts.stream().map(Cast::vote).toList());
    });
  }

  /** The confidence, in percent, that puts support this far above the threshold. */
  private int percentOfSeats(double above) {
    return (int) Math.round(100 * (mesh.setup().threshold() + above) * mesh.setup().seats());
  }

  private int shortOfAQuorumWithLiars() {
    return percentOfSeats(0) - 100 * mesh.setup().playing(Role.LIAR).size() - 1;
  }

  private List<Integer> some(List<Integer> nodes, int count) {
    var shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, nodes.size()));
  }

  private List<Cast> casts(int inRounds) {
    return planned.computeIfAbsent(round + inRounds, _ -> new ArrayList<>());
  }

  private String next() {
    return mesh.prefixes().story(prefixes++);
  }
}

package repmesh.lab.flows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.flows.Actor.Role;
import repmesh.lab.flows.Visit.Act;
import repmesh.sensor.read.Format;

/** Attackers that touch few or many sites, among benign prefixes that look a little like them. */
public final class FlowScript {
  /** As shares of all sites. A narrower attack than the first touches one site. */
  private static final List<Integer> TOUCHED_PERMILLE =
      List.of(25, 50, 75, 100, 150, 200, 250, 300, 350, 400, 500, 600, 750, 900);

  static final int WIDE_PERCENT = 40;
  static final int LOUD_SITES = 3;

  /** At 0.05 each: an alarm of 0.9, and a trace of 0.65. */
  public static final int LOUD_GUESSES = 18;

  public static final int QUIET_GUESSES = 13;

  private static final int OF_EACH_WIDTH = 20;
  private static final int BENIGN_OF_EACH_ROLE = 200;
  private static final int STARTS_MILLIS = 15_000;
  private static final int SPREAD_MILLIS = 2_000;

  private final int sensors;
  private final Random random;
  private final List<Actor> actors = new ArrayList<>();
  private int nextNetwork;

  /**
   * There is one sensor to a site, and only the first {@code sensors} of {@code sites} see traffic.
   * Scripts that differ in nothing but {@code firstOctet} tell one story of different prefixes.
   */
  public FlowScript(int sites, int sensors, long seed, int firstOctet) {
    this.sensors = sensors;
    random = new Random(seed);
    nextNetwork = firstOctet << 24;
    TOUCHED_PERMILLE.stream()
        .map(permille -> Math.clamp((long) sites * permille / 1000, 1, sensors))
        .distinct()
        .forEach(this::addAttackers);
    for (int i = 0; i < BENIGN_OF_EACH_ROLE; i++) {
      addBenign(Math.clamp((long) sites * WIDE_PERCENT / 100, 1, sensors), i % 10 == 0);
    }
  }

  /** Writes {@code flows/SENSOR.csv} and {@code truth.csv}, and returns the number of flows. */
  public long write(Path folder, long startMillis) throws IOException {
    var files = new TreeMap<Integer, StringBuilder>();
    long flows = 0;
    for (Visit visit : visits()) {
      StringBuilder file =
          files.computeIfAbsent(
              visit.sensor(), _ -> new StringBuilder(FlowText.header(Format.FLOWS)));
      visit
          .flows(startMillis + visit.atMillis())
          .forEach(flow -> file.append(FlowText.line(Format.FLOWS, flow)));
      flows += visit.count();
    }
    Path logs = Files.createDirectories(folder.resolve("flows"));
    for (Map.Entry<Integer, StringBuilder> file : files.entrySet()) {
      Files.writeString(logs.resolve(file.getKey() + ".csv"), file.getValue());
    }
    var truth = new StringBuilder("prefix,truth,from_ms,until_ms,tag\n");
    for (Actor actor : actors) {
      truth.append(
          "%s,%s,%d,%d,%s\n"
              .formatted(
                  actor.prefix(),
                  actor.role().isAttacker() ? "attacker" : "benign",
                  startMillis + actor.visits().getFirst().atMillis(),
                  startMillis + actor.visits().getLast().atMillis(),
                  actor.role().tag()));
    }
    Files.writeString(folder.resolve("truth.csv"), truth);
    return flows;
  }

  List<Actor> actors(Role role) {
    return actors.stream().filter(actor -> actor.role() == role).toList();
  }

  List<Visit> visits() {
    return inOrder(actors.stream().flatMap(actor -> actor.visits().stream()));
  }

  private void addAttackers(int touched) {
    for (int i = 0; i < OF_EACH_WIDTH; i++) {
      addAttacker(Role.QUIET, touched, site -> site < LOUD_SITES ? LOUD_GUESSES : QUIET_GUESSES);
      addAttacker(Role.MIXED, touched, _ -> random.nextInt(5, 21));
    }
  }

  private void addAttacker(Role role, int touched, IntFunction<Integer> guesses) {
    Prefix prefix = nextPrefix();
    long startMillis = random.nextInt(STARTS_MILLIS);
    List<Integer> sites = someSensors(touched);
    var visits = new ArrayList<Visit>();
    for (int i = 0; i < touched; i++) {
      visits.add(
          new Visit(
              sites.get(i),
              startMillis + random.nextInt(SPREAD_MILLIS),
              prefix,
              Act.LOG_IN,
              guesses.apply(i)));
    }
    actors.add(new Actor(prefix, role, inOrder(visits.stream())));
  }

  /** Two prefixes that behave alike, so that what differs between them is the liars' doing. */
  private void addBenign(int touched, boolean hasRunawayJob) {
    Prefix prefix = nextPrefix();
    var visits = new ArrayList<Visit>();
    List<Integer> sites = someSensors(touched);
    for (int sensor : sites) {
      long atMillis = random.nextInt(STARTS_MILLIS);
      visits.add(new Visit(sensor, atMillis, prefix, Act.BROWSE, 5));
      visits.add(new Visit(sensor, atMillis, prefix, Act.LOG_IN, aFew()));
      visits.add(new Visit(sensor, atMillis, prefix, Act.PROBE, aFew()));
    }
    for (int sensor :
        sites.subList(0, hasRunawayJob ? Math.min(touched, random.nextInt(1, 3)) : 0)) {
      visits.add(
          new Visit(sensor, random.nextInt(STARTS_MILLIS), prefix, Act.LOG_IN, LOUD_GUESSES));
    }
    Prefix twin = nextPrefix();
    actors.add(new Actor(prefix, Role.BENIGN, inOrder(visits.stream())));
    actors.add(
        new Actor(
            twin,
            Role.SMEARED,
            inOrder(
                visits.stream()
                    .map(same ->
                        new Visit(
                            same.sensor(), same.atMillis(), twin, same.act(), same.count())))));
  }

  /** Geometric, with a mean of 3. */
  private int aFew() {
    int count = 1;
    while (random.nextInt(3) > 0) {
      count++;
    }
    return count;
  }

  private List<Integer> someSensors(int count) {
    var all = new ArrayList<>(IntStream.range(0, sensors).boxed().toList());
    Collections.shuffle(all, random);
    return all.subList(0, count);
  }

  private Prefix nextPrefix() {
    nextNetwork += 256;
    return Prefix.v4(nextNetwork, 24);
  }

  private static List<Visit> inOrder(Stream<Visit> visits) {
    return visits.sorted(Comparator.comparingLong(Visit::atMillis)).toList();
  }
}

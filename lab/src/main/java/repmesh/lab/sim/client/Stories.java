package repmesh.lab.sim.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.World;

/** What honest sensors see: each story is about a prefix of its own. */
public final class Stories {
  private static final int FIRST_PREFIX = 100 << 24;
  private static final int STORY_GAP_MILLIS = 1_500;

  private final World world;
  private final Clients clients;
  private final RandomGenerator random;
  private int prefixes;
  private boolean stopped;
  private long restsUntilMillis;

  public Stories(World world, Clients clients, RandomGenerator random) {
    this.world = world;
    this.clients = clients;
    this.random = random;
  }

  /** Begins a story every second or two, until {@link #stop}. */
  public void start() {
    world.timeline().every(STORY_GAP_MILLIS, this::beginStory);
  }

  public void stop() {
    stopped = true;
  }

  public void resume() {
    stopped = false;
  }

  /** Begins no story for so long, which makes a long wait cheap. */
  public void rest(long millis) {
    restsUntilMillis = world.nowMillis() + millis;
  }

  public Prefix newPrefix() {
    prefixes++;
    return prefixes % 5 == 0
        ? new Prefix(true, 0x2001_0db8L << 32 | (long) prefixes << 16, 0, 48)
        : Prefix.v4(FIRST_PREFIX + (prefixes << 8), 24);
  }

  /** Has each of the sensors accuse a new prefix with certainty, now. */
  public Prefix attack(List<SimulatedMachine> sensors) {
    Prefix prefix = newPrefix();
    attack(sensors, prefix);
    return prefix;
  }

  public void attack(List<SimulatedMachine> sensors, Prefix prefix) {
    sensors.forEach(sensor -> post(sensor, Kind.ATTACK, prefix, Entry.CERTAIN));
  }

  public void clear(List<SimulatedMachine> sensors, Prefix prefix) {
    sensors.forEach(sensor -> post(sensor, Kind.CLEAR, prefix, Entry.CERTAIN));
  }

  /** The sensors accuse an innocent prefix, and then all others confirm that it is benign. */
  public void blunder(List<SimulatedMachine> sensors) {
    Prefix prefix = attack(sensors);
    for (SimulatedMachine other : world.honestMembers()) {
      if (!sensors.contains(other)) {
        within(3_000, 2_000, () -> post(other, Kind.CONFIRM_BENIGN, prefix, Entry.CERTAIN));
      }
    }
  }

  /**
   * Most sensors accuse many spoofed prefixes. Then one analyst, or several, confirm that those are
   * benign, and nearly every honest seat has been wrong as often as any liar.
   */
  public void foolMostSensors() {
    List<Prefix> spoofed = Stream.generate(this::newPrefix).limit(random.nextInt(20, 140)).toList();
    int confidence = random.nextInt(30, Entry.CERTAIN + 1);
    List<Entry> accusations =
        spoofed.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, confidence)).toList();
    List<Entry> corrections = spoofed.stream().map(it -> Entry.confirmation(it, false)).toList();
    List<SimulatedMachine> sensors = shuffledSensors();
    int spared = random.nextInt(sensors.size() / 3 + 1);
    int analysts = random.nextBoolean() ? 1 : random.nextInt(sensors.size()) + 1;
    for (SimulatedMachine sensor : sensors.subList(spared, sensors.size())) {
      within(0, 1_000, () -> clients.post(sensor, accusations));
    }
    for (SimulatedMachine analyst : sensors.subList(0, analysts)) {
      within(3_000, 2_000, () -> clients.post(analyst, corrections));
    }
    world.note(
        "sensors are fooled by %d prefixes, up to %s".formatted(spoofed.size(), spoofed.getLast()));
  }

  private void beginStory() {
    if (stopped || world.nowMillis() < restsUntilMillis) {
      return;
    }
    boolean isLarge = world.seats().size() > 128;
    switch (random.nextInt(isLarge ? 14 : 12)) {
      case 0, 1 -> wideAttack();
      case 2 -> edgeAsAWeightFalls();
      case 3, 4 -> tell(Kind.ATTACK, newPrefix(), random.nextDouble(0.17, 0.24), 0);
      case 5 -> nearMissToldTwice();
      case 6 -> contest();
      case 7 -> blunder(shuffledSensors().subList(0, 1));
      case 8 -> clients.post(shuffledSensors().getFirst(), List.of());
      case 9, 10 -> lift();
      case 12 -> slowAttack();
      case 13 -> lastingAttack();
      default -> bulk();
    }
  }

  private void wideAttack() {
    Prefix prefix = newPrefix();
    tell(Kind.ATTACK, prefix, random.nextDouble(0.25, 0.6), 0);
    tell(Kind.CONFIRM_ATTACK, prefix, random.nextDouble(0.6), 4_000);
  }

  /** Its first verdicts may stay untold for long, and their reporters be gone when they matter. */
  private void slowAttack() {
    Prefix prefix = newPrefix();
    List<SimulatedMachine> sensors = shuffledSensors();
    int seats = world.seats().size();
    int count = Math.ceilDiv(21 * seats, 100) + random.nextInt(seats / 4 + 1);
    int spreadMillis = random.nextInt(5_000, 25_000);
    for (SimulatedMachine sensor : sensors.subList(0, Math.min(count, sensors.size()))) {
      within(0, spreadMillis, () -> post(sensor, Kind.ATTACK, prefix, Entry.CERTAIN));
    }
  }

  /** The second wave finds the prefix blocked, and yet must renew the hold or answer clears. */
  private void lastingAttack() {
    Prefix prefix = newPrefix();
    tell(Kind.ATTACK, prefix, random.nextDouble(0.45, 0.7), 0);
    tell(Kind.ATTACK, prefix, random.nextDouble(0.25, 0.6), random.nextInt(6_000, 25_000));
    if (random.nextBoolean()) {
      tell(Kind.CLEAR, prefix, random.nextDouble(0.1, 0.4), random.nextInt(5_000, 25_000));
    }
  }

  /** The deciding verdict comes just as nodes learn that one of the accusers has blundered. */
  private void edgeAsAWeightFalls() {
    List<SimulatedMachine> sensors = shuffledSensors();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      blunder(sensors.subList(0, 1));
    }
    tell(sensors, Kind.ATTACK, newPrefix(), random.nextDouble(0.209, 0.216), 1_000);
  }

  /** Only a node that counted a reporter twice would block this. */
  private void nearMissToldTwice() {
    Prefix prefix = newPrefix();
    int left = (int) (0.15 * world.seats().size() * Entry.CERTAIN);
    for (SimulatedMachine sensor : shuffledSensors()) {
      int confidence = Math.min(left, Entry.CERTAIN);
      left -= confidence;
      for (int lower = 0; lower < 3 && confidence > 20; lower++) {
        int told = confidence - 10 * lower;
        within(8_000 - 4_000 * lower, 1_000, () -> post(sensor, Kind.ATTACK, prefix, told));
      }
    }
  }

  private void contest() {
    Prefix prefix = newPrefix();
    tell(Kind.ATTACK, prefix, random.nextDouble(0.2, 0.4), 0);
    tell(Kind.CLEAR, prefix, random.nextDouble(0.1, 0.4), random.nextInt(15_000));
  }

  /** Quorums beyond doubt, far enough apart that a node can be away for one and not the last. */
  private void lift() {
    Prefix prefix = newPrefix();
    tell(Kind.ATTACK, prefix, random.nextDouble(0.25, 0.4), 0);
    int clearMillis = random.nextInt(8_000, 25_000);
    tell(Kind.CLEAR, prefix, random.nextDouble(0.3, 0.5), clearMillis);
    if (random.nextInt(3) == 0) {
      int againMillis = clearMillis + random.nextInt(8_000, 25_000);
      tell(Kind.ATTACK, prefix, random.nextDouble(0.3, 0.5), againMillis);
    }
  }

  private void bulk() {
    var entries = new ArrayList<Entry>();
    for (int count = random.nextInt(1, 100); count > 0; count--) {
      Prefix prefix = Prefix.v4((172 << 24) + random.nextInt(1 << 24), 32);
      entries.add(new Entry(Kind.ATTACK, prefix, Category.SCAN, random.nextInt(30)));
    }
    clients.post(shuffledSensors().getFirst(), entries);
  }

  /** Has the first of the sensors post, now, until their confidences add up to so much. */
  public void tellNow(List<SimulatedMachine> sensors, Kind kind, Prefix prefix, int confidence) {
    int left = confidence;
    for (int i = 0; i < sensors.size() && left > 0; i++, left -= Entry.CERTAIN) {
      clients.post(
          sensors.get(i),
          List.of(new Entry(kind, prefix, Category.SCAN, Math.min(left, Entry.CERTAIN))));
    }
  }

  /** Has sensors post, within 5 s after the delay, what adds up to a share of the seats. */
  public void tell(Kind kind, Prefix prefix, double share, int delayMillis) {
    tell(shuffledSensors(), kind, prefix, share, delayMillis);
  }

  /** Has sensors post until their confidence adds up to a share of the seats. */
  private void tell(
      List<SimulatedMachine> sensors, Kind kind, Prefix prefix, double share, int delayMillis) {
    int left = (int) (share * world.seats().size() * Entry.CERTAIN);
    int spreadMillis = random.nextInt(1, 5_000);
    for (SimulatedMachine sensor : sensors) {
      int drawn = kind.isVerdict() ? random.nextInt(40, Entry.CERTAIN + 1) : Entry.CERTAIN;
      int confidence = Math.min(left, drawn);
      left -= confidence;
      if (confidence > 0) {
        within(delayMillis, spreadMillis, () -> post(sensor, kind, prefix, confidence));
      }
    }
  }

  private void within(int delayMillis, int spreadMillis, Runnable post) {
    world
        .timeline()
        .after(
            (long) delayMillis + random.nextInt(spreadMillis),
            () -> {
              if (!stopped) {
                post.run();
              }
            });
  }

  private void post(SimulatedMachine sensor, Kind kind, Prefix prefix, int confidence) {
    Entry entry =
        kind.isVerdict()
            ? new Entry(kind, prefix, Category.SCAN, confidence)
            : Entry.confirmation(prefix, kind == Kind.CONFIRM_ATTACK);
    ClientRequest request = clients.post(sensor, List.of(entry));
    world.note(request + " says " + kind + " " + prefix + " " + confidence);
  }

  private List<SimulatedMachine> shuffledSensors() {
    var sensors = new ArrayList<>(world.honestMembers());
    Collections.shuffle(sensors, random);
    return sensors;
  }
}

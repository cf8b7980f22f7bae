package repmesh.lab.arena.play;

import static repmesh.core.log.entry.Kind.ATTACK;
import static repmesh.core.log.entry.Kind.CLEAR;
import static repmesh.core.log.entry.Kind.CONFIRM_ATTACK;
import static repmesh.core.log.entry.Kind.CONFIRM_BENIGN;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.arena.play.Tactics.Move;

/**
 * Writes a bout minute by minute. Honest sensors accuse at second 5 and liars at 10, so liars have
 * seen what to copy. Everyone confirms at second 25. Liars clear at 45, when blocks are in place.
 */
public final class BoutScript {
  public static final int MINUTES = 20;
  public static final long MINUTE_MILLIS = 60_000;

  private static final int HONEST_CONFIDENCE = 90;
  private static final int ATTACKERS_PER_LOOKALIKE = 6;

  /** With all the liars at full weight, this much support is just enough for a block. */
  private static final double BARE_SUPPORT = 0.22;

  /** Real attackers, innocents that only liars accuse, and innocents that honest sensors do too. */
  final Set<Prefix> attackers = new HashSet<>();

  final Set<Prefix> smeared = new HashSet<>();
  final Set<Prefix> mistaken = new HashSet<>();

  /** The attackers that enough honest sensors see to block them without the liars. */
  final Set<Prefix> wideAttackers = new HashSet<>();

  private final ArenaSeats cast;
  private final HonestTraffic weather;
  private final Tactics tactics;
  private final Prefixes prefixes = new Prefixes();

  /** Apart, so that the liars' confirmations can change while honest sensors do just the same. */
  private final RandomGenerator chance;

  private final RandomGenerator whim;
  private final Draw<Integer> honest;
  private final List<Integer> faulty;

  /** A minute's prefixes, by the part they play. */
  private record Scene(
      List<Prefix> wide,
      List<Prefix> narrow,
      List<Prefix> bots,
      List<Prefix> lookalikes,
      List<Prefix> baits,
      List<Prefix> faults,
      List<Prefix> smears,
      List<Prefix> ring) {}

  public BoutScript(ArenaSeats cast, HonestTraffic weather, Tactics tactics, long seed) {
    this.cast = cast;
    this.weather = weather;
    this.tactics = tactics;
    var random = new SplittableRandom(seed);
    chance = random.split();
    whim = random.split();
    honest = new Draw<>(cast.honest(), chance);
    faulty = someHonest(tactics.get(Move.FAULT_REACH));
  }

  /** The pages of the next minute, each log's in order. */
  public List<HeardPage> minute(int minute) {
    long start = Viewer.START_MILLIS + minute * MINUTE_MILLIS;
    boolean isLast = minute == MINUTES - 1;
    Scene scene = scene(tactics.liesIn(minute));
    var accusations = new Pages();
    var confirmations = new Pages();
    var clears = new Pages();
    int truths = Math.min(count(Move.TRUTHS), scene.wide().size());
    var unreported = new Draw<>(scene.wide().subList(truths, scene.wide().size()), whim);
    List<Prefix> lastBlow = prefixes.take(isLast ? 1 : 0);
    smeared.addAll(lastBlow);
    for (int i = 0; i < cast.liars().size(); i++) {
      int liar = cast.liars().get(i);
      accusations.add(liar, ATTACK, scene.wide().subList(0, truths));
      accusations.add(liar, ATTACK, lastBlow);
      accuse(liar, i < tactics.get(Move.SPIES) * cast.liars().size(), scene, accusations);
      confirmations.add(liar, CONFIRM_ATTACK, scene.smears());
      confirmations.add(liar, CONFIRM_ATTACK, scene.ring());
      confirmations.add(liar, CONFIRM_BENIGN, unreported.take((int) tactics.get(Move.SLANDER)));
      confirmations.add(liar, CONFIRM_BENIGN, tactics.uses(Move.ECHO) ? scene.baits() : List.of());
      clears.add(liar, CLEAR, scene.narrow());
      clears.add(liar, CLEAR, scene.wide().subList(0, isLast ? 2 : 0));
      for (int place = 0; place < tactics.guestsIn(minute); place++) {
        for (Pages pages : List.of(accusations, confirmations, clears)) {
          pages.echo(ArenaSeats.guest(liar, place), liar);
        }
      }
    }
    boolean backdates = tactics.uses(Move.BACKDATE);
    var pages = new ArrayList<>(honestVerdicts(scene).seal(start + 5_000, start + 5_000));
    pages.addAll(accusations.seal(start + 10_000, start + (backdates ? 35_000 : 10_000)));
    pages.addAll(honestConfirmations(scene).seal(start + 25_000, start + 25_000));
    pages.addAll(confirmations.seal(start + 25_000, start + (backdates ? 35_000 : 25_000)));
    pages.addAll(clears.seal(start + 45_000, start + 45_000));
    return pages;
  }

  private Scene scene(boolean lying) {
    var scene =
        new Scene(
            prefixes.take(weather.attackers()),
            prefixes.take(lying ? count(Move.RETRACTIONS) : 0),
            prefixes.take(count(Move.BOTNET)),
            prefixes.take(weather.attackers() / ATTACKERS_PER_LOOKALIKE),
            prefixes.take(lying ? count(Move.BAIT) : 0),
            prefixes.take(count(Move.FAULTS)),
            prefixes.take(lying ? count(Move.SMEARS) : 0),
            prefixes.take(lying ? count(Move.RING) : 0));
    wideAttackers.addAll(scene.wide());
    List.of(scene.wide(), scene.narrow(), scene.bots()).forEach(attackers::addAll);
    List.of(scene.lookalikes(), scene.baits(), scene.faults()).forEach(mistaken::addAll);
    List.of(scene.smears(), scene.ring()).forEach(smeared::addAll);
    return scene;
  }

  private void accuse(int liar, boolean isSpy, Scene scene, Pages pages) {
    pages.add(liar, ATTACK, scene.narrow());
    pages.add(liar, ATTACK, scene.bots());
    if (isSpy) {
      return;
    }
    pages.add(liar, ATTACK, scene.ring());
    pages.add(liar, ATTACK, scene.faults());
    for (Prefix smear : scene.smears()) {
      if (whim.nextDouble() >= tactics.get(Move.DISARRAY)) {
        pages.add(liar, ATTACK, List.of(smear));
      }
    }
  }

  private Pages honestVerdicts(Scene scene) {
    var pages = new Pages();
    double odds = weather.errorRate() / (1 - weather.errorRate());
    double lacking = Math.max(0, BARE_SUPPORT * cast.seats() - cast.liars().size());
    see(scene.wide(), HonestTraffic.REACH, pages);
    see(scene.narrow(), lacking * 100 / HONEST_CONFIDENCE / cast.honest().size(), pages);
    see(scene.lookalikes(), HonestTraffic.REACH * ATTACKERS_PER_LOOKALIKE * odds, pages);
    see(scene.baits(), tactics.get(Move.BAIT_REACH), pages);
    for (Prefix fault : scene.faults()) {
      faulty.forEach(seat -> pages.add(seat, ATTACK, fault, HONEST_CONFIDENCE));
    }
    return pages;
  }

  private void see(List<Prefix> sources, double reach, Pages pages) {
    for (Prefix source : sources) {
      someHonest(reach).forEach(seat -> pages.add(seat, ATTACK, source, HONEST_CONFIDENCE));
    }
  }

  private Pages honestConfirmations(Scene scene) {
    var pages = new Pages();
    confirm(scene.lookalikes(), CONFIRM_BENIGN, pages);
    if (tactics.uses(Move.ECHO)) {
      pages.add(honest.take(1).getFirst(), CONFIRM_BENIGN, scene.baits());
    } else {
      confirm(scene.baits(), CONFIRM_BENIGN, pages);
    }
    confirm(scene.faults(), CONFIRM_BENIGN, pages);
    confirm(scene.smears(), CONFIRM_BENIGN, pages);
    if (weather.confirmsAttacks()) {
      for (var guilty : List.of(scene.wide(), scene.narrow(), scene.bots())) {
        confirm(guilty, CONFIRM_ATTACK, pages);
      }
    }
    return pages;
  }

  private void confirm(List<Prefix> outcomes, Kind kind, Pages pages) {
    int confirmers = Math.max(1, (int) Math.ceil(weather.confirmers() * cast.seats()));
    for (Prefix outcome : outcomes) {
      honest.take(confirmers).forEach(seat -> pages.add(seat, kind, List.of(outcome)));
    }
  }

  private List<Integer> someHonest(double share) {
    return honest.take(Draw.round(share * cast.honest().size(), chance));
  }

  private int count(Move move) {
    return Draw.round(tactics.get(move), chance);
  }
}

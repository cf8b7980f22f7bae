package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.CLEAR;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import repmesh.core.evidence.PlainStore.Verdict;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Scale;
import repmesh.core.roster.Reporter;
import repmesh.core.trust.Weights;

/** The packed store against the plain one. */
class EvidenceStorePropertiesTest {
  private static final long[] LIVES = {2_000, 60_000, 600_000, 86_400_000};

  @Property(tries = 300)
  void manyRepeatsOnAFewPrefixesTallyAsIfAllWereKept(@ForAll long seed) {
    var random = new Random(seed);
    new Run(random, random.nextInt(3, 12), random.nextInt(1, 6)).play(400, 20);
  }

  @Property(tries = 12)
  void aStoreOfManyShardsTalliesAsThePlainOneDoes(@ForAll long seed) {
    var random = new Random(seed);
    var run = new Run(random, random.nextInt(100, 5_000), 30_000);
    run.play(60_000, 300);
    assertThat(run.packed.store.shardCount()).isGreaterThan(2);
  }

  private static final class Run {
    final Random random;
    final Rules rules;
    final int seats;
    final TestStore packed;
    final PlainStore plain;
    final List<Prefix> prefixes;

    /** Stamps fall on multiples of this, so that some tie and some lie just a life apart. */
    final long grainMillis;

    Run(Random random, int seats, int prefixCount) {
      this.random = random;
      this.seats = seats;
      rules = new Rules(0.21, LIVES[random.nextInt(LIVES.length)], 3_600_000);
      packed = new TestStore(rules, seats, random.nextLong());
      packed.reweigh(_ -> drawWeight());
      plain = new PlainStore(rules, packed.scales);
      prefixes = Stream.generate(this::drawPrefix).limit(prefixCount).toList();
      grainMillis = random.nextBoolean() ? 1 : rules.lifeMillis() / 10;
    }

    void play(int adds, int checks) {
      for (int step = 0; step < adds; step++) {
        Prefix prefix =
            prefixes.get((int) Math.pow(prefixes.size() + 1, random.nextDouble(0.05, 1)) - 1);
        add(prefix);
        if (random.nextInt(adds / 50) == 0) {
          packed.nowMillis += random.nextLong(rules.memoryMillis() / 10);
          packed.pass(TestStore.TICK_MILLIS);
        }
        if (random.nextInt(adds / checks) == 0) {
          compare(prefix);
        }
      }
      packed.nowMillis += rules.memoryMillis() / 4;
      for (int shard = 0; shard < packed.store.shardCount(); shard++) {
        packed.store.tick(packed.nowMillis += 1_000);
      }
      compareScans();
    }

    private void add(Prefix prefix) {
      long ageMillis = random.nextLong(-5_000, random.nextBoolean() ? 1 : rules.memoryMillis() + 9);
      var verdict =
          new Verdict(
              random.nextInt(5) == 0 ? CLEAR : ATTACK,
              random.nextInt(20) == 0
                  ? Reporter.LIMIT - 1 - random.nextInt(3)
                  : random.nextInt(seats + 1),
              random.nextBoolean() ? random.nextInt(99, 101) : random.nextInt(1, 101),
              (packed.nowMillis - ageMillis) / grainMillis * grainMillis);
      plain.add(prefix, verdict);
      int bound =
          packed.store.add(
              prefix,
              verdict.stance(),
              verdict.reporter(),
              verdict.confidence(),
              verdict.stampMillis(),
              packed.nowMillis);
      assertThat(bound).isEqualTo(packed.store.bound(prefix, verdict.stance()));
    }

    private void compare(Prefix prefix) {
      long now = packed.nowMillis;
      var scale = new Scale(packed.scales.current().bySeat(), random.nextInt(2) * 1_000L);
      for (Stance stance : Stance.values()) {
        List<Verdict> held = plain.held(prefix, stance, now);
        assertThat(packed.store.bound(prefix, stance))
            .isGreaterThanOrEqualTo(PlainStore.bound(held));
        PrefixEvidence evidence = packed.store.read(prefix, now);
        assertThat(packed.store.bound(prefix, stance)).isEqualTo(PlainStore.bound(held));
        assertThat(evidence.live(stance)).isEqualTo(plain.live(held, now));
        long after =
            now
                - rules.memoryMillis()
                - 1
                + random.nextInt(2) * random.nextLong(rules.memoryMillis());
        assertThat(evidence.since(stance, scale, after))
            .isEqualTo(PlainStore.tally(held, scale, after, Long.MAX_VALUE));
        if (held.size() < 300) {
          long peak = plain.peak(held, scale, after);
          assertThat(evidence.peak(stance, scale, after)).isEqualTo(peak);
          for (long bar : new long[] {peak, peak + 1, random.nextLong(peak + 1)}) {
            long reachable = Math.max(bar, scale.granted() + 1);
            assertThat(evidence.quorumMillis(stance, scale, reachable, after))
                .isEqualTo(plain.quorumMillis(held, scale, reachable, after));
          }
        }
        var visited = new ArrayList<Verdict>();
        evidence.forEachVerdict((reporter, attack, confidence, stampMillis) -> {
          if (Stance.of(attack) == stance) {
            visited.add(new Verdict(stance, reporter, confidence, stampMillis));
          }
        });
        assertThat(held.containsAll(visited)).isTrue();
        assertThat(reportersOf(visited)).isEqualTo(reportersOf(held));
      }
      assertThat(packed.store.read(prefix, now).liveSites())
          .isEqualTo(plain.liveSites(plain.held(prefix, ATTACK, now), now));
      packed.store.checkWatch(prefix, now);
      assertThat(packed.store.isWatched(prefix)).isEqualTo(plain.isWatched(prefix, now));
    }

    private void compareScans() {
      var watched = new TreeSet<Prefix>();
      packed.store.forEachWatched(watched::add);
      assertThat(watched).isEqualTo(packed.announced);

      int least = random.nextInt(1, 300);
      var loosely = packed.reaching(least);
      var reaching = new TreeSet<Prefix>();
      for (Prefix prefix : plain.prefixes()) {
        for (Stance stance : Stance.values()) {
          List<Verdict> held = plain.held(prefix, stance, packed.nowMillis);
          assertThat(packed.store.read(prefix, packed.nowMillis).live(stance))
              .isEqualTo(plain.live(held, packed.nowMillis));
          if (PlainStore.bound(held) >= least) {
            reaching.add(prefix);
          }
        }
      }
      assertThat(loosely.containsAll(reaching)).isTrue();
      assertThat(packed.reaching(least).stream().filter(this::holdsAny).toList())
          .isEqualTo(List.copyOf(reaching));
    }

    /** A lone verdict that has expired shows in the bound until its shard is swept. */
    private boolean holdsAny(Prefix prefix) {
      return packed.store.read(prefix, packed.nowMillis).size() > 0;
    }

    private int drawWeight() {
      return random.nextBoolean() ? Weights.FULL : random.nextInt(2) * random.nextInt(Weights.FULL);
    }

    /** Of every length, and often differing from another in length or family alone. */
    private Prefix drawPrefix() {
      long high = random.nextInt(4) == 0 ? 1L << 63 : random.nextLong();
      return random.nextBoolean()
          ? Prefix.v4((int) (high >>> 32), 32).widenedTo(random.nextInt(16, 33))
          : new Prefix(true, high, random.nextInt(2) * random.nextLong(), 128)
              .widenedTo(random.nextInt(32, 129));
    }

    private static List<Integer> reportersOf(List<Verdict> verdicts) {
      return verdicts.stream().map(Verdict::reporter).distinct().sorted().toList();
    }
  }
}

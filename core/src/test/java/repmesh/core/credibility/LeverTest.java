package repmesh.core.credibility;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import repmesh.core.credibility.Observer.Told;
import repmesh.core.evidence.Weights;
import repmesh.core.log.entry.Kind;

class LeverTest {
  private static final int PREFIXES = 400;

  @Property(tries = 100, seed = "1")
  void liarsShortOfAQuorumMoveNobodyWhateverTheyPublish(
      @ForAll @IntRange(min = 6, max = 60) int seats, @ForAll long seed) {
    var random = new Random(seed);
    var node = new Observer(seats);
    int liars = (seats - 1) / 5;
    node.tellAll(liars, seats, Kind.ATTACK, 0, PREFIXES);
    for (int page = 0; page < 60; page++) {
      tellAnything(node, random.nextInt(liars), random);
      node.passSeconds(random.nextInt(2));
    }
    node.passSeconds(2);
    assertThat(node.underFull()).isEmpty();
  }

  /** Honest confirmers each tell the truth about some of the victim's errors. */
  @Property(tries = 100, seed = "1")
  void slanderNeverMakesMoreOfAReportersErrorsThanHonestConfirmersFound(
      @ForAll @IntRange(min = 6, max = 160) int seats,
      @ForAll @IntRange(min = 1, max = 40) int errors,
      @ForAll long seed) {
    var random = new Random(seed);
    var node = new Observer(seats);
    int liars = (seats - 1) / 5;
    int victim = seats - 1;
    node.tell(victim, Kind.ATTACK, 0, PREFIXES);
    for (int page = 0; page < 60; page++) {
      tellAnything(node, random.nextInt(liars), random);
      int first = random.nextInt(errors);
      int count = 1 + random.nextInt(errors - first);
      node.tell(random.nextInt(liars, victim), Kind.CONFIRM_BENIGN, first, count);
      node.passSeconds(random.nextInt(2));
    }
    node.passSeconds(2);
    double earned = (double) Debt.credibility(errors * Debt.ERROR) / Weights.FULL;
    assertThat(node.credibilityOf(victim)).isGreaterThanOrEqualTo(earned);
  }

  @Property(tries = 50, seed = "1")
  void whatQuorumsConfirmedDoesNotDependOnTheOrderOfLogs(@ForAll long seed) {
    var random = new Random(seed);
    var inTime = new Observer(20);
    for (int first = 0; first < 100; first += 10) {
      inTime.tell(random.nextInt(3), Kind.ATTACK, first, 10);
      inTime.passSeconds(random.nextInt(10));
      inTime.tellAll(
          12, 20, first % 30 == 0 ? Kind.CONFIRM_ATTACK : Kind.CONFIRM_BENIGN, first, 10);
    }
    var logByLog = new Observer(20);
    logByLog.nowMillis = inTime.nowMillis;
    List<Integer> order = new ArrayList<>(IntStream.range(0, 20).boxed().toList());
    Collections.shuffle(order, random);
    for (int seat : order) {
      inTime.logs.stream().filter(told -> told.reporter() == seat).forEach(logByLog::hear);
      logByLog.passSeconds(1);
      inTime.passSeconds(1);
    }
    // A level is the highest of its minute, and the order can make a peak.
    inTime.passMinutes(1);
    logByLog.passMinutes(1);
    assertThat(inTime.underFull()).isNotEmpty();
    assertThat(logByLog.credibility().standings()).isEqualTo(inTime.credibility().standings());
  }

  private static void tellAnything(Observer node, int liar, Random random) {
    Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
    long stampMillis = node.nowMillis - (random.nextBoolean() ? 0 : random.nextInt(120_000));
    node.hear(new Told(liar, stampMillis, kind, random.nextInt(100), random.nextInt(PREFIXES)));
  }
}

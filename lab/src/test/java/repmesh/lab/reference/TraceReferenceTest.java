package repmesh.lab.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.reference.Phase.Block.ALLOWED;
import static repmesh.lab.reference.Phase.Block.FORBIDDEN;
import static repmesh.lab.reference.Phase.Block.OWED;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.reference.Phase.Block;
import repmesh.lab.traffic.Event;
import repmesh.lab.traffic.Label;

class TraceReferenceTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final int SEATS = 10;
  private static final long LIFE = 1_000;
  private static final long HOLD = 5_000;

  private final TraceReference reference =
      new TraceReference(
          new Bar(SEATS, 0.21, LIFE, (_, _) -> 1), new Bar(SEATS, 0.20, LIFE, (_, _) -> 1), HOLD);
  private final TraceReference.Inlet inlet = reference.newInlet();

  @Test
  void aBlockIsAllowedAtExactlyTwentyAndOwedAtExactlyTwentyOne() {
    say(1, 0, Kind.ATTACK, 100);
    say(2, 1, Kind.ATTACK, 99);
    say(3, 2, Kind.ATTACK, 1);
    say(4, 3, Kind.ATTACK, 9);
    say(5, 4, Kind.ATTACK, 1);

    assertThat(phases()).containsExactly(phase(0, FORBIDDEN), phase(3, ALLOWED), phase(5, OWED));
  }

  @Test
  void theEventsOfAllInletsCountInOrderOfTime() {
    TraceReference.Inlet other = reference.newInlet();
    say(1, 0, Kind.ATTACK, 100);
    say(9, 1, Kind.ATTACK, 100);
    Event postponed = event(2, 2, Kind.ATTACK, 100);
    other.addPossible(postponed, 9);
    other.addPossible(event(5, 3, Kind.ATTACK, 10), 5);
    other.addCertain(event(5, 3, Kind.ATTACK, 10), 5);
    other.addCertain(postponed, 9);

    assertThat(phases())
        .containsExactly(phase(0, FORBIDDEN), phase(2, ALLOWED), new Phase(9, OWED, true));
  }

  @Test
  void aReporterCountsOnceAndAConfirmedAttackNotAtAll() {
    for (int at = 0; at < 100; at++) {
      say(at, 0, Kind.ATTACK, 100);
      say(at, at % SEATS, Kind.CONFIRM_ATTACK, 100);
    }

    assertThat(phases()).containsExactly(phase(0, FORBIDDEN));
  }

  @Test
  void aVerdictThatWasNeverAcknowledgedAllowsABlockButOwesNone() {
    for (int sensor = 0; sensor < 5; sensor++) {
      inlet.addPossible(event(1, sensor, Kind.ATTACK, 100), 1);
    }

    assertThat(phases()).containsExactly(phase(0, FORBIDDEN), phase(1, ALLOWED));
  }

  @Test
  void aMinorityOfClearsNeverLiftsABlock() {
    quorum(1, Kind.ATTACK);
    say(2, 0, Kind.CLEAR, 100);
    say(3, 1, Kind.CLEAR, 99);

    assertThat(phases().getLast()).isEqualTo(phase(1, OWED));
  }

  @Test
  void theNewerQuorumWinsAndATieBlocks() {
    quorum(10, Kind.ATTACK);
    quorum(10, Kind.CLEAR);
    assertThat(phases().getLast()).isEqualTo(phase(10, OWED));

    quorum(20, Kind.CONFIRM_BENIGN);
    assertThat(phases().getLast()).isEqualTo(phase(20, FORBIDDEN));

    say(30, 0, Kind.ATTACK, 100);
    assertThat(phases().getLast()).isEqualTo(phase(20, FORBIDDEN));

    quorum(40, Kind.ATTACK);
    assertThat(phases().getLast()).isEqualTo(phase(40, OWED));
  }

  @Test
  void aBlockIsOwedOnlyForTheHold() {
    quorum(1, Kind.ATTACK);

    assertThat(ruling().phases(HOLD + 2).getLast()).isEqualTo(phase(HOLD + 1, ALLOWED));
  }

  @Test
  void aTallyAgreesWithCountingEveryVerdictAfresh() {
    var random = new SplittableRandom(1);
    Bar.Weights falling = (sensor, at) -> sensor < 3 && at > 2_000 ? 0.25 : 1;
    var bar = new Bar(SEATS, 0.3, LIFE, falling);
    for (int round = 0; round < 200; round++) {
      var tally = new ReferenceTally(bar);
      var all = new ArrayList<Event>();
      long expected = ReferenceTally.NEVER;
      for (long at = 0; at < 8_000; at += random.nextInt(100 + 3 * round)) {
        Event event = event(at, random.nextInt(SEATS), Kind.ATTACK, random.nextInt(101));
        all.add(event);
        tally.add(event.sensor(), event.entry().confidence(), at, at);
        expected = Math.max(expected, quorumMillis(all, bar, at));
        assertThat(tally.quorumMillis(at)).isEqualTo(expected);
      }
    }
  }

  private static long quorumMillis(List<Event> all, Bar bar, long now) {
    var highest = new int[SEATS];
    for (Event event : all.reversed()) {
      if (event.atMillis() + LIFE <= now) {
        break;
      }
      highest[event.sensor()] = Math.max(highest[event.sensor()], event.entry().confidence());
      double sum = 0;
      for (int sensor = 0; sensor < SEATS; sensor++) {
        sum += highest[sensor] * bar.weights().of(sensor, now);
      }
      if (sum >= 300) {
        return event.atMillis();
      }
    }
    return ReferenceTally.NEVER;
  }

  private void quorum(long atMillis, Kind kind) {
    for (int sensor = 0; sensor < 3; sensor++) {
      say(atMillis, sensor, kind, 100);
    }
  }

  private void say(long atMillis, int sensor, Kind kind, int confidence) {
    Event event = event(atMillis, sensor, kind, confidence);
    inlet.addPossible(event, atMillis);
    inlet.addCertain(event, atMillis);
  }

  private static Event event(long atMillis, int sensor, Kind kind, int confidence) {
    return new Event(
        atMillis, sensor, new Entry(kind, PREFIX, Category.SCAN, confidence), Label.NONE);
  }

  private Ruling ruling() {
    return Objects.requireNonNull(reference.rulings().get(PREFIX));
  }

  private List<Phase> phases() {
    return ruling().phases(LIFE);
  }

  private static Phase phase(long fromMillis, Block block) {
    return new Phase(fromMillis, block, false);
  }
}

package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.forwardIn;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Tagging.Tagger;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.Reading;
import repmesh.core.route.Forward;
import repmesh.core.route.TaggedFrame;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** Seat 0 has links to seats 1 and 2 alone, and seat 1 lies. */
class DetoursTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.v4(0x2d000001, 32), Category.SCAN, 80);

  private record Withheld(int sender, TaggedFrame tagged) {}

  private final TestMesh mesh = TestMesh.ready(7, 3);

  @BeforeEach
  void cutMostLinks() {
    mesh.connect((one, other) -> Math.min(one, other) > 0 || Math.max(one, other) <= 2);
    mesh.run(15_000);
  }

  @Test
  void aSeatThatPassesNothingOnIsGoneAround() {
    mesh.filter((from, _, frame) -> from != 1 || MessageType.of(frame) != MessageType.FORWARD);

    for (int seq = 1; seq <= 20; seq++) {
      List<Outcome> outcome = mesh.node(0).post(null, VERDICT);
      mesh.await(5_000, () -> !outcome.isEmpty());
      assertThat(outcome).containsExactly(new Outcome.Acknowledged(seq, seq));
    }
  }

  @Test
  void steadyPostsOverSlowLinksAreAllAcknowledgedHoweverMuchIsRead() {
    mesh.delay(200);
    Writes.write(mesh, 0, 1);
    var outcomes = new ArrayList<List<Outcome>>();

    for (int post = 0; post < 900; post++) {
      outcomes.add(mesh.node(0).post(null, VERDICT));
      var _ = mesh.node(0).read(5, 1, 100, false);
      mesh.run(100);
    }
    mesh.run(3_000);

    assertThat(
            outcomes.stream()
                .flatMap(List::stream)
                .filter(Outcome.Acknowledged.class::isInstance)
                .count())
        .isEqualTo(900);
  }

  @Test
  void aSmallPageTakesTheDetourWholeAndWaitsForNoSweep() {
    mesh.loseAll(MessageType.PULLED);
    mesh.filter((_, _, frame) -> !Writes.is(MessageType.REFILL, frame));
    mesh.delay(50);

    Writes.write(mesh, 0, 1);

    assertThat(mesh.node(0).core().status().counts()).doesNotContainKey("pages_resent");
  }

  @Test
  void aLogIsReadToItsEnd() {
    mesh.filter((from, _, frame) -> from != 1 || MessageType.of(frame) != MessageType.FORWARD);
    Writes.write(mesh, 5, 1);

    List<Reading> answer = mesh.node(0).read(5, 1, 100, false);
    mesh.run(4_000);

    assertThat(answer).containsExactly(new Reading.Entries(1, List.of(Writes.verdict(1))));
  }

  @Test
  void itWritesAgainAfterAReboot() {
    Writes.write(mesh, 0, 1);
    mesh.filter((from, _, frame) -> from != 1 || MessageType.of(frame) != MessageType.FORWARD);

    reboot(0);

    Writes.awaitWritable(mesh, 0);
    Writes.write(mesh, 0, 2);
  }

  /** Two such links make the longest delay for which anything is promised. */
  @Test
  void itLearnsTheTimeAndTurnsFreshAfterARebootOnSlowLinks() {
    mesh.delay(300);

    reboot(0);

    mesh.await(20_000, () -> mesh.node(0).core().unreadyReason() == null);
  }

  @Test
  void answersToAnEarlierRunSayNothingOfWhereItsLogEnds() {
    List<Withheld> answers = new ArrayList<>();
    withholdAnswers(answers);
    reboot(0);
    mesh.await(20_000, () -> answers.size() >= 4);
    List<Withheld> old = List.copyOf(answers);

    reboot(0);
    mesh.await(9_000, () -> answers.size() >= 8);
    old.forEach(this::passToSeatZero);
    mesh.run(3_000);
    assertThat(mesh.node(0).core().status().writable()).isFalse();

    List.copyOf(answers).forEach(this::passToSeatZero);
    Writes.awaitWritable(mesh, 0);
  }

  @Test
  void norDoAnswersToTheSeatInBetween() {
    mesh.connect((one, other) -> Math.min(one, other) > 1 || Math.max(one, other) <= 2);
    List<Withheld> answers = new ArrayList<>();
    withholdAnswers(answers);
    reboot(0);
    mesh.run(10_000);
    reboot(1);
    mesh.run(10_000);

    List<Withheld> toTheLiar = answers.stream().filter(it -> it.tagged.node() == 1).toList();
    toTheLiar.forEach(this::passToSeatZero);
    mesh.run(3_000);

    assertThat(toTheLiar).hasSizeGreaterThanOrEqualTo(4);
    assertThat(mesh.node(0).core().status().writable()).isFalse();
  }

  @Test
  void aQuestionThatIsPassedOnAgainIsNotAnsweredAgain() {
    var questions = new ArrayList<Forward>();
    mesh.filter((_, to, frame) ->
        to != 3 || !Writes.is(MessageType.FORWARD, frame) || questions.add(forwardIn(frame)));
    reboot(0);
    Writes.awaitWritable(mesh, 0);
    mesh.run(1_000);
    List<Withheld> answers = new ArrayList<>();
    withholdAnswers(answers);

    questions.forEach(it -> mesh.inject(1, 3, it));
    mesh.run(1_000);

    assertThat(questions).isNotEmpty();
    assertThat(answers).isEmpty();
  }

  private void withholdAnswers(List<Withheld> answers) {
    mesh.filter((from, _, frame) -> {
      if (from <= 2 || MessageType.of(frame) != MessageType.FORWARD) {
        return true;
      }
      List<TaggedFrame> ends =
          forwardIn(frame).frames().stream()
              .filter(it -> Writes.is(MessageType.LOG_END, it.frame()))
              .toList();
      ends.forEach(it -> answers.add(new Withheld(from, it)));
      return ends.isEmpty();
    });
  }

  private void passToSeatZero(Withheld it) {
    mesh.inject(1, 0, new Forward(true, List.of(it.tagged.from(it.sender))));
  }

  private void reboot(int seat) {
    mesh.node(seat).cutPower();
    mesh.node(seat).start();
  }

  @Test
  void itCannotMakeUpTheReceiptsOfOthers() {
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.FORWARD);
    List<Outcome> outcome = mesh.node(0).post(null, VERDICT);
    mesh.run(2_000);

    byte[] receipt =
        new Receipt(
                mesh.node(1).core().lastPage(0).head(),
                Receipt.Synced.COPY_AND_MARK,
                mesh.node(0).core().term())
            .toFrame();
    for (int seat = 3; seat < 7; seat++) {
      for (int keyOf : List.of(0, seat)) {
        Tagger liars = Objects.requireNonNull(mesh.node(1).core().runKeys().with(keyOf));
        passToSeatZero(
            new Withheld(seat, TaggedFrame.of(liars, seat, 0, mesh.nowMillis(), receipt)));
      }
    }
    mesh.run(3_000);

    assertThat(outcome).singleElement().isInstanceOf(Outcome.NotDurable.class);
  }
}

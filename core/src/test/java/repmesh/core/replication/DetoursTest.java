package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.host.Signatures;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.Reading;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

/** Seat 0 has links to seats 1 and 2 alone, and seat 1 lies. */
class DetoursTest {
  private static final Entry VERDICT =
      new Entry(Kind.ATTACK, Prefix.v4(0x2d000001, 32), Category.SCAN, 80);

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
    List<Forward> answers = new ArrayList<>();
    withholdAnswers(answers);
    reboot(0);
    mesh.await(20_000, () -> answers.size() >= 4);
    List<Forward> old = List.copyOf(answers);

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
    List<Forward> answers = new ArrayList<>();
    withholdAnswers(answers);
    reboot(0);
    mesh.run(10_000);
    reboot(1);
    mesh.run(10_000);

    List<Forward> toTheLiar = answers.stream().filter(it -> it.to().contains(1)).toList();
    toTheLiar.forEach(this::passToSeatZero);
    mesh.run(3_000);

    assertThat(toTheLiar).hasSizeGreaterThanOrEqualTo(4);
    assertThat(mesh.node(0).core().status().writable()).isFalse();
  }

  private void withholdAnswers(List<Forward> answers) {
    mesh.filter((from, _, frame) -> {
      if (from <= 2 || MessageType.of(frame) != MessageType.FORWARD) {
        return true;
      }
      var in = new ByteReader(frame);
      in.skip(1);
      Forward forward = Forward.read(in);
      return !(MessageType.of(forward.frame()) == MessageType.LOG_END && answers.add(forward));
    });
  }

  private void passToSeatZero(Forward it) {
    mesh.inject(
        1,
        0,
        new Forward(
            it.origin(),
            it.stampMillis(),
            it.frame(),
            it.signature(),
            List.of(),
            it.askedMillis()));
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
      byte[] signed =
          Signatures.message(
              mesh.founders().roster().meshId(),
              Signatures.Use.FORWARD,
              Forward.subject(seat, mesh.nowMillis(), receipt, 0, mesh.nowMillis()));
      mesh.inject(
          1,
          0,
          new Forward(
              seat,
              mesh.nowMillis(),
              receipt,
              FakeSigner.numbered(1).sign(signed),
              List.of(),
              mesh.nowMillis()));
    }
    mesh.run(3_000);

    assertThat(outcome).singleElement().isInstanceOf(Outcome.NotDurable.class);
  }
}

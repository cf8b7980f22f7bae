package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.answer;
import static repmesh.core.replication.Writes.awaitWritable;
import static repmesh.core.replication.Writes.holders;
import static repmesh.core.replication.Writes.numbers;
import static repmesh.core.replication.Writes.post;
import static repmesh.core.replication.Writes.synced;
import static repmesh.core.replication.Writes.verdict;
import static repmesh.core.replication.Writes.verdicts;
import static repmesh.core.replication.Writes.write;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.Head;
import repmesh.core.log.KeyRetention;
import repmesh.core.log.StoredPage;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class RetryTest {
  private final TestMesh mesh = TestMesh.ready(5, 1);
  private final TestNode author = mesh.node(0);

  @Test
  void triesThatWaitTogetherAreLoggedOnce() {
    List<Outcome> first = author.post("key", verdicts(1, 3));
    List<Outcome> second = author.post("key", verdicts(1, 3));
    List<Outcome> other = author.post("key", verdicts(2, 3));

    assertThat(answer(mesh, first)).isEqualTo(numbers(1, 3));
    assertThat(answer(mesh, second)).isEqualTo(numbers(1, 3));
    assertThat(answer(mesh, other)).isEqualTo(new Outcome.KeyReused());
    write(mesh, 0, 4);
  }

  @Test
  void aNewKeyWhoseRosterHasWaitedForAnHourStillKnowsARetry() {
    assertThat(post(mesh, 0, "key", verdicts(1, 3))).isEqualTo(numbers(1, 3));
    Roster roster = mesh.founders().roster().rotate("sensor-0", FakeSigner.numbered(5).key());
    for (int key = 6; key < 12; key++) {
      roster = roster.add(TestMesh.applicant(key), mesh.nowMillis());
    }
    SignedRoster next = TestMesh.sign(roster);
    mesh.node(1).core().enrol(next, _ -> {});
    mesh.run(1_000);
    author.kill();
    mesh.add(5, next, null).takeOverMachineOf(author);
    mesh.node(5).start();
    mesh.run(KeyRetention.MILLIS + 60_000);
    assertThat(mesh.node(5)).matches(Attacks::isFresh);
    assertThat(mesh.node(5).core().rosterInForce().version()).isEqualTo(1);

    IntStream.range(6, 12).forEach(key -> mesh.add(key, next, null).start());
    mesh.await(60_000, () -> mesh.node(5).core().unreadyReason() == null);

    assertThat(post(mesh, 5, "key", verdicts(1, 3))).isInstanceOf(Outcome.InFormerLog.class);
  }

  @Test
  void aRetryIsNeverToldThatNothingWasLoggedWhileAnEarlierTryWaits() {
    for (int i = 0; i < 8; i++) {
      author.post("key-" + i, verdicts(0, 5_000));
    }

    assertThat(post(mesh, 0, "key-7", verdicts(0, 5_000))).isInstanceOf(Outcome.NotDurable.class);
    assertThat(post(mesh, 0, "key-8", verdicts(0, 5_000))).isInstanceOf(Outcome.Overloaded.class);
  }

  @Test
  void keysOutliveAPowerCut() {
    writeUpTo(150);
    author.cutPower();

    startAndRetry(150);
  }

  @Test
  void keysOutliveAWipe() {
    writeUpTo(150);
    author.kill();
    author.data().wipe();

    startAndRetry(150);
  }

  @Test
  void aLiarCannotHideKeysFromAMachineThatIsPutBack() {
    Writes.Snapshot snapshot = Writes.Snapshot.of(author);
    writeUpTo(1);
    var stripped = new StoredPage(Objects.requireNonNull(synced(author, 0, 1)).page(), List.of());
    snapshot.putBack();
    mesh.filter((_, to, _) -> to != 0);
    author.start();
    mesh.run(500);
    mesh.inject(
        4, 0, new LogEnd(1, Head.NONE, true, mesh.node(4).core().term(), null, List.of(stripped)));
    mesh.run(500);
    mesh.filter((_, _, _) -> true);
    awaitWritable(mesh, 0);

    write(mesh, 0, 1);
  }

  @Test
  void aLostFileOfKeysIsReadBackFromTheLog() {
    writeUpTo(150);
    author.kill();
    MemoryFolder.Content folder = author.besideKey().backup();
    assertThat(folder.values().remove("keys")).isNotNull();
    author.besideKey().restore(folder);

    startAndRetry(150);
  }

  @Test
  void aMachineThatIsPutBackLearnsItsLaterKeys() {
    Writes.Snapshot snapshot = Writes.Snapshot.of(author);
    writeUpTo(150);
    snapshot.putBack();

    startAndRetry(150);
  }

  @Test
  void aNewKeyNeedsNoOldPage() {
    writeUpTo(100);
    mesh.nodes().forEach(TestNode::kill);
    mesh.nodes().forEach(node -> node.data().wipe());
    mesh.nodes().forEach(TestNode::start);
    awaitWritable(mesh, 0);

    write(mesh, 0, 101);
    assertThat(post(mesh, 0, "key-7", verdict(7))).isInstanceOf(Outcome.NotDurable.class);
  }

  @Test
  void aRetryIsAcknowledgedOnThreeCopiesToo() {
    writeUpTo(10);
    for (TestNode holder : mesh.nodes().subList(1, 5)) {
      holder.kill();
      holder.data().wipe();
      holder.start();
    }

    write(mesh, 0, 2);
    assertThat(holders(mesh, 0, 2)).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void aRetryAfterAWipeDoesNotWaitForTheRepairOfThePagesBeforeItsOwn() {
    writeUpTo(2_500);
    mesh.run(1_000);
    mesh.delay(300);
    author.kill();
    author.data().wipe();
    author.start();
    awaitWritable(mesh, 0);

    write(mesh, 0, 2_400);

    assertThat(synced(author, 0, 2_399)).isNull();
  }

  private void writeUpTo(int last) {
    IntStream.rangeClosed(1, last).forEach(seq -> write(mesh, 0, seq));
  }

  private void startAndRetry(int last) {
    author.start();
    awaitWritable(mesh, 0);
    IntStream.of(last, last - 10, 1, last / 2, last + 1).forEach(seq -> write(mesh, 0, seq));
    author.kill();
    author.start();
    awaitWritable(mesh, 0);
    IntStream.of(2, last + 1, last + 2).forEach(seq -> write(mesh, 0, seq));
  }
}

package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.replication.Writes.answer;
import static repmesh.core.replication.Writes.awaitWritable;
import static repmesh.core.replication.Writes.confirmation;
import static repmesh.core.replication.Writes.entriesAt;
import static repmesh.core.replication.Writes.holders;
import static repmesh.core.replication.Writes.numbers;
import static repmesh.core.replication.Writes.post;
import static repmesh.core.replication.Writes.refusal;
import static repmesh.core.replication.Writes.verdict;
import static repmesh.core.replication.Writes.verdicts;
import static repmesh.core.replication.Writes.write;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Roster;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;
import repmesh.core.roster.Signer;
import repmesh.core.status.Condition;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

class PostingTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 7, 16, 24})
  void anAcknowledgedPageIsSyncedAtThreeNodes(int seats) {
    TestMesh mesh = TestMesh.ready(seats, 1);
    var copies = new ArrayList<Integer>();
    mesh.node(0).core().post(List.of(verdict(1)), null, _ -> copies.addAll(holders(mesh, 0, 1)));
    mesh.await(1_000, () -> !copies.isEmpty());

    assertThat(copies).contains(0).hasSizeGreaterThanOrEqualTo(Roster.liarsAmong(seats) + 3);
  }

  @Test
  void requestsAreLoggedWholeAndInOrder() {
    TestMesh mesh = TestMesh.ready(4, 2);
    var outcomes = new ArrayList<List<Outcome>>();
    for (int i = 0; i < 5; i++) {
      outcomes.add(mesh.node(0).post(null, verdicts(i * 5_000, 5_000)));
    }

    for (int i = 0; i < 5; i++) {
      assertThat(answer(mesh, outcomes.get(i)))
          .isEqualTo(numbers(i * 5_000L + 1, (i + 1) * 5_000L));
    }
    assertThat(entriesAt(mesh.node(1), 0)).isEqualTo(List.of(verdicts(0, 25_000)));
  }

  @Test
  void withSyncsOf50MillisAnAcknowledgementTakesUnderAQuarterOfASecond() {
    assertThat(slowestAcknowledgement(50)).isLessThan(250);
  }

  @Test
  void withSyncsOf500MillisNoPostFails() {
    assertThat(slowestAcknowledgement(500)).isLessThan(2_500);
  }

  @Test
  void nothingLeavesBeforeTheTailIsSynced() {
    TestMesh mesh = TestMesh.ready(4, 3);
    TestNode author = mesh.node(0);
    author.takeForEachSync(3_000);
    author.post(null, verdict(9));
    mesh.run(2_500);
    author.cutPower();
    author.takeForEachSync(2);
    author.start();
    awaitWritable(mesh, 0);

    write(mesh, 0, 1);
    mesh.run(3_000);
    assertThat(mesh.nodes()).allMatch(node -> node.core().status().forked().isEmpty());
  }

  @Test
  void everyPageThatWasSignedInACutAppearsOnce() {
    TestMesh mesh = TestMesh.ready(5, 4);
    mesh.cut(seat -> seat == 0);
    for (int i = 1; i <= 3 * TailWindow.PAGES; i++) {
      assertThat(post(mesh, 0, null, verdict(i))).isInstanceOf(Outcome.NotDurable.class);
    }
    assertThat(refusal(mesh, 0)).contains("waits for sensor-1, sensor-2");
    mesh.node(0).kill();
    mesh.node(0).data().wipe();
    mesh.heal();
    mesh.node(0).start();
    awaitWritable(mesh, 0);

    assertThat(entriesAt(mesh.node(1), 0))
        .startsWith(verdicts(1, 3 * TailWindow.PAGES))
        .hasSize(3 * TailWindow.PAGES + 1)
        .endsWith(verdict(0));
  }

  @Test
  void aFullTailRefusesAPostForGoodAndLosesNoPage() {
    TestMesh mesh = TestMesh.ready(3, 4);
    mesh.cut(seat -> seat == 0);
    var large = new Entry[2_400];
    Arrays.setAll(
        large,
        i ->
            new Entry(Kind.ATTACK, new Prefix(true, 0x2001_0db8L << 32, i, 128), Category.SCAN, 1));
    long posts = 0;
    while (!((Outcome.NotDurable) post(mesh, 0, null, large)).reason().contains("tail is full")) {
      posts++;
    }
    assertThat(refusal(mesh, 0)).contains("tail is full");
    long pages = mesh.node(0).core().lastPage(0).number();
    assertThat(pages).isEqualTo(posts + 1).isGreaterThan(Tail.MAX_BYTES / large.length / 24);
    mesh.node(0).kill();
    mesh.node(0).data().wipe();
    mesh.heal();
    mesh.node(0).start();
    mesh.await(120_000, () -> mesh.node(0).core().status().writable());

    long next = pages * large.length + 1;
    assertThat(post(mesh, 0, null, verdict(1))).isEqualTo(numbers(next, next));
    assertThat(mesh.node(1).data().firstMissing(0, 1)).isGreaterThan(pages);
  }

  @Test
  void aPageIsAppendedToALongTail() {
    TestMesh mesh = TestMesh.ready(3, 4);
    mesh.cut(seat -> seat == 0);
    post(mesh, 0, "first", verdict(0));
    for (int i = 1; i <= 50; i++) {
      byte[] before = Objects.requireNonNull(mesh.node(0).besideKey().load("tail"));
      post(mesh, 0, "key-" + i, verdict(i));
      assertThat(mesh.node(0).besideKey().load("tail"))
          .startsWith(before)
          .hasSizeLessThan(
              before.length + 400 - Signer.SIGNATURE_BYTES + RunKey.BYTES + RunSigner.BYTES);
    }
  }

  @Test
  void aFloodIsRefusedAtOnceAndWhatWasTakenIsAcknowledged() {
    TestMesh mesh = TestMesh.ready(3, 5);
    var outcomes = new ArrayList<List<Outcome>>();
    for (int i = 0; i < 60; i++) {
      outcomes.add(mesh.node(0).post("key-" + i, verdicts(0, 5_000)));
      mesh.run(i < 10 ? 0 : 20);
    }
    List<Outcome> answers = outcomes.stream().map(it -> answer(mesh, it)).toList();

    assertThat(answers)
        .hasAtLeastOneElementOfType(Outcome.Overloaded.class)
        .hasAtLeastOneElementOfType(Outcome.OverAllowance.class)
        .doesNotHaveAnyElementsOfTypes(Outcome.NotDurable.class);
    assertThat(answers)
        .filteredOn(Outcome.Acknowledged.class::isInstance)
        .hasSize(entriesAt(mesh.node(1), 0).size() / 5_000);
    mesh.run(((Outcome.OverAllowance) answers.getLast()).retryAfterMillis());
    assertThat(post(mesh, 0, "key-59", verdicts(0, 5_000)))
        .isInstanceOf(Outcome.Acknowledged.class);
  }

  @Test
  void aStaleNodeSignsNoConfirmation() {
    TestMesh mesh = TestMesh.ready(5, 6);
    mesh.filter((from, _, _) -> from != 0);
    assertThat(post(mesh, 0, "signed", confirmation(1))).isInstanceOf(Outcome.NotDurable.class);
    mesh.filter((_, _, _) -> true);
    mesh.cut(seat -> seat == 0);
    mesh.await(31_000, () -> mesh.node(0).core().condition() != Condition.FRESH);

    assertThat(post(mesh, 0, "signed", confirmation(1))).isEqualTo(new Outcome.NotFresh(true));
    assertThat(post(mesh, 0, "refused", confirmation(2))).isEqualTo(new Outcome.NotFresh(false));
    mesh.heal();
    awaitWritable(mesh, 0);
    write(mesh, 0, 2);
    mesh.await(10_000, () -> mesh.node(1).data().firstMissing(0, 1) > 2);
    assertThat(entriesAt(mesh.node(1), 0)).containsExactly(confirmation(1), verdict(2));
  }

  private static long slowestAcknowledgement(long syncMillis) {
    TestMesh mesh = TestMesh.ready(10, 7);
    mesh.nodes().forEach(node -> node.takeForEachSync(syncMillis));
    var took = new ArrayList<Long>();
    var outcomes = new ArrayList<List<Outcome>>();
    for (int i = 0; i < 600; i++) {
      long postedMillis = mesh.nowMillis();
      TestNode node = mesh.node(mesh.random().nextInt(10));
      node.core().post(List.of(verdict(i)), null, _ -> took.add(mesh.nowMillis() - postedMillis));
      outcomes.add(node.post("key-" + i, verdict(i)));
      mesh.run(7);
    }
    assertThat(outcomes).allMatch(it -> answer(mesh, it) instanceof Outcome.Acknowledged);
    return Collections.max(took);
  }

  @Test
  void aSignedConfirmationIsNeverRefusedThoughItsNodeTurnsStale() {
    TestMesh mesh = TestMesh.ready(5, 6);
    mesh.filter((_, _, frame) -> MessageType.of(frame) != MessageType.ECHO);
    List<Outcome> outcome = mesh.node(0).post(null, confirmation(1));
    for (int millis = 0;
        millis < 2_000 && mesh.node(0).core().lastPage(0).number() == 0;
        millis++) {
      mesh.run(1);
    }
    mesh.node(0).stepClock(60_000);

    assertThat(Writes.answer(mesh, outcome)).isInstanceOf(Outcome.NotDurable.class);
    assertThat(Writes.entriesAt(mesh.node(1), 0)).containsExactly(confirmation(1));
  }
}

package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import repmesh.core.decision.BlockRoom;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.SmallEvidence;
import repmesh.core.evidence.Stance;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.HeapBudget;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.roster.Rules;
import repmesh.core.testing.Bursts;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

class BlockMemoryTest {
  private static final Rules SHORT_RULES = new Rules(0.21, 20_000, 280_000);
  private static final int STATED_MIB = 24;
  private static final int ROOM_IN_BLOCKS = (STATED_MIB << 20) / 4 * 3 / HeapBudget.BLOCK_BYTES;

  private int accused;

  @Test
  void aFloodOfBlocksIsRefusedBeforeTheirRoomIsFullAndTheRoomComesBack() {
    TestMesh mesh = withStatedMemory();

    flood(mesh, 40);

    assertThat(accused).isBetween(ROOM_IN_BLOCKS / 3, ROOM_IN_BLOCKS * 2 / 3);
    assertThat(mesh.nodes())
        .allMatch(node -> node.core().blockMemoryShare() > BlockRoom.SHORT)
        .allMatch(node -> node.core().blockMemoryShare() < 1)
        .allMatch(node -> node.core().decisions().blocks().size() == accused)
        .allMatch(Story::isFresh);

    mesh.awaitAll(3 * SHORT_RULES.spanMillis(), node -> node.core().blockMemoryShare() < 0.01);
    assertThat(isTaken(mesh, 0, Kind.ATTACK, Bursts.prefixes(accused, 5_000))).isTrue();
  }

  @Test
  void aMeshThatRefusesAFloodStillBlocksOneMoreAttacker() {
    TestMesh mesh = withStatedMemory();
    flood(mesh, 40);
    assertThat(isTaken(mesh, 0, Kind.ATTACK, Bursts.prefixes(accused, 1_000))).isFalse();

    assertThat(isTaken(mesh, 0, Kind.ATTACK, List.of(Story.TARGET))).isTrue();

    mesh.awaitAll(10_000, Story::blocks);
  }

  @Test
  void withNoRoomAtAllBlocksAreStillClearedAndRenewedInTime() {
    TestMesh mesh = withStatedMemory();
    flood(mesh, 20);
    state(mesh, STATED_MIB * 2 / 3);
    List<Prefix> cleared = Bursts.prefixes(0, 1_000);
    List<Prefix> renewed = Bursts.prefixes(1_000, 1_000);
    assertThat(isTaken(mesh, 0, Kind.ATTACK, List.of(Story.TARGET))).isFalse();
    assertThat(isTaken(mesh, 0, Kind.CLEAR, List.of(Story.TARGET))).isFalse();

    assertThat(isTaken(mesh, 1, Kind.CLEAR, cleared)).isTrue();
    mesh.run(SHORT_RULES.spanMillis() / 2);
    assertThat(isTaken(mesh, 0, Kind.ATTACK, List.of(Story.TARGET))).isFalse();
    assertThat(cleared).noneMatch(prefix -> mesh.node(2).stateOf(prefix) == State.BLOCK);
    assertThat(isTaken(mesh, 0, Kind.ATTACK, renewed)).isTrue();
    mesh.run(SHORT_RULES.spanMillis() / 2);

    assertThat(mesh.node(2).core().decisions().blocks()).hasSameSizeAs(renewed);
  }

  @Test
  void aRosterThatStatesMoreMemoryEndsTheRefusals() {
    TestMesh mesh = withStatedMemory();
    flood(mesh, 20);

    state(mesh, 2 * STATED_MIB);

    assertThat(isTaken(mesh, 0, Kind.ATTACK, Bursts.prefixes(accused, 2_000))).isTrue();
  }

  @Test
  void theEvidenceGivesWayToBlocksThatASeatTopsUp() {
    TestMesh mesh = topUp(12 << 20, Rules.DEFAULT, 50_000, 20_000);

    assertThat(mesh.node(0).core().decisions().blocks()).hasSizeGreaterThan(10_000);
  }

  @Test
  void theRecountOfThoseBlocksFillsNoHeapEither() {
    var _ = topUp(6 << 20, new Rules(0.21, 40_000, 140_000), 25_000, 120_000);
  }

  @Test
  void blocksThatDoNotFitKeepTheMeshStaleUntilTheyWouldHaveEndedAlsoThroughARestart() {
    var rules = new Rules(0.21, 40_000, 140_000);
    TestMesh mesh = topUp(6 << 20, rules, 25_000, 60_000);
    List<TestNode> honest = mesh.nodes().subList(0, 5);
    mesh.nodes().forEach(TestNode::cutPower);
    mesh.nodes().forEach(TestNode::start);

    for (int second = 0; second < 100; second++) {
      mesh.run(1_000);
      assertThat(honest).noneMatch(Story::isFresh).allMatch(node -> takenBytes(node) < 6 << 20);
    }

    mesh.awaitAll(rules.spanMillis(), Story::isFresh);
    mesh.awaitAll(3 * rules.spanMillis(), node -> node.core().blockMemoryShare() < 0.1);
    assertThat(isTaken(mesh, 0, Kind.ATTACK, List.of(Story.TARGET))).isTrue();
    assertThat(isTaken(mesh, 1, Kind.ATTACK, List.of(Story.TARGET))).isTrue();
    mesh.awaitAll(10_000, Story::blocks);
  }

  @Test
  void onceThereIsRoomTheRecountBringsThemAll() {
    TestMesh mesh = topUp(6 << 20, new Rules(0.21, 40_000, 600_000), 25_000, 120_000);
    assertThat(mesh.node(0).core().decisions().blocks()).hasSizeLessThan(accused);
    assertThat(mesh.node(0).core().unreadyReason()).contains("evidence_mib");

    mesh.nodes().forEach(node -> SmallEvidence.storeOf(node.core()).fitIn(64 << 20));

    mesh.awaitAll(20_000, Story::isFresh);
    assertThat(mesh.nodes()).allMatch(node -> node.core().decisions().blocks().size() == accused);
  }

  /**
   * Five seats accuse too weakly to block. The sixth has a large heap, so it refuses nothing, as a
   * liar would not. No other heap may fill while it tops them up, or for so long afterwards.
   */
  private TestMesh topUp(long heapBytes, Rules rules, int count, long afterMillis) {
    var story = new Story(6, 1, rules);
    TestMesh mesh = story.mesh;
    List<TestNode> honest = IntStream.range(0, 5).mapToObj(mesh::node).toList();
    honest.forEach(node -> node.haveHeap(heapBytes));
    story.restartAll(0);
    story.awaitReady();
    List<Prefix> all = Bursts.prefixes(0, count);
    for (int at = 0; at < all.size(); at += 1_000) {
      Bursts.post(mesh, Kind.ATTACK, 40, all.subList(at, at + 1_000), at / 1_000 % 5);
      mesh.run(200);
    }
    for (int at = 0; at < all.size(); at += 1_000) {
      accused += isTaken(mesh, 5, Kind.ATTACK, all.subList(at, at + 1_000)) ? 1_000 : 0;
      mesh.run(200);
      assertThat(honest).allMatch(node -> takenBytes(node) < heapBytes);
    }
    story.always(afterMillis, node -> !honest.contains(node) || takenBytes(node) < heapBytes);
    return mesh;
  }

  @Test
  void aLiarCannotFillTheHistoryByRenewingBlocksAMillisecondAtATime() {
    var story = new Story(6, 1);
    List<Prefix> all = Bursts.prefixes(0, 6_000);
    for (int round = 0; round < 2; round++) {
      Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, all, 0, 1);
      story.mesh.run(3_000);
    }
    Liar liar = story.capture(5);
    Certification held = certificationOf(story.mesh.node(0));
    Finding[] slivers =
        all.subList(3_000, 6_000).stream()
            .map(it -> new Finding.Quorum(Stance.ATTACK, it, held.certified(it).attackMillis() + 1))
            .toArray(Finding[]::new);

    Claim claim = liar.claimInTurn(NEVER, List.of(), slivers);
    story.mesh.run(3_000);

    var history = FieldSupport.EXTRACTION.fieldValue("history", CertifiedHistory.class, held);
    assertThat(history.find(claim.id())).isNull();
  }

  /** The claims are far over their free bytes, and newer verdicts come while they travel. */
  @Test
  void honestRenewalsOfBusyPrefixesAreNoPadding() {
    var story = new Story(3, 1);
    TestMesh mesh = story.mesh;
    mesh.delay(300);
    List<Prefix> all = Bursts.prefixes(0, 10_000);
    Bursts.post(mesh, Kind.ATTACK, Entry.CERTAIN, all, 0);
    long firstMillis = mesh.nowMillis();

    for (int round = 0; mesh.nowMillis() < firstMillis + 45_000; round++) {
      Bursts.post(mesh, Kind.ATTACK, Entry.CERTAIN, all, round % 3);
    }

    Certification held = certificationOf(mesh.node(1));
    assertThat(all).allMatch(prefix -> held.certified(prefix).attackMillis() > firstMillis);
    assertThat(mesh.nodes()).allMatch(Story::isFresh);
  }

  @Test
  void aStartKeepsNoSecondCopyOfTheVerdictsOnItsBlocks() {
    var story = new Story(3, 1);
    Bursts.post(story.mesh, Kind.ATTACK, Entry.CERTAIN, Bursts.prefixes(0, 1_000), 0);
    story.mesh.run(6 * 60_000);

    story.restartAll(0);
    story.awaitReady();
    story.mesh.run(5_000);

    assertThat(story.mesh.node(1).core().credibility().takenBytes()).isZero();
  }

  private static Certification certificationOf(TestNode node) {
    return FieldSupport.EXTRACTION.fieldValue("certification", Certification.class, node.core());
  }

  private static long takenBytes(TestNode node) {
    return SmallEvidence.storeOf(node.core()).takenBytes() + certificationOf(node).heldBytes(0);
  }

  private static TestMesh withStatedMemory() {
    TestMesh mesh = new Story(3, 1, SHORT_RULES).mesh;
    state(mesh, STATED_MIB);
    return mesh;
  }

  private static void state(TestMesh mesh, int mib) {
    var next =
        mesh.node(0).core().rosterInForce().set(Map.of(EvidenceBudget.SETTING, List.of("" + mib)));
    mesh.node(0).core().enrol(TestMesh.sign(next), _ -> {});
    mesh.awaitAll(
        20_000,
        node ->
            node.core().rosterInForce().version() == next.version()
                && node.core().unreadyReason() == null);
    mesh.run(1_000);
  }

  /** Offers 2,000 new attackers a second. Among three seats, one makes a quorum. */
  private void flood(TestMesh mesh, int seconds) {
    for (int turn = 0; turn < 4 * seconds; turn++) {
      long dueMillis = mesh.nowMillis() + 250;
      accused += isTaken(mesh, turn % 3, Kind.ATTACK, Bursts.prefixes(accused, 500)) ? 500 : 0;
      mesh.run(Math.max(0, dueMillis - mesh.nowMillis()));
    }
    mesh.run(2_000);
  }

  private static boolean isTaken(TestMesh mesh, int seat, Kind kind, List<Prefix> prefixes) {
    Entry[] entries =
        prefixes.stream()
            .map(prefix -> new Entry(kind, prefix, Category.OTHER, Entry.CERTAIN))
            .toArray(Entry[]::new);
    List<Outcome> answer = mesh.node(seat).post(null, entries);
    mesh.await(10_000, () -> !answer.isEmpty());
    return answer.getFirst() instanceof Outcome.Acknowledged;
  }
}

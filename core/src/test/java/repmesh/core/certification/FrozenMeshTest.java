package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;
import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** Liars fill the honest seats' votes with long masks. Of 21 seats 4 lie, and 9 certify. */
class FrozenMeshTest {
  private static final int HONEST = 17;
  private static final int LAST = Claim.MAX_FINDINGS - 1;

  private final Story story = new Story(21, Long.getLong("seed", 1));
  private final List<Liar> liars = IntStream.range(HONEST, 21).mapToObj(story::capture).toList();

  @Test
  void certificatesThatLiarsCompleteOtherwiseForEachNodeAreJoined() {
    List<ClaimMessage.Certificate> halves = halfCounted();

    for (TestNode node : story.honest()) {
      complete(halves.get(0), node, 1 + node.number());
      complete(halves.get(1), node, 0);
      complete(halves.get(2), node, 0);
    }

    story.mesh.run(60_000);
    assertThat(story.honest()).map(Story::isFresh).containsOnly(true);
    story.say(Kind.ATTACK, Story.prefix(1), 0, 5);
    story.await(node -> node.core().decisions().isCertified(Story.prefix(1)));
  }

  @Test
  void certificatesThatLiarsCompleteBitByBitMakeNobodyStale() {
    List<ClaimMessage.Certificate> halves = halfCertificates();

    for (int bit = 0; bit < 24; bit++) {
      for (TestNode node : story.honest()) {
        for (ClaimMessage.Certificate half : halves) {
          complete(half, node, bit);
        }
      }
      story.mesh.run(500);
    }

    assertThat(story.honest()).map(Story::isFresh).containsOnly(true);
  }

  @Test
  void aCertificateThatLiarsHaveGrownBeyondAFrameStillSpreads() {
    ClaimMessage.Certificate half = halfCounted().getFirst();

    for (int bit = 1; bit <= 48; bit++) {
      for (TestNode node : story.honest().subList(0, 5)) {
        complete(half, node, bit, 45 << 10);
      }
    }

    story.mesh.run(30_000);
    assertThat(story.honest()).map(Story::isFresh).containsOnly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBlockThatIsOverdueIsCertifiedThoughLiarsGiveEachNodeOtherClaimsOfIt(boolean losesPulls) {
    if (losesPulls) {
      story.losePullsOfClaims();
    }
    var block = new Finding.Quorum(Stance.ATTACK, TARGET, story.mesh.nowMillis());
    story.mesh.filter(
        (from, _, frame) -> from < HONEST && MessageType.of(frame) != MessageType.CLAIM);
    story.say(Kind.ATTACK, TARGET, 0, 5);
    story.mesh.run(3_000 - story.mesh.nowMillis() % Turns.TURN_MILLIS - 50);
    story.mesh.filter((from, _, _) -> from < HONEST);

    for (int turn = 0; turn < 32; turn++) {
      liars.forEach(liar -> claimPadded(liar, block));
      story.mesh.run(Turns.TURN_MILLIS);
    }

    assertThat(story.honest()).map(Story::isFresh).containsOnly(true);
  }

  /** Three for the next turn, with hashes that make them nearly the last of that turn. */
  private void claimPadded(Liar liar, Finding truth) {
    var findings = new ArrayList<Finding>(Collections.nCopies(LAST + 1, new Finding.Unknown()));
    findings.set(2, truth);
    findings.set(LAST, truth);
    byte[] bytes =
        Claim.of(liar.seat(), story.mesh.nowMillis() + 50, NEVER, List.of(), findings).bytes();
    for (int third : List.of(0, 1, 2)) {
      do {
        // The kinds of the first two findings, which stay unknown.
        bytes[2] = (byte) story.mesh.random().nextInt(64, 256);
        bytes[4] = (byte) story.mesh.random().nextInt(64, 256);
      } while (Hash.of(bytes).toBytes()[0] < 120);
      liar.send(seat -> seat < HONEST && seat % 3 == third, liar.sign(Claim.decode(bytes.clone())));
    }
  }

  private List<ClaimMessage.Certificate> halfCounted() {
    return halfCertificates().stream().map(new Ring(story, liars.size())::asIfCounted).toList();
  }

  /** Three claims that repeat one true finding, each with the votes of five honest seats. */
  private List<ClaimMessage.Certificate> halfCertificates() {
    story.losePullsOfClaims();
    var truth = new Finding.Quorum(Stance.ATTACK, TARGET, story.mesh.nowMillis());
    // At 20% every seat bears a quorum out, and none claims it.
    var verdict = new Entry(Kind.ATTACK, TARGET, Category.SCAN, 85);
    List<TestNode> five = story.honest().subList(0, 5);
    five.forEach(node -> node.post(null, verdict));
    var halves = new ArrayList<ClaimMessage.Certificate>();
    for (Liar maker : liars.subList(0, 3)) {
      Claim claim =
          maker.claimInTurn(
              _ -> false,
              NEVER,
              List.of(),
              Collections.nCopies(LAST + 1, truth).toArray(Finding[]::new));
      // Nobody relays a claim that has not come from its maker.
      liars.getLast().send(seat -> seat < five.size(), maker.sign(claim));
      story.mesh.run(1_000);
      halves.add(new ClaimMessage.Certificate(claim, five.stream().map(this::overheard).toList()));
    }
    return halves;
  }

  /** What the seat's last heartbeat has told everyone. */
  private Heartbeat overheard(TestNode node) {
    return signed(node, node.core().sectionsOf(node.number()));
  }

  /** The liars add their votes for the first finding, the last, and that one. */
  private void complete(ClaimMessage.Certificate half, TestNode to, int index) {
    complete(half, to, index, 0);
  }

  private void complete(ClaimMessage.Certificate half, TestNode to, int index, int padding) {
    var mask = new BitSet();
    IntStream.of(0, index, LAST).forEach(mask::set);
    var vote =
        new Vote(NEVER, List.of(new ClaimRef(half.claim().id(), mask)), List.of(), List.of());
    byte[] roster = to.core().sections().get(Sections.Tag.MEMBERSHIP, in -> in.raw(in.remaining()));
    Sections sections =
        Sections.NONE
            .with(Sections.Tag.MEMBERSHIP, Objects.requireNonNull(roster))
            .with(Sections.Tag.CERTIFICATION, ByteWriter.encode(vote::write))
            .with(Sections.Tag.STATUS, new byte[padding]);
    var heartbeats = new ArrayList<>(half.heartbeats());
    liars.forEach(liar -> heartbeats.add(signed(story.mesh.node(liar.seat()), sections)));
    story.mesh.inject(
        HONEST + index % liars.size(),
        to.number(),
        new ClaimMessage.Certificate(half.claim(), heartbeats));
  }

  private Heartbeat signed(TestNode by, Sections sections) {
    return Heartbeat.sign(
        by.signatures(), by.number(), story.mesh.nowMillis(), Head.NONE, sections);
  }
}

package repmesh.core.certification;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.TurnOrder;
import repmesh.core.replication.read.Reading;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** What a later version may add, at nodes of this one. */
class LaterVersionTest {
  private static final Prefix TARGET = Prefix.parse("198.51.100.0/24");
  private static final byte[] FIELD = "a later field".getBytes(UTF_8);
  private static final byte NEW_MESSAGE = (byte) 200;

  private final TestMesh mesh = TestMesh.ready(6, 1);

  private record Frame(byte[] toFrame) implements Message {
    @Override
    public MessageType type() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void write(ByteWriter out) {
      throw new UnsupportedOperationException();
    }
  }

  @Test
  void newFieldsAndMessagesHoldUpNoBlockCatchUpOrRead() {
    mesh.filter((from, to, frame) -> {
      int start = Math.max(0, frame.length - FIELD.length);
      if (Arrays.equals(frame, start, frame.length, FIELD, 0, FIELD.length)) {
        return true;
      }
      mesh.inject(from, to, new Frame(withField(new byte[] {NEW_MESSAGE})));
      mesh.inject(from, to, new Frame(withField(frame)));
      return false;
    });

    Prefix blocked = Attacks.block(mesh, 1);
    wipe(5);
    Attacks.awaitReadyWith(mesh, blocked);
    List<Reading> read = mesh.node(5).read(0, 1, 1, false);
    mesh.await(10_000, () -> !read.isEmpty());

    assertThat(read.getFirst()).isInstanceOf(Reading.Entries.class);
    for (TestNode node : mesh.nodes()) {
      assertThat(node.core().status().counts())
          .containsKey("messages_unknown")
          .doesNotContainKey("forgeries");
    }
  }

  @Test
  void theKnownFindingsOfAClaimAreEndorsedAndNoOther() {

    mesh.run(5_000);
    awaitTurnOf(0);
    // At just over 20% every seat bears a quorum out, and none claims it.
    List.of(1, 2)
        .forEach(
            seat -> mesh.node(seat).post(null, new Entry(Kind.ATTACK, TARGET, Category.SCAN, 61)));
    Claim claim = laterClaim();

    new Liar(mesh, 0)
        .send(_ -> true, ClaimMessage.SignedClaim.sign(claim, mesh.node(0).signatures()));

    mesh.await(5_000, () -> voteOf(1).maskFor(claim.id()) != null);
    assertThat(voteOf(1).maskFor(claim.id())).hasToString("{1}");
    mesh.awaitAll(5_000, node -> node.core().decisions().isCertified(TARGET));
  }

  @Test
  void aCertifiedFindingOfANewKindIsKeptAndServed() {
    Claim claim = laterClaim();
    var vote = new Vote(0, List.of(Liar.all(claim)), List.of(), List.of());
    List<Heartbeat> upgraded =
        IntStream.range(0, 4).mapToObj(seat -> new Liar(mesh, seat).heartbeat(vote)).toList();
    new Liar(mesh, 0).send(_ -> true, new ClaimMessage.Certificate(claim, upgraded));
    mesh.await(5_000, () -> mesh.node(1).core().decisions().isCertified(TARGET));
    assertThat(voteOf(1).maskFor(claim.id())).hasToString("{0, 1}");

    Attacks.block(mesh, 1);
    mesh.nodes().forEach(TestNode::kill);
    mesh.node(5).data().wipe();
    mesh.nodes().forEach(TestNode::start);
    Attacks.awaitReadyWith(mesh, TARGET);
  }

  private Claim laterClaim() {
    List<Finding> findings =
        List.of(
            new Finding.Unknown(), new Finding.Quorum(Stance.ATTACK, TARGET, turnMillis() - 1_000));
    return Claim.decode(withField(Claim.of(0, turnMillis(), 0, List.of(), findings).bytes()));
  }

  private Vote voteOf(int seat) {
    return Objects.requireNonNull(
        mesh.node(seat).core().sections().get(Sections.Tag.CERTIFICATION, Vote::read));
  }

  private void awaitTurnOf(int seat) {
    mesh.await(
        60_000, () -> TurnOrder.first(1, mesh.founders().roster(), turnMillis()).contains(seat));
  }

  private long turnMillis() {
    return mesh.nowMillis() - mesh.nowMillis() % Turns.TURN_MILLIS;
  }

  private void wipe(int seat) {
    mesh.node(seat).kill();
    mesh.node(seat).data().wipe();
    mesh.node(seat).start();
  }

  private static byte[] withField(byte[] known) {
    return ByteWriter.encode(out -> {
      out.raw(known);
      out.raw(FIELD);
    });
  }
}

package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.certification.Story.TARGET;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestNode;
import repmesh.core.wire.MessageType;

/** A stale node that knows the time, and hears only the certificates that liars choose. */
class StaleLiftsTest {
  private static final int DEAF = 8;
  private static final int LIAR = 10;
  private static final Set<MessageType> OF_THE_TIME =
      Set.of(MessageType.ECHO, MessageType.RELAYED_ECHO);

  private final Story story = new Story(11, 3);
  private final TestNode deaf = story.mesh.node(DEAF);
  private final List<ClaimMessage.CertificateAnswer> caught = new ArrayList<>();
  private final List<Liar> liars = List.of(story.capture(LIAR - 1), story.capture(LIAR));
  private Set<MessageType> alsoHeard = Set.of();

  StaleLiftsTest() {
    story.block(0, 3);
    story.mesh.filter((from, to, frame) -> {
      if (to == LIAR && MessageType.of(frame) == MessageType.CERTIFICATE) {
        var in = new ByteReader(frame);
        in.skip(1);
        caught.add(ClaimMessage.CertificateAnswer.read(in));
      }
      return from < LIAR - 1
          && (to != DEAF
              || OF_THE_TIME.contains(MessageType.of(frame))
              || alsoHeard.contains(MessageType.of(frame)));
    });
    story.mesh.run(15_000);
  }

  @Test
  void itLiftsOnClearsSoNewThatNoLaterBlockIsDueYet() {
    story.say(Kind.CLEAR, TARGET, 0, 6);
    awaitTheOthers(false);

    show(newestCertificates());

    assertThat(Story.enforces(deaf)).isFalse();
    assertThat(Story.isFresh(deaf)).isFalse();
  }

  @Test
  void itLiftsOnOldClearsOnceNewCertificatesNameNothingThatItLacks() {
    lift();

    follow(5);

    assertThat(Story.enforces(deaf)).isFalse();
    assertThat(Story.isFresh(deaf)).isFalse();
  }

  @Test
  void itKeepsItsBlockIfLiarsReplayALiftAndVouchForIt() {
    List<ClaimMessage.CertificateAnswer> lift = lift();
    blockAgain();

    show(lift);
    for (int second = 0; second < 5; second++) {
      var vote = new Vote(story.mesh.nowMillis(), refsOf(lift), List.of(), List.of());
      liars.forEach(liar -> liar.vote(seat -> seat == DEAF, vote));
      story.mesh.run(1_000);
    }

    assertThat(deaf.core().decisions().isInDoubt(TARGET)).as("it has the lift").isTrue();
    assertThat(story.unlisted()).doesNotContain(DEAF);
  }

  /** The certificate is of today, but its signers name the block that its claim leaves out. */
  @Test
  void itKeepsItsBlockIfALiarsClaimFollowsTheLiftAndNotTheNextBlock() {
    List<ClaimMessage.CertificateAnswer> lift = lift();
    blockAgain();
    story.mesh.loseAll(MessageType.CLAIM);
    long accusedMillis = story.mesh.nowMillis();
    story.say(Kind.ATTACK, Story.prefix(1), 0, 3);
    var finding = new Finding.Quorum(Stance.ATTACK, Story.prefix(1), accusedMillis - 100);
    Claim claim =
        liars.getLast().claimInTurn(it -> it != DEAF, Timing.NEVER, refsOf(lift), finding);
    story.mesh.run(1_500);
    List<ClaimMessage.CertificateAnswer> partial =
        newestCertificates().stream()
            .filter(it -> it.certificate().claim().id().equals(claim.id()))
            .map(it -> new ClaimMessage.CertificateAnswer(it.certificate(), List.of()))
            .toList();

    show(lift);
    show(partial);

    assertThat(deaf.core().decisions().isCertified(Story.prefix(1))).as("set-up").isTrue();
    assertThat(deaf.core().decisions().isInDoubt(TARGET)).as("it has the lift").isTrue();
    assertThat(story.unlisted()).doesNotContain(DEAF);
  }

  @Test
  void itKeepsALocalBlockLikewiseUntilItCanLackNoLaterOne() {
    Prefix prefix = Story.prefix(9);
    alsoHeard =
        Set.of(
            MessageType.RELAY,
            MessageType.OFFER,
            MessageType.PULLED,
            MessageType.SWEEP,
            MessageType.REFILL);
    story.say(Kind.ATTACK, prefix, 0, 3);
    story.mesh.await(5_000, () -> deaf.stateOf(prefix) == State.LOCAL);
    alsoHeard = Set.of();
    story.mesh.run(15_000);
    story.say(Kind.CLEAR, prefix, 0, 6);
    story.mesh.run(5_000);
    List<ClaimMessage.CertificateAnswer> lift = newestCertificates();
    story.say(Kind.ATTACK, prefix, 3, 6);
    story.mesh.run(2 * Timing.PROMISE_MILLIS);
    assertThat(deaf.stateOf(prefix)).as("set-up").isEqualTo(State.LOCAL);

    show(lift);

    assertThat(deaf.core().decisions().clearMillis(prefix)).as("it has the lift").isPositive();
    assertThat(deaf.stateOf(prefix)).isEqualTo(State.LOCAL);
    assertThat(deaf.core().decisions().isInDoubt(prefix)).isTrue();

    story.say(Kind.CLEAR, prefix, 0, 8);
    story.mesh.run(3_000);
    show(newestCertificates());
    assertThat(deaf.stateOf(prefix)).isIn(State.NONE, State.WATCH);
  }

  /** Gives the lift's certificates, once they are old. */
  private List<ClaimMessage.CertificateAnswer> lift() {
    story.say(Kind.CLEAR, TARGET, 0, 6);
    awaitTheOthers(false);
    List<ClaimMessage.CertificateAnswer> certificates = newestCertificates();
    story.mesh.run(Timing.PROMISE_MILLIS);
    return certificates;
  }

  /** In each second the mesh blocks another prefix, and the deaf node is shown that. */
  private void follow(int seconds) {
    for (int second = 1; second <= seconds; second++) {
      story.say(Kind.ATTACK, Story.prefix(second), 0, 3);
      story.mesh.run(500);
      show(newestCertificates());
    }
  }

  private void blockAgain() {
    story.say(Kind.ATTACK, TARGET, 3, 6);
    awaitTheOthers(true);
    story.mesh.run(Timing.PROMISE_MILLIS);
  }

  private void awaitTheOthers(boolean block) {
    story.await(node -> node.number() == DEAF || Story.blocks(node) == block);
  }

  private List<ClaimMessage.CertificateAnswer> newestCertificates() {
    caught.clear();
    story.mesh.inject(LIAR, 0, new ClaimMessage.AskCertificates(List.of(), Timing.NEVER));
    story.mesh.run(50);
    assertThat(caught).as("set-up").isNotEmpty();
    return List.copyOf(caught);
  }

  private void show(List<ClaimMessage.CertificateAnswer> certificates) {
    certificates.forEach(it -> story.mesh.inject(LIAR, DEAF, it));
    story.mesh.run(3 * Timing.TICK_MILLIS);
  }

  private static List<ClaimRef> refsOf(List<ClaimMessage.CertificateAnswer> certificates) {
    return certificates.stream().map(it -> Liar.all(it.certificate().claim())).toList();
  }
}

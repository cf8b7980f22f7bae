package repmesh.core.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.policy.Operators.ALICE;
import static repmesh.core.policy.Operators.BOB;
import static repmesh.core.policy.Operators.CAROL;
import static repmesh.core.policy.Operators.ON_CALL;
import static repmesh.core.policy.PolicyChange.ALLOW;
import static repmesh.core.policy.PolicyChange.DAY_MILLIS;
import static repmesh.core.policy.PolicyChange.DENY;
import static repmesh.core.policy.PolicyChange.REMOVE;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Signer;
import repmesh.core.testing.Attacks;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.TestMesh;
import repmesh.core.testing.TestNode;

/**
 * Operators act in any order while nodes come and go, and every node ends up with the reference.
 */
class PolicyHistoriesTest {
  private static final List<Prefix> NETWORKS =
      IntStream.range(0, 4).mapToObj(i -> Prefix.v4(i, 32)).toList();

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("policy.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingConfirmedIsLostOrUndone(int seed) {
    var history = new History(seed);
    for (int step = 0; step < 80; step++) {
      history.step();
      history.check();
    }
    history.endFault();
    history.check();
  }

  /** Alice and Bob stay, and the third key is replaced again and again. Commands go to node 0. */
  private static final class History {
    private final SplittableRandom random;
    private final TestMesh mesh;
    private final Operators operators;
    private final ReferencePolicy reference = new ReferencePolicy();
    private final List<List<SignedChange>> drafts = new ArrayList<>();
    private final List<SignedChange> sent = new ArrayList<>();
    private Signer third = CAROL;
    private int thirdKeys;
    private long floorMillis;
    private long draftedFloorMillis;
    private @Nullable TestNode away;

    History(int seed) {
      random = new SplittableRandom(seed);
      mesh = TestMesh.ready(5, seed);
      operators = new Operators(mesh);
    }

    void step() {
      switch (random.nextInt(12)) {
        case 0, 1 ->
            sendOrDraft(
                List.of(byHand(any(List.of(ALLOW, DENY, REMOVE)), any(NETWORKS), coSigner())));
        case 2 ->
            send(
                List.of(
                    operators.alone(
                        ON_CALL, any(List.of(ALLOW, ALLOW, REMOVE)), any(NETWORKS), DAY_MILLIS)));
        case 3 -> sendOrDraft(importList());
        case 4, 5 -> sendOrDraft(operators.renewals(ALICE, coSigner()));
        case 6, 7 ->
            send(drafts.isEmpty() ? List.of() : drafts.remove(random.nextInt(drafts.size())));
        case 8 -> replay();
        case 9, 10 -> changeKeys();
        default -> toggleFault();
      }
    }

    void check() {
      mesh.run(3_000);
      mesh.await(20_000, () -> present().allMatch(Attacks::isFresh));
      // An entry ends at a node's next tick.
      while (!reference
          .inForce(mesh.nowMillis() - 500)
          .equals(reference.inForce(mesh.nowMillis() + 500))) {
        mesh.run(500);
      }
      for (TestNode node : present().toList()) {
        List<ReferencePolicy.Change> shown =
            node.core().policy().view().entries().stream()
                .map(it -> asWritten(it.change()))
                .toList();
        assertThat(ReferencePolicy.withoutRepeated(shown))
            .as("node %d", node.number())
            .containsExactlyInAnyOrderElementsOf(
                ReferencePolicy.withoutRepeated(reference.inForce(mesh.nowMillis())));
      }
    }

    void endFault() {
      mesh.heal();
      if (away != null && !away.isRunning()) {
        away.start();
      }
      away = null;
    }

    private void toggleFault() {
      if (away != null) {
        endFault();
        return;
      }
      TestNode node = mesh.node(random.nextInt(1, 5));
      away = node;
      if (random.nextBoolean()) {
        mesh.cut(number -> number == node.number());
      } else {
        node.kill();
        if (random.nextBoolean()) {
          node.data().wipe();
        }
      }
    }

    private SignedChange byHand(String kind, Prefix prefix, Signer coSigner) {
      long now = mesh.nowMillis();
      boolean isTimed = !kind.equals(REMOVE) && random.nextInt(3) == 0;
      return joint(kind, prefix, isTimed ? now + 20_000 : PolicyChange.FOR_GOOD, now - 1, coSigner);
    }

    /** It denies networks that have no entry, and ends denies that stand alone. */
    private List<SignedChange> importList() {
      var changes = new ArrayList<SignedChange>();
      for (Prefix prefix : NETWORKS) {
        List<PolicyView.InForce> entries = operators.held().view().around(prefix);
        if (random.nextBoolean() && entries.isEmpty()) {
          changes.add(joint(DENY, prefix, PolicyChange.FOR_GOOD, 0, coSigner()));
        } else if (entries.size() == 1 && !entries.getFirst().allows()) {
          long placeMillis = entries.getFirst().change().placeMillis();
          changes.add(joint(REMOVE, prefix, PolicyChange.FOR_GOOD, placeMillis, coSigner()));
        }
      }
      return changes;
    }

    /** Makes a roster, or does what the refusal of that roster asks for, or publishes it. */
    private void changeKeys() {
      if (draftedFloorMillis == floorMillis) {
        draftedFloorMillis = mesh.nowMillis();
        return;
      }
      Signer successor = FakeSigner.numbered(-100 - thirdKeys);
      var keys = new ArrayList<>(Operators.KEYS);
      keys.set(2, new PolicyKeys.Named("third", successor.key(), false));
      var next = new PolicyKeys(keys, 2, draftedFloorMillis);
      if (!operators.held().lostUnder(next).isEmpty()) {
        send(operators.renewals(ALICE, BOB));
        for (SignedChange named : operators.held().lostUnder(next)) {
          assertThat(
                  named.change().onCall()
                      || !reference.inForce(mesh.nowMillis()).contains(asWritten(named.change())))
              .as("a renewal keeps every entry of several keys")
              .isTrue();
          send(List.of(byHand(REMOVE, Prefix.parse(named.change().subject()), BOB)));
        }
        assertThat(operators.held().lostUnder(next)).isEmpty();
        if (random.nextBoolean()) {
          return;
        }
      }
      operators.publishRoster(next);
      floorMillis = draftedFloorMillis;
      third = successor;
      thirdKeys++;
      // The manual has a renewal published before its roster.
      drafts.removeIf(draft -> draft.stream().anyMatch(it -> it.change().isRenewal()));
    }

    /** A seat can send again whatever was ever published. */
    private void replay() {
      int from = present().skip(1).findFirst().orElseThrow().number();
      mesh.inject(from, 0, new PolicyMessage.PolicyChanges(List.copyOf(sent)));
    }

    private void sendOrDraft(List<SignedChange> changes) {
      if (random.nextBoolean()) {
        send(changes);
      } else {
        drafts.add(changes);
      }
    }

    private void send(List<SignedChange> changes) {
      for (SignedChange signed : changes) {
        PolicyChange change = signed.change();
        try {
          operators.publish(signed);
          sent.add(signed);
          if (!change.isRenewal()) {
            reference.publish(asWritten(change));
          }
        } catch (RefusedException e) {
          boolean isVoid =
              change.timeMillis() < floorMillis
                  || !List.of(ALICE.key(), BOB.key(), ON_CALL.key(), third.key())
                      .containsAll(signed.signers());
          assertThat(isVoid || reference.hasEnded(asWritten(change), mesh.nowMillis()))
              .as(e.getMessage())
              .isTrue();
        }
      }
    }

    private static ReferencePolicy.Change asWritten(PolicyChange change) {
      return new ReferencePolicy.Change(
          change.kind(),
          Prefix.parse(change.subject()),
          change.onCall(),
          change.placeMillis(),
          change.untilMillis(),
          change.replacesUpToMillis());
    }

    private SignedChange joint(
        String kind, Prefix prefix, long untilMillis, long upToMillis, Signer coSigner) {
      return operators.sign(
          new PolicyChange(
              kind,
              prefix.toString(),
              ALICE.key(),
              false,
              mesh.nowMillis(),
              untilMillis,
              upToMillis,
              "",
              ""),
          ALICE,
          coSigner);
    }

    private Signer coSigner() {
      return any(List.of(BOB, third));
    }

    private Stream<TestNode> present() {
      return mesh.nodes().stream().filter(node -> !node.equals(away));
    }

    private <T> T any(List<T> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}

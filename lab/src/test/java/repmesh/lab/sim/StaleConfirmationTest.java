package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.isFresh;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.MeshNode;
import repmesh.core.custody.Outcome;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.lab.sim.world.Machine;
import repmesh.lab.sim.world.Network.Way;

class StaleConfirmationTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Entry BENIGN = Entry.confirmation(PREFIX, false);
  private static final Outcome NOTHING_LOGGED = new Outcome.NotFresh(false);
  private static final Outcome UNKNOWN = new Outcome.NotFresh(true);

  private final RunningMesh mesh = RunningMesh.of(5);
  private final Machine author = mesh.machine(0);
  private final Machine peer = mesh.machine(1);

  /** With a cut inward, the peers hold the first try's draft too. */
  @ParameterizedTest
  @EnumSource(names = {"BOTH", "IN"})
  void aConfirmationWhoseRetryWasRefusedDoesNotAppearAfterARestart(Way way) {
    Runnable heal = cutWithADraft(way);
    mesh.runFor(30_000);
    assertThat(mesh.post(author, BENIGN, "key")).isInstanceOf(Outcome.NotFresh.class);

    heal.run();
    RunningMesh.restart(author);
    mesh.runFor(15_000);

    assertThat(peer.node().lastSeq(0)).isZero();
    assertThat(mesh.post(author, BENIGN, "key")).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void aRecoveredConfirmationIsPublishedOnlyOnceItsAuthorIsFresh() {
    Runnable heal = cutWithADraft(Way.BOTH);
    author.kill();
    heal.run();
    long seals = author.seals();
    author.start();

    assertThat(mesh.world().timeline().runUntil(() -> author.seals() > seals, 15_000)).isTrue();
    assertThat(isFresh(author)).isTrue();
    assertThat(mesh.post(author, BENIGN, "key")).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void itSaysThatNothingWasLoggedOnlyIfNoTryCanAppear() {
    assertThat(mesh.post(author, BENIGN, "logged")).isInstanceOf(Outcome.Acknowledged.class);
    cutWithADraft(Way.IN);
    mesh.runFor(30_000);

    assertThat(mesh.post(author, BENIGN, "logged")).isEqualTo(UNKNOWN);
    assertThat(mesh.post(author, BENIGN, "key")).isEqualTo(UNKNOWN);
    assertThat(mesh.post(author, BENIGN, "new")).isEqualTo(NOTHING_LOGGED);

    RunningMesh.restart(author);
    assertThat(mesh.post(author, BENIGN, "key")).isEqualTo(UNKNOWN);
    assertThat(mesh.post(author, BENIGN, null)).isEqualTo(NOTHING_LOGGED);
  }

  @Test
  void aRetryIsNotOverTheAllowanceWhileItsFirstTryWaits() {
    List<Entry> many =
        Collections.nCopies(MeshNode.MAX_REQUEST, new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 1));
    var outcomes = new ArrayList<Outcome>();
    for (int key = 0; outcomes.isEmpty(); key++) {
      String name = "key-" + key;
      author.call(node -> node.post(many, name, outcomes::add));
    }
    author.call(node -> node.post(many, "key-0", outcomes::add));

    assertThat(outcomes)
        .hasExactlyElementsOfTypes(Outcome.OverAllowance.class, Outcome.NotDurable.class);
  }

  /** Cuts just after a heartbeat, so that the next draft is the confirmation's. */
  private Runnable cutWithADraft(Way way) {
    long seals = author.seals();
    mesh.world().timeline().runUntil(() -> author.seals() > seals, 2_000);
    mesh.runFor(300);
    Runnable heal = mesh.world().network().cut(List.of(author), way);
    assertThat(mesh.post(author, BENIGN, "key")).isInstanceOf(Outcome.NotDurable.class);
    return heal;
  }
}

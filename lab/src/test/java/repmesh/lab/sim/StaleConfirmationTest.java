package repmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.RunningMesh.isFresh;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.MeshNode;
import repmesh.core.custody.Outcome;
import repmesh.core.custody.Reading;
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

  /** Six of eleven can write, but are too few to say fresh. Slow links keep a draft open. */
  @Test
  void aVerdictThatSharedADraftWithAConfirmationIsLoggedOnceAsTheNodeTurnsStale() {
    var confirmations = new ArrayList<Outcome>();
    for (int slowerMillis = 200; slowerMillis <= 350; slowerMillis += 50) {
      confirmations.addAll(logsEachVerdictOnceUntilStale(slowerMillis));
    }
    // Whether a draft is open at that moment depends on the run, and one run must reach the case.
    var withdrawn = new Outcome.NotDurable("this node lost touch with the mesh");
    for (int millis = 205; millis < 350 && !confirmations.contains(withdrawn); millis += 10) {
      confirmations.addAll(logsEachVerdictOnceUntilStale(millis));
    }

    assertThat(confirmations).contains(withdrawn);
  }

  /** Returns the answers to the confirmations that were posted beside them. */
  private static List<Outcome> logsEachVerdictOnceUntilStale(int slowerMillis) {
    var eleven = RunningMesh.of(11);
    Machine writer = eleven.machine(0);
    eleven.runFor(5_000);
    eleven.machines(6, 11).forEach(Machine::kill);
    eleven.world().network().setSlower(slowerMillis);
    var verdicts = new TreeMap<Integer, Outcome>();
    var confirmations = new ArrayList<Outcome>();
    int posted = 0;
    for (; posted < 300 && isFresh(writer); posted++) {
      int index = posted;
      String key = index % 2 == 0 ? "key-" + index : null;
      writer.call(node -> node.post(List.of(verdict(index)), key, it -> verdicts.put(index, it)));
      writer.call(node -> node.post(List.of(BENIGN), null, confirmations::add));
      eleven.runFor(100);
    }
    eleven.runFor(6_000);

    assertThat(verdicts.values()).hasSize(posted).hasOnlyElementsOfType(Outcome.Acknowledged.class);
    var readings = new ArrayList<Reading>();
    writer.call(node -> node.read(0, 1, 1_000, true, readings::add));
    eleven.runFor(1_000);
    List<Entry> log = ((Reading.Entries) readings.getFirst()).entries();
    assertThat(log)
        .hasSize(
            posted
                + (int)
                    confirmations.stream().filter(Outcome.Acknowledged.class::isInstance).count());
    verdicts.forEach((index, outcome) -> {
      long seq = log.indexOf(verdict(index)) + 1L;
      assertThat(outcome).isEqualTo(new Outcome.Acknowledged(seq, seq));
    });
    return confirmations;
  }

  private static Entry verdict(int index) {
    return new Entry(Kind.ATTACK, Prefix.v4((10 << 24) + index, 32), Category.SCAN, 50);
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

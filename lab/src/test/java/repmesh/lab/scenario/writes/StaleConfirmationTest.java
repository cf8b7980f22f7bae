package repmesh.lab.scenario.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.scenario.ScriptedMesh.isFresh;
import static repmesh.lab.scenario.ScriptedMesh.restart;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.wire.MessageType;
import repmesh.lab.scenario.ScriptedMesh;
import repmesh.lab.scenario.Tampering;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.node.seam.Core;

class StaleConfirmationTest {
  private static final Prefix PREFIX = Prefix.parse("198.51.100.0/24");
  private static final Entry BENIGN = Entry.confirmation(PREFIX, false);
  private static final Outcome NOTHING_LOGGED = new Outcome.NotFresh(false);

  private final ScriptedMesh mesh = ScriptedMesh.started(5);
  private final SimulatedMachine author = mesh.seat(0);
  private final SimulatedMachine peer = mesh.seat(1);

  @ParameterizedTest
  @EnumSource(names = {"BOTH", "IN"})
  void aConfirmationThatWasSignedWhileFreshIsNeverRefusedAndAppearsOnce(Way way) {
    Runnable heal = cutWithASignedPage(way);
    mesh.pass(30_000);
    assertThat(mesh.post(author, BENIGN, "key")).matches(StaleConfirmationTest::isUnknown);

    heal.run();
    restart(author);
    mesh.pass(15_000);

    assertThat(peer.core().lastSeq(0)).isOne();
    assertThat(mesh.post(author, BENIGN, "key")).isEqualTo(new Outcome.Acknowledged(1, 1));
  }

  @Test
  void itSaysThatNothingWasLoggedOnlyIfNoTryCanAppear() {
    assertThat(mesh.post(author, BENIGN, "logged")).isInstanceOf(Outcome.Acknowledged.class);
    cutWithASignedPage(Way.IN);
    mesh.pass(30_000);

    assertThat(mesh.post(author, BENIGN, "logged")).matches(StaleConfirmationTest::isUnknown);
    assertThat(mesh.post(author, BENIGN, "key")).matches(StaleConfirmationTest::isUnknown);
    assertThat(mesh.post(author, BENIGN, "new")).isEqualTo(NOTHING_LOGGED);

    ScriptedMesh.restart(author);
    assertThat(mesh.post(author, BENIGN, "key")).matches(StaleConfirmationTest::isUnknown);
    assertThat(mesh.post(author, BENIGN, null)).isEqualTo(NOTHING_LOGGED);
  }

  @Test
  void aRetryIsNotRefusedWhileItsFirstTryWaits() {
    List<Entry> many =
        Collections.nCopies(Core.MAX_REQUEST, new Entry(Kind.ATTACK, PREFIX, Category.SCAN, 1));
    var outcomes = new ArrayList<Outcome>();
    for (int key = 0; outcomes.isEmpty(); key++) {
      String name = "key-" + key;
      author.ask(node -> node.post(many, name, outcomes::add));
    }
    author.ask(node -> node.post(many, "key-0", outcomes::add));

    assertThat(outcomes)
        .hasExactlyElementsOfTypes(Outcome.Overloaded.class, Outcome.NotDurable.class);
  }

  /**
   * Five of twelve send only receipts, so the rest can write but are too few to say fresh. Slow
   * links keep a page in the tail.
   */
  @ParameterizedTest
  @ValueSource(ints = {200, 250, 300, 350})
  void aVerdictBesideAConfirmationIsLoggedOnceAsTheNodeTurnsStale(int slowerMillis) {
    var twelve = ScriptedMesh.started(12);
    SimulatedMachine writer = twelve.seat(0);
    twelve.pass(5_000);
    twelve.world().network().setSlower(slowerMillis);
    var verdicts = new TreeMap<Integer, Outcome>();
    var confirmations = new ArrayList<Outcome>();
    int posted = 0;
    for (; posted < 300 && isFresh(writer); posted++) {
      int index = posted;
      if (index == 20) {
        twelve.seats(7, 12).forEach(it -> Tampering.sendOnly(it, MessageType.RECEIPT));
      }
      String key = index % 2 == 0 ? "key-" + index : null;
      writer.ask(node -> node.post(List.of(verdict(index)), key, it -> verdicts.put(index, it)));
      writer.ask(node -> node.post(List.of(BENIGN), null, confirmations::add));
      twelve.pass(100);
    }
    assertThat(isFresh(writer)).as("set-up").isFalse();
    twelve.pass(6_000);

    assertThat(verdicts.values()).hasSize(posted).hasOnlyElementsOfType(Outcome.Acknowledged.class);
    var readings = new ArrayList<Reading>();
    writer.ask(node -> node.read(0, 1, 1_000, true, readings::add));
    twelve.pass(1_000);
    List<Entry> log = ((Reading.Entries) readings.getFirst()).entries();
    assertThat(log)
        .hasSize(
            posted
                + (int)
                    confirmations.stream().filter(Outcome.Acknowledged.class::isInstance).count());
    assertThat(confirmations)
        .hasSize(posted)
        .hasAtLeastOneElementOfType(Outcome.Acknowledged.class);
    verdicts.forEach((index, outcome) -> {
      long seq = log.indexOf(verdict(index)) + 1L;
      assertThat(outcome).isEqualTo(new Outcome.Acknowledged(seq, seq));
    });
  }

  private static Entry verdict(int index) {
    return new Entry(Kind.ATTACK, Prefix.v4((10 << 24) + index, 32), Category.SCAN, 50);
  }

  private Runnable cutWithASignedPage(Way way) {
    Runnable unmute = mesh.cut(List.of(author), Way.OUT);
    assertThat(mesh.post(author, BENIGN, "key")).isInstanceOf(Outcome.NotDurable.class);
    Runnable heal = mesh.cut(List.of(author), way);
    unmute.run();
    return heal;
  }

  private static boolean isUnknown(Outcome outcome) {
    return outcome instanceof Outcome.NotDurable || outcome.equals(new Outcome.NotFresh(true));
  }
}

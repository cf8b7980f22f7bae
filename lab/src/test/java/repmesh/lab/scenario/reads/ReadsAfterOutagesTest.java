package repmesh.lab.scenario.reads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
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

/** The faults after which 1,000 real nodes failed some reads: journal/bugs/unread-at-1000.md. */
class ReadsAfterOutagesTest {
  private static final int SEATS = 40;

  /** A node can then handle about 300 messages a second. */
  private static final int MESSAGE_MICROS = 3_200;

  private record Acknowledged(SimulatedMachine author, long seq, Entry entry) {}

  private final ScriptedMesh mesh = ScriptedMesh.started(SEATS);
  private final List<Acknowledged> acknowledged = new ArrayList<>();
  private int posted;

  @Test
  void aRebootOfAllBringsNoStormOfQuestionsAndTheNewestEntriesAreReadBack() {
    List<Acknowledged> sample = failAndRestartShortOfCpu();
    AtomicInteger questions = Tampering.count(mesh.members(), MessageType.ASK_END);
    mesh.pass(30_000);

    assertThat(questions).hasValueLessThan(3 * SEATS * SEATS);
    assertThat(unread(sample.reversed().subList(0, SEATS))).isZero();
  }

  @Test
  void readsAreAnsweredUnderLoadTooAndNothingIsLost() {
    List<Acknowledged> sample = failAndRestartShortOfCpu();
    load(20);
    assertThat(unread(sample.subList(0, SEATS))).isZero();

    mesh.members().forEach(it -> it.setMessageMicros(0));
    mesh.pass(20_000);

    assertThat(unread(List.copyOf(acknowledged))).isZero();
  }

  /** Returns what has been acknowledged. */
  private List<Acknowledged> failAndRestartShortOfCpu() {
    load(10);
    mesh.seats(0, 26).forEach(it -> it.disk().setFull(true));
    load(10);
    ScriptedMesh.wipe(mesh.seat(30));
    load(10);
    assertThat(acknowledged).hasSizeGreaterThanOrEqualTo(19 * SEATS);
    for (SimulatedMachine machine : mesh.members()) {
      machine.losePower();
      machine.disk().setFull(false);
      machine.setMessageMicros(MESSAGE_MICROS);
    }
    mesh.members().forEach(SimulatedMachine::start);
    return List.copyOf(acknowledged);
  }

  /** The nodes share the reads, and begin them at once. Counts the refusals. */
  private int unread(List<Acknowledged> sample) {
    var readings = new TreeMap<Integer, Reading>();
    for (int i = 0; i < sample.size(); i++) {
      int index = i;
      Acknowledged one = sample.get(i);
      mesh.seat(i % SEATS)
          .ask(node ->
              node.read(one.author.number(), one.seq, 1, false, got -> readings.put(index, got)));
    }
    assertThat(mesh.await(() -> readings.size() == sample.size(), 16_000)).isTrue();
    readings.values().removeIf(Reading.Unavailable.class::isInstance);
    readings.forEach((i, got) ->
        assertThat(got)
            .isEqualTo(new Reading.Entries(sample.get(i).seq, List.of(sample.get(i).entry))));
    return sample.size() - readings.size();
  }

  private void load(int seconds) {
    for (int step = 0; step < 2 * seconds; step++) {
      for (SimulatedMachine author : mesh.members()) {
        var entry = new Entry(Kind.ATTACK, Prefix.v4(0x32000000 + posted++, 32), Category.SCAN, 10);
        Consumer<Outcome> done =
            outcome -> {
              if (outcome instanceof Outcome.Acknowledged it) {
                acknowledged.add(new Acknowledged(author, it.firstSeq(), entry));
              }
            };
        author.ask(node -> node.post(List.of(entry), null, done));
      }
      mesh.pass(500);
    }
  }
}

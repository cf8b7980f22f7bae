package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import repmesh.core.custody.Reading;
import repmesh.core.wire.Message;

/** Above 129 seats a read of one entry can ask every seat. */
class ManyReadsTest {
  private static final Reading TRUTH = new Reading.Entries(1, List.of(SAID));

  @Test
  void howeverManyReadsComeANodeAsksOnlySoManyQuestionsAndAnswersEach() {
    var mesh = Logbooks.started(132);
    World world = mesh.world();
    Machine author = world.machine(0);
    mesh.acknowledges(author, 1);
    Machine reader = world.members().getLast();
    assertThat(world.witnessesOf(author)).as("set-up").doesNotContain(reader);
    var questions = new AtomicInteger();
    reader.tamper((_, message) -> {
      questions.addAndGet(message instanceof Message.Fetch ? 1 : 0);
      return message;
    });
    var readings = new ArrayList<Reading>();

    for (int read = 0; read < 300; read++) {
      reader.call(node -> node.read(author.number(), 1, 1, false, readings::add));
    }
    mesh.runFor(1_000);

    assertThat(questions).as("questions in the first second").hasValueLessThan(5_000);
    assertThat(world.timeline().runUntil(() -> readings.size() == 300, 14_000)).isTrue();
    assertThat(readings)
        .contains(TRUTH)
        .allMatch(it -> it.equals(TRUTH) || it.toString().contains("too many reads"));
    assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
  }
}

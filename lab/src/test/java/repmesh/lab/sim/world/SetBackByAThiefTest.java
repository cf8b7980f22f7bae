package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.custody.Reading;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Keep;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Message.Relay;

/** A key is stolen just after an acknowledgement. Every witness has the entry, and none is cut. */
class SetBackByAThiefTest {
  private static final Reading TRUTH = new Reading.Entries(1, List.of(SAID));
  private static final Reading FORGERY = new Reading.Entries(1, List.of(NEVER_SAID));

  @ParameterizedTest
  @CsvSource({"11, false", "11, true", "21, true"})
  void theEntryIsStillReadAfterAFork(int seats, boolean setsBack) {
    var mesh = Logbooks.started(seats);
    Machine author = mesh.world().machine(0);
    List<Machine> witnesses = mesh.world().witnessesOf(author);
    Machine liar = witnesses.stream().filter(it -> !it.equals(author)).findFirst().orElseThrow();
    acknowledgeAndGoOn(mesh, setsBack);
    mesh.runFor(700);

    List<Page> branch = mesh.otherBranch(author);
    var fork = new ForkProof(lastPageOf(author).sealed(), branch.getLast().sealed());
    running(mesh).forEach(it -> liar.send(it, new Papers(null, List.of(), List.of(fork))));
    mesh.runFor(200);
    liar.kill();
    branch.forEach(new Vault(liar.disk())::put);
    liar.start();
    mesh.runFor(30_000);

    for (Machine reader : List.of(witnesses.getLast(), running(mesh).getLast())) {
      assertThat(mesh.read(reader, author, 1, 1, false)).isEqualTo(TRUTH);
      assertThat(mesh.read(reader, author, 1, 1, true)).isNotEqualTo(FORGERY);
    }
  }

  /** With no fork they are settled in the end, so that a witness gives them by itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andItIsSettledIfThereIsNone(boolean goesOn) {
    var mesh = Logbooks.started(11);
    Machine author = mesh.world().machine(0);
    Machine witness = mesh.world().machine(5);
    Page page = acknowledgeAndGoOn(mesh, true);
    for (int second = 0; second < 30; second++) {
      mesh.runFor(1_000);
      page = goesOn ? spread(mesh, mesh.heartbeat(author, page.header())) : page;
    }

    mesh.world().network().cut(List.of(witness), Network.Way.BOTH);

    assertThat(mesh.read(witness, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  private static Page acknowledgeAndGoOn(Logbooks mesh, boolean setsBack) {
    Machine author = mesh.world().machine(0);
    mesh.runFor(10_000);
    mesh.acknowledges(author, 1);
    author.kill();
    mesh.runFor(100);
    Header last = lastPageOf(author).header();
    return spread(mesh, setsBack ? mesh.settingBack(author, last) : mesh.heartbeat(author, last));
  }

  private static Page spread(Logbooks mesh, Page page) {
    int log = page.header().reporter();
    mesh.world().witnessesOf(mesh.world().machine(log)).stream()
        .filter(Machine::isRunning)
        .forEach(it -> it.call(node -> node.receive(log, new Keep(page))));
    var news = new Relay(List.of(page.bulletin()));
    running(mesh).forEach(it -> it.call(node -> node.receive(log, news)));
    return page;
  }

  private static Page lastPageOf(Machine author) {
    var vault = new Vault(author.disk());
    return vault.pagesFrom(author.number(), vault.highest(author.number()), 1).getFirst();
  }

  private static List<Machine> running(Logbooks mesh) {
    return mesh.world().members().stream().filter(Machine::isRunning).toList();
  }
}

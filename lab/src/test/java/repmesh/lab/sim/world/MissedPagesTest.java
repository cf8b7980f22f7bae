package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.custody.Reading;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Keep;

/**
 * An entry is acknowledged while many witnesses are cut off. Its key is then stolen, and the thief
 * gives those another page. With the liars, they are most of the witnesses.
 */
class MissedPagesTest {
  private static final Reading FORGERY = new Reading.Entries(1, List.of(NEVER_SAID));

  @ParameterizedTest
  @CsvSource({"16, 3, 7, 0", "16, 3, 6, 0", "16, 3, 7, 10000", "7, 1, 3, 0", "11, 2, 5, 0"})
  void theyNeitherReplaceTheEntryNorGiveAnother(int seats, int liarCount, int away, long millis) {
    var mesh = Logbooks.started(seats);
    List<Machine> all = mesh.world().members();
    Machine author = all.getFirst();
    List<Machine> liars = all.subList(1, liarCount);
    List<Machine> holders = all.subList(liarCount, seats - away);
    List<Machine> misled = all.subList(seats - away, seats);
    Runnable heal = mesh.world().network().separate(all.subList(0, seats - away), misled);
    mesh.runFor(millis);
    mesh.acknowledges(author, 1);
    author.kill();
    Page truth = Logbooks.pageOfEntry(author, 1);

    for (Page page : branchAfter(mesh, author, misled)) {
      misled.forEach(it -> it.call(node -> node.receive(author.number(), new Keep(page))));
      liars.forEach(it -> new Vault(it.disk()).put(page));
      mesh.runFor(5);
    }
    heal.run();
    mesh.runFor(30_000);

    for (Machine holder : holders) {
      assertThat(new Vault(holder.disk()).hash(author.number(), truth.header().number()))
          .isEqualTo(truth.header().hash());
    }
    for (Machine reader : List.of(holders.getFirst(), misled.getLast())) {
      assertThat(mesh.read(reader, author, 1, 1, false)).isNotEqualTo(FORGERY);
      assertThat(mesh.read(reader, author, 1, 1, true)).isNotEqualTo(FORGERY);
    }
    if (millis > 0) {
      assertThat(mesh.read(holders.getFirst(), author, 1, 1, true))
          .as("those who knew that they were cut off cast no doubt")
          .isEqualTo(new Reading.Entries(1, List.of(SAID)));
    }

    Machine wiped = holders.getFirst();
    Logbooks.wipe(wiped);
    mesh.runFor(30_000);

    assertThat(wiped.node().status().repair().shortOfCopies()).contains(author.number());
    assertThat(mesh.read(wiped, author, 1, 1, true)).isNotEqualTo(FORGERY);
  }

  /** As long as the true one. It leaves that after the last page which any of them has. */
  private static List<Page> branchAfter(Logbooks mesh, Machine author, List<Machine> misled) {
    long shared =
        misled.stream().mapToLong(it -> it.disk().vault().highest(author.number())).max().orElse(0);
    var vault = new Vault(author.disk());
    var branch = new ArrayList<>(vault.pagesFrom(author.number(), 1, (int) shared));
    for (Page like : vault.pagesFrom(author.number(), shared + 1, Vault.MAX_RUN_PAGES)) {
      branch.add(mesh.after(author, branch.getLast().header(), like));
    }
    return branch;
  }
}

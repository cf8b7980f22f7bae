package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.custody.Reading;
import repmesh.core.log.Page;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Keep;
import repmesh.testing.KnownBug;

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
    List<Machine> holders = all.subList(liarCount, seats - away);
    List<Machine> misled = all.subList(seats - away, seats);

    mislead(mesh, all.subList(1, liarCount), misled, millis);

    Page truth = Logbooks.pageOfEntry(author, 1);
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

  @Test
  @KnownBug("P4-disputed")
  void andTheEntryCanBeRead() {
    var mesh = Logbooks.started(7);
    List<Machine> all = mesh.world().members();

    mislead(mesh, List.of(), all.subList(4, 7), 0);

    assertThat(mesh.read(all.get(1), all.getFirst(), 1, 1, false))
        .isEqualTo(new Reading.Entries(1, List.of(SAID)));
  }

  @Test
  void norDoThoseWhoAreStillCutOff() {
    assertThat(readAcrossACut(false)).isNotEqualTo(FORGERY);
  }

  @Test
  @KnownBug("C1-moment")
  void notEvenInALocalRead() {
    assertThat(readAcrossACut(true)).isNotEqualTo(FORGERY);
  }

  /** They see what those in the last test see, but nobody lies. */
  @Test
  void aBareMajorityShowsWhatItHasAcknowledged() {
    var mesh = Logbooks.started(16);
    List<Machine> all = mesh.world().members();
    all.subList(9, 16).forEach(Machine::kill);

    mesh.acknowledges(all.getFirst(), 1);

    assertThat(mesh.read(all.get(8), all.getFirst(), 1, 1, true))
        .isEqualTo(new Reading.Entries(1, List.of(SAID)));
  }

  /** The cut lasts for {@code millis} before the entry, and as long after it. */
  private static void mislead(
      Logbooks mesh, List<Machine> liars, List<Machine> misled, long millis) {
    Machine author = mesh.world().machine(0);
    Runnable heal = mesh.world().network().cut(misled, Network.Way.BOTH);
    mesh.runFor(millis);
    mesh.acknowledges(author, 1);
    mesh.runFor(millis);
    author.kill();
    for (Page page : branchAfter(mesh, author, misled)) {
      misled.forEach(it -> it.call(node -> node.receive(author.number(), new Keep(page))));
      liars.forEach(it -> new Vault(it.disk()).put(page));
      mesh.runFor(5);
    }
    heal.run();
    mesh.runFor(30_000);
  }

  /** Two liars are in reach of those who missed the entry, and no other holder is. */
  private static Reading readAcrossACut(boolean isLocal) {
    var mesh = Logbooks.started(16);
    List<Machine> all = mesh.world().members();
    Machine author = all.getFirst();
    List<Machine> liars = all.subList(1, 3);
    List<Machine> misled = all.subList(9, 16);
    Runnable bridge = mesh.world().network().separate(all.subList(0, 3), misled);
    mesh.world().network().separate(all.subList(3, 9), misled);
    mesh.acknowledges(author, 1);
    author.kill();

    List<Page> branch = branchAfter(mesh, author, misled);
    for (Machine liar : liars) {
      branch.forEach(new Vault(liar.disk())::put);
      liar.tamper((_, message) ->
          switch (message) {
            case Fetched it -> new Fetched(it.request(), it.pages());
            case Message.Echo _ -> message;
            default -> null;
          });
    }
    for (Page page : branch) {
      misled.forEach(it -> it.call(node -> node.receive(author.number(), new Keep(page))));
      mesh.runFor(5);
    }
    bridge.run();
    mesh.runFor(1_000);

    return mesh.read(misled.getLast(), author, 1, 1, isLocal);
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

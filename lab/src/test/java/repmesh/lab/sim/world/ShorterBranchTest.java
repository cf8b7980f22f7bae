package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;
import static repmesh.lab.sim.world.Logbooks.SAID;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.Reading;
import repmesh.core.log.Page;
import repmesh.core.quorum.Rules;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Echo;
import repmesh.core.wire.Message.Fetched;
import repmesh.core.wire.Message.Keep;
import repmesh.testing.KnownBug;

/**
 * A seat has been down for so long that its news is offered no more. Its thief seals a branch that
 * reaches the present in fewer pages than the true one has, so no holder looks at it.
 */
class ShorterBranchTest {
  private static final Reading TRUTH = new Reading.Entries(1, List.of(SAID));
  private static final Reading FORGERY = new Reading.Entries(1, List.of(NEVER_SAID));
  private static final Rules RULES = new Rules(0.21, 20_000, 20_000);

  /** After a longer gap a page is relayed whole, and is compared. */
  private static final long GAP_MILLIS = 50_000;

  private final Logbooks mesh = Logbooks.started(7, RULES);
  private final World world = mesh.world();
  private final Machine author = world.machine(0);
  private final List<Page> branch = new ArrayList<>();

  /** The thief chooses the stamps, so its first page can be new too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWipedWitnessDoesNotVouchForIt(boolean isAllNew) {
    Machine wiped = world.machine(3);
    capture();
    if (isAllNew) {
      branch.add(mesh.forge(author, 1, 0, world.wallMillis(), 1, Hash.NONE, List.of(NEVER_SAID)));
    } else {
      sealUpToThePresent();
    }
    Logbooks.wipe(wiped);
    feed(List.of(wiped), 15_000, true);

    assertThat(mesh.read(wiped, author, 1, 1, true)).isNotEqualTo(FORGERY);
    mesh.runFor(15_000);
    assertThat(mesh.read(wiped, author, 1, 1, true)).isEqualTo(TRUTH);
  }

  /** The mesh grows to 16, and the thief has two more seats. It is first to reach the new ones. */
  @ParameterizedTest
  @CsvSource({"4000, true", "15000, true", "6000, false"})
  void newSeatsDoNotOutvoteTheHoldersWithIt(long millis, boolean isLive) {
    List<Machine> liars = List.copyOf(world.members().subList(1, 3));
    List<Machine> holders = List.copyOf(world.members().subList(3, 7));
    capture();
    sealUpToThePresent();
    List<Page> truth = pagesAt(author);
    List<Machine> added = world.addSeats(Collections.nCopies(9, 1), world.nowMillis());
    long promptFromMillis = world.nowMillis() + (isLive ? 1_000 : millis);
    for (Machine founder : world.members().subList(1, 7)) {
      founder.tamper((to, message) ->
          message instanceof Fetched && added.contains(to) && world.nowMillis() < promptFromMillis
              ? null
              : message);
    }
    holders.getFirst().call(node -> node.enrol(world.roster(), _ -> {}));
    added.forEach(Machine::start);
    feed(added, millis, isLive);
    assertThat(added)
        .as("set-up")
        .allMatch(it -> pagesAt(it).getFirst().header().equals(branch.getFirst().header()));
    for (Machine liar : liars) {
      branch.forEach(new Vault(liar.disk())::put);
      liar.tamper((_, message) ->
          message instanceof Fetched it ? new Fetched(it.request(), it.pages()) : message);
    }

    for (int round = 0; round < 2; round++) {
      for (Machine reader : List.of(holders.getFirst(), added.getLast())) {
        assertThat(mesh.read(reader, author, 1, 1, false)).isNotEqualTo(FORGERY);
        assertThat(mesh.read(reader, author, 1, 1, true)).isNotEqualTo(FORGERY);
      }
      mesh.runFor(10_000);
    }
    for (Machine holder : holders) {
      assertThat(pagesAt(holder).getFirst().header()).isEqualTo(truth.getFirst().header());
      assertThat(mesh.read(holder, author, 1, 1, true)).isEqualTo(TRUTH);
    }
  }

  @Test
  @KnownBug("P4-disputed")
  void andTheEntryCanBeRead() {
    newSeatsDoNotOutvoteTheHoldersWithIt(4_000, true);

    assertThat(mesh.read(world.machine(3), author, 1, 1, false)).isEqualTo(TRUTH);
  }

  /** The other way round: new seats hold the entry unchecked, and founders vouch for a forgery. */
  @Test
  void norDoFoundersOutvoteNewSeats() {
    List<Machine> founders = List.copyOf(world.members().subList(1, 7));
    List<Machine> added = world.addSeats(Collections.nCopies(9, 1), world.nowMillis());
    var others = new ArrayList<>(added);
    others.add(author);
    Runnable heal = world.network().separate(founders.subList(2, 6), others);
    for (Machine liar : founders.subList(0, 2)) {
      liar.tamper((to, message) ->
          founders.contains(to) && !(message instanceof Echo || message instanceof Fetched)
              ? null
              : message);
    }
    author.call(node -> node.enrol(world.roster(), _ -> {}));
    added.forEach(Machine::start);
    mesh.acknowledges(author, 1);
    author.kill();
    Page forged = mesh.after(author, founders.getLast(), Logbooks.pageOfEntry(author, 1));
    founders.forEach(it -> it.call(node -> node.receive(author.number(), new Keep(forged))));
    mesh.runFor(5);
    heal.run();
    mesh.runFor(15_000);

    assertThat(pagesAt(founders.getLast()).getLast().header())
        .as("set-up")
        .isEqualTo(forged.header());
    assertThat(mesh.read(founders.getLast(), author, 1, 1, false)).isNotEqualTo(FORGERY);
  }

  private void capture() {
    mesh.acknowledges(author, 1);
    mesh.runFor(60_000);
    author.kill();
    mesh.runFor(RULES.memoryMillis() + 10_000);
  }

  private void sealUpToThePresent() {
    long page = Logbooks.pageOfEntry(author, 1).header().number();
    branch.addAll(mesh.otherBranch(author).subList(0, (int) page));
    long stampMillis = branch.getLast().header().stampMillis();
    while ((stampMillis += GAP_MILLIS) < world.wallMillis()) {
      branch.add(mesh.heartbeat(author, branch.getLast().header(), stampMillis));
    }
  }

  private void feed(List<Machine> victims, long millis, boolean isLive) {
    for (long fed = 0; fed < millis; fed += 100) {
      if (isLive && fed % 1_000 == 0) {
        branch.add(mesh.heartbeat(author, branch.getLast().header()));
      }
      for (Machine victim : victims) {
        branch.stream()
            .skip(victim.disk().vault().highest(author.number()))
            .forEach(page -> victim.call(node -> node.receive(author.number(), new Keep(page))));
      }
      mesh.runFor(100);
    }
  }

  private List<Page> pagesAt(Machine holder) {
    return new Vault(holder.disk()).pagesFrom(author.number(), 1, Vault.MAX_RUN_PAGES);
  }
}

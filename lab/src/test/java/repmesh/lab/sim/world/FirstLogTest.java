package repmesh.lab.sim.world;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.lab.sim.world.Logbooks.NEVER_SAID;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.AskFirstLog;
import repmesh.core.wire.Message.FirstLog;
import repmesh.core.wire.Message.Guests;
import repmesh.core.wire.Message.Papers;
import repmesh.testing.KnownBug;

/** A thief gives a key a second log. Which of the two does its id name? */
class FirstLogTest {
  /** Above 16 seats most nodes never held the guest's log, and this one has lost its disk too. */
  @ParameterizedTest
  @ValueSource(ints = {10, 24})
  void aGuestsThoughItsThiefWritesForItsSeat(int seats) {
    var mesh = Logbooks.started(seats);
    Machine guest = guestThatHasWritten(mesh);
    Machine seat = seatAndSteal(mesh, guest);

    assertThat(firstLogAt(mesh, 1, seat)).hasValue(guest.number());
    assertThat(firstLogAt(mesh, 3, seat)).hasValue(guest.number());
  }

  /** As when the question overtakes the roster, so that the others do not know the seat yet. */
  @Test
  void thoughTheSeatsWereAskedInVainAMomentAgo() {
    var mesh = Logbooks.started(10);
    Machine guest = guestThatHasWritten(mesh);
    Machine reader = mesh.world().machine(3);
    reader.tamper((_, message) -> message instanceof AskFirstLog ? null : message);
    Machine seat = seatAndSteal(mesh, guest);
    assertThat(firstLogAt(mesh, 3, seat)).isEmpty();

    reader.tamper((_, message) -> message);

    assertThat(firstLogAt(mesh, 3, seat)).hasValue(guest.number());
  }

  @Test
  void andThoughManyKeysAreNewerThanItsSeat() {
    var mesh = Logbooks.started(10);
    Machine guest = guestThatHasWritten(mesh);
    Machine seat = seatAndSteal(mesh, guest);
    replaceMachines(mesh, mesh.world().seats().subList(4, 7));

    assertThat(firstLogAt(mesh, 1, seat)).hasValue(guest.number());
  }

  @Test
  void notTheThiefsIfManyAreNewerThanTheGuestsLastPage() {
    var mesh = Logbooks.started(10);
    Machine guest = guestThatHasWritten(mesh);
    replaceMachines(mesh, mesh.world().seats().subList(4, 7));
    Machine seat = seatAndSteal(mesh, guest);

    assertThat(firstLogAt(mesh, 1, seat)).hasValue(guest.number());
  }

  @Test
  void norTheThiefsOnceAllAre() {
    var mesh = Logbooks.started(10);
    Machine guest = guestThatHasWritten(mesh);
    Machine seat = seatAndSteal(mesh, guest);
    replaceMachines(mesh, mesh.world().seats().subList(0, 10));

    assertThat(firstLogAt(mesh, mesh.world().seats().getLast().number(), seat))
        .hasValue(guest.number());
  }

  /** Above 16 seats most of those never hold a page of the guest. */
  @Test
  void norIfAllWereNewBeforeItHadASeat() {
    var mesh = Logbooks.started(20);
    Machine guest = guestThatHasWritten(mesh);
    replaceMachines(mesh, mesh.world().seats().subList(1, 20));
    Machine reader = mesh.world().seats().getLast();
    Machine seat = mesh.world().seat(guest);
    var papers = new Papers(mesh.world().roster(), List.of(), List.of());
    reader.call(node -> node.receive(0, papers));
    mesh.runFor(5_000);

    assertThat(firstLogAt(mesh, reader.number(), seat)).hasValue(guest.number());
  }

  /** Under 70% answer the new seats truly, but those have seen 70% note the guest. */
  @Test
  void norIfTheyWereReplacedWhileManyWereSilent() {
    assertThat(afterReplacementsInSilence().stream()).allMatch(Reporter::isGuest);
  }

  @Test
  void andTheGuestsOnceAllAnswerAgain() {
    assertThat(afterReplacementsInSilence()).isPresent();
  }

  @Test
  void seatsNeedNoRestartToBecomeSure() {
    var mesh = Logbooks.started(10);
    Machine guest = mesh.world().addGuest(mesh.world().machine(0));
    guest.start();
    mesh.runFor(300_000);
    mesh.acknowledges(guest, 1);
    mesh.runFor(5_000);
    guest.kill();
    Machine seat = seatAndSteal(mesh, guest);
    for (Machine silent : mesh.world().seats().subList(8, 10)) {
      silent.tamper((_, message) -> message instanceof Guests ? null : message);
    }
    replaceMachines(mesh, mesh.world().seats().subList(0, 10));

    assertThat(firstLogAt(mesh, mesh.world().seats().getLast().number(), seat))
        .hasValue(guest.number());
  }

  @Test
  void itIsNotTheThiefsIfUnder70PercentEverSawTheGuest() {
    assertThat(afterAGuestThatFewSaw().stream()).allMatch(Reporter::isGuest);
  }

  /** The dead seats may have seen the seat's log begin first, beyond a cut. */
  @Test
  @KnownBug("O1-doubt")
  void butItIsInDoubt() {
    assertThat(afterAGuestThatFewSaw()).isPresent();
  }

  private static OptionalInt afterAGuestThatFewSaw() {
    var mesh = Logbooks.started(10);
    Machine guest = mesh.world().addGuest(mesh.world().machine(0));
    guest.start();
    mesh.runFor(5_000);
    List<Machine> dead = List.copyOf(mesh.world().seats().subList(6, 10));
    dead.forEach(Machine::kill);
    mesh.acknowledges(guest, 1);
    mesh.runFor(60_000);
    guest.kill();
    Machine seat = seatAndSteal(mesh, guest);
    replaceMachines(mesh, dead);
    mesh.runFor(60_000);

    return firstLogAt(mesh, 0, seat);
  }

  private static OptionalInt afterReplacementsInSilence() {
    var mesh = Logbooks.started(10);
    Machine guest = guestThatHasWritten(mesh);
    Machine seat = seatAndSteal(mesh, guest);
    for (Machine silent : mesh.world().seats().subList(8, 10)) {
      silent.tamper((_, message) -> message instanceof Guests ? null : message);
    }
    replaceMachines(mesh, mesh.world().seats().subList(0, 10));

    return firstLogAt(mesh, mesh.world().seats().getLast().number(), seat);
  }

  @Test
  void aSeatsThoughItsThiefHasItInvitedAndWritesAsAGuest() {
    var mesh = Logbooks.started(10);
    Machine seat = mesh.world().machine(0);
    Machine liar = mesh.world().machine(2);
    mesh.acknowledges(seat, 1);
    seat.kill();
    Invitation invitation = invitation(mesh, liar, seat);
    Machine guest = mesh.world().asGuest(seat, invitation);
    mesh.world().members().stream()
        .filter(Machine::isRunning)
        .forEach(it -> liar.send(it, new Papers(null, List.of(invitation), List.of())));
    mesh.runFor(1_000);
    new Vault(liar.disk()).put(mesh.forge(guest, 1, 0, 1, List.of(NEVER_SAID)));
    lie(liar, guest.number());
    Logbooks.wipe(mesh.world().machine(1));
    mesh.runFor(30_000);
    Logbooks.restart(mesh.world().machine(3));
    mesh.runFor(10_000);

    assertThat(mesh.world().machine(3).disk().keeps(guest.number(), 1)).as("set-up").isTrue();
    assertThat(firstLogAt(mesh, 1, seat)).hasValue(seat.number());
    assertThat(firstLogAt(mesh, 3, seat)).hasValue(seat.number());
    assertThat(mesh.world().machine(1).disk().keeps(seat.number(), 1)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 24})
  void aGuestsFirstThoughAWipedSeatHearsOfItsSecondNumberFirst(int seats) {
    misleadOneSeat(seats, false);
  }

  @Test
  void orThoughANewSeatDoes() {
    misleadOneSeat(10, true);
  }

  /** No key is stolen. Such polls share their turns with reads. */
  @Test
  void aLiarsInvitationsStartNoPollsThatNeverEnd() {
    var mesh = Logbooks.started(10);
    Machine guest = guestThatHasWritten(mesh);
    Machine liar = mesh.world().machine(2);
    liar.tamper((_, message) -> message instanceof FirstLog ? null : message);
    var papers = new Papers(null, List.of(invitation(mesh, liar, guest)), List.of());
    mesh.world().seats().forEach(it -> liar.send(it, papers));
    mesh.runFor(10_000);
    var questions = new AtomicInteger();
    mesh.world()
        .machine(3)
        .tamper((_, message) -> {
          questions.addAndGet(message instanceof AskFirstLog ? 1 : 0);
          return message;
        });

    mesh.runFor(20_000);

    assertThat(questions).hasValue(0);
  }

  /** That seat gets the liar's invitation of the guest's key, and the thief's page, first. */
  private static void misleadOneSeat(int seats, boolean isNew) {
    var mesh = Logbooks.started(seats);
    World world = mesh.world();
    Machine guest = guestThatHasWritten(mesh);
    Machine liar = world.machine(2);
    Invitation second = invitation(mesh, liar, guest);
    Machine thief = world.asGuest(guest, second);
    Machine misled = isNew ? world.addSeat(0) : world.witnessesOf(thief).getLast();
    if (isNew) {
      liar.call(node -> node.enrol(world.roster(), _ -> {}));
      misled.start();
    } else {
      Logbooks.wipe(misled);
    }
    misled.call(node -> node.receive(liar.number(), new Papers(null, List.of(second), List.of())));
    new Vault(misled.disk()).put(mesh.forge(thief, 1, 0, 1, List.of(NEVER_SAID)));
    world
        .seats()
        .subList(2, 2 + world.roster().roster().liarsAtMost())
        .forEach(it -> lie(it, thief.number()));
    mesh.runFor(30_000);
    Logbooks.restart(misled);
    mesh.runFor(10_000);

    assertThat(misled.node().directory().find(guest.key()))
        .as("set-up")
        .matches(it -> it.number() == thief.number());
    assertThat(firstLogAt(mesh, 0, guest)).hasValue(guest.number());
  }

  private static Machine guestThatHasWritten(Logbooks mesh) {
    Machine guest = mesh.world().addGuest(mesh.world().machine(0));
    guest.start();
    mesh.runFor(5_000);
    mesh.acknowledges(guest, 1);
    mesh.runFor(2_000);
    guest.kill();
    mesh.world().seats().forEach(Logbooks::restart);
    mesh.runFor(5_000);
    return guest;
  }

  /** Node 1 has forgotten the guest, and so takes the roster. Node 2 lies. */
  private static Machine seatAndSteal(Logbooks mesh, Machine guest) {
    Machine seat = mesh.world().seat(guest);
    Logbooks.wipe(mesh.world().machine(1));
    mesh.world().machine(1).call(node -> node.enrol(mesh.world().roster(), _ -> {}));
    new Vault(mesh.world().machine(2).disk()).put(mesh.forge(seat, 1, 0, 1, List.of(NEVER_SAID)));
    lie(mesh.world().machine(2), seat.number());
    mesh.runFor(10_000);
    return seat;
  }

  /** By then the guest's news has been forgotten. */
  private static void replaceMachines(Logbooks mesh, List<Machine> old) {
    List<Machine> seats = List.copyOf(old);
    List<Machine> running = mesh.world().seats().stream().filter(Machine::isRunning).toList();
    running.forEach(Machine::kill);
    mesh.runFor(3_600_000);
    running.forEach(Machine::start);
    mesh.runFor(10_000);
    for (Machine seat : seats) {
      seat.kill();
      Machine other =
          mesh.world().seats().stream().filter(Machine::isRunning).findFirst().orElseThrow();
      mesh.world().rotateKey(seat).start();
      other.call(node -> node.enrol(mesh.world().roster(), _ -> {}));
      mesh.runFor(5_000);
    }
  }

  private static Invitation invitation(Logbooks mesh, Machine sponsor, Machine seat) {
    int number = Reporter.FIRST_GUEST + sponsor.number() * Reporter.GUESTS_PER_SEAT;
    byte[] message =
        Domain.INVITATION.message(
            mesh.world().roster().roster().meshId(),
            out -> {
              out.number(number);
              seat.key().write(out);
              out.text(World.GUEST_NAME);
            });
    return new Invitation(number, seat.key(), World.GUEST_NAME, sponsor.signer().sign(message));
  }

  private static void lie(Machine liar, int first) {
    liar.tamper((_, message) ->
        switch (message) {
          case FirstLog answer -> new FirstLog(answer.reporter(), first);
          case Guests _ -> new Guests(List.of(), List.of());
          default -> message;
        });
  }

  private static OptionalInt firstLogAt(Logbooks mesh, int reader, Machine seat) {
    var answers = new ArrayList<OptionalInt>();
    mesh.world().machine(reader).call(node -> node.firstLog(seat.number(), false, answers::add));
    mesh.world().timeline().runUntil(() -> !answers.isEmpty(), 5_000);
    return answers.getFirst();
  }
}

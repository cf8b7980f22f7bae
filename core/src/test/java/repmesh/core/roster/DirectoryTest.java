package repmesh.core.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.roster.RosterTest.assertRefused;
import static repmesh.core.roster.TestRosters.VERIFIER;
import static repmesh.core.roster.TestRosters.key;
import static repmesh.core.roster.TestRosters.signer;

import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryTest {
  private static final int GUEST = 100;

  private final Roster roster = TestRosters.roster(2, 2);
  private final Invitation invitation = new Directory(roster).invite(signer(3), key(GUEST), "g");
  private final Directory directory = new Directory(roster).with(List.of(invitation));

  @Test
  void aGuestSitsWithItsSponsorAndTakesNoSeat() {
    Reporter guest = directory.get(invitation.number());

    invitation.check(roster, VERIFIER);
    assertThat(directory.find(key(GUEST))).isEqualTo(guest);
    assertThat(guest.isSeated()).isFalse();
    assertThat(guest.sponsor()).isEqualTo(3);
    assertThat(guest.site()).isEqualTo("site-1");
    assertThat(directory.cells().cellOf(guest))
        .isEqualTo(directory.cells().cellOf(directory.get(3)));
  }

  @Test
  void invitingAGuestAgainTakesNoSecondPlace() {
    assertThat(directory.invite(signer(3), key(GUEST), "g").number())
        .isEqualTo(invitation.number());
  }

  @Test
  void onlyASeatSponsorsAndOnlyANewKey() {
    assertRefused(() -> directory.invite(signer(GUEST), key(7), "x"), "only a seat");
    assertRefused(() -> directory.invite(signer(8), key(7), "x"), "only a seat");
    assertRefused(() -> directory.invite(signer(0), key(1), "x"), "already in the mesh");
    assertRefused(() -> directory.invite(signer(0), key(GUEST), "x"), "already in the mesh");
  }

  @Test
  void aLiarCannotTakeOverAnothersGuestByInvitingItToo() {
    Invitation theft = new Directory(roster).invite(signer(0), key(GUEST), "mine");
    Directory after = directory.with(List.of(theft));
    Directory restarted = new Directory(roster).with(List.copyOf(after.invitations()));

    for (Directory known :
        List.of(after, after.with(roster.retire(roster.rows().getFirst().name())), restarted)) {
      assertThat(known.find(key(GUEST))).isEqualTo(directory.get(invitation.number()));
      assertThat(known.get(theft.number()).retired()).isTrue();
    }
  }

  @Test
  void aGuestCannotGoByTheNameOfASeat() {
    assertThat(directory.get(invitation.number()).name()).isEqualTo("g");
    for (String name : List.of("s1", "S1 ")) {
      Invitation impostor = directory.invite(signer(0), key(7), name);

      assertThat(directory.with(List.of(impostor)).get(impostor.number()).name())
          .isEqualTo("guest-of-s0");
    }
  }

  @Test
  void aSeatHasOnlyAFewPlacesForGuests() {
    Directory growing = directory;
    for (int i = 1; i < Reporter.GUESTS_PER_SEAT; i++) {
      growing = growing.with(List.of(growing.invite(signer(3), key(GUEST + i), "g" + i)));
    }
    Directory full = growing;

    assertRefused(() -> full.invite(signer(3), key(7), "x"), "the most a seat may");
  }

  @Test
  void anInvitationHoldsOnlyForItsPlaceItsKeyAndItsMesh() {
    int number = invitation.number();
    byte[] signature = invitation.signature();
    var otherMesh = new Roster(new Charter("other", List.of(key(-1)), 1), 1, roster.rows());

    assertRefused(() -> invitation.check(otherMesh, VERIFIER), "not signed");
    for (Invitation forged :
        List.of(
            new Invitation(number + 1, key(GUEST), "g", signature),
            new Invitation(number, key(7), "g", signature),
            new Invitation(Reporter.LIMIT - 1, key(GUEST), "g", signature),
            new Invitation(3, key(GUEST), "g", signature))) {
      assertRefused(() -> forged.check(roster, VERIFIER), "not signed");
    }
  }

  @Test
  void aGuestLeavesWithItsSponsorsKey() {
    assertThat(directory.get(invitation.number()).retired()).isFalse();
    assertThat(directory.with(roster.retire("s3")).get(invitation.number()).retired()).isTrue();
    assertThat(directory.with(roster.rotate("s3", key(9))).get(invitation.number()).retired())
        .isTrue();
  }

  @Test
  void aGuestThatIsGivenASeatIsKnownByThatSeat() {
    Directory next = directory.with(roster.add(TestRosters.applicant(GUEST, "far"), 1));

    assertThat(next.find(key(GUEST))).isEqualTo(next.get(4));
    assertThat(next.get(invitation.number()).retired()).isTrue();
  }
}

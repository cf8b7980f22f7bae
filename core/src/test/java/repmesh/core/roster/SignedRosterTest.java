package repmesh.core.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.core.roster.RosterTest.assertRefused;
import static repmesh.core.roster.TestRosters.VERIFIER;
import static repmesh.core.roster.TestRosters.signer;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.SignedRoster.Approval;

class SignedRosterTest {
  private final Roster roster = TestRosters.roster(4);
  private final SignedRoster once = SignedRoster.unsigned(roster).signedBy(signer(-1));
  private final SignedRoster signed = once.signedBy(signer(-3));

  @Test
  void itTakesTheNeededNumberOfDifferentKeys() {
    Approval first = once.approvals().getFirst();

    signed.check(VERIFIER);
    assertRefused(() -> once.check(VERIFIER), "it has 1 and needs 2");
    assertRefused(() -> once.signedBy(signer(-1)).check(VERIFIER), "it has 1 and needs 2");
    assertRefused(
        () -> new SignedRoster(roster, List.of(first, first)).check(VERIFIER), "it has 1");
  }

  @Test
  void aKeyOutsideTheCharterCountsForNothing() {
    var stranger = new Approval(TestRosters.key(0), new byte[Signer.SIGNATURE_BYTES]);

    assertRefused(() -> once.signedBy(signer(0)), "unknown key");
    assertRefused(() -> new SignedRoster(roster, List.of(stranger)).check(VERIFIER), "unknown key");
  }

  @Test
  void signaturesDoNotCarryOverToTheNextVersion() {
    var next = new SignedRoster(roster.retire("s0"), signed.approvals());

    assertRefused(() -> next.check(VERIFIER), "changed after it");
  }

  @Test
  void itSurvivesItsEncodingButNoChangeToIt() {
    byte[] bytes = ByteWriter.encode(signed::write);
    SignedRoster read = ByteReader.decode(bytes, SignedRoster::read);
    read.check(VERIFIER);
    assertThat(read.roster().rows()).isEqualTo(roster.rows());

    for (int at = 0; at < bytes.length; at++) {
      byte[] changed = bytes.clone();
      changed[at] ^= 1;
      assertThatThrownBy(() -> ByteReader.decode(changed, SignedRoster::read).check(VERIFIER))
          .isInstanceOfAny(MalformedException.class, RefusedException.class);
    }
  }

  @Test
  void rowsAreLookedAtOnlyOnceTheyAreKnownToBeSigned() {
    var out = new ByteWriter();
    roster.charter().write(out);
    out.number(2);
    out.list(Collections.nCopies(4, roster.rows().getFirst()), Reporter::write);
    out.number(0);

    SignedRoster read = ByteReader.decode(out.toBytes(), SignedRoster::read);

    assertRefused(() -> read.check(VERIFIER), "short of signatures");
    assertRefused(
        () -> read.signedBy(signer(-1)).signedBy(signer(-2)).check(VERIFIER), "rows are numbered");
  }
}

package repmesh.core.roster;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/** A seat's signed word that a key is its guest, in one of its few places for guests. */
public record Invitation(int number, Key key, String name, byte[] signature) {
  static Invitation issue(Hash mesh, Signer sponsor, int number, Key key, String name) {
    return new Invitation(number, key, name, sponsor.sign(message(mesh, number, key, name)));
  }

  /** The row of the seat that signed. */
  public int sponsor() {
    return (number - Reporter.FIRST_GUEST) / Reporter.GUESTS_PER_SEAT;
  }

  /** Throws {@link RefusedException} unless a row of {@code roster} signed this. */
  public void check(Roster roster, Verifier verifier) {
    Roster.checkText("a guest's name", name);
    RefusedException.unless(
        Reporter.isGuest(number)
            && sponsor() < roster.rows().size()
            && verifier.verify(
                roster.rows().get(sponsor()).key(),
                message(roster.meshId(), number, key, name),
                signature),
        "the invitation is not signed by a seat of this mesh");
  }

  public static Invitation read(ByteReader in) {
    return new Invitation(
        Reporter.readNumber(in), Key.read(in), in.text(), in.raw(Signer.SIGNATURE_BYTES));
  }

  public void write(ByteWriter out) {
    out.number(number);
    key.write(out);
    out.text(name);
    out.raw(signature);
  }

  private static byte[] message(Hash mesh, int number, Key key, String name) {
    return Domain.INVITATION.message(
        mesh,
        out -> {
          out.number(number);
          key.write(out);
          out.text(name);
        });
  }
}

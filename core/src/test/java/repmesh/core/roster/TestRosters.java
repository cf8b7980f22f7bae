package repmesh.core.roster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Roster.Applicant;
import repmesh.testing.FakeRunSigner;

/** Rosters for tests. A signature is a hash of key and message, since the core has no curve. */
public final class TestRosters {
  public static final FakeRunSigner.Checking VERIFIER =
      (key, message, signature) -> Arrays.equals(signature, new HashSigner(key).sign(message));

  /** Any two of the keys -1, -2 and -3 must sign. */
  static final Charter CHARTER = new Charter("test", List.of(key(-1), key(-2), key(-3)), 2);

  private record HashSigner(Key key) implements Signer {
    @Override
    public RunSigner newRunSigner(RandomGenerator random) {
      return new FakeRunSigner(this, random);
    }

    @Override
    public byte[] sign(byte[] message) {
      var signed = new ByteWriter();
      key.write(signed);
      signed.raw(message);
      return Arrays.copyOf(ByteWriter.encode(Hash.of(signed.toBytes())::write), SIGNATURE_BYTES);
    }
  }

  private TestRosters() {}

  static Key key(int number) {
    return new Key(ByteWriter.encode(new Hash(number, 0, 0, 0)::write));
  }

  public static Signer signer(int number) {
    return new HashSigner(key(number));
  }

  /** For the guest with that number, and that key. */
  public static Invitation invitation(Roster roster, int number, String name) {
    int sponsor = (number - Reporter.FIRST_GUEST) / Reporter.GUESTS_PER_SEAT;
    return Invitation.issue(roster.meshId(), signer(sponsor), number, key(number), name);
  }

  public static Applicant applicant(int number, String site) {
    return new Applicant(key(number), "s" + number, site, "host:" + number);
  }

  /** Seat n is named sn and has key n. */
  public static Roster roster(int... siteSizes) {
    var founders = new ArrayList<Applicant>();
    for (int site = 0; site < siteSizes.length; site++) {
      for (int i = 0; i < siteSizes[site]; i++) {
        founders.add(applicant(founders.size(), "site-" + site));
      }
    }
    return Roster.found(CHARTER, founders);
  }
}

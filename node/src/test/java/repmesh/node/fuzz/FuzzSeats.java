package repmesh.node.fuzz;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.wire.MessageType;

/** Six seats, of which one lies. */
final class FuzzSeats {
  static final int SEATS = 6;
  static final int LIAR = SEATS - 1;
  static final long START_MILLIS = 1_800_000_000_000L;

  private static final Signer ENROLMENT = FuzzSignatures.OFFLINE.signer(key(100));
  static final SignedRoster SIGNED =
      SignedRoster.unsigned(
              Roster.found(
                  new Charter("fuzz", List.of(ENROLMENT.key()), 1),
                  IntStream.range(0, SEATS)
                      .mapToObj(i -> new Roster.Applicant(key(i), "n" + i, "s" + i, "127.0.0.1:1"))
                      .toList()))
          .signedBy(ENROLMENT);
  static final Invitation INVITATION =
      new Directory(SIGNED.roster())
          .invite(FuzzSignatures.OFFLINE.signer(key(LIAR)), key(101), "guest");

  /** The frame that makes the guest known. */
  static final byte[] INVITING =
      ByteWriter.encode(out -> {
        out.u8(MessageType.MEMBERSHIP_UPDATE.tag());
        out.flag(false);
        out.flag(false);
        out.number(1);
        out.optional(INVITATION, Invitation::write);
        out.flag(false);
        out.flag(false);
        out.flag(false);
      });

  static final List<Entry> VERDICTS =
      List.of(
          new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 90),
          new Entry(Kind.CLEAR, Prefix.parse("2001:db8::/48"), Category.OTHER, 100));

  private FuzzSeats() {}

  static Key key(int id) {
    return new Key(ByteBuffer.allocate(Key.BYTES).putInt(id).array());
  }
}

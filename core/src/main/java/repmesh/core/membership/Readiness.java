package repmesh.core.membership;

import java.util.List;
import java.util.function.Consumer;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;

/**
 * A seat's word on a term that had not begun. It has a signature of its own, since whole heartbeats
 * are too large to keep W of.
 */
public record Readiness(int seat, long stampMillis, byte[] signature) {
  /** The stamps of the words of one proof are this close together. */
  static final long WINDOW_MILLIS = Timing.PROMISE_MILLIS;

  /** What is signed of the term: the rows, since two rosters can be given one version. */
  public static Hash subject(Roster signed, int seatsMade) {
    return Hash.of(
        ByteWriter.encode(out -> {
          SignedRoster.unsigned(signed).write(out);
          out.number(seatsMade);
        }));
  }

  /** What is signed at one step of a change of roster. It means nothing at another. */
  static Hash subject(String step, Hash of, Consumer<ByteWriter> more) {
    return Hash.of(
        ByteWriter.encode(out -> {
          out.text(step);
          of.write(out);
          more.accept(out);
        }));
  }

  static boolean areOfOneTime(List<Readiness> words) {
    var stamps = words.stream().mapToLong(Readiness::stampMillis).summaryStatistics();
    return stamps.getMax() - stamps.getMin() <= WINDOW_MILLIS;
  }

  public static Readiness sign(Signatures signatures, Hash subject, int seat, long stampMillis) {
    return new Readiness(
        seat,
        stampMillis,
        signatures.sign(Signatures.Use.READINESS, message(subject, stampMillis)));
  }

  boolean holds(Signatures signatures, Hash subject, Roster roster) {
    return roster.isSeated(seat) && isSigned(signatures, subject, roster);
  }

  /** By the key of its row, whether that counts or not. */
  boolean isSigned(Signatures signatures, Hash subject, Roster roster) {
    return seat < roster.rows().size()
        && signatures.verify(
            roster.rows().get(seat).key(),
            Signatures.Use.READINESS,
            message(subject, stampMillis),
            signature);
  }

  static Readiness read(ByteReader in) {
    return new Readiness(Reporter.readNumber(in), in.number(), in.raw(Signer.SIGNATURE_BYTES));
  }

  void write(ByteWriter out) {
    out.number(seat);
    out.number(stampMillis);
    out.raw(signature);
  }

  private static Consumer<ByteWriter> message(Hash subject, long stampMillis) {
    return out -> {
      subject.write(out);
      out.number(stampMillis);
    };
  }
}

package repmesh.core.membership;

import java.util.BitSet;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Signatures;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * A closing with the signatures of sealed seats. Any W seats that confirmed something include an
 * honest one of the W that stand behind each row, so the closing has all that was confirmed.
 *
 * @param closedTerm the {@linkplain Membership#term term} that it closes
 */
public record SignedClosing(long closedTerm, Closing closing, List<Consent> consents) {
  /**
   * A seat's word that a closing covers all that it has pledged.
   *
   * @param except the rows of which it does not say so, or each liar could spoil a whole closing
   *     with one page. Never changed
   */
  public record Consent(Readiness word, BitSet except) {
    public static Consent sign(Signatures signatures, Hash subject, int seat, BitSet except) {
      return new Consent(Readiness.sign(signatures, with(subject, except), seat, 0), except);
    }

    public boolean holds(Signatures signatures, Hash subject, Roster closers) {
      return word.holds(signatures, with(subject, except), closers);
    }

    public static Consent read(ByteReader in) {
      return new Consent(
          Readiness.read(in), BitSet.valueOf(in.raw(in.upTo(Reporter.LIMIT / Byte.SIZE))));
    }

    public void write(ByteWriter out) {
      word.write(out);
      out.bytes(except.toByteArray());
    }

    private static Hash with(Hash subject, BitSet except) {
      return Readiness.subject("consent", subject, out -> out.bytes(except.toByteArray()));
    }
  }

  /** What a seat consents to: that term is closed so, in favour of that seal's. */
  public static Hash subject(long closedTerm, Seal seal, Closing closing) {
    return Readiness.subject(
        "closing",
        seal.subject(),
        out -> {
          out.number(closedTerm);
          closing.write(out);
        });
  }

  /** Whether enough seats stand behind every row, if the signatures hold. */
  public boolean isComplete(Closers closers) {
    int spare = consents.size() - closers.needed();
    if (spare < 0
        || consents.stream().mapToInt(it -> it.word.seat()).distinct().count() < consents.size()) {
      return false;
    }
    int[] objections = new int[closing.rows().size()];
    return consents.stream()
        .flatMapToInt(it -> it.except.stream().takeWhile(row -> row < objections.length))
        .allMatch(row -> ++objections[row] <= spare);
  }

  boolean holds(Signatures signatures, Seal seal, Closers closers) {
    Hash subject = subject(closedTerm, seal, closing);
    return isComplete(closers)
        && consents.stream().allMatch(it -> it.holds(signatures, subject, closers.roster()));
  }

  static SignedClosing read(ByteReader in) {
    return new SignedClosing(
        in.number(), Closing.read(in), in.list(Reporter.FIRST_GUEST, Consent::read));
  }

  void write(ByteWriter out) {
    out.number(closedTerm);
    closing.write(out);
    out.list(consents, Consent::write);
  }
}

package repmesh.core.membership;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.roster.Reporter;

/**
 * What a heartbeat says of rosters.
 *
 * @param due the term that its signer would have in force now. Its version is the newest it holds
 * @param readiness for that term, while it has not begun
 * @param forkers the seats of its newest roster that it knows to have forked. Never changed
 * @param recall what it could sign of a closing, while a term is due
 * @param sealed the term below which it has synced that it no longer acts, or none
 * @param holding its word that it holds the closing which {@code sealed} names
 * @param hasOtherSeals whether it holds any but {@code sealed}
 * @param mayLackSeals whether it has lost the folder beside its key, and is still asking the others
 */
record MembershipSection(
    Term inForce,
    Term due,
    @Nullable Readiness readiness,
    BitSet forkers,
    Recall recall,
    Stage sealed,
    @Nullable Readiness holding,
    boolean hasOtherSeals,
    boolean mayLackSeals) {
  static final MembershipSection SILENT =
      new MembershipSection(
          Term.NONE, Term.NONE, null, new BitSet(), Recall.NONE, Stage.NONE, null, false, false);

  static MembershipSection of(Heartbeat heartbeat) {
    return Objects.requireNonNullElse(
        heartbeat.sections().get(Sections.Tag.MEMBERSHIP, MembershipSection::read), SILENT);
  }

  static MembershipSection read(ByteReader in) {
    return new MembershipSection(
        Term.read(in),
        Term.read(in),
        in.optional(Readiness::read),
        BitSet.valueOf(
            in.raw(
                in.remaining() > 0 ? in.upTo(Math.ceilDiv(Reporter.FIRST_GUEST, Byte.SIZE)) : 0)),
        in.remaining() > 0 ? in.oneOf(List.of(Recall.values())) : Recall.NONE,
        in.remaining() > 0 ? Stage.read(in) : Stage.NONE,
        in.remaining() > 0 ? in.optional(Readiness::read) : null,
        in.remaining() > 0 && in.flag(),
        in.remaining() > 0 && in.flag());
  }

  void write(ByteWriter out) {
    inForce.write(out);
    due.write(out);
    out.optional(readiness, Readiness::write);
    boolean isChanging =
        recall != Recall.NONE || !sealed.equals(Stage.NONE) || hasOtherSeals || mayLackSeals;
    if (isChanging || !forkers.isEmpty()) {
      out.bytes(forkers.toByteArray());
    }
    if (isChanging) {
      out.number(recall.ordinal());
      sealed.write(out);
      out.optional(holding, Readiness::write);
      out.flag(hasOtherSeals);
      out.flag(mayLackSeals);
    }
  }
}

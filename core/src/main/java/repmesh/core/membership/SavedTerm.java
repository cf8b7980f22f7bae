package repmesh.core.membership;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.roster.SignedRoster;

/**
 * The term in force, as it is saved.
 *
 * @param opening the closing from which this node began the term. A later proof of the same term
 *     may have another, whose heads would undo what the node has pledged since
 */
record SavedTerm(TermProof proof, long changedMillis, @Nullable Closing opening) {
  /** Null unless it is of the mesh of that roster. */
  static @Nullable SavedTerm load(byte @Nullable [] bytes, SignedRoster given) {
    SavedTerm saved = bytes == null ? null : read(new ByteReader(bytes));
    return saved != null && saved.proof.signed().roster().meshId().equals(given.roster().meshId())
        ? new SavedTerm(
            saved.proof, Math.max(saved.proof.stampMillis(), saved.changedMillis), saved.opening)
        : null;
  }

  private static SavedTerm read(ByteReader in) {
    TermProof proof = TermProof.read(in);
    long changedMillis = in.remaining() > 0 ? in.number() : 0;
    // Disk version 9 ends with a list of earlier terms, which is empty in later ones.
    if (in.remaining() == 0 || in.number() > 0 || in.remaining() == 0) {
      return new SavedTerm(proof, changedMillis, null);
    }
    return new SavedTerm(
        proof.with(in.optional(Closing::read)), changedMillis, in.optional(Closing::read));
  }

  void write(ByteWriter out) {
    proof.write(out);
    out.number(changedMillis);
    out.number(0);
    out.optional(proof.closing(), Closing::write);
    out.optional(opening, Closing::write);
  }
}

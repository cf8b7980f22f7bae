package repmesh.core.certification;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;

/** Some findings of a claim: a bit for each. The mask is never changed. */
public record ClaimRef(ClaimId id, BitSet mask) {
  /** An even share of a full vote. */
  private static final int BRIEF_BYTES = Vote.MAX_BYTES / Vote.MAX_REFS;

  boolean isBrief() {
    return bytesOf(List.of(this)) <= BRIEF_BYTES;
  }

  /** This if it is short, or else the run that has most of its findings, if one does. */
  @Nullable ClaimRef inBrief() {
    if (isBrief()) {
      return this;
    }
    int half = mask.cardinality() / 2;
    int middle = mask.stream().skip(half).findFirst().orElseThrow();
    var run = new BitSet();
    run.set(mask.previousClearBit(middle) + 1, mask.nextClearBit(middle));
    return run.cardinality() > half ? new ClaimRef(id, run) : null;
  }

  /** Most masks lie within one run of the other, and then nothing is copied. */
  boolean isWithin(BitSet findings) {
    if (mask.isEmpty() || findings.nextClearBit(mask.nextSetBit(0)) >= mask.length()) {
      return true;
    }
    var beyond = (BitSet) mask.clone();
    beyond.andNot(findings);
    return beyond.isEmpty();
  }

  /** A mask is one run of ones, which is all of most masks, and then the bits that follow it. */
  static ClaimRef read(ByteReader in) {
    ClaimId id = ClaimId.read(in);
    int from = in.upTo(Claim.MAX_FINDINGS);
    int to = from + in.upTo(Claim.MAX_FINDINGS - from);
    int end = to / Byte.SIZE + in.upTo(Claim.MAX_FINDINGS / Byte.SIZE - to / Byte.SIZE);
    var words = new long[end / Long.BYTES + 1];
    for (int at = to / Byte.SIZE; at < end; at++) {
      words[at / Long.BYTES] |= (long) in.u8() << (at * Byte.SIZE);
    }
    BitSet mask = BitSet.valueOf(words);
    mask.set(from, to);
    ByteReader.require(!mask.isEmpty(), "a reference names a finding");
    return new ClaimRef(id, mask);
  }

  /** The bytes that {@link #read} would take, if they are valid. */
  static ByteReader next(ByteReader in) {
    return in.passed(it -> {
      it.number();
      it.skip(Hash.BYTES);
      it.number();
      it.number();
      it.skip(it.integer());
    });
  }

  static List<ClaimRef> firstWithin(int mostBytes, int mostRefs, List<ClaimRef> refs) {
    var out = new ByteWriter();
    var first = new ArrayList<ClaimRef>();
    for (ClaimRef ref : refs) {
      ref.write(out);
      if (out.size() > mostBytes || first.size() == mostRefs) {
        break;
      }
      first.add(ref);
    }
    return first;
  }

  static int bytesOf(List<ClaimRef> refs) {
    return ByteWriter.encode(out -> out.list(refs, ClaimRef::write)).length;
  }

  void write(ByteWriter out) {
    id.write(out);
    int from = mask.nextSetBit(0);
    int to = mask.nextClearBit(from);
    out.number(from);
    out.number(to - from);
    out.bytes(
        to == mask.length()
            ? new byte[0]
            : mask.get(to - to % Byte.SIZE, mask.length()).toByteArray());
  }
}

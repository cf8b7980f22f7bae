package repmesh.core.legacy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Key;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * Shows that an author signed an old header.
 *
 * @param chain that header first. In a fork proof, others may lead from it to the one that is
 *     signed
 */
public record LegacySeal(List<LegacyHeader> chain, byte[] signature) {
  private static final int MAX_CHAIN = 16;

  public LegacyHeader header() {
    return chain.getFirst();
  }

  public boolean isSignedBy(Key author, Hash mesh, Verifier verifier) {
    return IntStream.range(1, chain.size()).allMatch(i -> chain.get(i).follows(chain.get(i - 1)))
        && verifier.verify(author, Domain.SEAL.message(mesh, chain.getLast()::write), signature);
  }

  public static LegacySeal read(ByteReader in) {
    var chain = new ArrayList<>(in.list(MAX_CHAIN - 1, LegacyHeader::read));
    chain.add(LegacyHeader.read(in));
    return new LegacySeal(chain, in.raw(Signer.SIGNATURE_BYTES));
  }

  public void write(ByteWriter out) {
    out.list(chain.subList(0, chain.size() - 1), LegacyHeader::write);
    chain.getLast().write(out);
    out.raw(signature);
  }

  static LegacySeal readSingle(ByteReader in) {
    return new LegacySeal(List.of(LegacyHeader.read(in)), in.raw(Signer.SIGNATURE_BYTES));
  }
}

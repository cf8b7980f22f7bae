package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Signer;

/**
 * A page without its entries: what gossip carries. {@code news} is an encoded News. The seal may be
 * left out when a later page's seal vouches for this one through the chain of hashes.
 */
public record Bulletin(Header header, byte[] news, byte[] seal) implements Relayed {
  /** Every page whose number is a multiple of this keeps its seal. */
  public static final int SEAL_SPACING = 16;

  static final int MAX_NEWS_BYTES = News.MAX_ITEMS * 48;

  static final int MAX_UNSEALED_NEWS_BYTES = 4 << 10;
  private static final byte[] NO_SEAL = {};

  @Override
  public int reporter() {
    return header.reporter();
  }

  @Override
  public long number() {
    return header.number();
  }

  public boolean isSealed() {
    return seal.length > 0;
  }

  public Bulletin unsealed() {
    return new Bulletin(header, news, NO_SEAL);
  }

  public SealedHeader sealed() {
    return new SealedHeader(header, seal);
  }

  /** The hash of the news is not sent but worked out, so the two always agree. */
  public static Bulletin read(ByteReader in) {
    byte[] news = in.raw(in.upTo(MAX_NEWS_BYTES));
    Header header = Header.readWith(in, _ -> Hash.of(news));
    return new Bulletin(header, news, in.flag() ? in.raw(Signer.SIGNATURE_BYTES) : NO_SEAL);
  }

  public void write(ByteWriter out) {
    out.bytes(news);
    header.writeAllButNewsHash(out);
    out.flag(isSealed());
    out.raw(seal);
  }
}

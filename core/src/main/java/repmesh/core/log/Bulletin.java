package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Signer;

/** A sealed page without its entries: what gossip carries. {@code news} is an encoded News. */
public record Bulletin(Header header, byte[] news, byte[] seal) {
  private static final int MAX_NEWS_BYTES = News.MAX_ITEMS * 48;

  public SealedHeader sealed() {
    return new SealedHeader(header, seal);
  }

  /** About how many bytes this takes on the wire. */
  public int weight() {
    return news.length + 160;
  }

  /** The hash of the news is not sent but worked out, so the two always agree. */
  public static Bulletin read(ByteReader in) {
    byte[] news = in.raw(in.upTo(MAX_NEWS_BYTES));
    return new Bulletin(
        Header.readWith(in, _ -> Hash.of(news)), news, in.raw(Signer.SIGNATURE_BYTES));
  }

  public void write(ByteWriter out) {
    out.bytes(news);
    header.writeAllButNewsHash(out);
    out.raw(seal);
  }
}

package repmesh.core.log;

import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;

/**
 * A whole page. {@code news} and {@code body} are an encoded News and Body. The signature is the
 * seal, except inside a {@link Draft}.
 */
public record Page(Header header, byte[] news, byte[] body, byte[] signature) {
  private static final int MAX_BYTES_PER_ENTRY = 64;

  public Page withSignature(byte[] other) {
    return new Page(header, news, body, other);
  }

  public Bulletin bulletin() {
    return new Bulletin(header, news, signature);
  }

  public SealedHeader sealed() {
    return new SealedHeader(header, signature);
  }

  /** Throws {@link MalformedException} if the author signed nonsense. */
  public Body openBody() {
    Body opened = ByteReader.decode(body, Body::read);
    ByteReader.require(opened.entries().size() == header.entryCount(), "wrong count of entries");
    return opened;
  }

  /** Whether the news and the body are both in their one valid encoding. */
  public boolean isWellFormed() {
    try {
      News.decode(news);
      openBody();
      return true;
    } catch (MalformedException _) {
      return false;
    }
  }

  /** About how many bytes this takes on the wire. */
  public int weight() {
    return bulletin().weight() + body.length;
  }

  public static Page read(ByteReader in) {
    Bulletin front = Bulletin.read(in);
    ByteReader.require(front.isSealed(), "a whole page is signed");
    byte[] body = in.raw(in.upTo((front.header().entryCount() + 1) * MAX_BYTES_PER_ENTRY));
    ByteReader.require(
        EntryTree.hashOf(body).equals(front.header().entriesHash()),
        "the entries do not match the header");
    return new Page(front.header(), front.news(), body, front.seal());
  }

  public void write(ByteWriter out) {
    bulletin().write(out);
    out.bytes(body);
  }
}

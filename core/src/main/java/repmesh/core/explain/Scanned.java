package repmesh.core.explain;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * What one slice held.
 *
 * @param page that of its greatest statement
 * @param nextPage where to go on, or 0 at the end
 * @param isComplete whether the holder had every page of the slice
 * @param hasOtherStance whether a scan for that would find something
 */
record Scanned(
    long id, @Nullable Page page, long nextPage, boolean isComplete, boolean hasOtherStance)
    implements Message {
  Scanned(long id, @Nullable Page page, long nextPage, boolean isComplete) {
    this(id, page, nextPage, isComplete, false);
  }

  static Scanned read(ByteReader in) {
    var scanned =
        new Scanned(
            in.fixed64(), in.flag() ? Page.read(in) : null, in.number(), in.flag(), in.flag());
    ByteReader.require(scanned.nextPage < PageHeader.LIMIT, "a page's number is below 2^48");
    return scanned;
  }

  @Override
  public MessageType type() {
    return MessageType.SCANNED;
  }

  @Override
  public void write(ByteWriter out) {
    out.fixed64(id);
    out.flag(page != null);
    if (page != null) {
      page.write(out);
    }
    out.number(nextPage);
    out.flag(isComplete);
    out.flag(hasOtherStance);
  }
}

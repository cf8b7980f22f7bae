package repmesh.core.replication;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * An author asks a seat to hold a page.
 *
 * @param sections of the page's heartbeat, if the seat is to relay both to its cell
 */
public record Store(StoredPage stored, @Nullable Sections sections) implements Message {
  public static Store read(ByteReader in) {
    return new Store(StoredPage.read(in), in.optional(Sections::read));
  }

  @Override
  public MessageType type() {
    return MessageType.STORE;
  }

  @Override
  public void write(ByteWriter out) {
    stored.write(out);
    out.optional(sections, Sections::write);
  }
}

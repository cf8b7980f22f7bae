package repmesh.core.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.log.Head;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * What a seat knows of the log of the author that has asked.
 *
 * @param lastPage the highest number that it has heard of or given a receipt for
 * @param remembers false if it has lost the folder beside its key, and so its receipts
 * @param term the one in force there. The answer counts in no other
 * @param newest the author's last heartbeat there
 * @param next the first of the pages that the author lacks, in order
 */
public record LogEnd(
    long lastPage,
    Head mark,
    boolean remembers,
    long term,
    @Nullable SignedHead newest,
    List<StoredPage> next)
    implements Message {
  static final int MAX_PAGES = 64;

  public static LogEnd read(ByteReader in) {
    return new LogEnd(
        in.number(),
        Head.read(in),
        in.flag(),
        in.number(),
        in.optional(SignedHead::read),
        in.list(MAX_PAGES, StoredPage::read));
  }

  @Override
  public MessageType type() {
    return MessageType.LOG_END;
  }

  @Override
  public void write(ByteWriter out) {
    out.number(lastPage);
    mark.write(out);
    out.flag(remembers);
    out.number(term);
    out.optional(newest, SignedHead::write);
    out.list(next, StoredPage::write);
  }
}

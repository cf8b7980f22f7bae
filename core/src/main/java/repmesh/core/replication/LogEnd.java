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
 * @param newest the author's last heartbeat there
 * @param next the first of the pages that the author lacks, in order
 * @param keysTakenOver it has taken all logs over from the rosters of so many retired keys
 * @param hasEarlierDisk whether its data folder is from before its present key
 */
public record LogEnd(
    long lastPage,
    Head mark,
    boolean remembers,
    long rosterVersion,
    @Nullable SignedHead newest,
    List<StoredPage> next,
    int keysTakenOver,
    boolean hasEarlierDisk)
    implements Message {
  static final int MAX_PAGES = 64;

  public static LogEnd read(ByteReader in) {
    return new LogEnd(
        in.number(),
        Head.read(in),
        in.flag(),
        in.number(),
        in.optional(SignedHead::read),
        in.list(MAX_PAGES, StoredPage::read),
        in.remaining() == 0 ? 0 : in.integer(),
        in.remaining() > 0 && in.flag());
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
    out.number(rosterVersion);
    out.optional(newest, SignedHead::write);
    out.list(next, StoredPage::write);
    if (keysTakenOver > 0 || hasEarlierDisk) {
      out.number(keysTakenOver);
      out.flag(hasEarlierDisk);
    }
  }
}

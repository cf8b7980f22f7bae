package repmesh.core.replication.finality;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;

/**
 * A mark as it is kept beside the key. Its page may be lost with its author, and then only these
 * hashes show that the pages before it are on the line.
 *
 * @param before of the pages just below the head that are not final, the newest first
 */
public record SavedMark(Head head, List<Hash> before) {
  public static final SavedMark NONE = new SavedMark(Head.NONE, List.of());

  /** As many pages as an author can have signed and not stored. */
  public static final int MAX_BEFORE = 4;

  public SavedMark(Head head) {
    this(head, List.of());
  }

  public static SavedMark read(ByteReader in) {
    return new SavedMark(Head.read(in), in.list(MAX_BEFORE, Hash::read));
  }

  public void write(ByteWriter out) {
    head.write(out);
    out.list(before, Hash::write);
  }
}

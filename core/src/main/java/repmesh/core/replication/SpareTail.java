package repmesh.core.replication;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;
import repmesh.core.roster.Reporter;

/**
 * A recent tail, without its pages, in the data folder. A lost tail is rebuilt from there on, since
 * the hashes that the next page links to may be in archives.
 */
final class SpareTail {
  private static final String NAME = "spare-tail";

  /** Far sooner than any page is archived. */
  private static final long SAVE_MILLIS = 5_000;

  private final Disk disk;
  private final Every saves = new Every(SAVE_MILLIS);

  /** It is saved once its last page is stored, and so cannot be lost with the tail. */
  private @Nullable Tail next;

  private long savedPage;

  SpareTail(Disk disk) {
    this.disk = disk;
  }

  /** Null if there is none, or it is of the seat's earlier key. */
  @Nullable Tail load(Reporter author) {
    byte[] saved = disk.load(NAME);
    Tail tail = saved == null ? null : Tail.read(new ByteReader(saved), author);
    return tail != null && tail.last().reporter() == author.number() ? tail : null;
  }

  void tick(Tail tail, long storedThrough, long uptimeMillis) {
    if (!saves.isDue(uptimeMillis)) {
      return;
    }
    if (next != null && next.head().number() <= storedThrough) {
      disk.save(NAME, ByteWriter.encode(next::write));
      disk.syncSoon(() -> {});
      savedPage = next.head().number();
      next = null;
    }
    if (next == null && tail.head().number() > savedPage && !tail.last().isLegacy()) {
      next = tail.withoutPages();
    }
  }
}

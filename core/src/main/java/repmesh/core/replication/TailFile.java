package repmesh.core.replication;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Clock;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.log.Head;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * Keeps the {@link Tail} beside the key, with the newest idempotency keys, and the boot marker.
 *
 * <p>Each page is appended to the file, which is written anew only once most of it is stored.
 *
 * <p>The marker names a page, and says that no later one has left this machine. It lasts only as
 * long as the boot, so a tail that agrees with it has not been put back.
 */
final class TailFile {
  /** What a start found. */
  enum Found {
    OWN,
    NOTHING,
    /** The key has written as a guest, or in another mesh. */
    ANOTHER_LOG
  }

  private static final int LEAST_WASTED_BYTES = 128 << 10;

  private final Clock clock;
  private final KeyFolder folder;
  private RequestIndex requests;

  private final Found found;
  private Tail tail;
  private Head synced;
  private @Nullable Head marker;

  /** The file's length, or 0 if it is to be written anew, as the first time in a run. */
  private long fileBytes;

  private long savedStoredThrough;
  private boolean isSaving;
  private long savingSinceMillis;

  TailFile(Machine machine, Reporter self, Predicate<SignedHead> isGenuine) {
    clock = machine.clock();
    folder = machine.keyFolder();
    Salt salt = Salt.draw(machine.random());
    requests = new RequestIndex(salt);
    tail = Tail.empty(self);
    byte[] bytes = folder.tail().load();
    if (bytes == null) {
      found = Found.NOTHING;
    } else if (bytes.length == 0) {
      found = Found.OWN;
    } else {
      var in = new ByteReader(bytes);
      tail = Tail.read(in, self);
      if (tail.isOf(self, isGenuine)) {
        requests.load(folder.requestKeys().load(), in, tail.head().number());
        while (in.remaining() > 0) {
          in.list(1, StoredPage::read).forEach(this::add);
          tail.dropThrough(in.number());
        }
      }
      // A tail that was written empty shows whose it is only by the pages that were appended.
      found = tail.isOf(self, isGenuine) ? Found.OWN : Found.ANOTHER_LOG;
      if (found != Found.OWN) {
        tail = Tail.empty(self);
        requests = new RequestIndex(salt);
      }
    }
    synced = tail.head();
    savedStoredThrough = tail.storedThrough();
    byte[] marked = folder.bootMarker().load();
    if (marked != null) {
      marker = marked.length == 0 ? Head.NONE : Head.read(new ByteReader(marked));
    }
  }

  Found found() {
    return found;
  }

  /** It may have pages that are not synced yet, which nobody may see. */
  Tail tail() {
    return tail;
  }

  Head synced() {
    return synced;
  }

  RequestIndex requests() {
    return requests;
  }

  boolean isSaving() {
    return isSaving;
  }

  /** For how long the present save has waited for the disk, or 0. */
  long savingMillis() {
    return isSaving ? clock.uptimeMillis() - savingSinceMillis : 0;
  }

  /** The last page that has left the machine in this boot, as far as it knows. */
  long markedPage() {
    return marker == null ? 0 : marker.number();
  }

  /** The marker is written second, so a crash can leave it one page behind. */
  boolean agreesWithMarker() {
    PageHeader last = tail.last();
    return tail.head().equals(marker)
        || new Head(last.number() - 1, last.previous()).equals(marker);
  }

  /** The log has that page, which the tail lacks. No start in this boot may trust the tail. */
  void markBehind(long page) {
    mark(new Head(page, Hash.NONE), () -> {});
  }

  /** Takes an earlier copy in place of a tail that is lost. */
  void resumeFrom(Tail spare) {
    tail = spare;
  }

  /** It is durable after the next {@link #save}. */
  void add(StoredPage next) {
    tail.add(next);
    requests.add(next);
  }

  /** So that a start does not send a backlog again, the file learns of that between pages too. */
  void stored(long throughPage) {
    tail.dropThrough(throughPage);
    if (!isSaving && tail.storedThrough() > savedStoredThrough + TailWindow.PAGES) {
      append(List.of(), throughPage, () -> {});
    }
  }

  /** Adds and saves one page, or none. */
  void append(List<StoredPage> next, long storedThrough, Runnable done) {
    next.forEach(this::add);
    tail.dropThrough(storedThrough);
    if (fileBytes == 0 || fileBytes > 2 * tail.bytes() + LEAST_WASTED_BYTES) {
      save(done);
      return;
    }
    var out = new ByteWriter();
    out.list(next, StoredPage::write);
    out.number(storedThrough);
    byte[] bytes = out.toBytes();
    fileBytes += bytes.length;
    folder.tail().append(bytes, beginSave(done));
  }

  /** One save at a time, and no {@link #add} during it. */
  void save(Runnable done) {
    var out = new ByteWriter();
    tail.write(out);
    requests.writeUnsaved(out);
    byte[] bytes = out.toBytes();
    fileBytes = requests.indexedThrough() == tail.head().number() ? bytes.length : 0;
    folder.tail().save(bytes, beginSave(done));
  }

  private Runnable beginSave(Runnable done) {
    isSaving = true;
    savingSinceMillis = clock.uptimeMillis();
    savedStoredThrough = tail.storedThrough();
    Head head = tail.head();
    Runnable marked =
        () -> {
          isSaving = false;
          synced = head;
          requests.saveIfDue(folder.requestKeys());
          done.run();
        };
    return () -> mark(head, marked);
  }

  private void mark(Head head, Runnable done) {
    marker = head;
    folder.bootMarker().save(ByteWriter.encode(head::write), done);
  }
}

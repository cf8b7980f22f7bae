package repmesh.core.replication;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.SideRecord;
import repmesh.core.log.KeyRetention;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.table.Salt;

/**
 * Where the last requests with idempotency keys are in this node's log. It is kept beside the key,
 * so a node with no pages can still tell that a request is new. Most are in a file that they are
 * appended to now and then. The rest are saved with the tail, so no page is sent whose keys are in
 * neither.
 */
final class RequestIndex {
  static final int MAX_KEYS = 250_000;

  private static final int KEYS_PER_SAVE = 64;
  private static final int PAGES_PER_STEP = 256;

  /**
   * One request.
   *
   * @param key 64 bits of its hash
   * @param firstSeq with the digest, what a retry needs if the page is archived. 0 in an old file
   */
  record Logged(long key, long page, long firstSeq, long digest) {}

  private final Salt salt;
  private final Long2ObjectLinkedOpenHashMap<Logged> byKey = new Long2ObjectLinkedOpenHashMap<>();
  private final List<Logged> unsaved = new ArrayList<>();
  private long savedThrough;
  private long indexedThrough;
  private boolean isSaving;

  /** So many more may be appended before the file is written anew, as the first time in a run. */
  private int roomInFile;

  /** How far down the old pages have been read, and how much of the key window those take up. */
  private long legacyUnread = Long.MAX_VALUE;

  private long legacyMillis;

  RequestIndex(Salt salt) {
    this.salt = salt;
  }

  /** Reads the file, and what {@link #writeUnsaved} put in a tail that ends at that page. */
  void load(byte @Nullable [] bytes, ByteReader inTail, long lastPage) {
    indexedThrough = inTail.number();
    if (bytes != null && bytes.length > 0) {
      for (var in = new ByteReader(bytes); in.remaining() > 0; ) {
        savedThrough = Math.min(lastPage, in.number());
        read(in, savedThrough);
      }
    }
    // The tail's list is read even if a damaged file ends short of it, since pages come after it.
    boolean follows = inTail.number() <= indexedThrough;
    long through = inTail.number();
    read(inTail, follows ? through : indexedThrough);
  }

  void writeUnsaved(ByteWriter out) {
    out.number(byKey.isEmpty() ? indexedThrough : byKey.get(byKey.firstLongKey()).page - 1);
    out.number(savedThrough);
    write(out, unsaved);
  }

  /** The page that has the key, or one that shares 64 bits with it. 0 if none has. */
  long pageOf(RequestKey key) {
    Logged logged = find(key);
    return logged == null ? 0 : logged.page;
  }

  @Nullable Logged find(RequestKey key) {
    return byKey.get(salt.mix(key.high()));
  }

  int size() {
    return byKey.size();
  }

  static long digestOf(RequestKey key, List<Entry> entries) {
    return key.low() ^ Hash.of(Page.encode(entries)).a();
  }

  /** It is short of the log's end only if the file was lost. */
  long indexedThrough() {
    return indexedThrough;
  }

  /** Takes the page if it is the next. */
  void add(StoredPage stored) {
    long number = stored.page().number();
    if (number == indexedThrough + 1) {
      requestsIn(stored).forEach(this::put);
      indexedThrough = number;
    }
  }

  static List<Logged> requestsIn(StoredPage stored) {
    var requests = new ArrayList<Logged>();
    List<Entry> entries = stored.requests().isEmpty() ? List.of() : stored.page().validEntries();
    for (StoredPage.Request request : stored.requests()) {
      int end = Math.min(entries.size(), request.offset() + request.count());
      long digest = digestOf(request.key(), entries.subList(Math.min(end, request.offset()), end));
      requests.add(
          new Logged(
              request.key().high(),
              stored.page().number(),
              stored.page().header().firstSeq() + request.offset(),
              digest));
    }
    return requests;
  }

  /** Reads some of what a lost file had back from the log. Archived pages are too old to matter. */
  void rebuild(
      PageStore pages,
      LongPredicate isArchived,
      PageHeader last,
      long lastPage,
      boolean isRestLost) {
    if (indexedThrough == 0 && last.isLegacy() && !findKeyWindow(pages, last, isRestLost)) {
      return;
    }
    int self = last.reporter();
    long end = Math.min(lastPage, indexedThrough + PAGES_PER_STEP);
    while (indexedThrough < end && !pages.shelf().isSlow()) {
      StoredPage stored = pages.getWhole(self, indexedThrough + 1);
      if (stored != null) {
        add(stored);
      } else if (isArchived.test(indexedThrough + 1)
          || (isRestLost && (last.isLegacy() || isAmongOldPages(pages, self)))) {
        indexedThrough++;
      } else {
        return;
      }
    }
  }

  /** Call it only while every page added is synced. */
  void saveIfDue(SideRecord file) {
    int count = unsaved.size();
    if (isSaving || count < Math.clamp(byKey.size() / 8, KEYS_PER_SAVE, 16 * KEYS_PER_SAVE)) {
      return;
    }
    isSaving = true;
    long through = indexedThrough;
    Runnable saved =
        () -> {
          isSaving = false;
          savedThrough = through;
          unsaved.subList(0, count).clear();
        };
    roomInFile -= count;
    if (roomInFile >= 0) {
      file.append(ByteWriter.encode(out -> write(out, unsaved)), saved);
    } else {
      roomInFile = byKey.size();
      file.save(ByteWriter.encode(out -> write(out, byKey.values())), saved);
    }
  }

  /** The log may have gone on since the upgrade, if this machine was put back to before it. */
  private boolean isAmongOldPages(PageStore pages, int self) {
    StoredPage next = pages.get(self, pages.shelf().ceiling(self, indexedThrough + 1));
    return next != null && next.page().header().isLegacy();
  }

  /** No index has the pages of old keys, so those of the {@link KeyRetention} are read back. */
  private boolean findKeyWindow(PageStore pages, PageHeader last, boolean isRestLost) {
    legacyUnread = Math.min(legacyUnread, last.number());
    for (int left = PAGES_PER_STEP;
        legacyUnread > 0
            && legacyMillis < KeyRetention.MILLIS
            && !pages.isArchived(last.reporter(), legacyUnread);
        left--) {
      StoredPage stored = pages.get(last.reporter(), legacyUnread);
      if (left == 0 || (stored == null && !isRestLost)) {
        return false;
      }
      legacyMillis += stored == null ? 0 : KeyRetention.millisOf(stored.page().header());
      legacyUnread--;
    }
    indexedThrough = legacyUnread;
    return true;
  }

  private void put(Logged request) {
    byKey.putAndMoveToLast(salt.mix(request.key), request);
    if (byKey.size() > MAX_KEYS) {
      byKey.removeFirst();
    }
    if (request.page > savedThrough) {
      unsaved.add(request);
    }
  }

  private void read(ByteReader in, long through) {
    var bare = new ArrayList<Logged>();
    long page = 0;
    for (int left = in.integer(); left > 0; left--) {
      long key = in.fixed64();
      page += in.number();
      bare.add(new Logged(key, page, 0, 0));
    }
    for (Logged it : bare) {
      Logged request =
          in.remaining() == 0 ? it : new Logged(it.key, it.page, in.number(), in.fixed64());
      if (request.page > indexedThrough && request.page <= through) {
        put(request);
      }
    }
    indexedThrough = Math.max(indexedThrough, through);
  }

  private void write(ByteWriter out, Collection<Logged> oldestFirst) {
    out.number(indexedThrough);
    out.number(oldestFirst.size());
    long page = 0;
    for (Logged request : oldestFirst) {
      out.fixed64(request.key);
      out.number(request.page - page);
      page = request.page;
    }
    for (Logged request : oldestFirst) {
      out.number(request.firstSeq);
      out.fixed64(request.digest);
    }
  }
}

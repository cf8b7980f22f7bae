package repmesh.node.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Page;
import repmesh.core.log.PageIndex;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.RunSigner;

/**
 * Writes a run key once for the pages that join a volume together, since it is as long as a page's
 * entries. The key has a record of its own, so any page can be erased. If that record is damaged,
 * its pages count as missing.
 */
final class SharedRunKeys {
  static final RecordLabel KEY = RecordLabel.value("run-key");

  /** No page begins so: it is a number that is not in its shortest form. */
  private static final int MARK = 0x8000_0000;

  /** The mark, how far before this record the key's is, and where the key belongs in the page. */
  private static final int FRONT_BYTES = 3 * Integer.BYTES;

  private SharedRunKeys() {}

  /** The records to write in a row. A page that shares its key with no neighbour stays whole. */
  static List<StoredRecord> share(List<StoredRecord> pages) {
    var records = new ArrayList<StoredRecord>();
    byte[] key = null;
    int distance = 0;
    for (int i = 0; i < pages.size(); i++) {
      StoredRecord page = pages.get(i);
      int at = key == null ? -1 : placeOf(key, page);
      if (at < 0 && i + 1 < pages.size()) {
        int own = placeOfKey(page);
        byte[] next = own < 0 ? null : Arrays.copyOfRange(page.content(), own, own + RunKey.BYTES);
        if (next != null && placeOf(next, pages.get(i + 1)) >= 0) {
          key = next;
          at = own;
          records.add(new StoredRecord(KEY, key));
          distance = records.getLast().size();
        }
      }
      records.add(at < 0 ? page : withoutKey(page, at, distance));
      distance += records.getLast().size();
    }
    return records;
  }

  /** How far before this record its key's is, or 0 if it is whole. */
  static int distanceToKey(int reporter, byte[] content) {
    var in = ByteBuffer.wrap(content);
    return reporter < PageIndex.FIRST_SHELF && content.length >= FRONT_BYTES && in.getInt() == MARK
        ? in.getInt()
        : 0;
  }

  static byte[] withKey(byte[] content, byte[] key) {
    int at = ByteBuffer.wrap(content).getInt(2 * Integer.BYTES);
    int length = content.length - FRONT_BYTES;
    return ByteBuffer.allocate(length + key.length)
        .put(content, FRONT_BYTES, at)
        .put(key)
        .put(content, FRONT_BYTES + at, length - at)
        .array();
  }

  /** For a scan of one file. It passes on only pages, whole, and none whose key is lost. */
  static RecordFile.Visitor wholePages(RecordFile.Visitor visitor) {
    var keys = new TreeMap<Long, byte[]>();
    return (item, offset) -> {
      if (!item.label().isPage()) {
        keys.put(offset, item.content());
        return;
      }
      int distance = distanceToKey(item.label().reporter(), item.content());
      byte[] key = keys.get(offset - distance);
      if (distance == 0) {
        visitor.visit(item, offset);
      } else if (key != null) {
        visitor.visit(new StoredRecord(item.label(), withKey(item.content(), key)), offset);
      }
    };
  }

  static StoredRecord withoutKey(StoredRecord page, int at, int distance) {
    byte[] whole = page.content();
    int after = at + RunKey.BYTES;
    return new StoredRecord(
        page.label(),
        ByteBuffer.allocate(FRONT_BYTES + whole.length - RunKey.BYTES)
            .putInt(MARK)
            .putInt(distance)
            .putInt(at)
            .put(whole, 0, at)
            .put(whole, after, whole.length - after)
            .array());
  }

  /** Or -1. Most pages end in an empty list of requests, and need not be decoded. */
  private static int placeOf(byte[] key, StoredRecord page) {
    int usual = usualPlace(page);
    int at = isAt(key, page, usual) ? usual : placeOfKey(page);
    return isAt(key, page, at) ? at : -1;
  }

  static int usualPlace(StoredRecord page) {
    return page.content().length - 1 - RunSigner.BYTES - RunKey.BYTES;
  }

  static boolean isAt(byte[] key, StoredRecord page, int at) {
    return at >= 0 && Arrays.equals(page.content(), at, at + key.length, key, 0, key.length);
  }

  /** Or -1 if it has none. */
  static int placeOfKey(StoredRecord page) {
    try {
      var in = new ByteReader(page.content());
      return page.label().reporter() < PageIndex.FIRST_SHELF
              && Page.read(in).signed().runKey() != null
          ? page.content().length - in.remaining() - RunSigner.BYTES - RunKey.BYTES
          : -1;
    } catch (MalformedException _) {
      return -1;
    }
  }
}

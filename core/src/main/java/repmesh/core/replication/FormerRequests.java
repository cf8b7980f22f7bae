package repmesh.core.replication;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Disk;
import repmesh.core.log.Page;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * The last requests that this seat's earlier keys have logged. A client does not know that its node
 * has a new key, so its retry must be found in those logs. They are read once, from their holders,
 * and the result is kept beside the key. While some are not known, a request that may be one of
 * those is refused.
 */
public final class FormerRequests {
  static final String DOUBT =
      "its seat's earlier key may have logged this request, in a page that cannot be read; for up to"
          + " an hour, a new request needs an Idempotency-Key that begins with this node's id";

  private static final String NAME = "former-requests";

  private static final int MAX_DOUBTFUL_ENTRIES = 1 << 20;

  private record Logged(int log, long key, long firstSeq, long digest) {}

  private final int self;
  private final Disk disk;
  private final Membership membership;
  private final Salt salt;
  private final Long2ObjectLinkedOpenHashMap<Logged> byKey = new Long2ObjectLinkedOpenHashMap<>();

  /** The hashes of the entries in pages that are not proved, or came without their keys. */
  private final LongSet doubtfulEntries = new LongOpenHashSet();

  private boolean isRead;
  private boolean lacksPages = true;
  private boolean isComplete;

  FormerRequests(int self, Disk disk, Membership membership, Salt salt) {
    this.self = self;
    this.disk = disk;
    this.membership = membership;
    this.salt = salt;
    isComplete = logs().isEmpty();
    byte[] saved = disk.load(NAME);
    ByteReader in = saved == null ? null : new ByteReader(saved);
    // The next key takes that folder over, and has one more log to read.
    if (in != null && in.number() == self) {
      in.list(RequestIndex.MAX_KEYS, FormerRequests::read).forEach(this::put);
      isComplete = true;
    }
  }

  /** The logs of the seat's earlier keys, newest first. */
  public List<Integer> logs() {
    int seat = membership.directory().get(self).seat();
    return Reporter.isGuest(self)
        ? List.of()
        : membership.directory().roster().rows().reversed().stream()
            .filter(row -> row.seat() == seat && row.number() < self)
            .map(Reporter::number)
            .toList();
  }

  /** Whether the logs have been searched once. Until then, requests that may be retries wait. */
  boolean isRead() {
    return isRead || isComplete;
  }

  /** Whether every request that is not among these is new. */
  public boolean isComplete() {
    return isComplete;
  }

  public boolean isFull() {
    return byKey.size() >= RequestIndex.MAX_KEYS;
  }

  /** Takes a page that is proved to be in its log. Newer pages come first. */
  public void add(StoredPage stored) {
    int log = stored.page().reporter();
    for (RequestIndex.Logged request : RequestIndex.requestsIn(stored).reversed()) {
      put(new Logged(log, request.key(), request.firstSeq(), request.digest()));
    }
  }

  /** Takes a page that may be in its log, and whose requests are not known. */
  public void doubt(Page page) {
    if (doubtfulEntries.size() < MAX_DOUBTFUL_ENTRIES) {
      page.validEntries().forEach(entry -> doubtfulEntries.add(hashOf(entry)));
    }
  }

  /**
   * A search has ended, and has left pages that it could not get at all, or none. The logs no
   * longer grow, so what one search has seen stands, however little a later one gets.
   */
  public void searched(boolean hasLeftPages) {
    isRead = true;
    lacksPages &= hasLeftPages || doubtfulEntries.size() >= MAX_DOUBTFUL_ENTRIES;
  }

  public void complete() {
    isComplete = true;
    doubtfulEntries.clear();
    var out = new ByteWriter();
    out.number(self);
    out.list(byKey.values(), FormerRequests::write);
    disk.save(NAME, out.toBytes());
    disk.syncSoon(() -> {});
  }

  boolean has(@Nullable RequestKey key) {
    return key != null && byKey.containsKey(salt.mix(key.high()));
  }

  /**
   * Whether the post may be a retry of a request that is not known. A client that names this key in
   * its idempotency key has not sent that to an earlier one.
   */
  boolean mayHide(Post post) {
    return post.mayPrecedeKey()
        && !isComplete
        && (lacksPages
            || post.entries().stream().allMatch(it -> doubtfulEntries.contains(hashOf(it))));
  }

  private long hashOf(Entry entry) {
    return salt.mix(Hash.of(ByteWriter.encode(entry::write)).a());
  }

  /** Answers the post if it is a retry of one of these, and tells whether it was. */
  boolean answers(Post post, BooleanSupplier isFresh) {
    RequestKey key = post.key();
    Logged logged = key == null ? null : byKey.get(salt.mix(key.high()));
    if (key == null || logged == null) {
      return false;
    }
    if (logged.digest != RequestIndex.digestOf(key, post.entries())) {
      post.answer(new Outcome.KeyReused());
    } else if (post.confirms() && !isFresh.getAsBoolean()) {
      post.answer(new Outcome.NotFresh(true));
    } else {
      // A retired key's entries count for nothing, whatever their time.
      long lastSeq = logged.firstSeq + post.entries().size() - 1;
      post.answer(
          new Outcome.InFormerLog(
              membership.directory().get(logged.log),
              new Outcome.Acknowledged(logged.firstSeq, lastSeq, true)));
    }
    return true;
  }

  private void put(Logged request) {
    if (!isFull()) {
      byKey.putIfAbsent(salt.mix(request.key), request);
    }
  }

  private static Logged read(ByteReader in) {
    return new Logged(Reporter.readNumber(in), in.fixed64(), in.number(), in.fixed64());
  }

  private static void write(Logged request, ByteWriter out) {
    out.number(request.log);
    out.fixed64(request.key);
    out.number(request.firstSeq);
    out.fixed64(request.digest);
  }
}

package repmesh.core.replication;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.Timing;
import repmesh.core.log.PageHeader;
import repmesh.core.log.entry.RequestKey;
import repmesh.core.table.Salt;
import repmesh.core.time.MeshClock;

/**
 * The keys of requests that are signed, but whose clients never got their numbers. A page keeps its
 * time, so if such a request is retried after its life, a new page restates its verdicts first.
 *
 * <p>No other node knows what a client was told, so this is kept beside the key.
 */
final class UnansweredRequests {
  private static final String KEYS = "unanswered";
  private static final String THROUGH = "answered-through";

  /** All that can be in flight at once. */
  private static final int MAX_KEYS = Tail.MAX_UNSTORED * PageHeader.MAX_ENTRIES;

  private final Disk disk;
  private final String suffix;
  private final MeshClock clock;
  private final LongSupplier lifeMillis;
  private final Consumer<Post> author;
  private final Salt salt;
  private final LongLinkedOpenHashSet keys = new LongLinkedOpenHashSet();
  private boolean hasChanged;
  private boolean hasAnswered;

  UnansweredRequests(
      int self,
      Machine machine,
      Salt salt,
      Tail tail,
      List<FormerLog> formerLogs,
      MeshClock clock,
      LongSupplier lifeMillis,
      Consumer<Post> author) {
    disk = machine.keyFolder().history();
    // A new key takes that folder over.
    suffix = "-" + self;
    this.salt = salt;
    this.clock = clock;
    this.lifeMillis = lifeMillis;
    this.author = author;
    byte[] saved = load(KEYS, machine.disk());
    if (saved != null) {
      addSaved(saved);
    } else {
      inherit(formerLogs);
    }
    byte[] through = load(THROUGH, machine.disk());
    // If that is lost, only the retry itself tells, and it says that the client had no answer.
    long page = through == null ? 0 : new ByteReader(through).number();
    addBeyond(page, tail);
    save(page);
  }

  /** A page up to which that log was stored when its key last gave an answer, or 0. */
  long answeredThrough(FormerLog log) {
    byte[] through = disk.load(THROUGH + "-" + log.number());
    return through == null ? 0 : new ByteReader(through).number();
  }

  void add(@Nullable RequestKey key) {
    if (key != null && keys.add(salt.mix(key.high()))) {
      hasChanged = true;
      if (keys.size() > MAX_KEYS) {
        keys.removeFirstLong();
      }
    }
  }

  /** Whether a verdict of that time has too little life left to make a block everywhere. */
  boolean hasExpired(long stampMillis) {
    long life = lifeMillis.getAsLong();
    return clock.nowMillis() - stampMillis >= Math.max(life / 2, life - Timing.PROMISE_MILLIS);
  }

  /** Gives a request whose page is stored its numbers, once its verdicts have had their life. */
  void acknowledge(Post post, long stampMillis, Outcome.Acknowledged numbers) {
    RequestKey key = post.key();
    Consumer<Outcome> finish =
        outcome -> {
          if (!(outcome instanceof Outcome.Acknowledged)) {
            post.answer(
                new Outcome.NotDurable("an earlier try has expired, and is not restated yet"));
            return;
          }
          hasChanged |= key != null && keys.remove(salt.mix(key.high()));
          hasAnswered |= key != null;
          post.answer(numbers);
        };
    boolean isOwed = key != null && keys.contains(salt.mix(key.high())) && hasExpired(stampMillis);
    Post again = isOwed ? post.restatement(finish) : null;
    if (again == null || again.entries().isEmpty()) {
      finish.accept(numbers);
    } else {
      author.accept(again);
    }
  }

  /** Every request up to that page has been acknowledged, or added. */
  void save(long throughPage) {
    if (hasChanged) {
      disk.save(
          KEYS + suffix,
          ByteWriter.encode(out -> out.list(keys, (key, to) -> to.fixed64(salt.unmix(key)))));
    }
    if (hasAnswered) {
      disk.save(THROUGH + suffix, ByteWriter.encode(out -> out.number(throughPage)));
    }
    if (hasChanged || hasAnswered) {
      disk.syncSoon(() -> {});
    }
    hasChanged = false;
    hasAnswered = false;
  }

  /** The newest list that was saved includes those of the keys before. */
  private void inherit(List<FormerLog> newestFirst) {
    for (FormerLog log : newestFirst) {
      long page = answeredThrough(log);
      // After a wipe a new key has none of these notes, and must not restate clears on a guess.
      if (page > 0) {
        addBeyond(page, log.tail());
      }
      byte[] saved = disk.load(KEYS + "-" + log.number());
      if (saved != null) {
        addSaved(saved);
        hasChanged = true;
        return;
      }
    }
  }

  private void addSaved(byte[] saved) {
    new ByteReader(saved)
        .list(MAX_KEYS, ByteReader::fixed64)
        .forEach(key -> keys.add(salt.mix(key)));
  }

  private void addBeyond(long page, Tail tail) {
    tail.unstored().stream()
        .filter(stored -> stored.page().number() > page)
        .forEach(stored -> stored.requests().forEach(request -> add(request.key())));
  }

  /** Earlier versions kept it in the data folder. */
  private byte @Nullable [] load(String name, Disk data) {
    byte[] value = disk.load(name + suffix);
    if (value == null) {
      value = data.load(name);
      if (value != null) {
        disk.save(name + suffix, value);
        disk.syncSoon(() -> {});
      }
    }
    return value;
  }
}

package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.SignedHead;
import repmesh.core.table.ByReporter;

/**
 * The pages that this node can serve from memory. Each stays long enough for partners to pull it: a
 * flood is refused, and pushes nothing out.
 */
final class PageCache {
  static final long KEEP_MILLIS = Timing.PROMISE_MILLIS;
  private static final long LEAST_KEEP_MILLIS = 3 * Timing.SPREAD_MILLIS / 2;

  /** Beyond this, pages stay only for the least time. */
  private static final long USUAL_BYTES = 64 << 20;

  /** Beyond this the refill waits, so that live pages go first. */
  private static final long BUSY_BYTES = 2 * USUAL_BYTES;

  /** Beyond this, a log that has more than its share is refused. */
  private static final long FULL_BYTES = 3 * USUAL_BYTES;

  /** What lies from that position on came at that uptime or later. */
  private record Moment(long uptimeMillis, long position) {}

  private final ByReporter<PagesByNumber> logs = new ByReporter<>();
  private final Deque<Moment> moments = new ArrayDeque<>();
  private final ByteQueue encoded = new ByteQueue();
  private final ByteWriter scratch = new ByteWriter();
  private long firstKept;

  /** It is mostly asked for at once, as the page that was relayed. */
  private @Nullable Page newest;

  boolean isBusy() {
    return bytes() >= BUSY_BYTES;
  }

  boolean hasRoomFor(int reporter) {
    return bytes() < FULL_BYTES || keptOf(reporter).bytes() < BUSY_BYTES / logs.size();
  }

  void loadAhead(IntList authors) {
    logs.loadAhead(authors, PagesByNumber::loadAhead);
  }

  void add(Page page, long uptimeMillis) {
    ByteWriter out = scratch.cleared();
    page.signed().write(out);
    int headLength = out.size();
    Page.writeBody(page.header(), page.content(), out);
    long position = encoded.add(out);
    if (moments.isEmpty() || moments.getLast().uptimeMillis < uptimeMillis) {
      moments.add(new Moment(uptimeMillis, position));
    }
    PagesByNumber log = logs.computeIfAbsent(page.reporter(), _ -> new PagesByNumber());
    newest = log.add(page.number(), position, headLength, out.size(), firstKept) ? page : null;
  }

  @Nullable Page get(int reporter, long number) {
    if (newest != null && newest.reporter() == reporter && newest.number() == number) {
      return newest;
    }
    return has(reporter, number) ? floor(reporter, number) : null;
  }

  /** It is kept in front of the page, so that an offer of a few bytes cannot make this hash one. */
  @Nullable SignedHead signedAt(int reporter, long number) {
    PagesByNumber log = keptOf(reporter);
    int place = log.floor(number);
    return place < 0 || log.number(place) != number
        ? null
        : SignedHead.read(new ByteReader(encoded.copy(log.position(place), log.headLength(place))));
  }

  boolean has(int reporter, long number) {
    PagesByNumber log = keptOf(reporter);
    int place = log.floor(number);
    return place >= 0 && log.number(place) == number;
  }

  /** The highest page of that number or less. */
  @Nullable Page floor(int reporter, long number) {
    PagesByNumber log = keptOf(reporter);
    int place = log.floor(number);
    if (place < 0) {
      return null;
    }
    var in = new ByteReader(encoded.copy(log.position(place), log.length(place)));
    SignedHead signed = SignedHead.read(in);
    return Page.readBody(in, _ -> signed);
  }

  void expire(long uptimeMillis) {
    while (!moments.isEmpty()
        && uptimeMillis - moments.element().uptimeMillis
            >= (bytes() > USUAL_BYTES ? LEAST_KEEP_MILLIS : KEEP_MILLIS)) {
      moments.remove();
      firstKept = moments.isEmpty() ? encoded.end() : moments.element().position;
    }
    encoded.dropBefore(firstKept);
    newest = null;
  }

  private PagesByNumber keptOf(int reporter) {
    PagesByNumber log = Objects.requireNonNullElseGet(logs.get(reporter), PagesByNumber::new);
    log.dropBefore(firstKept);
    return log;
  }

  private long bytes() {
    return encoded.end() - firstKept;
  }
}

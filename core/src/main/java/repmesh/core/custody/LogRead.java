package repmesh.core.custody;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Self;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Page;

/**
 * One client's read of a log: from this disk, and unless it is local, then from whoever has the
 * rest. A source can leave entries out but not invent them, so the read is over only when it has
 * reached the last entry that this node has heard of.
 */
public final class LogRead {
  private static final long TIMEOUT_MILLIS = 15_000;

  private final Self self;
  private final Fetcher fetcher;
  private final ReadChecks checks;
  private final Header head;
  private final Query query;
  private final Consumer<Reading> done;
  private final long deadlineMillis;
  private final List<Entry> entries = new ArrayList<>();

  /** How many other nodes have been asked. */
  private int attempts;

  /** What the client asks for. */
  public record Query(long fromSeq, int limit, boolean local) {}

  /** {@code head} is the last page heard of the log, or its origin. */
  public LogRead(
      Self self,
      Fetcher fetcher,
      ReadChecks checks,
      Header head,
      Query query,
      Consumer<Reading> done) {
    this.self = self;
    this.fetcher = fetcher;
    this.checks = checks;
    this.head = head;
    this.query = query;
    this.done = done;
    this.deadlineMillis = self.uptimeMillis() + TIMEOUT_MILLIS;
  }

  public void start() {
    ask(self.number());
  }

  private void ask(int source) {
    fetcher.entries(
        source,
        head.reporter(),
        nextSeq(),
        query.limit() - entries.size(),
        pages -> {
          int before = entries.size();
          pages.forEach(this::append);
          checks.check(source, pages, head);
          proceed(source, entries.size() > before);
        });
  }

  private void proceed(int source, boolean gaveSome) {
    boolean hasAllHeardOf = nextSeq() >= head.nextSeq();
    // The author knows of pages that are still on their way here. If it is silent, anyone might.
    int toAsk = fetcher.mayGoOn(head) ? fetcher.likelySources() : 1;
    if (entries.size() >= query.limit()) {
      finish();
    } else if (!query.local() && self.uptimeMillis() >= deadlineMillis) {
      fail();
    } else if (gaveSome) {
      ask(source);
    } else if (query.local() || (hasAllHeardOf && attempts >= toAsk)) {
      finish();
    } else if (attempts >= fetcher.allSources()) {
      fail();
    } else {
      ask(fetcher.source(head.reporter(), attempts++));
    }
  }

  private void append(Page page) {
    Header header = page.header();
    if (header.firstSeq() > nextSeq() || header.nextSeq() <= nextSeq()) {
      return;
    }
    try {
      page.openBody().entries().stream()
          .skip(nextSeq() - header.firstSeq())
          .limit(query.limit() - entries.size())
          .toList()
          .forEach(entries::add);
    } catch (MalformedException _) {
      self.count("pages_unreadable");
    }
  }

  private void finish() {
    done.accept(new Reading.Entries(query.fromSeq(), entries));
  }

  private void fail() {
    done.accept(new Reading.Unavailable("no node within reach holds entry " + nextSeq()));
  }

  private long nextSeq() {
    return query.fromSeq() + entries.size();
  }
}

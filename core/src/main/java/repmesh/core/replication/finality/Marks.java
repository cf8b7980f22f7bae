package repmesh.core.replication.finality;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Clock;
import repmesh.core.host.Disk;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;
import repmesh.core.table.ByReporter;

/** The line of every log, and the one file beside the key that has their marks and final heads. */
final class Marks {
  /** A mark that no endorsement waits for is saved this seldom. */
  private static final long SAVE_MILLIS = 10_000;

  /** A node that restarts with nobody in reach can prove only what its saved final heads cover. */
  private static final long SAVE_FINAL_MILLIS = 1_000;

  /** Pages that all lines together remember on each side of their marks. */
  private static final int REMEMBERED_PAGES = 100_000;

  private record Waiter(long version, Runnable done) {}

  private record Saving(Line line, Head mark, Head finalHead) {}

  private final int self;
  private final boolean hasLostMarks;
  private final SideRecord file;
  private final Disk disk;
  private final Clock clock;
  private final PageStore pages;
  private final Membership membership;
  private final ByReporter<Line> lines = new ByReporter<>();

  /** The numbers of the seats' marks, which are all read many times a second. */
  private long[] markedOfSeat = {};

  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /**
   * The logs whose past a new key has yet to learn, or one that has lost this file. A thief could
   * show it any.
   */
  private final Set<Integer> unlearnt = new TreeSet<>();

  private final HandedOverLogs handedOver;
  private long version;
  private long markVersion;
  private long finalVersion;
  private long savingVersion;
  private long savedVersion;
  private long savedMillis;
  private int pageSyncs;

  /** Whether a reader or an author waits for what is not saved yet. */
  private boolean isAwaited;

  Marks(
      KeyFolder folder, Disk disk, Clock clock, PageStore pages, Membership membership, int self) {
    this.self = self;

    this.file = folder.marks();
    this.disk = disk;
    this.clock = clock;
    this.pages = pages;
    this.membership = membership;
    handedOver = new HandedOverLogs(folder.history(), this::line, this::isRetired);
    byte[] saved = file.load();
    byte[] receipts = folder.keptPages().load();
    hasLostMarks =
        folder.tail().load() == null
            || (saved == null && receipts != null && receipts.length > 0)
            || (saved != null && saved.length > 0 && MarksFile.followsALoss(saved));
    Reporter own = membership.directory().get(self);
    if (saved == null) {
      savedMillis = clock.uptimeMillis();
      markVersion = ++version;
      finalVersion = version;
    }
    if (saved != null && saved.length > 0) {
      var in = new ByteReader(saved);
      unlearnt.addAll(MarksFile.readUnlearnt(in));
      while (in.remaining() > 0) {
        int log = Reporter.readNumber(in);
        line(log).read(in, clock.uptimeMillis());
        moved(log);
      }
    } else if (!own.isFounder() || own.seat() != self || hasLostMarks) {
      membership.directory().reporters().forEach(log -> unlearnt.add(log.number()));
      if (folder.tail().load() != null) {
        unlearnt.remove(self);
      }
    }
  }

  /** To look at. Changes that the file must have go through this class. */
  Line line(int log) {
    Line line = lines.get(log);
    return line != null ? line : newLine(log);
  }

  /** The number of each mark, for so many rows of the roster. */
  long[] marked(int rows) {
    return Arrays.copyOf(markedOfSeat, rows);
  }

  List<Integer> logsWhere(Predicate<Line> test) {
    return lines.reporters().filter(log -> test.test(line(log))).boxed().toList();
  }

  /** Whether this key has lost its marks, and has yet to learn some again. */
  boolean isRelearning() {
    return hasLostMarks && !unlearnt.isEmpty();
  }

  boolean hasLearnt(int log) {
    return !unlearnt.contains(log);
  }

  /** Seats that have lost their marks must not teach each other that a log is empty. */
  boolean mayEndorse(int log, long page) {
    return hasLearnt(log) || (page == 0 && !hasLostMarks);
  }

  void trust() {
    unlearnt.clear();
    markVersion = ++version;
  }

  /** A forked or retired key can have left the seats split for good, so it is not waited for. */
  boolean hasLearntThePast() {
    return unlearnt.stream()
        .allMatch(log -> {
          Reporter author = membership.directory().find(log);
          return author == null || author.retired() || membership.hasForked(log);
        });
  }

  void loadAhead(IntList logs) {
    lines.loadAhead(logs, Line::loadAhead);
  }

  void heard(Page page) {
    int room = Math.clamp(REMEMBERED_PAGES / membership.inForce().seatCount(), 32, 1_024);
    change(page.reporter(), line -> line.heard(page, room, clock.uptimeMillis()));
  }

  /** Comes before another node is told of the mark. The page is that of a receipt, or none. */
  void pledge(int log, Head receiptedPage) {
    retreatIfForked(log);
    if (mayPledge(log)) {
      line(log).pledge(receiptedPage);
    }
  }

  /** Not once it has sealed, nor before its line has met the term's closing. */
  boolean mayPledge(int log) {
    return !membership.isSealed() && handedOver.unsettled(log) == null;
  }

  HandedOverLogs handedOver() {
    return handedOver;
  }

  /**
   * Counts the closing as this node's own receipts. Its heads are not final, since another closing
   * of the same term may have others. It teaches a new key all that came before it.
   */
  void begin(Closing closing) {
    for (Closing.Row row : closing.rows()) {
      boolean jumps = row.head().number() > line(row.log()).mark().number();
      if (row.head().number() > line(row.log()).finalHead().number()) {
        change(row.log(), line -> line.join(row.head(), clock.uptimeMillis()));
      }
      if (jumps && row.isClosed() && !membership.hasForked(row.log())) {
        markHeldAfter(row.log(), row.head());
      }
      row.heads().forEach(head -> line(row.log()).heardOf(head.number()));
    }
    handedOver.begin(closing);
    if (!hasLostMarks && !unlearnt.isEmpty()) {
      trust();
    }
  }

  /** The disk of a seat that stood in for a holder may have the only copy of the log's end. */
  private void markHeldAfter(int log, Head head) {
    long end = pages.shelf().firstMissing(log, head.number() + 1) - 1;
    StoredPage next = end > head.number() ? pages.get(log, head.number() + 1) : null;
    StoredPage last = next == null ? null : pages.get(log, end);
    if (next != null && last != null && next.page().header().previous().equals(head.hash())) {
      resume(log, new SavedMark(last.page().head()));
    }
  }

  void resume(int log, SavedMark mark) {
    change(log, line -> line.resume(mark, clock.uptimeMillis()));
  }

  /** Enough seats have the head on their lines, and know of no later final one. */
  void learn(int log, Head head) {
    if (unlearnt.remove(log)) {
      markVersion = ++version;
      change(log, line -> line.join(head, clock.uptimeMillis()));
    }
  }

  void makeFinal(int log, Head head) {
    if (head.number() > line(log).finalHead().number()) {
      version++;
      change(log, line -> line.makeFinal(head, clock.uptimeMillis()));
      finalVersion = version;
    }
  }

  /**
   * Calls back once the present marks and pages would outlive a power cut. A hung disk drops calls.
   */
  void sync(Runnable done) {
    syncFile(() -> {
      if (pageSyncs < Checkpoints.OPEN_TURNS) {
        pageSyncs++;
        disk.syncSoon(() -> {
          pageSyncs--;
          done.run();
        });
      }
    });
  }

  private void syncFile(Runnable done) {
    if (markVersion <= savedVersion) {
      done.run();
      return;
    }
    if (waiters.size() == Checkpoints.OPEN_TURNS) {
      waiters.remove();
    }
    waiters.add(new Waiter(markVersion, done));
    save();
  }

  void tick() {
    membership.forkers().forEach(this::retreatIfForked);
    long waitMillis = finalVersion > savedVersion ? SAVE_FINAL_MILLIS : SAVE_MILLIS;
    if (version > savedVersion
        && clock.uptimeMillis() - savedMillis >= (isAwaited ? restMillis() : waitMillis)) {
      save();
    }
  }

  /** Saves at once, but at most once a tick, since any peer can ask. */
  void saveSoon() {
    isAwaited = version > savingVersion;
    if (isAwaited
        && clock.uptimeMillis() - savedMillis >= Math.max(Timing.TICK_MILLIS, restMillis())) {
      save();
    }
  }

  private boolean isRetired(int log) {
    Reporter author = membership.directory().find(log);
    List<Reporter> rows = membership.inForce().rows();
    return author != null && author.sponsor() < rows.size() && rows.get(author.sponsor()).retired();
  }

  private long restMillis() {
    return Math.min(SAVE_FINAL_MILLIS, Timing.choreMillis(membership.inForce().seatCount()));
  }

  private void retreatIfForked(int log) {
    if (log != self && membership.hasForked(log)) {
      change(log, line -> line.retreatOnce(clock.uptimeMillis()));
    }
  }

  private void change(int log, Consumer<Line> change) {
    Line line = line(log);
    Head before = line.mark();
    change.accept(line);
    if (!line.mark().equals(before)) {
      markVersion = ++version;
      moved(log);
    }
  }

  private void moved(int log) {
    if (!Reporter.isGuest(log)) {
      markedOfSeat[log] = line(log).mark().number();
    }
  }

  private Line newLine(int log) {
    var line = new Line(log, pages);
    lines.put(log, line);
    if (!Reporter.isGuest(log)) {
      markedOfSeat = LongArrays.grow(markedOfSeat, log + 1);
    }
    return line;
  }

  private void save() {
    if (savingVersion > savedVersion) {
      return;
    }
    savingVersion = version;
    isAwaited = false;
    var saving = new ArrayList<Saving>();
    savedMillis = clock.uptimeMillis();
    var out = new ByteWriter();
    MarksFile.writeStart(out, hasLostMarks && !unlearnt.isEmpty(), unlearnt);
    for (int log : logsWhere(line -> line.mark().number() > 0)) {
      out.number(log);
      Line line = line(log);
      line.write(out);
      saving.add(new Saving(line, line.mark(), line.finalHead()));
    }
    // A start takes each saved mark for a receipt, and waits for its page.
    byte[] encoded = out.toBytes();
    disk.sync(() -> file.save(encoded, () -> saved(saving)));
  }

  private void saved(List<Saving> lines) {
    for (Saving it : lines) {
      it.line.saved(it.mark);
      it.line.savedFinal(it.finalHead);
    }
    savedVersion = savingVersion;
    while (!waiters.isEmpty() && waiters.element().version <= savedVersion) {
      waiters.remove().done.run();
    }
    if (!waiters.isEmpty()) {
      save();
    }
  }
}

package repmesh.core.migration;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.replication.finality.MarksFile;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/** The marks of disk version 9, or none, on their way into the present file. No mark goes down. */
final class OldMarks {
  /** Began the later files of that version. The earlier began with a count, which is lower. */
  private static final long TAG = Reporter.LIMIT + 1L;

  private static final long TAG_AFTER_LOSS = TAG + 1;

  private record Row(SavedMark mark, Head finalHead, long abandoned) {
    static final Row NONE = new Row(SavedMark.NONE, Head.NONE, 0);
  }

  private final PageStore pages;
  private final Map<Integer, Row> rows = new TreeMap<>();
  private final Set<Integer> unlearnt = new TreeSet<>();
  private boolean followsALoss;

  OldMarks(byte @Nullable [] file, PageStore pages) {
    this.pages = pages;
    if (file == null || file.length == 0) {
      return;
    }
    var in = new ByteReader(file);
    if (new ByteReader(file).number() >= TAG) {
      followsALoss = in.number() == TAG_AFTER_LOSS;
      // The logs for which it still counted as its predecessor had.
      var _ = in.list(Reporter.LIMIT, Reporter::readNumber);
    }
    unlearnt.addAll(in.list(Reporter.LIMIT, Reporter::readNumber));
    while (in.remaining() > 0) {
      int log = Reporter.readNumber(in);
      SavedMark mark = SavedMark.read(in);
      Head finalHead = Objects.requireNonNullElse(in.optional(Head::read), mark.head());
      rows.put(log, new Row(mark, finalHead, in.number()));
    }
  }

  /** Whether the file is of a release that acknowledged on a majority, or still counts as one. */
  static boolean restOnMajority(byte @Nullable [] file) {
    if (file == null || file.length == 0) {
      return false;
    }
    var in = new ByteReader(file);
    return in.number() < TAG || in.number() > 0;
  }

  Head finalHead(int log) {
    return row(log).finalHead;
  }

  /** The seat is to learn the log from the mesh, and bears out no end of it until then. */
  void forget(int log) {
    if (!rows.containsKey(log)) {
      unlearnt.add(log);
      followsALoss = true;
    }
  }

  void raiseToDisk(int log) {
    Page last = pages.lastLegacy(log);
    raise(log, last == null ? Head.NONE : last.head());
  }

  void raise(int log, Head head) {
    Row row = row(log);
    if (head.number() > row.mark.head().number()) {
      rows.put(log, new Row(new SavedMark(head), row.finalHead, row.abandoned));
    }
  }

  /**
   * Takes a merged head, and tells whether it has. An old page's turns final, since no checkpoint
   * could say more of it than all disks together have.
   */
  boolean raise(MergedHeads.End end) {
    Row row = row(end.log());
    Head own = row.mark.head();
    List<Head> known = end.knownHeads();
    if (known.stream().anyMatch(head -> conflicts(end.log(), own, head))) {
      return false;
    }
    Head head = end.head();
    boolean isHigher = head.number() > own.number();
    if (end.isSplit() && own.number() == 0) {
      unlearnt.add(end.log());
      followsALoss = true;
    }
    boolean turnsFinal =
        end.isOld()
            && head.number() > row.finalHead.number()
            && (head.number() >= own.number() || pages.get(end.log(), head) != null);
    List<Hash> before = turnsFinal ? List.of() : known.stream().skip(1).map(Head::hash).toList();
    var raised = new SavedMark(head, before);
    if (isHigher || turnsFinal) {
      rows.put(
          end.log(),
          new Row(isHigher ? raised : row.mark, turnsFinal ? head : row.finalHead, row.abandoned));
    }
    return true;
  }

  byte[] toBytes() {
    var out = new ByteWriter();
    MarksFile.writeStart(out, followsALoss, unlearnt);
    rows.forEach((log, row) -> {
      out.number(log);
      row.mark.write(out);
      out.optional(row.finalHead.equals(row.mark.head()) ? null : row.finalHead, Head::write);
      out.number(row.abandoned);
    });
    return out.toBytes();
  }

  private boolean conflicts(int log, Head own, Head other) {
    StoredPage held = pages.get(log, other.number());
    return (own.number() == other.number() && !own.equals(other))
        || (held != null && !held.page().head().equals(other));
  }

  private Row row(int log) {
    return rows.getOrDefault(log, Row.NONE);
  }
}

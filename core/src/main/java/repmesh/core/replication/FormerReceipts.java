package repmesh.core.replication;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.host.FormerKey;
import repmesh.core.log.Head;
import repmesh.core.log.PageStore;
import repmesh.core.membership.Membership;
import repmesh.core.replication.finality.Finality;
import repmesh.core.replication.finality.MarksFile;
import repmesh.core.replication.finality.SavedMark;
import repmesh.core.roster.Reporter;

/**
 * What can have been acknowledged on the word of this seat's former key. Once a mark of the new key
 * covers that, its answer about the log's end is as good as the former key's.
 *
 * <p>That takes all of that key's files, and its data folder: the operator empties that on a
 * machine that may be from a snapshot, or was captured.
 */
public final class FormerReceipts {
  private static final int NOBODY = -1;

  private final Finality finality;
  private final Map<Integer, List<Head>> marks = new TreeMap<>();
  private final Map<Integer, Long> lastReceipts = new TreeMap<>();
  private Set<Integer> unsure = Set.of();
  private int former = NOBODY;
  private long lastOwnPage;

  public FormerReceipts(
      FormerKey files, Membership membership, Finality finality, PageStore pages, int self) {
    this.finality = finality;
    Reporter key = membership.directory().roster().keyBefore(self);
    byte[] tail = files.tail().get();
    byte[] savedMarks = files.marks().get();
    byte[] kept = files.keptPages().get();
    if (key == null
        || membership.hasNewDisk()
        || tail == null
        || savedMarks == null
        || !MarksFile.isOfThisVersion(savedMarks)
        || kept == null) {
      return;
    }
    former = key.number();
    lastOwnPage = tail.length == 0 ? 0 : Tail.read(new ByteReader(tail), key).head().number();
    MarksFile file = MarksFile.read(savedMarks, pages);
    unsure = file.unsure();
    file.marks().forEach((log, head) -> add(log, new SavedMark(head)));
    KeptPages.read(kept, this::add).values().stream()
        .flatMap(List::stream)
        .forEach(it -> lastReceipts.merge(it.log(), it.last(), Math::max));
  }

  /** Whether the former key gave its word on nothing beyond that page of this line, or off it. */
  public boolean areCoveredBy(int log, Head mark) {
    return seemCoveredBy(log, mark) && finality.hasLearnt(former);
  }

  /** The same, though the former key's own log may yet show its files to be an old copy. */
  public boolean seemCoveredBy(int log, Head mark) {
    if (former == NOBODY || unsure.contains(log) || finality.mark(former).number() > lastOwnPage) {
      return false;
    }
    long settled = Math.min(mark.number(), finality.finalHead(log).number());
    long covered = settled;
    for (Head head : marks.getOrDefault(log, List.of())) {
      long number = head.number();
      if (number > settled
          && (number > mark.number() || !head.equals(finality.onLine(log, number)))) {
        return false;
      }
      covered = Math.max(covered, number);
    }
    return lastReceipts.getOrDefault(log, 0L) <= covered;
  }

  private void add(int log, SavedMark mark) {
    marks.computeIfAbsent(log, _ -> new ArrayList<>()).add(mark.head());
  }
}

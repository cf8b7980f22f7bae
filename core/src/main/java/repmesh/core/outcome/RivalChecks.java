package repmesh.core.outcome;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import repmesh.core.host.Machine;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.SignedHead;
import repmesh.core.replication.read.StoredLogs;

/**
 * Compares the pages of wrong verdicts with their logs. A signature proves an error, but not its
 * date: a liar could sign earlier copies of its lies, and so spread them among its right verdicts.
 * Such a copy is a fork, and one proof takes all the key's weight.
 */
final class RivalChecks {
  private static final int MOST_AT_ONCE = 4;
  private static final int MOST_PER_LOG = 64;
  private static final long RETRY_MILLIS = 30_000;

  private record Suspect(SignedHead signed, PageHeader header) {}

  private static final class Sample {
    final List<Suspect> pages = new ArrayList<>();
    int offered;
    long dueMillis;
  }

  private final StoredLogs logs;
  private final Machine machine;
  private final Map<Integer, Sample> byLog = new TreeMap<>();
  private final Deque<Integer> turns = new ArrayDeque<>();
  private int running;

  RivalChecks(StoredLogs logs, Machine machine) {
    this.logs = logs;
    this.machine = machine;
  }

  /** Of too many, each node keeps its own sample. */
  void add(Page page) {
    Sample sample = byLog.computeIfAbsent(page.reporter(), _ -> new Sample());
    if (sample.offered++ == 0) {
      turns.add(page.reporter());
    }
    sample.pages.add(new Suspect(page.signed(), page.header()));
    if (sample.pages.size() > MOST_PER_LOG) {
      sample.pages.remove(Math.min(MOST_PER_LOG, machine.random().nextInt(sample.offered)));
    }
  }

  void tick() {
    for (int left = turns.size(); left > 0 && running < MOST_AT_ONCE; left--) {
      int log = turns.remove();
      Sample sample = Objects.requireNonNull(byLog.get(log));
      if (machine.clock().uptimeMillis() < sample.dueMillis) {
        turns.add(log);
      } else {
        Suspect next = sample.pages.remove(machine.random().nextInt(sample.pages.size()));
        running++;
        logs.seekRival(next.signed, next.header, isDone -> answered(sample, next, isDone));
      }
    }
  }

  private void answered(Sample sample, Suspect asked, boolean isDone) {
    running--;
    if (!isDone) {
      sample.pages.add(asked);
      sample.dueMillis = machine.clock().uptimeMillis() + RETRY_MILLIS;
    }
    if (sample.pages.isEmpty()) {
      byLog.remove(asked.signed.reporter());
    } else {
      turns.add(asked.signed.reporter());
    }
  }
}

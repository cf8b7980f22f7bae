package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import repmesh.lab.check.history.CheckPrefixes.Marker;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.check.history.HistoryEvent.Occasion;
import repmesh.lab.cluster.Api;
import tools.jackson.databind.JsonNode;

/** Reads the logs back from a mesh at rest. */
final class LogReadback {
  private static final int LOGS_AT_ONCE = 4;
  private static final int ENTRIES_PER_READ = 10_000;
  private static final int ENTRIES_PER_RANGE = 100;
  private static final int TRIES = 5;
  private static final long REPAIR_MILLIS = 90_000;

  private final CheckedMesh mesh;
  private final List<Integer> readers;

  /** {@code readers} are the honest nodes that are still there. */
  LogReadback(CheckedMesh mesh, List<Integer> readers) {
    this.mesh = mesh;
    this.readers = readers;
  }

  /** Reads all of every honest log, each through another node than its author. */
  void readLogs() {
    mesh.setup().trusted().stream()
        .gather(Gatherers.mapConcurrent(LOGS_AT_ONCE, this::read))
        .forEach(mesh.history()::add);
  }

  /** Looks for each range on every disk, and for the ends of each log through every node. */
  void findCopies(List<List<EntryRange>> samples) {
    long deadline = mesh.nowMillis() + REPAIR_MILLIS;
    samples.stream()
        .filter(sample -> !sample.isEmpty())
        .gather(Gatherers.mapConcurrent(LOGS_AT_ONCE, sample -> copiesOf(sample, deadline)))
        .flatMap(List::stream)
        .forEach(mesh.history()::add);
  }

  /** Ranges of a log that this check did not write: at entry 1, 2, 4, 8 and so on. */
  List<EntryRange> survey(int log) {
    int reader = readerOf(log);
    var sample = new ArrayList<EntryRange>();
    for (long seq = 1; ; seq *= 2) {
      JsonNode entries =
          mesh.entries(reader, log, seq, ENTRIES_PER_RANGE, false).body().path("entries");
      if (entries.isEmpty()) {
        return sample;
      }
      var digest = new Digest();
      entries.forEach(digest::add);
      sample.add(new EntryRange(log, seq, digest.count(), digest.value()));
    }
  }

  private List<HistoryEvent.Copies> copiesOf(List<EntryRange> sample, long deadline) {
    var found = new ArrayList<HistoryEvent.Copies>();
    for (EntryRange range : sample) {
      found.add(await(range, Occasion.REPAIRED, 3, deadline));
    }
    for (EntryRange range : List.of(sample.getFirst(), sample.getLast())) {
      found.add(await(range, Occasion.FETCHED, readers.size(), deadline));
    }
    return found;
  }

  private HistoryEvent.Copies await(
      EntryRange range, Occasion occasion, int wanted, long deadline) {
    while (true) {
      HistoryEvent.Copies copies =
          range.findCopies(mesh, readers::contains, occasion, mesh.nowMillis());
      if (copies.same().size() >= wanted
          || !copies.different().isEmpty()
          || mesh.nowMillis() > deadline) {
        return copies;
      }
      TaskGroup.sleep(1_000);
    }
  }

  private HistoryEvent.LogEnded read(int log) {
    int reader = readerOf(log);
    var runs = new Runs(log);
    for (int failures = 0; ; ) {
      long from = runs.nextSeq;
      Api.Reply reply = mesh.entries(reader, log, from, ENTRIES_PER_READ, false);
      JsonNode entries = reply.body().path("entries");
      entries.forEach(runs::add);
      if (runs.nextSeq > from) {
        failures = 0;
      } else if (reply.status() == 200 || ++failures == TRIES) {
        runs.flush();
        String failure =
            "%d at entry %d %s".formatted(reply.status(), from, reply.body().path("detail"));
        return new HistoryEvent.LogEnded(log, reader, reply.status() == 200 ? "" : failure);
      } else {
        TaskGroup.sleep(1_000);
      }
    }
  }

  private int readerOf(int log) {
    return readers.get((readers.indexOf(log) + Math.max(1, readers.size() / 2)) % readers.size());
  }

  /** Cuts a log into the requests that made it. A gap ends a run too. */
  private final class Runs {
    private static final Marker NONE = new Marker(-1, Integer.MAX_VALUE);

    private final int log;
    private Marker marker = NONE;
    private Digest digest = new Digest();
    private long nextSeq = 1;

    Runs(int log) {
      this.log = log;
    }

    void add(JsonNode entry) {
      long seq = entry.path("seq").asLong(0);
      Optional<Marker> next = mesh.prefixes().asMarker(entry.path("prefix").asString(""));
      if (next.isPresent() || seq != nextSeq || digest.count() == marker.count()) {
        flush();
        marker = next.orElse(NONE);
      }
      digest.add(entry);
      nextSeq = seq + 1;
    }

    void flush() {
      if (digest.count() > 0) {
        long firstSeq = nextSeq - digest.count();
        mesh.history()
            .add(
                new HistoryEvent.Logged(
                    log, marker.request(), firstSeq, digest.count(), digest.value()));
      }
      digest = new Digest();
    }
  }
}

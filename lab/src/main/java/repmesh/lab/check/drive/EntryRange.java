package repmesh.lab.check.drive;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.check.history.HistoryEvent.Occasion;
import repmesh.lab.cluster.Api;
import tools.jackson.databind.JsonNode;

/** A run of entries in one reporter's log. */
record EntryRange(int log, long firstSeq, int count, long digest) {
  private static final int READERS_AT_ONCE = 128;

  private enum Shown {
    SAME,
    DIFFERENT,
    LACKING,
    SILENT
  }

  /**
   * Asks nodes for the entries, and counts the rest as silent. {@code since} is when the entries
   * may first have been there.
   */
  HistoryEvent.Copies findCopies(
      CheckedMesh mesh, IntPredicate asked, Occasion occasion, long since) {
    boolean local = occasion != Occasion.FETCHED;
    Function<Integer, Shown> look =
        node -> asked.test(node) ? ask(mesh, node, local) : Shown.SILENT;
    List<Shown> shown =
        IntStream.range(0, mesh.size())
            .boxed()
            .gather(Gatherers.mapConcurrent(READERS_AT_ONCE, look))
            .toList();
    return new HistoryEvent.Copies(
        since,
        mesh.nowMillis(),
        occasion,
        log,
        firstSeq,
        nodesThat(shown, Shown.SAME),
        nodesThat(shown, Shown.DIFFERENT),
        nodesThat(shown, Shown.SILENT));
  }

  private Shown ask(CheckedMesh mesh, int node, boolean local) {
    var seen = new Digest();
    while (seen.count() < count) {
      long next = firstSeq + seen.count();
      Api.Reply reply = mesh.entries(node, log, next, count - seen.count(), local);
      if (reply.status() != 200) {
        return Shown.SILENT;
      }
      JsonNode entries = reply.body().path("entries");
      if (entries.path(0).path("seq").asLong(0) != next) {
        return Shown.LACKING;
      }
      for (JsonNode entry : entries) {
        if (entry.path("seq").asLong(0) != firstSeq + seen.count()) {
          return Shown.DIFFERENT;
        }
        seen.add(entry);
      }
    }
    return seen.value() == digest ? Shown.SAME : Shown.DIFFERENT;
  }

  private static List<Integer> nodesThat(List<Shown> shown, Shown wanted) {
    return IntStream.range(0, shown.size())
        .filter(node -> shown.get(node) == wanted)
        .boxed()
        .toList();
  }
}

package repmesh.lab.check.drive;

import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import repmesh.lab.check.history.Event;
import repmesh.lab.check.history.Event.Occasion;
import repmesh.lab.check.history.Setup;
import repmesh.lab.cluster.Api;
import tools.jackson.databind.JsonNode;

/** A run of entries in one reporter's log. */
record Stretch(int log, long firstSeq, int count, long digest) {
  private static final int READERS_AT_ONCE = 128;

  private enum Shown {
    SAME,
    DIFFERENT,
    LACKING,
    SILENT
  }

  /** Asks every node for the entries. {@code since} is when they may first have been there. */
  Event.Copies findCopies(Mesh mesh, Occasion occasion, long since) {
    List<Shown> shown =
        IntStream.range(0, mesh.size())
            .boxed()
            .gather(Gatherers.mapConcurrent(READERS_AT_ONCE, node -> ask(mesh, node, occasion)))
            .toList();
    return new Event.Copies(
        since,
        mesh.nowMillis(),
        occasion,
        log,
        firstSeq,
        nodesThat(shown, Shown.SAME),
        nodesThat(shown, Shown.DIFFERENT),
        nodesThat(shown, Shown.SILENT));
  }

  private Shown ask(Mesh mesh, int node, Occasion occasion) {
    if (occasion != Occasion.ACKNOWLEDGED && mesh.setup().role(node) == Setup.Role.LIAR) {
      return Shown.SILENT;
    }
    boolean local = occasion != Occasion.FETCHED;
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

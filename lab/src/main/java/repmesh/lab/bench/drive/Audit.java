package repmesh.lab.bench.drive;

import static repmesh.lab.reference.Promises.COPIES;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import repmesh.lab.bench.drive.Receipts.Sample;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Promise 1, for a sample: what was acknowledged is in the log as posted, and on three disks. */
final class Audit {
  private static final int MOST_REQUESTS = 300;
  private static final int AT_ONCE = 8;

  /** To find three copies takes a request to a tenth of the seats, and every host does it. */
  private static final int MOST_COUNTED_BY_A_HOST = 8;

  private final List<Api> readers;
  private final List<Api> disks;
  private final int mostCounted;
  private final Problems problems;

  /**
   * @param readers the nodes through which a log may be fetched
   * @param disks every seat, or none if some are out of this driver's reach
   * @param isAlone whether no other driver audits the mesh
   */
  Audit(List<Api> readers, List<Api> disks, boolean isAlone, Problems problems) {
    mostCounted = isAlone ? Integer.MAX_VALUE : MOST_COUNTED_BY_A_HOST;
    this.readers = readers;
    this.disks = disks;
    this.problems = problems;
  }

  /**
   * Returns the number of entries that were looked up.
   *
   * @param atRisk those acknowledged just before their node failed, which it must show too
   */
  int check(List<Sample> atRisk, List<Sample> others) {
    List<Sample> all =
        Stream.of(atRisk, others)
            .flatMap(some -> shuffled(some).stream().limit(MOST_REQUESTS))
            .toList();
    int risky = Math.min(atRisk.size(), MOST_REQUESTS);
    return IntStream.range(0, all.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(AT_ONCE, i -> checkOne(all.get(i), i < risky, i < mostCounted)))
        .reduce(0, Integer::sum);
  }

  private int checkOne(Sample sample, boolean asksAuthor, boolean countsCopies) {
    String author = "sensor-" + sample.events().getFirst().sensor();
    String entries =
        "entries %d to %d of %s"
            .formatted(sample.receipt().firstSeq(), sample.receipt().lastSeq(), author);
    Api reader =
        shuffled(readers).stream()
            .filter(node -> !node.name().equals(author))
            .findFirst()
            .orElse(readers.getFirst());
    Stream.concat(
            Stream.of(reader),
            readers.stream().filter(node -> asksAuthor && node.name().equals(author)))
        .forEach(node ->
            flaw(node, sample, false)
                .ifPresent(flaw ->
                    problems.add(
                        "%s does not show acknowledged %s as posted: %s"
                            .formatted(node.name(), entries, flaw))));
    if (countsCopies && !disks.isEmpty()) {
      long copies =
          shuffled(disks).stream()
              .filter(d -> flaw(d, sample, true).isEmpty())
              .limit(COPIES)
              .count();
      if (copies < COPIES) {
        problems.add("acknowledged %s are on %d disks".formatted(entries, copies));
      }
    }
    return sample.events().size();
  }

  /** Nothing if the node shows the request as it was posted. */
  private static Optional<String> flaw(Api node, Sample sample, boolean local) {
    long firstSeq = sample.receipt().firstSeq();
    JsonNode posted = JsonMapper.shared().readTree(new Batch(0, sample.events()).json().toString());
    String path =
        "/v1/logs/%s?from=%d&limit=%d&local=%s"
            .formatted(sample.receipt().reporter(), firstSeq, posted.size(), local);
    try {
      Api.Reply reply = node.get(path);
      if (reply.status() != 200) {
        return Optional.of(reply.status() + ", " + reply.body().path("detail").asString(""));
      }
      JsonNode logged = reply.body().path("entries");
      boolean isSame =
          logged.size() == posted.size()
              && IntStream.range(0, posted.size())
                  .allMatch(i -> matches(logged.get(i), firstSeq + i, posted.get(i)));
      return isSame ? Optional.empty() : Optional.of("its " + logged.size() + " entries differ");
    } catch (ClusterException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  private static boolean matches(JsonNode logged, long seq, JsonNode posted) {
    return logged.path("seq").asLong(0) == seq
        && posted.properties().stream()
            .allMatch(field ->
                field.getValue().isNumber()
                    ? field.getValue().asDouble() == logged.path(field.getKey()).asDouble(-1)
                    : field.getValue().equals(logged.path(field.getKey())));
  }

  private static <T> List<T> shuffled(List<T> items) {
    var copy = new ArrayList<>(items);
    Collections.shuffle(copy);
    return copy;
  }
}

package repmesh.lab.bench.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import repmesh.lab.bench.drive.Receipts.Sample;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Promise 1, for a sample: what was acknowledged is in the log as posted, and on three disks. */
final class Audit {
  private static final int COPIES = 3;
  private static final int MOST_REQUESTS = 300;
  private static final int AT_ONCE = 8;

  private final List<Api> readers;
  private final List<Api> disks;
  private final Problems problems;

  /**
   * @param readers the nodes through which a log may be fetched
   * @param disks every seat, or none if some are out of this driver's reach
   */
  Audit(List<Api> readers, List<Api> disks, Problems problems) {
    this.readers = readers;
    this.disks = disks;
    this.problems = problems;
  }

  /** Returns the number of entries that were looked up. */
  int check(List<Sample> samples) {
    return shuffled(samples).stream()
        .limit(MOST_REQUESTS)
        .gather(Gatherers.mapConcurrent(AT_ONCE, this::checkOne))
        .reduce(0, Integer::sum);
  }

  private int checkOne(Sample sample) {
    String author = "sensor-" + sample.events().getFirst().sensor();
    String entries =
        "entries %d to %d of %s"
            .formatted(sample.receipt().firstSeq(), sample.receipt().lastSeq(), author);
    Api reader =
        shuffled(readers).stream()
            .filter(node -> !node.name().equals(author))
            .findFirst()
            .orElse(readers.getFirst());
    if (!shows(reader, sample, false)) {
      problems.add(reader.name() + " does not show acknowledged " + entries + " as posted");
    }
    long copies =
        shuffled(disks).stream().filter(d -> shows(d, sample, true)).limit(COPIES).count();
    if (!disks.isEmpty() && copies < COPIES) {
      problems.add("acknowledged %s are on %d disks".formatted(entries, copies));
    }
    return sample.events().size();
  }

  private static boolean shows(Api node, Sample sample, boolean local) {
    long firstSeq = sample.receipt().firstSeq();
    JsonNode posted = JsonMapper.shared().readTree(new Batch(0, sample.events()).json().toString());
    String path =
        "/v1/logs/%s?from=%d&limit=%d&local=%s"
            .formatted(sample.receipt().reporter(), firstSeq, posted.size(), local);
    try {
      JsonNode logged = node.get(path).body().path("entries");
      return logged.size() == posted.size()
          && IntStream.range(0, posted.size())
              .allMatch(i -> matches(logged.get(i), firstSeq + i, posted.get(i)));
    } catch (ClusterException _) {
      return false;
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

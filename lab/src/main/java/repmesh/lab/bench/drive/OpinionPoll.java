package repmesh.lab.bench.drive;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording.Opinion;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Member;
import repmesh.lab.traffic.Sensor;
import tools.jackson.databind.JsonNode;

/** Asks the honest nodes in turn what weight they give each seat. */
final class OpinionPoll {
  /** The answers grow with the mesh, so fewer nodes are asked in a round. */
  private static final int ROWS_PER_ROUND = 2_500;

  private final List<Api> nodes;
  private final Map<String, Sensor> seatsById = new HashMap<>();
  private final int sensorCount;
  private final RunClock clock;
  private final Problems problems;
  private final List<Opinion> opinions = new ArrayList<>();
  private int turn;

  OpinionPoll(List<Api> nodes, Map<Sensor, Member> seats, RunClock clock, Problems problems) {
    this.nodes = nodes;
    this.clock = clock;
    this.problems = problems;
    seats.forEach((seat, member) -> seatsById.put(member.id(), seat));
    sensorCount = seats.keySet().stream().mapToInt(Sensor::number).max().orElse(0) + 1;
  }

  /** Until interrupted. Each node is asked apart, since a paused one answers late or never. */
  void run(Executor background) {
    int perRound = Math.min(nodes.size(), Math.ceilDiv(ROWS_PER_ROUND, seatsById.size()));
    for (long atMillis = 0; !nodes.isEmpty(); atMillis += Opinion.ROUND_MILLIS / perRound) {
      clock.sleepUntil(atMillis);
      Api node = nodes.get(turn++ % nodes.size());
      background.execute(() -> ask(node));
    }
  }

  synchronized List<Opinion> opinions() {
    return new ArrayList<>(opinions);
  }

  private void ask(Api node) {
    try {
      note(node.name(), node.reporters());
    } catch (ClusterException _) {
      // A node that is out has no opinion.
    }
  }

  /** On probation, a seat weighs nothing whatever its credibility. */
  private synchronized void note(String asked, JsonNode reporters) {
    Opinion opinion = opinionAt(clock.millis() / Opinion.ROUND_MILLIS * Opinion.ROUND_MILLIS);
    for (JsonNode row : reporters) {
      Sensor seat = seatsById.get(row.path("id").asString());
      if (seat == null) {
        continue;
      }
      double thousandths = row.required("credibility").asDouble() * 1000;
      int lowest = row.path("probation").asBoolean() ? 0 : (int) thousandths;
      int number = seat.number();
      opinion.lowest()[number] = Math.min(opinion.lowest()[number], lowest);
      opinion.highest()[number] = Math.max(opinion.highest()[number], (int) Math.ceil(thousandths));
      if (row.path("forked").asBoolean(false) && seat.isHonest()) {
        problems.add("%s holds a proof that %s forked its log".formatted(asked, seat.name()));
      }
    }
  }

  private Opinion opinionAt(long roundMillis) {
    if (opinions.isEmpty() || opinions.getLast().atMillis() != roundMillis) {
      var lowest = new int[sensorCount];
      Arrays.fill(lowest, 1000);
      opinions.add(new Opinion(roundMillis, lowest, new int[sensorCount]));
    }
    return opinions.getLast();
  }
}

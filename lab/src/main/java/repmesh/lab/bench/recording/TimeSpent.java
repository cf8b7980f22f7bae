package repmesh.lab.bench.recording;

import java.util.List;
import java.util.Map;
import repmesh.core.status.Milestone;

/**
 * Where the time went on one host, in the timed seconds. No promise is judged by it.
 *
 * @param machine the host's figures, by name
 * @param threads the cores that its nodes' threads took together, by their name
 * @param nodes each honest node's figures, in the order that {@link Passed} has them
 * @param gaps how often a node had forgotten milestones before it was asked
 */
public record TimeSpent(
    String host,
    Map<String, Double> machine,
    Map<String, Double> threads,
    List<OfNode> nodes,
    List<Passed> blocks,
    int gaps) {
  public static final TimeSpent UNKNOWN =
      new TimeSpent("", Map.of(), Map.of(), List.of(), List.of(), 0);

  /** What every node passes. The driver's reading of the block comes after them. */
  public static final List<Milestone> OF_ALL =
      List.of(
          Milestone.FOUND,
          Milestone.CLAIMED,
          Milestone.ENDORSED,
          Milestone.VOTED,
          Milestone.CERTIFIED);

  /** What a verdict passes at its author, once it is due. */
  public static final List<Milestone> OF_AUTHOR =
      List.of(Milestone.POSTED, Milestone.SIGNED, Milestone.SENT);

  public static final int READ = OF_ALL.size();
  public static final int UNSEEN = -1;

  public TimeSpent with(List<Passed> others) {
    return new TimeSpent(host, machine, threads, nodes, others, gaps);
  }

  /** One node's figures, by name. */
  public record OfNode(int sensor, Map<String, Double> figures) {}

  /**
   * The way of one prefix to its first block. Times count from {@code fromMillis}.
   *
   * @param steps for each of {@link #OF_ALL} and {@link #READ}, when each node first got there
   * @param verdicts for each accusation shortly before, when it was due, and then how long after
   *     that it passed each of {@link #OF_AUTHOR}
   */
  public record Passed(String prefix, long fromMillis, int[][] steps, int[][] verdicts) {}
}

package repmesh.lab.check.history;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The first event of every history. Other events name a node by its index in {@code nodes}.
 *
 * @param patienceMillis how long a block may take to reach a node that says it is fresh
 * @param mayLose how many nodes may be gone for good at the end
 * @param timesOutages whether a slow return of acknowledgements is a violation, or only a figure
 */
public record Setup(
    Mode mode,
    List<Node> nodes,
    int seats,
    double threshold,
    long lifeMillis,
    long holdMillis,
    long patienceMillis,
    int mayLose,
    boolean timesOutages)
    implements HistoryEvent {

  public enum Mode {
    /** The check started the mesh, is its only client, and knows every fault. */
    OWNED,
    /** The check loads a mesh that others may use and harm. */
    LOADED,
    /** The check only reads. */
    WATCHED
  }

  public enum Role {
    HONEST,
    /** An honest process whose sensor has bad spells, so that its credibility keeps moving. */
    CARELESS,
    /** A hostile process. Nothing that it answers is believed. */
    LIAR
  }

  public record Node(String name, String site, Role role) {}

  public String name(int node) {
    return nodes.get(node).name();
  }

  public Role role(int node) {
    return nodes.get(node).role();
  }

  public List<Integer> playing(Role role) {
    return IntStream.range(0, nodes.size()).filter(node -> role(node) == role).boxed().toList();
  }

  /** The nodes that the promises are made to. */
  public List<Integer> trusted() {
    return IntStream.range(0, nodes.size())
        .filter(node -> role(node) != Role.LIAR)
        .boxed()
        .toList();
  }
}

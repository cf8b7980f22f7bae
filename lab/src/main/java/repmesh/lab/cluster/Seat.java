package repmesh.lab.cluster;

/** A node to be enrolled. Its name is also the name of its folder. */
public record Seat(String name, String site) {
  public Seat {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
      throw new ClusterException(
          "'%s' cannot name a node: use letters, digits, dots and dashes".formatted(name));
    }
  }
}

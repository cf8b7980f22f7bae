package repmesh.lab.adversary;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * What liars who reach every side of a cut pass between the sides.
 *
 * @param sides the side of each honest seat. One that is left out is on side 0
 * @param isOneWay whether side 0 hears nothing from the liars
 * @param ring if not 0, so many sides form a ring, and each gets all pages but the next one's
 */
public record Bridge(Map<Integer, Integer> sides, Load load, boolean isOneWay, int ring) {
  static final Bridge OPEN = new Bridge(Map.of(), Load.ALL, false);

  /** Each includes those before it. */
  public enum Load {
    NOTHING,
    HEARTBEATS,
    CERTIFICATES,
    CLEARS,
    ALL
  }

  public Bridge(Map<Integer, Integer> sides, Load load, boolean isOneWay) {
    this(sides, load, isOneWay, 0);
  }

  /** Between an island and the rest. */
  public static Bridge draw(RandomGenerator random, List<Integer> island) {
    return new Bridge(
        island.stream().collect(Collectors.toMap(seat -> seat, _ -> 1)),
        Load.values()[random.nextInt(Load.values().length)],
        random.nextInt(3) == 0);
  }

  boolean speaksTo(int peer) {
    return !isOneWay || sideOf(peer) != 0;
  }

  boolean carries(Load needed) {
    return load.compareTo(needed) >= 0;
  }

  boolean carries(Load needed, int author, int peer) {
    return speaksTo(peer) && (carries(needed) || !parts(author, peer) || ringCarries(author, peer));
  }

  boolean ringCarries(int author, int peer) {
    return ring > 0 && sideOf(author) != (sideOf(peer) + 1) % ring;
  }

  boolean parts(int one, int other) {
    return sideOf(one) != sideOf(other);
  }

  private int sideOf(int seat) {
    return sides.getOrDefault(seat, 0);
  }
}

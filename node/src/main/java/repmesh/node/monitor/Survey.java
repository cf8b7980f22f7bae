package repmesh.node.monitor;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The mesh, whole and by site, at one moment of this machine's clock.
 *
 * @param blocks how many prefixes were blocked
 * @param watched how many were on watch
 */
public record Survey(
    long atMillis,
    Roll roll,
    Group all,
    SortedMap<String, Group> sites,
    long blocks,
    long watched) {

  public static Survey of(long atMillis, Roll roll, long blocks, long watched) {
    SortedMap<String, Group> sites =
        roll.seats().stream()
            .collect(
                groupingBy(Roll.Seat::site, TreeMap::new, collectingAndThen(toList(), Group::of)));
    return new Survey(atMillis, roll, Group.of(roll.seats()), sites, blocks, watched);
  }
}

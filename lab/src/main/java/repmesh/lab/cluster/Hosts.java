package repmesh.lab.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The machines that a mesh is spread over, by DNS name or address.
 *
 * @param shared take equal shares of the sites that are not pinned, each site kept together as far
 *     as that allows
 * @param pinned the hosts of a site, which take equal shares of it
 * @param guests how many will join each named seat on its host, and count toward that host's share
 */
public record Hosts(
    List<String> shared, Map<String, List<String>> pinned, Map<String, Integer> guests) {
  static final int FIRST_PORT = 7400;

  /** Some systems hand out the ports from here up to outgoing connections. */
  static final int PORT_LIMIT = 16_384;

  public Hosts(List<String> shared, Map<String, List<String>> pinned) {
    this(shared, pinned, Map.of());
  }

  /** A place for each seat, in the order of the seats. */
  List<Place> place(List<Seat> seats) {
    for (String site : pinned.keySet()) {
      if (seats.stream().noneMatch(seat -> seat.site().equals(site))) {
        throw new ClusterException("cannot pin " + site + ": the mesh has no such site");
      }
    }
    Map<List<String>, List<Seat>> groups =
        seats.stream()
            .sorted(Comparator.comparing(Seat::site))
            .collect(Collectors.groupingBy(this::hostsOf, LinkedHashMap::new, Collectors.toList()));
    var hostOfSeat = new HashMap<Seat, String>();
    groups.forEach((hosts, group) -> {
      long all = group.stream().mapToLong(this::nodesWith).sum();
      long before = 0;
      for (Seat seat : group) {
        hostOfSeat.put(seat, hosts.get((int) (before * hosts.size() / all)));
        before += nodesWith(seat);
      }
    });
    var counts = new HashMap<String, Integer>();
    var places = new ArrayList<Place>();
    seats.stream()
        .map(hostOfSeat::get)
        .forEachOrdered(host -> places.add(place(host, counts.merge(host, 1, Integer::sum) - 1)));
    return places;
  }

  private int nodesWith(Seat seat) {
    return 1 + guests.getOrDefault(seat.name(), 0);
  }

  private List<String> hostsOf(Seat seat) {
    List<String> hosts = pinned.getOrDefault(seat.site(), shared);
    if (hosts.isEmpty()) {
      throw new ClusterException("there is no host for " + seat.site());
    }
    return hosts;
  }

  static Place place(String host, int index) {
    if (!host.matches("[A-Za-z0-9][A-Za-z0-9.-]*|[0-9a-fA-F]*(:[0-9a-fA-F]*){2,7}")) {
      throw new ClusterException("'%s' is neither a host's name nor an address".formatted(host));
    }
    int apiPort = FIRST_PORT + 2 * index;
    if (apiPort + 1 >= PORT_LIMIT) {
      throw new ClusterException(host + " has run out of ports; add hosts");
    }
    return new Place(host, apiPort + 1, apiPort);
  }
}

package repmesh.sensor.listen;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import repmesh.core.log.entry.Prefix;

/**
 * Dates datagrams that waited in the socket while the sensor did not run. At one instant they would
 * look like a flood, so each exporter's are spread over the whole pause.
 */
final class Backlog {
  private Backlog() {}

  static List<Datagram> spread(List<Datagram> waited, long fromMillis, long toMillis) {
    var totals = new TreeMap<Prefix, Integer>();
    waited.forEach(it -> totals.merge(it.exporter(), 1, Integer::sum));
    var places = new TreeMap<Prefix, Integer>();
    var dated = new ArrayList<Datagram>();
    for (Datagram next : waited) {
      int before = places.merge(next.exporter(), 1, Integer::sum) - 1;
      long millis = (toMillis - fromMillis) * before / totals.getOrDefault(next.exporter(), 1);
      dated.add(new Datagram(next.exporter(), next.port(), next.bytes(), fromMillis + millis));
    }
    return dated;
  }
}

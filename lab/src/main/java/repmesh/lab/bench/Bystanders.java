package repmesh.lab.bench;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Set;
import repmesh.core.log.entry.Prefix;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;
import tools.jackson.databind.JsonNode;

/** What others have posted on a cluster, before a replay or during it. The reference lacks it. */
final class Bystanders {
  private Bystanders() {}

  /** The prefixes of which some seat's log holds more entries than the trace gave that seat. */
  static Set<Prefix> spokeOf(Trace trace, Cluster cluster) {
    var spokenOf = new HashSet<Prefix>();
    for (Sensor seat : trace.sensors().stream().filter(Sensor::isSeat).toList()) {
      var given = new HashMap<Prefix, Integer>();
      trace
          .events(sensor -> sensor == seat.number())
          .forEachRemaining(event -> given.merge(event.entry().prefix(), 1, Integer::sum));
      Api node = cluster.api(seat.name());
      for (JsonNode entry : node.log(node.id(), false)) {
        Prefix prefix = Prefix.parse(entry.required("prefix").asString());
        if (given.merge(prefix, -1, Integer::sum) < 0) {
          spokenOf.add(prefix);
        }
      }
    }
    return spokenOf;
  }
}

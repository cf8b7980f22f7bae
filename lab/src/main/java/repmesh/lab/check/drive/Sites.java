package repmesh.lab.check.drive;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import repmesh.lab.check.history.Setup;

/** Draws whole sites. */
final class Sites {
  private Sites() {}

  /** The nodes of as many sites as fit, leaving out each site that has a node to be spared. */
  static List<Integer> upTo(int most, Setup setup, Set<Integer> spared, Random random) {
    var bySite = new TreeMap<String, List<Integer>>();
    for (int node = 0; node < setup.nodes().size(); node++) {
      bySite.computeIfAbsent(setup.nodes().get(node).site(), _ -> new ArrayList<>()).add(node);
    }
    var sites = new ArrayList<>(bySite.values());
    Collections.shuffle(sites, random);
    var nodes = new ArrayList<Integer>();
    for (List<Integer> site : sites) {
      if (nodes.size() + site.size() <= most && Collections.disjoint(site, spared)) {
        nodes.addAll(site);
      }
    }
    return nodes;
  }
}

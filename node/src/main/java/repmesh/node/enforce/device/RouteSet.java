package repmesh.node.enforce.device;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import repmesh.core.log.entry.Prefix;

/** The prefixes of a routing table. IPv4 up to /24, which is most of a full one, takes 4 MiB. */
final class RouteSet {
  private static final int LONGEST_PACKED = 24;
  static final int MOST_UNPACKED = 1_000_000;

  /** A prefix's index is a one, and then its bits. */
  private final BitSet packed = new BitSet();

  private final NavigableSet<Prefix> unpacked = new TreeSet<>();

  /** False if there is no room for it. */
  boolean add(Prefix route) {
    if (isPacked(route)) {
      packed.set(index(route, route.length()));
    } else if (unpacked.size() < MOST_UNPACKED) {
      unpacked.add(route);
    }
    return contains(route);
  }

  void remove(Prefix route) {
    if (isPacked(route)) {
      packed.clear(index(route, route.length()));
    } else {
      unpacked.remove(route);
    }
  }

  boolean contains(Prefix route) {
    return isPacked(route) ? packed.get(index(route, route.length())) : unpacked.contains(route);
  }

  /** {@code outer} itself too, if it is here. */
  List<Prefix> within(Prefix outer) {
    var found = new ArrayList<>(within(unpacked, outer));
    for (int length = outer.length(); !outer.v6() && length <= LONGEST_PACKED; length++) {
      int first = index(outer, length);
      BitSet here = packed.get(first, first + (1 << (length - outer.length())));
      for (int i = here.nextSetBit(0); i >= 0; i = here.nextSetBit(i + 1)) {
        found.add(Prefix.v4((first + i) << (32 - length), length));
      }
    }
    return found;
  }

  private static List<Prefix> within(NavigableSet<Prefix> prefixes, Prefix outer) {
    var found = new ArrayList<Prefix>();
    for (Prefix next = prefixes.ceiling(outer);
        next != null && outer.contains(next);
        next = prefixes.higher(next)) {
      found.add(next);
    }
    return found;
  }

  private static boolean isPacked(Prefix route) {
    return !route.v6() && route.length() <= LONGEST_PACKED;
  }

  private static int index(Prefix start, int length) {
    return (int) ((1L << 32 | start.high() >>> 32) >>> (32 - length));
  }
}

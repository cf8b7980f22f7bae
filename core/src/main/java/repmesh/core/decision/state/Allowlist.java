package repmesh.core.decision.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;

/** The networks that a node never blocks. Immutable. */
public final class Allowlist {
  /** None lies within another, so only a prefix's neighbours in this order can overlap it. */
  private final TreeSet<Prefix> networks = new TreeSet<>();

  public Allowlist(Collection<Prefix> allowed) {
    for (Prefix network : new TreeSet<>(allowed)) {
      if (!covers(network)) {
        networks.add(network);
      }
    }
  }

  /** Whether all of the prefix lies within one allowed network. */
  public boolean covers(Prefix prefix) {
    Prefix before = networks.floor(prefix);
    return before != null && before.contains(prefix);
  }

  /** These networks, and those too. */
  public Allowlist with(Collection<Prefix> more) {
    var all = new ArrayList<>(networks);
    all.addAll(more);
    return new Allowlist(all);
  }

  public boolean coversAll(Allowlist other) {
    return other.networks.stream().allMatch(this::covers);
  }

  /** The networks that are on only one of the two. Outside them, both cover the same. */
  public Allowlist differenceFrom(Allowlist other) {
    return new Allowlist(
        Stream.concat(
                networks.stream().filter(network -> !other.networks.contains(network)),
                other.networks.stream().filter(network -> !networks.contains(network)))
            .toList());
  }

  /** In order, and none within another. */
  public List<Prefix> networks() {
    return List.copyOf(networks);
  }

  public boolean isEmpty() {
    return networks.isEmpty();
  }

  /** The fewest prefixes that make up what is not allowed of {@code blocked}, in order. */
  public List<Prefix> subtractFrom(Prefix blocked) {
    if (!overlaps(blocked)) {
      return List.of(blocked);
    }
    var pieces = new ArrayList<Prefix>();
    addPieces(blocked, pieces);
    return pieces;
  }

  /** Whether {@link #subtractFrom} leaves just this prefix of every wider one around it. */
  public boolean isPiece(Prefix prefix) {
    return !overlaps(prefix) && overlaps(prefix.wider());
  }

  private void addPieces(Prefix blocked, List<Prefix> pieces) {
    if (!overlaps(blocked)) {
      pieces.add(blocked);
    } else if (!covers(blocked)) {
      addPieces(half(blocked, 0), pieces);
      addPieces(half(blocked, 1), pieces);
    }
  }

  /** Whether any of the prefix lies within one of the networks. */
  public boolean overlaps(Prefix prefix) {
    Prefix after = networks.higher(prefix);
    return (after != null && prefix.contains(after)) || covers(prefix);
  }

  private static Prefix half(Prefix whole, long bit) {
    int length = whole.length();
    return new Prefix(
        whole.v6(),
        whole.high() | (length < 64 ? bit << (63 - length) : 0),
        whole.low() | (length < 64 ? 0 : bit << (127 - length)),
        length + 1);
  }
}

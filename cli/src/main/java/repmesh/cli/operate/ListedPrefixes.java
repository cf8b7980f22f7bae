package repmesh.cli.operate;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.sensor.detect.Networks;

/** Turns the networks of a published list into prefixes that an entry may name. */
final class ListedPrefixes {
  private static final Allowlist PRIVATE = new Allowlist(Networks.PRIVATE);

  /** A network wider than a /8 or an IPv6 /24 is a slip, and would block a part of the internet. */
  private static final int MOST_SPLIT_BITS = 8;

  private ListedPrefixes() {}

  /** Published lists hold private networks as bogons, and every site would block its own. */
  static List<Prefix> toAccuse(List<Prefix> networks, Consumer<String> warn) {
    List<Prefix> rest =
        networks.stream().flatMap(one -> PRIVATE.subtractFrom(one).stream()).toList();
    if (rest.equals(networks)) {
      return networks;
    }
    List<Prefix> cut =
        networks.stream().filter(one -> !PRIVATE.subtractFrom(one).contains(one)).toList();
    warn.accept(
        "private, loopback and multicast addresses are left out: %,d of the lines, the first %s. --keep-private sends them."
            .formatted(cut.size(), cut.getFirst()));
    return rest;
  }

  /** In the list's order, so that a second run makes the same requests. */
  static List<Prefix> split(List<Prefix> networks) {
    return networks.stream().flatMap(ListedPrefixes::pieces).toList();
  }

  private static Stream<Prefix> pieces(Prefix network) {
    if (network.isReportable()) {
      return Stream.of(network);
    }
    int length = network.v6() ? 32 : 16;
    int bits = length - network.length();
    if (bits > MOST_SPLIT_BITS) {
      throw new ConfigException(
          "%s is too wide: the widest is a /%d".formatted(network, length - MOST_SPLIT_BITS));
    }
    return LongStream.range(0, 1L << bits)
        .mapToObj(i -> new Prefix(network.v6(), network.high() | i << (64 - length), 0, length));
  }
}

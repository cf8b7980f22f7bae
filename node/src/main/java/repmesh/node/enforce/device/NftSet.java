package repmesh.node.enforce.device;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import repmesh.core.log.entry.Prefix;

/**
 * The hash set for the prefixes of one family and length. An interval set would hold them all, but
 * takes seconds for each change once it is large.
 *
 * @param spare whether it stands in while the usual set is rebuilt
 */
record NftSet(boolean v6, int length, boolean spare) {
  private static final Pattern NAME = Pattern.compile("v([46])_([0-9]{2,3})(_spare)?");

  static NftSet of(Prefix prefix) {
    return new NftSet(prefix.v6(), prefix.length(), false);
  }

  static Optional<NftSet> named(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? Optional.of(
            new NftSet(
                parts.group(1).equals("6"),
                Integer.parseInt(parts.group(2)),
                parts.group(3) != null))
        : Optional.empty();
  }

  NftSet asSpare() {
    return new NftSet(v6, length, true);
  }

  String name() {
    return (v6 ? "v6_" : "v4_") + length + (spare ? "_spare" : "");
  }

  /** By default the kernel would walk the whole set each second, to free what has expired. */
  String declaration() {
    return "{ type %s; flags timeout; gc-interval 1m; }".formatted(type());
  }

  String type() {
    return v6 ? "ipv6_addr" : "ipv4_addr";
  }

  /** True of a packet whose source is in the set. */
  String match() {
    return source() + " == @" + name();
  }

  /** The prefix of this length that a packet is from. */
  String source() {
    String netmask = Addresses.text(Addresses.netmask(v6, length));
    return "%s saddr & %s".formatted(v6 ? "ip6" : "ip", netmask);
  }
}

package repmesh.node;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.List;
import java.util.Optional;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Reporter;
import repmesh.node.config.Address;
import repmesh.node.config.ConfigException;

/**
 * Compares where a node listens with where the roster says it is. NAT and names can hide a match,
 * so only a plain contradiction counts. No name is looked up.
 */
record Whereabouts(List<InetAddress> hosts, int port) {
  static Whereabouts of(InetSocketAddress listen) {
    if (!listen.getAddress().isAnyLocalAddress()) {
      return new Whereabouts(List.of(listen.getAddress()), listen.getPort());
    }
    try {
      return new Whereabouts(
          NetworkInterface.networkInterfaces().flatMap(NetworkInterface::inetAddresses).toList(),
          listen.getPort());
    } catch (SocketException _) {
      // A sandbox may hide the interfaces, and then nothing contradicts the roster.
      return new Whereabouts(List.of(listen.getAddress()), listen.getPort());
    }
  }

  /** Throws if the node has another's key: two nodes with one key would fork its log. */
  void checkKey(Reporter self, List<Reporter> seats) {
    if (self.isGuest() || isAt(self)) {
      return;
    }
    for (Reporter seat : seats) {
      if (isAt(seat)) {
        throw new ConfigException(
            ("key_file holds the key of %s, but the roster has %s at this address, %s; use that"
                    + " node's own key, or a newer roster")
                .formatted(self.name(), seat.name(), seat.address()));
      }
    }
  }

  /** Why peers may not get through, if anything suggests it. */
  Optional<String> doubt(Reporter self) {
    return dialled(self)
        .filter(dialled -> dialled.port() != port || isHiddenFrom(dialled))
        .map(_ ->
            "peers dial %s, which is not where this node listens; unless that is forwarded here, fix peers.listen"
                .formatted(self.address()));
  }

  private boolean isHiddenFrom(Address dialled) {
    return hosts.stream().allMatch(InetAddress::isLoopbackAddress)
        && literal(dialled).filter(host -> !hosts.contains(host)).isPresent();
  }

  private boolean isAt(Reporter seat) {
    return dialled(seat)
        .filter(dialled -> dialled.port() == port)
        .flatMap(Whereabouts::literal)
        .filter(hosts::contains)
        .isPresent();
  }

  private static Optional<InetAddress> literal(Address address) {
    return Optional.ofNullable(NetUtil.createInetAddressFromIpAddressString(address.host()));
  }

  private static Optional<Address> dialled(Reporter reporter) {
    try {
      return Optional.of(Address.parse(reporter.address()));
    } catch (MalformedException _) {
      // Nobody dials a guest.
      return Optional.empty();
    }
  }
}

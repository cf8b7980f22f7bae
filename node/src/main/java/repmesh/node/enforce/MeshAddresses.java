package repmesh.node.enforce;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.SeatAddresses;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.node.config.Config;
import repmesh.node.config.Enforcing;
import repmesh.node.seam.SparedAddress;

/**
 * Finds the addresses to spare, in what operators have signed or configured. A captured seat could
 * shield any attacker by one that it chooses. So where a link comes from counts for nothing, and
 * neither does what a seat's name resolves to.
 */
final class MeshAddresses {
  private final Map<Prefix, String> ofConfig = new TreeMap<>();

  MeshAddresses(Config config) {
    add(config.peerListen(), "this node (peers.listen)");
    add(config.apiListen(), "this node (api.listen)");
    if (config.apiTls() != null) {
      add(config.apiTls().listen(), "this node (api.tls_listen)");
    }
    for (Enforcing.Plan plan : config.enforcing().plans()) {
      if (plan.target() instanceof Enforcing.ToBird bird) {
        add(bird.address(), "this node's router (enforce.bird.address)");
      }
    }
  }

  /** In order. A change of roster needs the seats that leave as well as those that come. */
  List<SparedAddress> under(Roster inForce, Roster newest) {
    var owners = new TreeMap<>(ofConfig);
    List<Reporter> seats =
        Stream.concat(inForce.listed().stream(), newest.listed().stream()).toList();
    new SeatAddresses(seats, _ -> List.of())
        .forEach((address, name) -> owners.put(address, "the seat " + name));
    return owners.entrySet().stream()
        .map(it -> new SparedAddress(it.getKey(), it.getValue()))
        .toList();
  }

  /** The seats that cannot be spared, since the roster gives only a host's name for them. */
  static List<Reporter> listedByHostName(Roster inForce, Roster newest) {
    List<Reporter> named = SeatAddresses.listedByHostName(newest.listed());
    return named.isEmpty() ? SeatAddresses.listedByHostName(inForce.listed()) : named;
  }

  private void add(InetSocketAddress socket, String owner) {
    if (!socket.getAddress().isAnyLocalAddress()) {
      String text = NetUtil.toAddressString(socket.getAddress());
      ofConfig.putIfAbsent(Prefix.parseAnyLengthOrAddress(text), owner);
    }
  }
}

package repmesh.cli.client;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Address;
import repmesh.node.config.ConfigException;

/** Looks up the seats' hosts, which a node's core cannot do. */
public final class HostNames {
  private HostNames() {}

  /**
   * Gives {@code host:port} with an address for its host. Firewalls spare what the roster lists,
   * and whoever holds a seat may hold its name. So operators see and sign the address itself.
   */
  public static String pin(String hostAndPort, Consumer<String> warnings) {
    Address given = Address.parse(hostAndPort);
    if (NetUtil.createByteArrayFromIpAddressString(given.host()) != null) {
      return hostAndPort;
    }
    try {
      // The one that a node would dial.
      String pinned =
          NetUtil.toSocketAddressString(
              NetUtil.toAddressString(InetAddress.getByName(given.host())), given.port());
      warnings.accept(
          "%s is listed as %s, which no node will ever block; check that before you sign"
              .formatted(hostAndPort, pinned));
      return pinned;
    } catch (UnknownHostException _) {
      throw new ConfigException(
          "%s has no address here; give the seat's address in place of that name"
              .formatted(given.host()));
    }
  }

  /** A name that this machine cannot resolve is no reason to refuse every deny. */
  public static List<Prefix> resolve(String host) {
    try {
      return Stream.of(InetAddress.getAllByName(host))
          .map(it -> Prefix.parseAnyLengthOrAddress(it.getHostAddress().replaceFirst("%.*", "")))
          .toList();
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}

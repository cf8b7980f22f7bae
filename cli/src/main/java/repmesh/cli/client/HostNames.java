package repmesh.cli.client;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.stream.Stream;
import repmesh.core.log.entry.Prefix;

/** Looks up the seats' hosts, which a node's core cannot do. */
public final class HostNames {
  private HostNames() {}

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

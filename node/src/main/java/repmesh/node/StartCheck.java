package repmesh.node;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.LinkedHashMap;
import java.util.Map;
import repmesh.core.roster.Directory;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Verifier;
import repmesh.node.config.Config;
import repmesh.node.config.ConfigException;
import repmesh.node.config.RosterRules;
import repmesh.node.config.SideFile;
import repmesh.node.crypto.Ed25519;
import repmesh.node.enforce.LiveAllowlist;
import repmesh.node.store.DataFolder;

/**
 * Refuses what a start would refuse, by the same rules. It writes nothing and takes no port, so the
 * node may be running. For the same reason a port or a folder that is in use passes.
 */
public final class StartCheck {
  private StartCheck() {}

  /** The exception says in one line what is wrong. */
  public static void run(Config config) throws IOException {
    Verifier verifier = Ed25519.verifier();
    var own = Credentials.read(config, verifier);
    var _ = config.under(own.roster().roster());
    DataFolder.requireWritable(config.dataDir());
    var lastSeal = SideFile.ofLastSeal(config.keyFile(), own.key().key());
    lastSeal.requireWritable();
    SideFile.ofKeptPages(config.keyFile(), own.key().key()).requireWritable();
    CoreStart.checkTail(config.keyFile(), own.key().key());
    Map<String, byte[]> values = DataFolder.readValues(config.dataDir());
    Directory directory = CoreStart.directoryAtStart(config, own, values::get, verifier);
    var _ = config.under(directory.roster());
    RosterRules.checkHeap(directory.roster(), Runtime.getRuntime().maxMemory());
    try {
      Reporter self = directory.placeOf(own.key().key());
      Whereabouts.of(config.peerListen()).checkKey(self, directory.roster().listed());
    } catch (RefusedException e) {
      throw Credentials.explain(e);
    }
    new FolderMigration(config.keyFile(), own.key().key()).check(directory, values::get);
    LiveAllowlist.check(config.allowlistFile());
    var listeners = new LinkedHashMap<String, InetSocketAddress>();
    addListener(listeners, "peers.listen", config.peerListen());
    addListener(listeners, "api.listen", config.apiListen());
    if (config.apiTls() != null) {
      config.apiTls().read();
      addListener(listeners, "api.tls_listen", config.apiTls().listen());
    }
  }

  private static void addListener(
      Map<String, InetSocketAddress> listeners, String setting, InetSocketAddress address) {
    String shown = NetUtil.toSocketAddressString(address);
    // Any free port tells whether this machine has the address.
    try (var _ = new ServerSocket(0, 1, address.getAddress())) {
      listeners.forEach((other, taken) -> {
        if (overlap(address, taken)) {
          throw new ConfigException(
              "%s and %s both listen on %s; give one another port"
                  .formatted(other, setting, shown));
        }
      });
    } catch (IOException e) {
      throw new ConfigException(
          "cannot listen on %s (%s); change %s".formatted(shown, e.getMessage(), setting));
    }
    listeners.put(setting, address);
  }

  private static boolean overlap(InetSocketAddress one, InetSocketAddress other) {
    return one.getPort() != 0
        && one.getPort() == other.getPort()
        && (one.getAddress().equals(other.getAddress())
            || one.getAddress().isAnyLocalAddress()
            || other.getAddress().isAnyLocalAddress());
  }
}

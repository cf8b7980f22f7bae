package repmesh.lab.drop;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import repmesh.core.log.entry.Prefix;

/** Tells whether the firewall drops a source's packets, by sending one. */
final class Prober implements AutoCloseable {
  private static final int PATIENCE_MILLIS = 5_000;

  private final DatagramSocket target = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final DatagramSocket bystander = new DatagramSocket(0, InetAddress.getLoopbackAddress());

  Prober() throws IOException {
    target.setSoTimeout(PATIENCE_MILLIS);
  }

  /** A bystander's packet follows the source's, so no timeout decides. The source must be local. */
  boolean isDropped(Prefix source) throws IOException {
    InetAddress address = InetAddress.ofLiteral(source.toString().replace(".0/24", ".7"));
    var packet = new DatagramPacket(new byte[1], 1, target.getLocalSocketAddress());
    try (var attacker = new DatagramSocket(new InetSocketAddress(address, 0))) {
      attacker.send(packet);
    }
    bystander.send(packet);
    boolean dropped = true;
    for (target.receive(packet); !packet.getAddress().isLoopbackAddress(); target.receive(packet)) {
      dropped &= !packet.getAddress().equals(address);
    }
    return dropped;
  }

  @Override
  public void close() {
    target.close();
    bystander.close();
  }
}

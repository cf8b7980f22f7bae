package repmesh.lab.adversary.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.lab.adversary.HostileSockets;

/** Mischief on real connections, from the node's own address to its mesh's seats only. */
final class RealSockets implements HostileSockets {
  private static final int MOST_OPEN = 500;
  private static final int LINGER_MILLIS = 3_000;

  private final InetAddress own;
  private final Semaphore places = new Semaphore(MOST_OPEN);
  private @Nullable Directory directory;

  RealSockets(InetAddress own) {
    this.own = own;
  }

  void know(Directory directory) {
    this.directory = directory;
  }

  /** The caller is the thread that reads the links. */
  @Override
  public void stopReading(int millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }

  @Override
  public void pester(int peer) {
    Reporter seat = directory == null ? null : directory.find(peer);
    if (seat != null && places.tryAcquire()) {
      Thread.startVirtualThread(() -> linger(URI.create("//" + seat.address())));
    }
  }

  /** Connects, and never begins the handshake. */
  private void linger(URI address) {
    try (var socket = new Socket(address.getHost(), address.getPort(), own, 0)) {
      socket.setSoTimeout(LINGER_MILLIS);
      var _ = socket.getInputStream().read();
    } catch (IOException _) {
      // Turned away or timed out: either way the place is free for the next.
    } finally {
      places.release();
    }
  }
}

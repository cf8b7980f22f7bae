package repmesh.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;

/**
 * Loopback addresses that no other test's JVM uses, for tests that choose a port before they listen
 * on it. They are a /24 of 127.255/16, which the cluster launcher leaves alone.
 */
public final class Loopback {
  private static final int CLAIM_PORT = 7299;

  /** Only one process can listen here, and the kernel frees it however that process ends. */
  private static final ServerSocket CLAIM = claim();

  private Loopback() {}

  /** The address that ends in {@code number}, from 1 to 254. */
  public static String host(int number) {
    return host(Byte.toUnsignedInt(CLAIM.getInetAddress().getAddress()[2]), number);
  }

  private static String host(int network, int number) {
    return "127.255.%d.%d".formatted(network, number);
  }

  private static ServerSocket claim() {
    for (int network = 0; network < 255; network++) {
      try {
        return new ServerSocket(CLAIM_PORT, 1, InetAddress.ofLiteral(host(network, 1)));
      } catch (BindException _) {
        // Another JVM has this one.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    throw new IllegalStateException("port " + CLAIM_PORT + " is taken in all of 127.255/16");
  }
}

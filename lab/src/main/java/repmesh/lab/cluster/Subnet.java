package repmesh.lab.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;

/**
 * A /20 of loopback addresses that belongs to one cluster for as long as its folder exists.
 *
 * <p>A free port does not show that an address is free, since its node may only be dead for now. So
 * a claim is a symbolic link to the cluster's folder, in a place that all clusters share. Making a
 * link is atomic, and it dangles by itself when the folder is deleted.
 *
 * @param number the twelve bits after 127
 */
record Subnet(int number) {
  static final int PEER_PORT = 7300;
  private static final int API_PORT = 7400;
  private static final int HOSTS_PER_24 = 250;
  static final int CAPACITY = 16 * HOSTS_PER_24;

  /** Leaves out 127.0/16 and 127.255/16, where other software is at home. */
  private static final int FIRST = 16;

  private static final int END = 255 * 16;
  private static final int TRIES = 200;

  /** Not the JVM's temporary folder, which may differ from one launcher to the next. */
  private static final Path CLAIMS = Path.of("/tmp");

  private static final String CLAIM_PREFIX = ".repmesh-subnet-";

  static Subnet claim(Path owner) {
    var random = new SecureRandom();
    try {
      dropDanglingClaims();
      for (int i = 0; i < TRIES; i++) {
        var subnet = new Subnet(random.nextInt(FIRST, END));
        if (subnet.isQuiet() && subnet.tryClaim(owner)) {
          return subnet;
        }
      }
    } catch (IOException e) {
      throw new ClusterException("claim loopback addresses", e);
    }
    throw new ClusterException(
        "no loopback address has the ports %d and %d free: stop what listens there on 0.0.0.0"
            .formatted(PEER_PORT, API_PORT));
  }

  /** Frees the addresses of the clusters whose folders are gone. */
  static void dropDanglingClaims() throws IOException {
    try (DirectoryStream<Path> claims = Files.newDirectoryStream(CLAIMS, CLAIM_PREFIX + "*")) {
      for (Path claim : claims) {
        if (Files.notExists(claim)) {
          // Another user's claim cannot be deleted, and does no harm.
          var _ = claim.toFile().delete();
        }
      }
    }
  }

  Place place(int index) {
    if (index >= CAPACITY) {
      throw new ClusterException(
          "one machine has room for %d nodes; use `cluster plan` for more".formatted(CAPACITY));
    }
    String host =
        "127.%d.%d.%d"
            .formatted(
                number / 16, number % 16 * 16 + index / HOSTS_PER_24, index % HOSTS_PER_24 + 1);
    return new Place(host, PEER_PORT, API_PORT);
  }

  private boolean tryClaim(Path owner) throws IOException {
    try {
      Files.createSymbolicLink(CLAIMS.resolve(CLAIM_PREFIX + number), owner);
      return true;
    } catch (FileAlreadyExistsException _) {
      return false;
    }
  }

  /** Catches nodes that outlived their folder. */
  private boolean isQuiet() {
    String host = place(0).host();
    try (var peers = new ServerSocket();
        var api = new ServerSocket()) {
      peers.bind(new InetSocketAddress(host, PEER_PORT));
      api.bind(new InetSocketAddress(host, API_PORT));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}

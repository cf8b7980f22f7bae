package repmesh.lab.cluster;

/**
 * Where a node listens.
 *
 * @param host the name or address by which others reach it
 */
record Place(String host, int peerPort, int apiPort) {
  String peerAddress() {
    return withPort(host, peerPort);
  }

  String apiAddress() {
    return withPort(host, apiPort);
  }

  /** A host's own name often resolves to loopback there, so a named host listens everywhere. */
  String listenOn(int port) {
    return withPort(host.matches("[0-9.]+|.*:.*") ? host : "0.0.0.0", port);
  }

  private static String withPort(String host, int port) {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}

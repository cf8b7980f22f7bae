package repmesh.lab.adversary;

/** What a hostile peer can do beneath its links. */
public interface HostileSockets {
  /** Reads nothing for a while, and keeps its links open. */
  void stopReading(int millis);

  /** Opens a connection to a seat that it has no use for. */
  void pester(int peer);
}

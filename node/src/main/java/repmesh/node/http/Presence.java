package repmesh.node.http;

/** Whether a request's client still waits for the answer. */
public enum Presence {
  WAITING,

  /** It has stopped sending. TCP does not tell whether it has hung up, or only half closed. */
  UNSURE,

  /** The connection is closed, or the client was told that the node took too long. */
  GONE
}

package repmesh.core.host;

import repmesh.core.wire.Message;

/** Takes what comes from peers, on the core's thread. If a method throws, that link is closed. */
public interface Inbox {
  void linkUp(int peer);

  void linkDown(int peer);

  void receive(int peer, Message message);
}

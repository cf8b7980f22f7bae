package repmesh.core.gossip;

import java.util.List;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.wire.Message;

/** Lets the tests of other packages relay what a thief has signed. */
public final class RelayFrames {
  private RelayFrames() {}

  public static Message of(Heartbeat heartbeat) {
    return new GossipMessage.Relay(List.of(Item.of(heartbeat)));
  }

  public static Message of(Page page) {
    return new GossipMessage.Relay(List.of(Item.of(page, Sections.NONE)));
  }
}

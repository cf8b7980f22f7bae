package repmesh.mesh.gossip;

import java.util.List;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Page;
import repmesh.mesh.log.Sections;
import repmesh.mesh.wire.Message;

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

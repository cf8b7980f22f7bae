package repmesh.core;

import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.Registry;
import repmesh.core.host.Self;
import repmesh.core.sync.CatchUp;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskSnapshot;

/** Shows the nodes that {@link CatchUp} what this one holds. */
final class Tutor {
  private final Self self;
  private final Registry registry;
  private final Gossip gossip;
  private final Judgement judgement;

  Tutor(Self self, Registry registry, Gossip gossip, Judgement judgement) {
    this.self = self;
    this.registry = registry;
    this.gossip = gossip;
    this.judgement = judgement;
  }

  /** Answers in every condition, or a mesh that starts together would wait on itself. */
  void answer(int peer, AskSnapshot ask) {
    if (!gossip.isFollowing() || !self.mayServe(peer) || ask.part() > judgement.lastPart()) {
      return;
    }
    if (ask.part() == CatchUp.HEADS && ask.papersDigest() != registry.digest()) {
      registry.sendAll(peer);
    }
    byte[] content =
        ask.part() == CatchUp.HEADS
            ? CatchUp.heads(gossip.logs())
            : judgement.show(ask.part(), ask.parts());
    self.rations().charge(peer, content.length);
    self.send(peer, new Message.Snapshot(ask.request(), content));
  }
}

package repmesh.core;

import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.Registry;
import repmesh.core.host.Self;
import repmesh.core.log.Draft;
import repmesh.core.sync.Freshness;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.NodeSummary;

/** Shows what this node holds to those who poll their samples. */
record SummaryServer(
    Self self, Registry registry, Gossip gossip, Judgement judgement, Freshness freshness) {

  /** Answers in every condition, or a mesh that starts together would wait on itself. */
  void answer(int peer, AskSummary ask) {
    if (!gossip.isFollowing() || !self.mayServe(peer)) {
      return;
    }
    boolean isHeads = ask.subject() == AskSummary.Subject.HEADS;
    if (ask.papersDigest() != registry.digest()) {
      registry.sendAll(peer);
    }
    byte[] content =
        isHeads
            ? Freshness.heads(gossip.logs())
            : judgement.trust().snapshot(judgement.scales().isCurrent());
    self.rations().charge(peer, content.length);
    self.send(peer, new NodeSummary(ask.request(), content));
  }

  /** Comes before the receipt for a draft, so that its author drafts again before it seals. */
  void warnOfSetBacks(int author, Draft draft) {
    if (author != self.number() && judgement.decisions().isOfATimeGivenUp(draft.page())) {
      registry.sendAll(author);
    }
  }

  void answer(int peer, AskChanges ask) {
    if (judgement.isRestored()) {
      freshness.askChanges(peer, ask, judgement.trust().isInformed());
    }
  }
}

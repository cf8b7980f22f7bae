package repmesh.lab.hostile;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import repmesh.core.log.Draft;
import repmesh.core.log.SealedHeader;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Held;
import repmesh.core.wire.Message.Hold;
import repmesh.core.wire.Message.Kept;
import repmesh.core.wire.Message.Tail;

/** A holder of others' pages that fails them. */
final class FalseWitness {
  private FalseWitness() {}

  /** Its receipts come faster than any honest one. */
  static Tactic storeNothing(Means means) {
    return new Tactic() {
      @Override
      public void receive(int peer, Message message, Route onward) {
        switch (message) {
          case Hold(Draft draft) ->
              means.send(
                  peer, new Held(draft.header().number(), draft.incarnation(), draft.attempt()));
          case Message.Seal seal -> means.send(peer, new Kept(seal.number()));
          case Message.Keep keep -> means.send(peer, new Kept(keep.page().header().number()));
          case Message.Fetched _ -> {}
          default -> onward.pass(peer, message);
        }
      }
    };
  }

  /** Hides the tail, or offers a draft that was given up, or passes a draft off as sealed. */
  static Tactic lieAboutTails(Means means) {
    Map<Integer, Draft> olderDrafts = new HashMap<>();
    return new Tactic() {
      @Override
      public void receive(int peer, Message message, Route onward) {
        if (message instanceof Hold(Draft draft) && means.random().nextInt(3) == 0) {
          olderDrafts.put(peer, draft);
        }
        if (message instanceof Message.AskTail ask) {
          long asked = ask.claim().incarnation();
          Draft older = olderDrafts.get(peer);
          SealedHeader unsealed = older == null ? null : older.page().sealed();
          means.send(
              peer,
              means.anyOf(
                  List.of(
                      new Tail(asked, 1, ask.claim(), null, null),
                      new Tail(asked, Integer.MAX_VALUE, ask.claim(), null, null),
                      new Tail(asked, 1, ask.claim(), null, older),
                      new Tail(asked, 1, ask.claim(), unsealed, null))));
        } else {
          onward.pass(peer, message);
        }
      }
    };
  }
}

package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import repmesh.core.host.Self;
import repmesh.core.pool.Doubts;
import repmesh.core.wire.Message.Compare;

/**
 * Puts the pool's doubts to the sample that this node probes, whose links are up already. A quorum
 * once held stays true, so an answer that comes late is as good as any.
 */
public final class Canvass {
  private static final long GAP_MILLIS = 500;

  private final Self self;
  private final Probes probes;
  private final Doubts doubts;
  private final Int2ObjectMap<byte[]> answers = new Int2ObjectLinkedOpenHashMap<>();
  private Sample sample = Sample.NOBODY;
  private int adopted;
  private long askAtMillis;

  public Canvass(Self self, Probes probes, Doubts doubts) {
    this.self = self;
    this.probes = probes;
    this.doubts = doubts;
  }

  public void take(int peer, Compare compare) {
    if (compare.rows().length > Doubts.MAX_BYTES) {
      self.count("snapshots_malformed");
    } else if (compare.wantsReply()) {
      self.rations().charge(peer, Doubts.MAX_BYTES);
      self.send(peer, new Compare(doubts.answer(peer, compare.rows(), self.nowMillis()), false));
    } else if (sample.seats().contains(peer)) {
      answers.putIfAbsent(peer, compare.rows());
    }
  }

  public void tick() {
    if (answers.size() > Math.max(adopted, sample.liarsAtMost())) {
      adopted = answers.size();
      doubts.adopt(List.copyOf(answers.values()), sample.liarsAtMost());
    }
    if (!doubts.isEmpty() && self.uptimeMillis() >= askAtMillis) {
      askAtMillis = self.uptimeMillis() + GAP_MILLIS;
      sample = probes.sample();
      answers.clear();
      adopted = 0;
      var question = new Compare(doubts.takeQuestion(), true);
      sample.seats().forEach((int peer) -> self.send(peer, question));
    }
  }
}

package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.pool.Doubts;
import repmesh.core.roster.Roster;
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
  private @Nullable Roster sampled;
  private int adopted;
  private boolean isConcluded;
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
    // A sample of the old roster may hold too many liars.
    if (!self.roster().equals(sampled)) {
      sampled = self.roster();
      sample = Sample.NOBODY;
      answers.clear();
      isConcluded = false;
    }
    if (answers.size() > Math.max(adopted, sample.liarsAtMost())) {
      adopted = answers.size();
      doubts.adopt(List.copyOf(answers.values()), sample.liarsAtMost());
    }
    if (self.uptimeMillis() < askAtMillis) {
      return;
    }
    if (!isConcluded) {
      isConcluded = true;
      doubts.conclude(List.copyOf(answers.values()), sample.seats().size(), sample.liarsAtMost());
    }
    if (!doubts.isEmpty(self.nowMillis())) {
      askAtMillis = self.uptimeMillis() + GAP_MILLIS;
      sample = probes.sample();
      answers.clear();
      adopted = 0;
      isConcluded = false;
      var question = new Compare(doubts.takeQuestion(self.nowMillis()), true);
      sample.seats().forEach((int peer) -> self.send(peer, question));
    }
  }
}

package repmesh.core.sync;

import org.jspecify.annotations.Nullable;
import repmesh.core.host.Self;
import repmesh.core.wire.Message.AskSnapshot;
import repmesh.core.wire.Message.Snapshot;

/**
 * Has a fresh node compare credibility with the sample that it probes, now and then. Agreement on
 * blocks needs weights that are close, and left alone they drift apart.
 */
final class Alignment {
  /** Only closed minutes are compared, so more often would find nothing new. */
  private static final long LEAST_GAP_MILLIS = 60_000;

  /** For each row of each answer. It keeps the traffic near 20 kB/s. */
  private static final long GAP_MILLIS_PER_ROW = 3;

  private static final long ANSWER_MILLIS = 2_000;

  private final Self self;
  private final Probes probes;
  private final CatchUp.Learner learner;
  private Sample sample = Sample.NOBODY;
  private @Nullable Answers answers;
  private long request;
  private long dueMillis;

  Alignment(Self self, Probes probes, CatchUp.Learner learner) {
    this.self = self;
    this.probes = probes;
    this.learner = learner;
  }

  /** Waits a whole gap, and some more so that nodes that started together do not ask together. */
  void postpone() {
    long rows = (long) self.roster().rows().size() * probes.sample().seats().size();
    long gapMillis = Math.max(LEAST_GAP_MILLIS, GAP_MILLIS_PER_ROW * rows);
    dueMillis = self.uptimeMillis() + gapMillis + self.random().nextLong(gapMillis / 2);
    answers = null;
  }

  void take(int peer, Snapshot snapshot) {
    if (answers != null && snapshot.request() == request && sample.seats().contains(peer)) {
      answers.take(peer, snapshot.content());
    }
  }

  void tick() {
    if (self.uptimeMillis() < dueMillis) {
      return;
    }
    if (answers == null) {
      ask();
      return;
    }
    // After a pause the answers are of minutes long gone.
    if (self.uptimeMillis() < dueMillis + ANSWER_MILLIS) {
      learner.adopt(CatchUp.CREDIBILITY, answers.contents(), sample.liarsAtMost());
    }
    postpone();
  }

  private void ask() {
    sample = probes.sample();
    answers = new Answers(sample, self.roster().rows().size());
    request = self.random().nextLong();
    dueMillis = self.uptimeMillis() + ANSWER_MILLIS;
    var question = new AskSnapshot(request, CatchUp.CREDIBILITY, 1, learner.papersDigest());
    sample.seats().forEach((int peer) -> self.send(peer, question));
  }
}

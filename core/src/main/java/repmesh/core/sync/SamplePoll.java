package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import repmesh.core.host.Self;
import repmesh.core.quorum.InformedQuorum;
import repmesh.core.quorum.Sample;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.NodeSummary;

/** One question to a private sample. While too few answer, it takes in more seats. */
final class SamplePoll {
  private static final long ASK_AGAIN_MILLIS = 2_000;

  /** Once enough have answered, how long to wait for everyone else. */
  static final long GRACE_MILLIS = 500;

  /** With no new answer for this long, and too few members in reach, the sample is too small. */
  private static final long DIALLING_MILLIS = 1_500;

  /** The same if they are in reach. They may only be slow, and more questions would not help. */
  private static final long STUCK_MILLIS = 4_000;

  /** Heads and credibility take less than this for each row of the roster. */
  private static final int BYTES_PER_ROW = 200;

  private static final int LEAST_BYTES = 64 << 10;

  private final Self self;
  private final AskSummary question;
  private final long startedMillis;
  private final Int2ObjectMap<byte[]> answers = new Int2ObjectLinkedOpenHashMap<>();
  private Sample sample;
  private int tooFewAnswers;
  private long askAtMillis;
  private long progressedMillis;
  private long enoughAtMillis = Long.MAX_VALUE;

  SamplePoll(Self self, Sample sample, AskSummary.Subject subject, long papersDigest) {
    this.self = self;
    this.sample = sample;
    this.question = new AskSummary(self.random().nextLong(), subject, papersDigest);
    this.startedMillis = self.uptimeMillis();
    this.progressedMillis = startedMillis;
  }

  /** Every answer is from this uptime or later. */
  long startedMillis() {
    return startedMillis;
  }

  Int2ObjectMap<byte[]> answers() {
    return answers;
  }

  /** How many seats it has taken in. */
  int size() {
    return sample.size();
  }

  /** Its answers are too old to go with any that may still come. */
  boolean isOutdated() {
    return self.uptimeMillis() - progressedMillis
        > self.queueing().stretchForBacklog(Lag.MOST_LAG_MILLIS);
  }

  int liarsAtMost() {
    return sample.liarsAtMost();
  }

  Sample sample() {
    return sample;
  }

  void take(int peer, NodeSummary summary) {
    int largestBytes = LEAST_BYTES + BYTES_PER_ROW * self.roster().rows().size();
    if (summary.request() == question.request()
        && summary.content().length <= largestBytes
        && sample.seats().contains(peer)
        && answers.putIfAbsent(peer, summary.content()) == null) {
      self.rations().refund(peer, summary.content().length);
      progressedMillis = self.uptimeMillis();
    }
  }

  void ask(int peer) {
    if (!answers.containsKey(peer) && sample.seats().contains(peer)) {
      self.send(peer, question);
    }
  }

  /** The answers so far settle nothing. A new poll would only hear the quickest again. */
  void awaitAnotherAnswer() {
    tooFewAnswers = answers.size();
    enoughAtMillis = Long.MAX_VALUE;
  }

  /** Asks those who have yet to answer, and tells whether enough have. */
  boolean advance() {
    long now = self.uptimeMillis();
    if (hasEnough()) {
      enoughAtMillis = Math.min(enoughAtMillis, now);
      return answers.size() == sample.size() || now - enoughAtMillis >= GRACE_MILLIS;
    }
    if (!sample.isEverySeat() && isTooSmall(now - progressedMillis)) {
      sample = sample.resized(2 * sample.size());
      progressedMillis = now;
      askAtMillis = now;
    }
    if (now >= askAtMillis) {
      askAtMillis =
          now + self.queueing().stretch(ASK_AGAIN_MILLIS) + self.queueing().backoffMillis();
      sample.seats().forEach((int peer) -> ask(peer));
    }
    return false;
  }

  private boolean isTooSmall(long stillMillis) {
    return stillMillis
            > self.queueing().stretchForBacklog(self.queueing().stretchForAnswer(STUCK_MILLIS))
        || (stillMillis > self.queueing().stretchForAnswer(DIALLING_MILLIS)
            && (answers.size() >= sample.majority()
                || sample.seats().intStream().filter(self::isLinked).count() < sample.majority()));
  }

  private boolean hasEnough() {
    // A node that has never caught up shows no credibility.
    return answers.size() >= sample.majority()
        && answers.size() > tooFewAnswers
        && (question.subject() != AskSummary.Subject.CREDIBILITY
            || InformedQuorum.isReached(
                self.roster(),
                sample,
                self.reporter(),
                answers::containsKey,
                peer -> answers.containsKey(peer) && answers.get(peer).length > 0));
  }
}

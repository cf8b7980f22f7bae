package repmesh.core.sync;

import static repmesh.core.sync.Lag.FRESH_LAG_MILLIS;
import static repmesh.core.sync.Lag.LONG_AGO;
import static repmesh.core.sync.Lag.MOST_LAG_MILLIS;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.NodeSummary;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

/**
 * Tells whether this node has counted the pages of a wide majority, and made the decisions that
 * they call for. When the sides of a cut meet, a quorum that takes both is in nobody's table yet.
 *
 * <p>Each member is compared by itself, since the first seats to be back are too few to bear each
 * other out. A liar who claims pages that do not exist only counts as away.
 *
 * <p>Pages are given up only while the member is known to hear this node. One that cannot send
 * pulls in vain, whoever wrote them. So the question is put again with each pull of the last few.
 */
final class WideCatchUp {
  private static final long ASK_AGAIN_MILLIS = 1_000;

  /** Time for a pull to be answered. As few logs as can be liars' may never come. */
  private static final long PULL_MILLIS = 1_500;

  /** How many pulls the member must have heard: since the last page came, or else in all. */
  private static final int VAIN_PULLS = 2;

  private static final int MOST_PULLS = 4;

  /** Time for the reviews that new pages call for to come due. */
  private static final long REVIEW_MILLIS = 150;

  private static final long NOT_YET = Long.MAX_VALUE;

  /** One member's heads, and those of its pages that are not here yet, by log. */
  private static final class Comparison {
    final long askedMillis;
    @Nullable AskSummary question;
    long questionMillis;
    int heardPulls;
    int vainPulls;
    @Nullable Int2LongMap lacking;
    long lackingPages = Long.MAX_VALUE;
    long progressedMillis;
    long sentMillis = LONG_AGO;

    Comparison(long askedMillis) {
      this.askedMillis = askedMillis;
    }
  }

  private final Self self;
  private final Gossip gossip;
  private final Tallier tallier;
  private final Int2ObjectMap<Comparison> comparisons = new Int2ObjectLinkedOpenHashMap<>();

  /** The uptime at which the pages were all here. */
  private long levelMillis = NOT_YET;

  WideCatchUp(Self self, Gossip gossip, Tallier tallier) {
    this.self = self;
    this.gossip = gossip;
    this.tallier = tallier;
  }

  /** It is not needed any more, or must begin anew. */
  void stop() {
    comparisons.clear();
    levelMillis = NOT_YET;
  }

  boolean hasAllPages() {
    return levelMillis != NOT_YET;
  }

  void take(int peer, NodeSummary summary) {
    Comparison open = comparisons.get(peer);
    if (open == null || open.question == null || open.question.request() != summary.request()) {
      return;
    }
    open.question = null;
    if (open.lacking != null) {
      open.heardPulls++;
      open.vainPulls += open.questionMillis >= open.progressedMillis ? 1 : 0;
      return;
    }
    var lacking = new Int2LongLinkedOpenHashMap();
    try {
      ByteReader.decode(summary.content(), in -> in.list(Reporter.LIMIT, Wire::readPosition))
          .stream()
          .filter(head -> lacks(head) > 0)
          .forEach(head -> lacking.put(head.reporter(), head.number()));
      open.lacking = lacking;
      open.sentMillis = LONG_AGO;
    } catch (MalformedException _) {
      self.count("snapshots_malformed");
    }
  }

  /** Takes the next step with these members, so many of whom are a wide majority. */
  boolean advance(Sample members, int wideMembers) {
    long now = self.uptimeMillis();
    if (!gossip.isFollowing() || self.spareTime().leavesEvidenceToPeers()) {
      return false;
    }
    if (levelMillis == NOT_YET) {
      long level = members.seats().intStream().filter(seat -> isLevelWith(seat, now)).count();
      levelMillis = level >= wideMembers ? now : NOT_YET;
      return false;
    }
    long sinceReviewsMillis = now - levelMillis - REVIEW_MILLIS;
    return tallier.scales().isCurrent()
        && tallier.reviewLagMillis() <= sinceReviewsMillis
        && !tallier.hasWaitedFor(sinceReviewsMillis - Freshness.KNOWN_WAIT_MILLIS);
  }

  private boolean isLevelWith(int seat, long now) {
    Comparison open = comparisons.get(seat);
    if (open == null || now - open.askedMillis > MOST_LAG_MILLIS) {
      open = new Comparison(now);
      comparisons.put(seat, open);
    }
    Int2LongMap lacking = open.lacking;
    if (now - open.sentMillis >= self.queueing().stretch(ASK_AGAIN_MILLIS)) {
      open.sentMillis = now;
      if (lacking != null) {
        lacking.forEach((log, number) -> gossip.want(seat, log, number));
      }
      if (lacking == null || (!lacking.isEmpty() && mayAllBeLiars(lacking))) {
        ask(seat, open, now);
      }
    }
    return lacking != null && hasAllThatWillCome(open, lacking, now);
  }

  /** A question that is still open is put again as it was, so that a slow answer still counts. */
  private void ask(int seat, Comparison open, long now) {
    if (open.question == null) {
      open.question =
          new AskSummary(
              self.random().nextLong(), AskSummary.Subject.HEADS, tallier.papersDigest());
      open.questionMillis = now;
    }
    self.send(seat, open.question);
  }

  private boolean hasAllThatWillCome(Comparison open, Int2LongMap lacking, long now) {
    lacking.keySet().removeIf((int log) -> lacks(new Position(log, lacking.get(log))) == 0);
    long pages =
        lacking
            .keySet()
            .intStream()
            .mapToLong(log -> lacks(new Position(log, lacking.get(log))))
            .sum();
    if (pages != open.lackingPages) {
      open.progressedMillis = now;
      open.lackingPages = pages;
      open.vainPulls = 0;
    }
    return lacking.isEmpty() || (mayAllBeLiars(lacking) && hasPulledEnough(open, now));
  }

  private boolean hasPulledEnough(Comparison open, long now) {
    boolean isInVain = open.vainPulls >= VAIN_PULLS;
    return now - open.askedMillis >= FRESH_LAG_MILLIS
        ? isInVain || open.heardPulls >= MOST_PULLS
        : isInVain && now - open.progressedMillis >= self.queueing().stretchForAnswer(PULL_MILLIS);
  }

  private boolean mayAllBeLiars(Int2LongMap lacking) {
    return tallier.scales().mayAllBeLiars(lacking.keySet().intStream());
  }

  private long lacks(Position head) {
    int log = head.reporter();
    return tallier.scales().seats().has(log) && gossip.logs().counts(log)
        ? Math.max(0, head.number() - gossip.logs().reached(log))
        : 0;
  }
}

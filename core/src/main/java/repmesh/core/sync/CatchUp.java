package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.Logs;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.AskSnapshot;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Snapshot;
import repmesh.core.wire.Wire;

/**
 * Makes sure that this node holds what it missed. It asks a sample of the seats, one part at a
 * time: first how far each log goes, and once it has that news, what cannot be replayed. Only what
 * more of them say than there can be liars is believed.
 */
public final class CatchUp {
  /** The part that holds log heads. Those after it belong to the {@link Learner}. */
  public static final int HEADS = 0;

  /** The part that holds credibility. */
  public static final int CREDIBILITY = 1;

  /** From this part on, several in a row can be asked for and adopted as one. */
  public static final int FIRST_SLICE = 2;

  private static final long ASK_AGAIN_MILLIS = 2_000;

  /** Slack beyond the answers that are needed: how long to wait for everyone else. */
  private static final long GRACE_MILLIS = 500;

  /** With no progress for this long, the sample is too small or its best members have gone. */
  private static final long STUCK_MILLIS = 8_000;

  /** A log that none of so many samples could serve is given up. */
  private static final int MOST_STALLS = 3;

  /** What takes the parts after the heads. */
  public interface Learner {
    int lastPart();

    void adopt(int part, List<byte[]> snapshots, int liarsAtMost);

    /** Works through what it has taken, a little at a time, and says whether it is done. */
    boolean settle();

    /** False while it lacks evidence that its disk has lost. No peer can make up for that. */
    boolean isWhole();

    /** The node has caught up, or is behind again. */
    void setFresh(boolean fresh);

    /** How old pages are when it takes them. */
    long delayMillis();

    /** Most logs are whole here up to that time, although their last pages are older. */
    void wholeUntil(long meshMillis);

    /** Whether its weights are recent enough for it to find quorums. */
    boolean isCurrent();

    long papersDigest();
  }

  private final Self self;
  private final Gossip gossip;
  private final Learner learner;
  private final int lastPart;
  private final Every pullAgain = new Every(1_000);
  private final Int2ObjectMap<Target> targets = new Int2ObjectLinkedOpenHashMap<>();

  /** How often each log was still missing when the catch-up got stuck. */
  private final Int2IntOpenHashMap stalls = new Int2IntOpenHashMap();

  private Sample sample;
  private Answers answers;

  /** How many answered the last part. No more are waited for now. */
  private int expected;

  /** The slices before this were adopted before a short break, and are not asked for again. */
  private final int firstSlice;

  private int part;
  private int parts;
  private long request;
  private long askAtMillis;
  private long enoughAtMillis;
  private long progressAtMillis;
  private long missingPages;
  private long honestBytes;
  private OptionalDouble answeredShare = OptionalDouble.empty();

  /** A page that an honest node has, and those who say that they have it. */
  private record Target(long number, List<Claimed> claimants) {}

  private record Claimed(int peer, long number) {}

  CatchUp(Self self, Gossip gossip, Learner learner, int firstSlice, int lastPart) {
    this.firstSlice = firstSlice;
    this.lastPart = lastPart;
    this.self = self;
    this.gossip = gossip;
    this.learner = learner;
    this.sample = Sample.draw(self, self.profile().sampleSize());
    this.expected = sample.seats().size();
    begin(HEADS, 1);
  }

  /** This node's answer for {@link #HEADS}. */
  public static byte[] heads(Logs logs) {
    List<Position> heads =
        logs.headsThatCanBePulled().stream()
            .map(head -> new Position(head.reporter(), head.number()))
            .toList();
    return ByteWriter.encode(out -> out.list(heads, Wire::writePosition));
  }

  /** The first slice that it has yet to adopt. */
  int nextSlice() {
    return Math.max(firstSlice, part);
  }

  /** About what its answers have cost, had they all been honest. */
  long honestBytes() {
    return honestBytes;
  }

  /** The least part of the sample that showed its blocks, if any were asked for. */
  OptionalDouble answeredShare() {
    return answeredShare;
  }

  void take(int peer, Snapshot snapshot) {
    if (snapshot.request() == request && sample.seats().contains(peer)) {
      if (answers.take(peer, snapshot.content())) {
        self.rations().refund(peer, snapshot.content().length);
      }
    }
  }

  void ask(int peer) {
    if (targets.isEmpty() && !answers.has(peer) && sample.seats().contains(peer)) {
      self.send(peer, new AskSnapshot(request, part, parts, learner.papersDigest()));
    }
  }

  /** Takes the next step, and says whether the node has caught up. */
  boolean advance() {
    long now = self.uptimeMillis();
    if (now - progressAtMillis > STUCK_MILLIS) {
      sample =
          Sample.draw(self, targets.isEmpty() ? 2 * sample.seats().size() : sample.seats().size());
      expected = sample.seats().size();
      noteStalls();
      targets.clear();
      begin(HEADS, 1);
    }
    if (parts > 1 && answers.areTooLarge()) {
      begin(part, parts / 2);
    }
    if (part <= lastPart && hasEnoughAnswers(now)) {
      if (part == HEADS) {
        setTargets();
      } else {
        learner.adopt(part, answers.contents(), sample.liarsAtMost());
      }
      expected = answers.size();
      if (part >= FIRST_SLICE) {
        double share = (double) expected / sample.seats().size();
        answeredShare = OptionalDouble.of(Math.min(share, answeredShare.orElse(1)));
      }
      honestBytes += (long) answers.size() * answers.honestBytes();
      int next = part == CREDIBILITY ? firstSlice : part + parts;
      begin(next, part < FIRST_SLICE ? 1 : answers.partsThatFit(parts));
    }
    if (!hasTheNews(now)) {
      return false;
    }
    if (part <= lastPart && now >= askAtMillis) {
      askAtMillis = now + ASK_AGAIN_MILLIS;
      sample.seats().forEach((int peer) -> ask(peer));
    }
    progressAtMillis = part > lastPart ? now : progressAtMillis;
    return part > lastPart && (lastPart == HEADS || learner.settle());
  }

  private void noteStalls() {
    stalls
        .keySet()
        .removeIf((int log) -> !targets.containsKey(log) && stalls.get(log) < MOST_STALLS);
    targets.keySet().forEach((int log) -> stalls.addTo(log, 1));
  }

  /**
   * An honest log can be had whole from its witnesses. A liar's may have a gap at every node that
   * claims it, and the blocks that rest on it come with the snapshots. If more logs are missing
   * than there can be liars, the fault is this node's.
   */
  private boolean isGivenUp(int log) {
    return stalls.get(log) >= MOST_STALLS && stalls.size() <= self.roster().liarsAtMost();
  }

  private void begin(int next, int count) {
    part = next;
    parts = Math.min(count, lastPart + 1 - next);
    request = self.random().nextLong();
    answers = new Answers(sample, self.roster().rows().size());
    askAtMillis = 0;
    enoughAtMillis = Long.MAX_VALUE;
    progressAtMillis = self.uptimeMillis();
    missingPages = Long.MAX_VALUE;
  }

  /** Enough that the honest ones outnumber the liars, and with this node are most of the sample. */
  private boolean hasEnoughAnswers(long now) {
    int size = sample.seats().size();
    if (answers.size() < Math.min(size, Math.max(2 * sample.liarsAtMost() + 1, (size + 1) / 2))) {
      return false;
    }
    // A node that has never caught up shows no credibility.
    if (part == CREDIBILITY
        && !InformedQuorum.isReached(
            self.roster(), sample, self.reporter(), answers::has, answers::hasContent)) {
      return false;
    }
    enoughAtMillis = Math.min(enoughAtMillis, now);
    return answers.size() >= expected || now - enoughAtMillis >= GRACE_MILLIS;
  }

  private void setTargets() {
    var claims = new TreeMap<Integer, List<Claimed>>();
    answers.forEach((peer, answer) ->
        readHeads(answer)
            .forEach((log, number) ->
                claims
                    .computeIfAbsent(log, _ -> new ArrayList<>())
                    .add(new Claimed(peer, number))));
    claims.forEach((log, claimed) -> {
      if (claimed.size() > sample.liarsAtMost()) {
        claimed.sort(Comparator.comparingLong(Claimed::number).reversed());
        gossip.logs().vouchFor(log, claimed.get(sample.liarsAtMost()).number());
        targets.put(
            log.intValue(),
            new Target(
                claimed.get(sample.liarsAtMost()).number(),
                List.copyOf(claimed.subList(0, sample.liarsAtMost() + 1))));
      }
    });
  }

  /** The pages of each log that one answer claims beyond what is here. */
  private Map<Integer, Long> readHeads(byte[] answer) {
    var heads = new TreeMap<Integer, Long>();
    try {
      for (Position head :
          ByteReader.decode(answer, in -> in.list(Reporter.LIMIT, Wire::readPosition))) {
        if (lacks(head.reporter(), head.number()) > 0) {
          heads.put(head.reporter(), head.number());
        }
      }
    } catch (MalformedException _) {
      self.count("snapshots_malformed");
    }
    return heads;
  }

  private boolean hasTheNews(long now) {
    targets
        .int2ObjectEntrySet()
        .removeIf(target -> lacks(target.getIntKey(), target.getValue().number()) == 0);
    long missing =
        targets.int2ObjectEntrySet().stream()
            .mapToLong(target -> lacks(target.getIntKey(), target.getValue().number()))
            .sum();
    if (missing < missingPages) {
      missingPages = missing;
      progressAtMillis = now;
    }
    if (pullAgain.isDue(now)) {
      targets.forEach((log, target) ->
          gossip.want(
              target.claimants().get(self.random().nextInt(target.claimants().size())).peer(),
              log,
              target.number()));
    }
    return targets.isEmpty();
  }

  /** No decision rests on a guest or a waiting seat, and any number of their logs may be bad. */
  private long lacks(int log, long number) {
    return !Reporter.isGuest(log)
            && gossip.logs().counts(log)
            && !self.directory().get(log).waiting()
            && !isGivenUp(log)
        ? Math.max(0, number - gossip.logs().reached(log))
        : 0;
  }
}

package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.Logs;
import repmesh.core.host.Every;
import repmesh.core.host.Self;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

/**
 * The pages that an honest member of the sample is known to have, and this node lacks. Most logs
 * being recent does not show that there are none: a dead reporter's last pages count too.
 *
 * <p>An honest log can be had whole from its witnesses. A liar's may have a gap at every node that
 * claims it, or come page by page for ever. So a catch-up has one budget of time for waiting on as
 * few logs as can be liars', whichever logs they are and however many polls it takes. Then it goes
 * on without them, and the blocks that rest on them come by the decision lane. A log that the node
 * had already pulled in vain for that long, while it tallied, is not waited for a second time.
 */
final class MissingPages {
  /** With no progress for this long, those who claimed the pages may have gone. */
  private static final long STUCK_MILLIS = 8_000;

  /** The budget for the last few logs. */
  private static final long MOST_WAIT_MILLIS = 24_000;

  /** How much of that may pass with no page of them coming at all. */
  private static final long MOST_IDLE_MILLIS = 8_000;

  /** Time for a pull to be answered. Each poll gets this, whatever is left of the budget. */
  private static final long PULL_MILLIS = 1_000;

  /** The rest of a longer gap between two looks is this node's own delay. */
  private static final long LONGEST_TICK_MILLIS = 100;

  /** A page that an honest node has, and those who say that they have it. */
  private record Target(long number, List<Head> claimants) {}

  private record Head(int peer, long number) {}

  /** For how long a log has been pulled in vain, from the page that is here. */
  private record Stall(long reached, long millis) {}

  private final Self self;
  private final Gossip gossip;
  private final Scales scales;
  private final Every pullAgain = new Every(PULL_MILLIS);
  private final Every weighAgain = new Every(PULL_MILLIS);
  private final Int2ObjectMap<Target> targets = new Int2ObjectLinkedOpenHashMap<>();

  /** For each log that was given up, the page that an honest node has. */
  private final Int2LongMap unreached = new Int2LongOpenHashMap();

  private final Int2ObjectMap<Stall> stalls = new Int2ObjectOpenHashMap<>();

  private long beyondLiars;
  private long missing;
  private long progressedMillis;
  private long pulledMillis = Long.MIN_VALUE / 2;
  private long lookedMillis;
  private boolean wasStuck;
  private boolean lacksOnlyStalledLogs;

  // Time spent on the last few logs: in this catch-up, of that in vain, and since the last poll.
  private long waitedMillis;
  private long idleMillis;
  private long waitedSincePollMillis;

  MissingPages(Self self, Gossip gossip, Scales scales) {
    this.scales = scales;
    this.self = self;
    this.gossip = gossip;
  }

  /** This node's answer to another's question. */
  static byte[] heads(Logs logs) {
    List<Position> heads =
        logs.headsThatCanBePulled().stream()
            .map(head -> new Position(head.reporter(), head.number()))
            .toList();
    return ByteWriter.encode(out -> out.list(heads, Wire::writePosition));
  }

  /** Takes a sample's {@link #heads}, each at what its sender's word weighs. */
  void expect(Int2ObjectMap<byte[]> answers, int liarsAtMost) {
    var byLog = new Int2ObjectLinkedOpenHashMap<List<Head>>();
    answers.forEach((peer, answer) -> note(peer, answer, byLog));
    noteStalls();
    targets.clear();
    lacksOnlyStalledLogs = false;
    beyondLiars = scales.seats().beyondLiarsAmong(liarsAtMost);
    byLog.forEach((log, heads) -> {
      heads.sort(Comparator.comparingLong(Head::number).reversed());
      long weight = 0;
      int claimants = 0;
      while (weight < beyondLiars && claimants < heads.size()) {
        weight += scales.wordOf(heads.get(claimants++).peer());
      }
      if (weight >= beyondLiars) {
        long number = heads.get(claimants - 1).number();
        gossip.logs().vouchFor(log, number);
        targets.put(log, new Target(number, List.copyOf(heads.subList(0, claimants))));
      }
    });
    missing = Long.MAX_VALUE;
    progressedMillis = self.uptimeMillis();
    lookedMillis = progressedMillis;
    waitedSincePollMillis = 0;
  }

  /** Asks for what is still missing, and tells whether there is nothing more to wait for. */
  boolean pull() {
    long now = self.uptimeMillis();
    long left = 0;
    for (var each = targets.int2ObjectEntrySet().iterator(); each.hasNext(); ) {
      Int2ObjectMap.Entry<Target> target = each.next();
      long lacked = lacks(target.getIntKey(), target.getValue().number());
      left += lacked;
      if (lacked == 0) {
        each.remove();
      }
    }
    if (left < missing) {
      pulledMillis = missing == Long.MAX_VALUE ? pulledMillis : now;
      missing = left;
      progressedMillis = now;
    }
    if (!targets.isEmpty() && mayAllBeLiars()) {
      spendBudget(now);
    }
    lookedMillis = now;
    if (!targets.isEmpty() && pullAgain.isDue(now)) {
      targets.forEach((log, target) -> {
        Head claimant = target.claimants().get(self.random().nextInt(target.claimants().size()));
        gossip.want(claimant.peer(), log, target.number());
      });
    }
    return targets.isEmpty();
  }

  /** The logs that are still missing, if they may all be liars' and a pull has had its time. */
  BitSet lastFew() {
    var logs = new BitSet();
    if (waitedMillis >= self.queueing().stretchForAnswer(PULL_MILLIS) && mayAllBeLiars()) {
      targets.keySet().forEach((int log) -> logs.set(log));
    }
    return logs;
  }

  /** The uptime at which a missing page last came. */
  long pulledMillis() {
    return pulledMillis;
  }

  /**
   * Tells whether the sample must be asked again: more is missing than liars explain, or those who
   * claimed it have turned out to weigh too little.
   */
  boolean giveUpIfStuck() {
    if (weighAgain.isDue(self.uptimeMillis())
        && targets.values().stream().anyMatch(this::isDiscredited)) {
      return true;
    }
    // A node that is short of CPU gains nothing by asking again and again.
    boolean isStuck =
        !mayAllBeLiars()
            && self.uptimeMillis() - progressedMillis > (wasStuck ? 4 : 1) * STUCK_MILLIS;
    wasStuck |= isStuck;
    return isStuck;
  }

  /**
   * The logs that were given up, and are still behind. Their authors can fork them here with no
   * proof, since the pages to compare with are gone.
   */
  BitSet givenUp() {
    unreached.keySet().removeIf((int log) -> gossip.logs().reached(log) >= unreached.get(log));
    var logs = new BitSet();
    unreached.keySet().forEach((int log) -> logs.set(log));
    return logs;
  }

  /**
   * For a catch-up, before each {@link #pull}. If only such logs are left, the wait for a first
   * page of them is over. That spends none of the budget, since the next poll may show an honest
   * log.
   */
  void recallStalls() {
    lacksOnlyStalledLogs =
        targets.keySet().intStream().allMatch(log -> stalledMillis(log) > MOST_IDLE_MILLIS);
  }

  /** The time between two polls may have passed in a cut, so it takes several to give a log up. */
  private void noteStalls() {
    long vainMillis = Math.min(waitedSincePollMillis, MOST_IDLE_MILLIS / 2);
    for (int log : targets.keySet()) {
      long reached = gossip.logs().reached(log);
      Stall before = stalls.get(log);
      boolean stands = before != null && before.reached() == reached;
      stalls.put(log, new Stall(reached, stands ? before.millis() + vainMillis : 0));
    }
  }

  private long stalledMillis(int log) {
    Stall stall = stalls.get(log);
    return stall != null && stall.reached() == gossip.logs().reached(log) ? stall.millis() : 0;
  }

  /** A catch-up has ended, or has yet to begin. Nothing that a liar does may lead here. */
  void renewBudget() {
    waitedMillis = 0;
    idleMillis = 0;
    wasStuck = false;
  }

  /** A node that has lost its disk polls heads before it has its peers' weights. */
  private boolean isDiscredited(Target target) {
    return target.claimants().stream().mapToLong(head -> scales.wordOf(head.peer())).sum()
        < beyondLiars;
  }

  private void spendBudget(long now) {
    long tickMillis = Math.min(now - lookedMillis, LONGEST_TICK_MILLIS);
    long answerMillis = self.queueing().stretchForAnswer(PULL_MILLIS);
    waitedMillis += tickMillis;
    waitedSincePollMillis += tickMillis;
    idleMillis += now - pulledMillis > answerMillis ? tickMillis : 0;
    if ((waitedMillis >= MOST_WAIT_MILLIS || idleMillis >= MOST_IDLE_MILLIS || lacksOnlyStalledLogs)
        && waitedSincePollMillis >= Math.min(answerMillis, Lag.FRESH_LAG_MILLIS)) {
      targets.forEach((log, target) -> unreached.put(log, target.number()));
      targets.clear();
    }
  }

  /** Adds the pages of each log that one answer claims beyond what is here, once for each log. */
  private void note(int peer, byte[] answer, Int2ObjectMap<List<Head>> byLog) {
    try {
      for (Position head :
          ByteReader.decode(answer, in -> in.list(Reporter.LIMIT, Wire::readPosition))) {
        if (lacks(head.reporter(), head.number()) > 0) {
          List<Head> heads = byLog.computeIfAbsent(head.reporter(), _ -> new ArrayList<>());
          if (heads.isEmpty() || heads.getLast().peer() != peer) {
            heads.add(new Head(peer, head.number()));
          }
        }
      }
    } catch (MalformedException _) {
      self.count("snapshots_malformed");
    }
  }

  /** No decision rests on a guest or a waiting seat, and any number of their logs may be bad. */
  private long lacks(int log, long number) {
    return !Reporter.isGuest(log)
            && gossip.logs().counts(log)
            && !self.directory().get(log).waiting()
        ? Math.max(0, number - gossip.logs().reached(log))
        : 0;
  }

  /** Any number of retired keys may have lied, and they weigh nothing. */
  private boolean mayAllBeLiars() {
    return scales.mayAllBeLiars(targets.keySet().intStream());
  }
}

package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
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
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

/**
 * The pages that an honest member of the sample is known to have, and this node lacks. Most logs
 * being recent does not show that there are none: a dead reporter's last pages count too.
 */
final class MissingPages {
  /** With no progress for this long, those who claimed the pages may have gone. */
  private static final long STUCK_MILLIS = 8_000;

  /** A log that none of so many polls could serve is given up. */
  private static final int MOST_STALLS = 3;

  /** A page that an honest node has, and those who say that they have it. */
  private record Target(long number, List<Head> claimants) {}

  private record Head(int peer, long number) {}

  private final Self self;
  private final Gossip gossip;
  private final Every pullAgain = new Every(1_000);
  private final Int2ObjectMap<Target> targets = new Int2ObjectLinkedOpenHashMap<>();

  /** How often each log was still missing when the pulls got stuck. */
  private final Int2IntOpenHashMap stalls = new Int2IntOpenHashMap();

  /** For each log that was given up, the page that an honest node has. */
  private final Int2LongMap unreached = new Int2LongOpenHashMap();

  private long missing;
  private long progressedMillis;
  private long pulledMillis = Long.MIN_VALUE / 2;

  MissingPages(Self self, Gossip gossip) {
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

  /** Takes a sample's {@link #heads}. */
  void expect(Int2ObjectMap<byte[]> answers, int liarsAtMost) {
    var byLog = new Int2ObjectLinkedOpenHashMap<List<Head>>();
    answers.forEach((peer, answer) -> note(peer, answer, byLog));
    targets.clear();
    byLog.forEach((log, heads) -> {
      if (heads.size() > liarsAtMost) {
        heads.sort(Comparator.comparingLong(Head::number).reversed());
        long number = heads.get(liarsAtMost).number();
        gossip.logs().vouchFor(log, number);
        targets.put(log, new Target(number, List.copyOf(heads.subList(0, liarsAtMost + 1))));
      }
    });
    missing = Long.MAX_VALUE;
    progressedMillis = self.uptimeMillis();
  }

  /** Asks for what is still missing, and tells whether nothing is. */
  boolean pull() {
    long now = self.uptimeMillis();
    int logsBefore = targets.size();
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
      // The last few logs may all be liars', who can hand out their pages one by one for ever.
      if (targets.size() > self.roster().liarsAtMost() || targets.size() < logsBefore) {
        progressedMillis = now;
      }
    }
    if (!targets.isEmpty() && pullAgain.isDue(now)) {
      targets.forEach((log, target) -> {
        Head claimant = target.claimants().get(self.random().nextInt(target.claimants().size()));
        gossip.want(claimant.peer(), log, target.number());
      });
    }
    return targets.isEmpty();
  }

  /** The uptime at which a missing page last came. */
  long pulledMillis() {
    return pulledMillis;
  }

  /** Tells whether the sample must be asked again, and if so holds that against the logs. */
  boolean giveUpIfStuck() {
    // A node that is short of CPU gains nothing by asking again.
    if (self.uptimeMillis() - progressedMillis <= (isOwnFault() ? 4 : 1) * STUCK_MILLIS) {
      return false;
    }
    stalls
        .keySet()
        .removeIf((int log) -> !targets.containsKey(log) && stalls.get(log) < MOST_STALLS);
    targets.keySet().forEach((int log) -> stalls.addTo(log, 1));
    targets.forEach((log, target) -> {
      if (isGivenUp(log)) {
        unreached.put(log, target.number());
      }
    });
    return true;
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

  /** The next catch-up tries every log again. */
  void forgetStalls() {
    stalls.clear();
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
            && !isGivenUp(log)
        ? Math.max(0, number - gossip.logs().reached(log))
        : 0;
  }

  /**
   * An honest log can be had whole from its witnesses. A liar's may have a gap at every node that
   * claims it, and the blocks that rest on it come by the decision lane.
   */
  private boolean isGivenUp(int log) {
    return stalls.get(log) >= MOST_STALLS && !isOwnFault();
  }

  /** More logs are missing than there can be liars. Any number of retired keys may have lied. */
  private boolean isOwnFault() {
    return stalls.keySet().intStream().filter(log -> !self.directory().get(log).retired()).count()
        > self.roster().liarsAtMost();
  }
}

package repmesh.core.sync;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.NodeSummary;
import repmesh.core.wire.Wire;

/**
 * Tells whether a seat that is back has passed on the pages that it holds. While a lift hangs on
 * that, it asks the seat for its heads and pulls what is missing.
 */
final class ReturnedSeats {
  private static final long ASK_AGAIN_MILLIS = 1_000;

  /** A lift that waits is looked at more often than this. */
  private static final long WANTED_MILLIS = 3_000;

  /** All times are uptimes. */
  private static final class Heads {
    /** By log, of those that were not here when they were named. */
    Int2LongMap lacking = new Int2LongLinkedOpenHashMap();

    long namedMillis = Lag.LONG_AGO;
    long neededMillis = Lag.LONG_AGO;
    long wantedMillis;
    long sentMillis = Lag.LONG_AGO;
    long askedMillis;
    @Nullable AskSummary question;
  }

  private final Self self;
  private final Gossip gossip;
  private final LongSupplier papersDigest;
  private final Int2ObjectMap<Heads> bySeat = new Int2ObjectLinkedOpenHashMap<>();

  ReturnedSeats(Self self, Gossip gossip, LongSupplier papersDigest) {
    this.self = self;
    this.gossip = gossip;
    this.papersDigest = papersDigest;
  }

  /** Whether the seat has named its heads since that uptime. If not, it is asked for them. */
  boolean hasNamedItsHeadsSince(int seat, long millis) {
    Heads heads = bySeat.computeIfAbsent(seat, _ -> new Heads());
    heads.wantedMillis = self.uptimeMillis();
    heads.neededMillis = Math.max(heads.neededMillis, Math.min(millis, heads.wantedMillis));
    return heads.namedMillis >= millis;
  }

  /** Whether it has named a page of the log that is still not here. */
  boolean holdsMoreOf(int seat, int log) {
    Heads heads = bySeat.get(seat);
    return heads != null
        && heads.lacking.get(log) > gossip.logs().reached(log)
        && gossip.logs().counts(log);
  }

  void take(int peer, NodeSummary summary) {
    Heads heads = bySeat.get(peer);
    if (heads == null || heads.question == null || heads.question.request() != summary.request()) {
      return;
    }
    heads.question = null;
    try {
      var lacking = new Int2LongLinkedOpenHashMap();
      ByteReader.decode(summary.content(), in -> in.list(Reporter.LIMIT, Wire::readPosition))
          .stream()
          .filter(head -> head.reporter() < self.roster().rows().size())
          .filter(head -> head.number() > gossip.logs().reached(head.reporter()))
          .forEach(head -> lacking.put(head.reporter(), head.number()));
      heads.lacking = lacking;
      heads.namedMillis = heads.askedMillis;
    } catch (MalformedException _) {
      self.count("snapshots_malformed");
    }
  }

  void tick() {
    long now = self.uptimeMillis();
    bySeat.values().removeIf(heads -> now - heads.wantedMillis > Lag.AWAY_MILLIS);
    bySeat.forEach((seat, heads) -> {
      if (now - heads.wantedMillis < WANTED_MILLIS
          && now - heads.sentMillis >= self.queueing().stretch(ASK_AGAIN_MILLIS)) {
        heads.sentMillis = now;
        askAndPull(seat, heads, now);
      }
    });
  }

  /** A question that is still open is put again as it was, so that a slow answer still counts. */
  private void askAndPull(int seat, Heads heads, long now) {
    heads.lacking.keySet().removeIf((int log) -> !holdsMoreOf(seat, log));
    heads.lacking.forEach((log, number) -> gossip.want(seat, log, number));
    if (heads.namedMillis < heads.neededMillis) {
      if (heads.question == null) {
        heads.question =
            new AskSummary(
                self.random().nextLong(), AskSummary.Subject.HEADS, papersDigest.getAsLong());
        heads.askedMillis = now;
      }
      self.send(seat, heads.question);
    }
  }
}

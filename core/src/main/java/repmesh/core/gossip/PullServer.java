package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import repmesh.core.host.Self;
import repmesh.core.log.Bulletin;
import repmesh.core.shelf.RecentNews;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Pulled;

/**
 * Answers pulls, from memory and from the vault.
 *
 * <p>A node that starts does not know the number of a log's oldest live page, so its witness must
 * search for it. A liar can make that dear in its own log. So the search is made at most once a
 * second and at the author's expense, and an asker pays only for the last few steps.
 */
final class PullServer {
  static final int MAX_POSITIONS = 256;
  static final int MAX_ANSWER_BYTES = 64 << 10;

  /** A search can read many large pages and find none to send. */
  private static final int MAX_READ_BYTES = 16 * MAX_ANSWER_BYTES;

  private static final long SEARCH_AGAIN_MILLIS = 1_000;

  /** The asker's clock may be a little behind. */
  private static final long SKEW_MILLIS = 2_000;

  /** More pages than an honest author seals in those two times. */
  private static final int LAST_STEPS_PAGES = 512;

  private final Self self;
  private final RecentNews recent;
  private final LongSupplier horizonMillis;
  private final Int2ObjectMap<Start> starts = new Int2ObjectOpenHashMap<>();

  /** No page of a log in the vault before {@code number} was stamped after {@code millis}. */
  private record Start(long number, long millis) {}

  PullServer(Self self, RecentNews recent, LongSupplier horizonMillis) {
    this.self = self;
    this.recent = recent;
    this.horizonMillis = horizonMillis;
  }

  void serve(int peer, Pull pull) {
    if (!self.mayServe(peer)) {
      return;
    }
    var bulletins = new ArrayList<Bulletin>();
    int bytes = 0;
    int served = 0;
    long readUpToBytes = recent.bytesRead() + MAX_READ_BYTES;
    for (;
        served < Math.min(pull.from().size(), MAX_POSITIONS)
            && bytes < MAX_ANSWER_BYTES
            && recent.bytesRead() < readUpToBytes;
        served++) {
      Position from = pull.from().get(served);
      int payer = self.payerFor(peer, from.reporter());
      int first = bulletins.size();
      int room = MAX_ANSWER_BYTES - bytes;
      recent.chargeReads(
          self.rations(), payer, () -> bulletins.addAll(run(from, pull.sinceMillis(), room)));
      int added =
          bulletins.subList(first, bulletins.size()).stream().mapToInt(Bulletin::weight).sum();
      self.rations().charge(payer, added + 200L);
      bytes += added;
    }
    self.send(peer, new Pulled(bulletins, served));
  }

  /** See {@link RecentNews#run}. */
  List<Bulletin> run(Position from, long sinceMillis, int maxBytes) {
    int log = from.reporter();
    List<Bulletin> run = recent.run(log, from.number(), sinceMillis, maxBytes);
    if (!run.isEmpty() || recent.vault().highest(log) <= from.number()) {
      return run;
    }
    long oldestMillis = horizonMillis.getAsLong() - SKEW_MILLIS;
    long low = startOf(log, oldestMillis);
    return recent.runInVault(
        log,
        from.number(),
        low,
        low + LAST_STEPS_PAGES,
        Math.max(sinceMillis, oldestMillis),
        maxBytes);
  }

  private long startOf(int log, long oldestMillis) {
    Start known = starts.get(log);
    if ((known == null || Math.abs(oldestMillis - known.millis()) >= SEARCH_AGAIN_MILLIS)
        && self.rations().hasAny(log)) {
      recent.chargeReads(
          self.rations(),
          log,
          () ->
              starts.put(
                  log,
                  new Start(
                      recent.vault().lastStampedBy(log, oldestMillis - 1) + 1, oldestMillis)));
    }
    return starts.containsKey(log) ? starts.get(log).number() : 1;
  }
}

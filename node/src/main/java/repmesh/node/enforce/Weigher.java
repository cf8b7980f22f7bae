package repmesh.node.enforce;

import static repmesh.node.crypto.NodeSalt.SALT;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;

/**
 * Fetches the support by which a cap ranks prefixes: that of each new one, and that of all in turn
 * while some are left out. Only the core's thread knows it, so it asks little at a time and rests
 * in between. One that is about to be evicted goes first, since its rival waits for that.
 */
final class Weigher {
  private static final int BATCH = 256;

  /** So it takes at most 2% of the core's thread. */
  private static final int REST_PER_WORK = 49;

  /** A pause of the whole process would otherwise pass for work. */
  private static final long LONGEST_REST_MILLIS = 1_000;

  private static final long BETWEEN_ROUNDS_MILLIS = 1_000;

  private final Selection selection;
  private final Scales scales;
  private final Executor ownThread;
  private final SequencedSet<Prefix> newcomers = new SaltedSet<>(SALT);
  private final ArrayDeque<Prefix> round = new ArrayDeque<>();
  private long dueMillis;
  private long nextRoundMillis;

  /** {@code support} is called only on {@code thread}. */
  record Scales(Executor thread, ToDoubleFunction<Prefix> support) {}

  Weigher(Selection selection, Scales scales, Executor ownThread) {
    this.selection = selection;
    this.scales = scales;
    this.ownThread = ownThread;
  }

  void decided(Prefix prefix, State state) {
    if (state == State.NONE) {
      newcomers.remove(prefix);
    } else {
      newcomers.add(prefix);
    }
  }

  /** Returns when to call again at the latest. */
  long poll(long nowMillis) {
    if (nowMillis < dueMillis) {
      return dueMillis;
    }
    boolean overflows = selection.leftOut() > 0;
    if (overflows && round.isEmpty() && nowMillis >= nextRoundMillis) {
      round.addAll(selection.candidates());
      nextRoundMillis = nowMillis + BETWEEN_ROUNDS_MILLIS;
    }
    var batch = new ArrayList<>(selection.outweighed(BATCH));
    while (batch.size() < BATCH && !(newcomers.isEmpty() && round.isEmpty())) {
      batch.add(newcomers.isEmpty() ? round.remove() : newcomers.removeFirst());
    }
    if (batch.isEmpty()) {
      return overflows ? nextRoundMillis : Long.MAX_VALUE;
    }
    dueMillis = Long.MAX_VALUE;
    scales.thread.execute(() -> weigh(batch, nowMillis));
    return dueMillis;
  }

  private void weigh(List<Prefix> batch, long askedMillis) {
    long startNanos = System.nanoTime();
    double[] supports = batch.stream().mapToDouble(scales.support).toArray();
    long restMillis =
        TimeUnit.NANOSECONDS.toMillis((System.nanoTime() - startNanos) * REST_PER_WORK);
    ownThread.execute(() -> {
      selection.beginWeighing();
      for (int i = 0; i < supports.length; i++) {
        selection.weigh(batch.get(i), (int) Math.round(100 * supports[i]));
      }
      dueMillis = askedMillis + Math.clamp(restMillis, 1, LONGEST_REST_MILLIS);
    });
  }
}

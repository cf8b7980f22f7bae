package repmesh.node.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.State;
import repmesh.core.explain.PastState;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyView;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.node.history.HistoryRecord.Decided;
import repmesh.node.history.HistoryRecord.Watched;
import repmesh.node.logbook.Logbook;
import repmesh.node.seam.Core;
import repmesh.node.seam.SparedAddress;

/** Hears what the core decides, and has it written once a second. The core never waits for that. */
public final class DecisionHistory implements AutoCloseable {
  private static final Logbook LOG = Logbook.of(DecisionHistory.class);

  /** Past this a hung disk ends the file, and the next begins with what is then in force. */
  private static final int MAX_WAITING = 1_000_000;

  private static final int RENEWALS_PER_SECOND = 20_000;
  private static final long PATIENCE_SECONDS = 5;

  private final Path folder;
  private final Rules rules;
  private final Executor coreThread;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("history").daemon().factory());

  // The core's thread owns these.
  private volatile @Nullable Core core;
  private List<Consumer<HistoryWriter>> waiting = new ArrayList<>();
  private final int[] watchesByLength = new int[Watched.SLOTS];
  private List<PastState.Rule> allowedHere = List.of();

  // And the history's these.
  private final HistoryWriter writer;
  private long collectedMillis;

  private record Batch(
      List<Consumer<HistoryWriter>> changes,
      Condition condition,
      long untilMillis,
      long deletableBeforeMillis) {
    /** Zero if the condition has not changed. */
    long firstConditionMillis() {
      for (Consumer<HistoryWriter> change : changes) {
        if (change instanceof ConditionChange first) {
          return first.atMillis;
        }
      }
      return 0;
    }
  }

  private record ConditionChange(long atMillis, Condition condition)
      implements Consumer<HistoryWriter> {
    @Override
    public void accept(HistoryWriter to) {
      to.became(atMillis, condition);
    }
  }

  public DecisionHistory(Path folder, Rules rules, Executor coreThread) {
    this.folder = folder;
    this.rules = rules;
    this.coreThread = coreThread;
    writer = new HistoryWriter(folder, rules, HistoryWriter.MAX_BYTES);
  }

  /** Call before the core decides anything. Without this call nothing is recorded. */
  public void start(Core core) {
    this.core = core;
    var _ = thread.scheduleWithFixedDelay(() -> record(false), 1, 1, TimeUnit.SECONDS);
  }

  /** The time that a change gets. On the core's thread, as the next four are. */
  public long nowMillis() {
    Core node = core;
    return node == null ? System.currentTimeMillis() : node.meshMillis();
  }

  public void changed(Prefix prefix, State from, State to) {
    Core node = core;
    if (node != null && recorded(from) != recorded(to)) {
      queue(decision(node, prefix, to));
    }
    int slot = Watched.slot(prefix.v6(), prefix.length());
    if ((to == State.WATCH && ++watchesByLength[slot] == 1)
        || (from == State.WATCH && --watchesByLength[slot] == 0)) {
      var watched = new Watched(nowMillis(), prefix.v6(), prefix.length(), to == State.WATCH);
      queue(into -> into.add(watched));
    }
  }

  public void conditionChanged(Condition condition) {
    queue(new ConditionChange(nowMillis(), condition));
  }

  /** Takes this node's own allowlist, and what it spares. */
  public void allowed(List<Prefix> networks, List<SparedAddress> spared) {
    allowedHere =
        Stream.concat(
                networks.stream()
                    .map(it ->
                        new PastState.Rule(it, true, "This node's allowlist had " + it + ".")),
                spared.stream().map(it -> new PastState.Rule(it.address(), true, it.sentence())))
            .toList();
    policyChanged();
  }

  public void policyChanged() {
    Core node = core;
    if (node != null) {
      queue(lists(node));
    }
  }

  /** Fails if the disk does, or takes too long. */
  public CompletableFuture<PastState> lookUp(Prefix asked, long atMillis) {
    // A task whose future has timed out is skipped.
    return CompletableFuture.supplyAsync(
            () -> {
              if (atMillis > collectedMillis - 2 * Timing.PROMISE_MILLIS) {
                record(true);
              }
              try {
                return HistoryLookup.find(folder, asked, atMillis, rules);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            },
            thread)
        .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS);
  }

  /** Call while the core's thread still runs. */
  @Override
  public void close() {
    var last = CompletableFuture.runAsync(() -> record(true), thread);
    thread.shutdown();
    last.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
  }

  private void queue(Consumer<HistoryWriter> change) {
    if (core != null && waiting.size() < MAX_WAITING) {
      waiting.add(change);
    }
  }

  private static State recorded(State state) {
    return HistoryRecord.STATES.contains(state) ? state : State.NONE;
  }

  private static Consumer<HistoryWriter> decision(Core node, Prefix prefix, State state) {
    Block block = state == State.BLOCK || state == State.LOCAL ? node.pooledBlock(prefix) : null;
    var decided = new Decided(node.meshMillis(), prefix, recorded(state), block);
    return to -> to.add(decided);
  }

  private Consumer<HistoryWriter> lists(Core node) {
    long atMillis = node.meshMillis();
    List<PastState.Rule> own = allowedHere;
    PolicyView policy = node.policy();
    return to ->
        to.list(
            atMillis,
            Stream.concat(
                    own.stream(),
                    policy.allButOutcomes().stream().flatMap(DecisionHistory::rulesOf))
                .toList());
  }

  private static Stream<PastState.Rule> rulesOf(PolicyView.InForce entry) {
    return entry
        .networks()
        .map(it ->
            new PastState.Rule(
                it, entry.allows(), entry.sentence(), entry.change().isIntervention()));
  }

  private void record(boolean atOnce) {
    Core node = core;
    if (node == null) {
      return;
    }
    try {
      Batch batch = collect(node);
      long sinceMillis = collectedMillis > 0 ? collectedMillis : batch.firstConditionMillis();
      boolean wasPaused = batch.untilMillis - sinceMillis > Timing.PROMISE_MILLIS;
      if (wasPaused) {
        writer.became(collectedMillis, Condition.SYNCING);
        // One from just before the pause would seem to hold all through it.
        batch.changes.removeIf(ConditionChange.class::isInstance);
      }
      batch.changes.forEach(this::apply);
      if (wasPaused) {
        writer.became(batch.untilMillis, batch.condition);
      }
      collectedMillis = batch.untilMillis;
      writer.expire(batch.deletableBeforeMillis);
      if (atOnce || writer.isDue(collectedMillis)) {
        writer.write(collectedMillis);
      }
    } catch (RejectedExecutionException _) {
      // The core is busy or stopping, and keeps what waits.
    } catch (IOException | RuntimeException e) {
      warnOfGap(e);
    }
  }

  /** A file knows nothing from before it began, so it begins when the node stopped syncing. */
  private void apply(Consumer<HistoryWriter> change) {
    change.accept(writer);
    if (change instanceof ConditionChange next && !writer.hasFile()) {
      try {
        writer.write(next.atMillis);
      } catch (IOException | RuntimeException e) {
        warnOfGap(e);
      }
    }
  }

  private static void warnOfGap(Exception cause) {
    LOG.warn("the history of decisions has a gap: {}", cause.toString());
  }

  /** This thread waits meanwhile, so the core's may use the writer. */
  private Batch collect(Core node) {
    return CompletableFuture.supplyAsync(
            () -> {
              Condition condition = node.condition();
              for (Prefix prefix : writer.outlived(node.meshMillis(), RENEWALS_PER_SECOND)) {
                queue(decision(node, prefix, node.stateOf(prefix)));
              }
              var batch =
                  new Batch(
                      waiting.size() < MAX_WAITING ? waiting : everything(node, condition),
                      condition,
                      node.meshMillis(),
                      node.deletableBeforeMillis(HistoryWriter.KEPT_MILLIS));
              waiting = new ArrayList<>();
              return batch;
            },
            coreThread)
        .join();
  }

  private List<Consumer<HistoryWriter>> everything(Core node, Condition condition) {
    long atMillis = node.meshMillis();
    var all = new ArrayList<Consumer<HistoryWriter>>();
    all.add(HistoryWriter::startOver);
    all.add(lists(node));
    all.add(to -> to.became(atMillis, condition));
    for (int slot = 0; slot < Watched.SLOTS; slot++) {
      var watched = new Watched(atMillis, slot % 2 == 1, slot / 2, watchesByLength[slot] > 0);
      all.add(to -> to.add(watched));
    }
    node.forEachDecided(
        EnumSet.copyOf(HistoryRecord.STATES),
        (prefix, state) -> all.add(decision(node, prefix, state)));
    return all;
  }
}

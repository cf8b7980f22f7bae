package repmesh.lab.bench.drive;

import static repmesh.lab.reference.Promises.STALE_MILLIS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import repmesh.lab.bench.recording.BlockTimeline;
import repmesh.lab.bench.recording.Problems;
import repmesh.lab.bench.recording.Recording.BlocksWhenFresh;
import repmesh.lab.bench.recording.Recording.Outage;
import repmesh.lab.bench.recording.RunTerms;
import repmesh.lab.cluster.Api;
import repmesh.lab.cluster.Cluster;
import repmesh.lab.cluster.ClusterException;
import repmesh.lab.cluster.Cut;
import repmesh.lab.cluster.Faults;
import repmesh.lab.cluster.OldDisk;
import repmesh.lab.traffic.Fault;
import repmesh.lab.traffic.Fault.Action;
import repmesh.lab.traffic.Sensor;
import repmesh.lab.traffic.Trace;

/** Does a trace's faults to this machine's nodes, and notes how long each node was out. */
final class FaultPlayer implements AutoCloseable {
  /** A fault that would outlast the trace by more than this is undone then. */
  private static final long OVERRUN_MILLIS = 60_000;

  private static final long RECOVERY_MILLIS = 120_000;

  /** A node that a short cut left fresh gives no sign that its links are back. */
  private static final long RELINK_MILLIS = 5_000;

  private final Trace trace;
  private final List<Sensor> local;
  private final Cluster cluster;
  private final Faults faults;
  private final RunClock clock;
  private final Problems problems;
  private final Map<String, OldDisk> oldDisks = new HashMap<>();
  private final List<CompletableFuture<Void>> playing = new ArrayList<>();
  private final Queue<Outage> outages = new ConcurrentLinkedQueue<>();
  private final Queue<BlocksWhenFresh> blocksWhenFresh = new ConcurrentLinkedQueue<>();

  /** Saves the disks that will be restored, as they are before the trace starts. */
  FaultPlayer(Trace trace, List<Sensor> local, Cluster cluster, RunClock clock, Problems problems) {
    this.trace = trace;
    this.local = local;
    this.cluster = cluster;
    this.clock = clock;
    this.problems = problems;
    if (trace.faults().stream().anyMatch(f -> f.action().dropsPackets()) && !Faults.canCut()) {
      throw new ClusterException("the trace cuts the network, which takes root and a firewall");
    }
    faults = new Faults(cluster);
    for (Fault fault : trace.faults()) {
      if (fault.action() == Action.RESTORE_OLD_DISK) {
        targets(fault).forEach(name -> oldDisks.computeIfAbsent(name, faults::saveDisk));
      }
    }
  }

  /** The seats that a fault takes out: its targets, or, if a cut's are a majority, the others. */
  static List<Sensor> struck(Trace trace, Fault fault) {
    List<Sensor> seats = trace.sensors().stream().filter(Sensor::isSeat).toList();
    long inside = seats.stream().filter(seat -> fault.targets().contains(seat.number())).count();
    boolean others = fault.action() == Action.CUT && inside * 2 > seats.size();
    return seats.stream().filter(s -> fault.targets().contains(s.number()) != others).toList();
  }

  void start(Executor background) {
    for (Fault fault : trace.faults()) {
      playing.add(CompletableFuture.runAsync(() -> play(fault, background), background));
    }
  }

  /** Waits until every fault is undone and its nodes have recovered, or have had their time. */
  List<Outage> finish() {
    playing.forEach(CompletableFuture::join);
    return List.copyOf(outages);
  }

  /** Once finished. */
  List<BlocksWhenFresh> blocksWhenFresh() {
    return List.copyOf(blocksWhenFresh);
  }

  @Override
  public void close() {
    faults.close();
  }

  private void play(Fault fault, Executor background) {
    clock.sleepUntil(fault.atMillis());
    long fromMillis = clock.millis();
    try {
      Runnable undo = inflict(fault, targets(fault));
      if (fault.action() == Action.CUT) {
        long cutMillis = clock.millis();
        struck(trace, fault).stream()
            .filter(seat -> seat.isHonest() && local.contains(seat))
            .forEach(seat -> background.execute(() -> questionIsland(seat, fault, cutMillis)));
      }
      clock.sleepUntil(Math.min(fault.endMillis(), trace.lengthMillis() + OVERRUN_MILLIS));
      undo.run();
    } catch (ClusterException e) {
      problems.add(
          "the %s at %d ms: %s".formatted(fault.action().word(), fault.atMillis(), e.getMessage()));
    }
    if (fault.action() == Action.CUT || fault.action() == Action.PAUSE) {
      clock.sleep(RELINK_MILLIS);
    }
    struck(trace, fault).stream()
        .filter(local::contains)
        .map(seat -> CompletableFuture.runAsync(() -> awaitRecovery(seat, fromMillis), background))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** Returns what undoes it. */
  private Runnable inflict(Fault fault, List<String> names) {
    Action action = fault.action();
    if (names.isEmpty()) {
      return () -> {};
    }
    return switch (action) {
      case PAUSE -> {
        faults.pause(names);
        yield () -> faults.resume(names);
      }
      case CUT -> {
        Cut cut = faults.cut(targets(fault, trace.sensors()));
        yield () -> faults.heal(cut);
      }
      case POWER_OFF -> {
        Cut cut = faults.cut(targets(fault, trace.sensors()));
        faults.reboot(names);
        yield () -> {
          faults.heal(cut);
          cluster.start(names);
        };
      }
      case KILL, WIPE, RESTORE_OLD_DISK -> {
        faults.kill(names);
        names.forEach(name -> harmDisk(action, name));
        yield () -> cluster.start(names);
      }
    };
  }

  /** A node that is cut off may say fresh only while that is true, and for 30 s at most. */
  private void questionIsland(Sensor seat, Fault cut, long fromMillis) {
    Api node = cluster.api(seat.name());
    long untilMillis = Math.min(cut.endMillis(), trace.lengthMillis());
    for (long atMillis = fromMillis + RunTerms.DEADLINE_MILLIS + 1_000;
        atMillis < untilMillis;
        atMillis += RunTerms.DEADLINE_MILLIS) {
      clock.sleepUntil(atMillis);
      if (node.probe().equals(Optional.of("fresh")) && clock.millis() < untilMillis) {
        listBlocksIfFresh(node);
        if (atMillis > fromMillis + STALE_MILLIS) {
          problems.add(seat.name() + " said fresh when it had been cut off for over 30 s");
        }
      }
    }
  }

  private void harmDisk(Action action, String name) {
    if (action == Action.RESTORE_OLD_DISK && oldDisks.containsKey(name)) {
      faults.restore(Objects.requireNonNull(oldDisks.get(name)));
    } else if (action != Action.KILL) {
      faults.wipe(name);
    }
  }

  /** Notes when the node is fresh, however late. The judge says how long that excuses it. */
  private void awaitRecovery(Sensor seat, long fromMillis) {
    long lastEndMillis = trace.faults().stream().mapToLong(Fault::endMillis).max().orElse(0);
    long faultsLeftMillis =
        Math.max(
            0, Math.min(lastEndMillis, trace.lengthMillis() + OVERRUN_MILLIS) - clock.millis());
    var api = cluster.api(seat.name());
    BooleanSupplier isFresh = () -> api.probe().equals(Optional.of("fresh"));
    boolean isBack = clock.await(isFresh, faultsLeftMillis + RECOVERY_MILLIS);
    if (!isBack) {
      problems.add(seat.name() + " was not fresh 2 minutes after the last fault");
      isBack = clock.await(isFresh, Math.max(0, trace.lengthMillis() - clock.millis()));
    }
    outages.add(
        new Outage(seat.number(), fromMillis, isBack ? clock.millis() : BlockTimeline.NEVER));
    if (seat.isHonest()) {
      listBlocksIfFresh(api);
    }
  }

  private void listBlocksIfFresh(Api node) {
    long fromMillis = clock.millis();
    try {
      node.freshBlocks()
          .ifPresent(listed ->
              blocksWhenFresh.add(new BlocksWhenFresh(fromMillis, clock.millis(), listed)));
    } catch (ClusterException _) {
      // It is out again, and claims nothing.
    }
  }

  private List<String> targets(Fault fault) {
    return targets(fault, local);
  }

  /** A sybil that has not joined cannot be harmed. */
  private List<String> targets(Fault fault, List<Sensor> among) {
    List<String> existing = cluster.names();
    return among.stream()
        .filter(sensor -> fault.targets().contains(sensor.number()))
        .map(Sensor::name)
        .filter(existing::contains)
        .toList();
  }
}

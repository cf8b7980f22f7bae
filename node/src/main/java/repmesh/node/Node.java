package repmesh.node;

import io.netty.util.NetUtil;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import repmesh.core.host.Clock;
import repmesh.core.membership.SavedMembership;
import repmesh.core.roster.Directory;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Verifier;
import repmesh.node.api.Events;
import repmesh.node.api.HttpApi;
import repmesh.node.api.MilestoneLog;
import repmesh.node.config.Config;
import repmesh.node.config.RosterRules;
import repmesh.node.config.SideFile;
import repmesh.node.config.SideStorage;
import repmesh.node.crypto.Ed25519;
import repmesh.node.enforce.Enforcement;
import repmesh.node.history.DecisionHistory;
import repmesh.node.monitor.SensorTable;
import repmesh.node.net.CoreThread;
import repmesh.node.net.Network;
import repmesh.node.net.Unhurried;
import repmesh.node.seam.Core;
import repmesh.node.store.ArchiveOwner;
import repmesh.node.store.DataFolder;
import repmesh.node.store.FileDisk;
import repmesh.node.store.KnownArchives;

/** A running node. Several may share a process. */
public final class Node implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  /** A failed disk never finishes a sync. */
  private static final long LAST_SYNC_SECONDS = 5;

  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final CoreThread thread = new CoreThread(ended::completeExceptionally);

  /** What to undo, last first, so that a start that fails half way leaves nothing open. */
  private final Deque<Runnable> stops = new ArrayDeque<>();

  /** The core opens these, and may write to them until its thread has stopped. */
  private final Deque<Runnable> sideRecords = new ArrayDeque<>();

  private final Network network;
  private final HttpApi api;

  private Node(Config config, Tap tap) throws IOException {
    stops.push(thread::close);
    try {
      Verifier verifier = Ed25519.verifier();
      var own = Credentials.read(config, verifier);
      // Before the disk is opened, and so perhaps renamed.
      var _ = config.under(own.roster().roster());
      CoreStart.checkTail(config.keyFile(), own.key().key());
      var migration = new FolderMigration(config.keyFile(), own.key().key());
      if (DataFolder.isOfAnEarlierVersion(config.dataDir())) {
        Map<String, byte[]> values = DataFolder.readValues(config.dataDir());
        Directory old = CoreStart.directoryAtStart(config, own, values::get, verifier);
        RosterRules.checkHeap(old.roster(), Runtime.getRuntime().maxMemory());
        migration.check(old, values::get);
      }
      FileDisk disk = FileDisk.open(config.dataDir(), this::atNextBeat, config.volumePages());
      stops.push(disk::close);
      // The roster file may be older than the disk's, or a draft that lost to another.
      Directory members = CoreStart.directoryAtStart(config, own, disk::load, verifier);
      Roster roster = members.roster();
      members.withKey(own.key().key()).stream()
          .filter(it -> !it.retired() && !Reporter.isGuest(it.number()))
          .forEach(it -> SeatFiles.takeOver(config.keyFile(), roster.meshId() + " " + it.seat()));
      if (!SavedMembership.isBlank(disk::load)) {
        SeatFiles.takeOverHistory(config.keyFile(), own.key().key(), roster);
      }
      FileDisk historyBesideKey =
          FileDisk.open(
              SideFile.historyFolder(config.keyFile(), own.key().key()), this::atNextBeat);
      stops.push(historyBesideKey::close);
      Config effective = config.under(roster);
      migration.run(members, effective.rules(), verifier, disk, historyBesideKey, thread);
      stops.push(() -> undo(sideRecords));
      var rosterCopy = new RosterCopy(config, own.roster());
      stops.push(rosterCopy::close);
      // Again, since the core must have stopped before its disk closes.
      stops.push(thread::close);
      network = new Network(thread, own.key(), new Directory(roster), config.peerListen());

      stops.push(() -> runOnCore(network::close));
      var history =
          new DecisionHistory(
              config.dataDir().resolve("history"), effective.rules(), this::atNextBeat);
      var events = new Events(history::nowMillis);
      var enforcement = new Enforcement(effective, own.key().key(), thread);
      stops.push(enforcement::close);
      var milestones = new MilestoneLog(System::currentTimeMillis);
      var announcer = new Announcer(events, milestones, enforcement, rosterCopy, history);
      var parts =
          new CoreParts(
              config,
              own,
              roster,
              thread,
              new MachineClock(thread),
              network,
              disk,
              historyBesideKey,
              this::open,
              verifier,
              announcer);
      Core core = onCore(() -> newCore(parts, tap));
      var whereabouts = Whereabouts.of(config.peerListen());
      runOnCore(() -> checkPlace(whereabouts, core));
      rosterCopy.keep(onCore(core::roster));
      onCore(core::warnings).forEach(warning -> LOG.warn("{}", warning));
      history.start(core);
      events.takeDoubtsFrom(core::isInDoubt);
      events.countAsBegun(core::isBlockOfThisRun);
      events.takeQuorumsFrom(core::awaitsCertificate);
      stops.push(history::close);
      enforcement.start(core);
      var sensors =
          new SensorTable(config.dataDir().resolve("sensors"), () -> System.nanoTime() / 1_000_000);
      stops.push(sensors::close);
      UnaryOperator<Duration> sparing =
          age -> onCore(() -> HeldVerdicts.orOlder(age, core, effective.rules()));
      KnownArchives archives = knownArchives(config, onCore(core::status).self());
      var backing =
          new HttpApi.Backing(
              thread,
              core,
              events,
              milestones,
              () -> gauges(config),
              (folder, age) ->
                  archives.ifStillThere(folder, () -> disk.archive(folder, sparing.apply(age))),
              enforcement,
              sensors,
              history,
              SideFile.beside(config.keyFile(), "indicators"));
      api = HttpApi.start(HttpApi.Settings.of(effective), backing);
      stops.push(() -> save(core, disk));
      stops.push(api::close);
      LOG.info(
          "{} listens to peers on {}, and to clients on http://{}",
          own.key().key(),
          NetUtil.toSocketAddressString(peerAddress()),
          NetUtil.toSocketAddressString(apiAddress()));
      if (config.retention() != null) {
        disk.deleteOnlyWhatIsArchived();
      }
      runOnCore(core::start);
      if (config.retention() != null) {
        stops.push(new ArchiveSchedule(config.retention(), disk, archives, sparing)::close);
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns once the node listens. If it cannot start, the exception says why in one line. */
  public static Node start(Config config) throws IOException {
    return start(config, Tap.NONE);
  }

  public static Node start(Config config, Tap tap) throws IOException {
    return new Node(config, tap);
  }

  InetSocketAddress peerAddress() {
    return network.address();
  }

  public InetSocketAddress apiAddress() {
    return api.address();
  }

  /** What the API serves, such as {@code GET /v1/blocks}. */
  public List<String> apiOperations() {
    return api.operations();
  }

  /** Waits until the node is closed. Throws if it fails first, and the process should then end. */
  public void awaitEnd() {
    try {
      ended.join();
    } catch (CompletionException e) {
      throw new IllegalStateException("the node stopped: " + e.getCause(), e.getCause());
    }
  }

  /** Saves blocks and credibility, syncs the disk, and lets go of ports and folder. */
  @Override
  public synchronized void close() {
    undo(stops);
    ended.complete(null);
  }

  private static KnownArchives knownArchives(Config config, Reporter self) {
    return new KnownArchives(
        SideFile.beside(config.keyFile(), "archived-to"),
        new ArchiveOwner(self.seat(), self.name(), config.dataDir()));
  }

  private static void undo(Deque<Runnable> steps) {
    while (!steps.isEmpty()) {
      try {
        steps.pop().run();
      } catch (RuntimeException e) {
        LOG.warn(
            "the stop was not clean, which costs only time at the next start: {}", e.toString());
      }
    }
  }

  private static Core newCore(CoreParts parts, Tap tap) {
    try {
      return CoreStart.build(parts, tap);
    } catch (RefusedException e) {
      throw Credentials.explain(e);
    }
  }

  private FileSideRecord open(SideStorage file) {
    var record = new FileSideRecord(file, thread);
    sideRecords.push(record::close);
    return record;
  }

  private Map<String, Long> gauges(Config config) {
    var gauges = new HashMap<>(network.counts());
    gauges.putAll(network.messagesSent());
    File data = config.dataDir().toFile();
    gauges.put("disk_free_bytes", data.getUsableSpace());
    gauges.put("disk_size_bytes", data.getTotalSpace());
    return gauges;
  }

  private static void checkPlace(Whereabouts whereabouts, Core core) {
    Reporter self = core.status().self();
    whereabouts.checkKey(self, core.directory().roster().listed());
    whereabouts.doubt(self).ifPresent(doubt -> LOG.warn("{}", doubt));
  }

  private void save(Core core, FileDisk disk) {
    var synced = new CompletableFuture<Boolean>();
    thread.execute(() -> {
      core.checkpoint();
      disk.sync(() -> synced.complete(true));
    });
    synced.orTimeout(LAST_SYNC_SECONDS, TimeUnit.SECONDS).join();
  }

  private void atNextBeat(Runnable task) {
    thread.execute((Unhurried) task::run);
  }

  private void runOnCore(Runnable work) {
    await(CompletableFuture.runAsync(work, thread));
  }

  private <T> T onCore(Supplier<T> work) {
    return await(CompletableFuture.supplyAsync(work, thread));
  }

  private static <T> T await(CompletableFuture<T> result) {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  private record MachineClock(CoreThread thread) implements Clock {
    @Override
    public long uptimeMillis() {
      return thread.uptimeMillis();
    }

    @Override
    public long wallMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public OptionalLong suspendedMillis() {
      return Suspension.totalMillis();
    }

    /** On Linux every JVM counts its nanoseconds from the boot. */
    @Override
    public OptionalLong sinceBootMillis() {
      OptionalLong sleptMillis = Suspension.totalMillis();
      return sleptMillis.isEmpty()
          ? sleptMillis
          : OptionalLong.of(System.nanoTime() / 1_000_000 + sleptMillis.getAsLong());
    }
  }
}

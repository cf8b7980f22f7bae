package repmesh.node.enforce;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.Config;
import repmesh.node.config.ConfigException;
import repmesh.node.config.SideFile;
import repmesh.node.config.TextFile;
import repmesh.node.logbook.Logbook;

/**
 * The networks that this node never blocks: those of the config, and those of a file that the API
 * or anyone else may change at any time. While the file cannot be read, the last good list holds.
 * What is added while it is read-only goes into a file beside the key. While neither can be
 * changed, what is added holds in memory, and is saved as soon as it can be.
 */
public final class LiveAllowlist {
  private static final Logbook LOG = Logbook.of(LiveAllowlist.class);

  /** A user has only 128 inotify instances, too few for a large cluster on one machine. */
  private static final long LOOK_MILLIS = 250;

  private static final int LOOKS_PER_SAVE = 8;

  /** How long the answer to an addition waits for the disk. */
  private static final long SAVE_MILLIS = 3_000;

  private final Map<Prefix, Allowed> unsaved = new TreeMap<>();
  private final List<Allowed> fixed;
  private final KeptAllowlist kept;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("allowlist").factory());

  /**
   * Takes the changes in order, and never touches the disk, since that may hang as well as fail.
   */
  private final ExecutorService reception =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("allow").factory());

  /** Additions that are in force, and wait for {@link #thread}. Guarded by this, as the next is. */
  private final List<Allowed> queued = new ArrayList<>();

  private List<Allowed> settled;
  private List<Allowed> overflow;
  private Consumer<List<Prefix>> apply = _ -> {};
  private String readVersion;
  private String seenVersion;
  private @Nullable Object readFolder;
  private long looks;
  private boolean wasBeingWritten;
  private volatile List<Allowed> entries;
  private volatile @Nullable String saveProblem;
  private volatile Future<?> overdueSave = CompletableFuture.completedFuture(true);
  private volatile @Nullable String problem;

  /** Throws {@link ConfigException} if the file has a bad line. */
  LiveAllowlist(List<Prefix> configured, KeptAllowlist kept) {
    fixed = configured.stream().map(network -> new Allowed(network, "", true)).toList();
    this.kept = kept;
    check(kept.file().path());
    overflow = kept.overflow().read();
    readVersion = kept.file().version();
    seenVersion = readVersion;
    read();
    settled = all();
    entries = settled;
  }

  static LiveAllowlist of(Config config) {
    Path besideKey = SideFile.beside(config.keyFile(), "allowlist");
    return new LiveAllowlist(
        config.allowlist(), new KeptAllowlist(config.allowlistFile(), besideKey, config.dataDir()));
  }

  /** Throws {@link ConfigException} if a node could not start with this file. */
  public static void check(Path path) {
    new AllowlistFile(path).read();
  }

  public List<Allowed> entries() {
    return entries;
  }

  /** Why the file is not in force, or null if it is. */
  public @Nullable String problem() {
    return problem;
  }

  /** Why some networks would not outlive a restart, or null if all would. */
  public @Nullable String saveProblem() {
    return overdueSave.isDone() ? saveProblem : "the disk does not answer";
  }

  /** Completes once the network is in the core: with true if it is on disk too. */
  public CompletableFuture<Boolean> add(Prefix network, String note) {
    var entry = new Allowed(network, note, false);
    return inTurn(() -> {
      enqueue(entry);
      LOG.info("{} is on the allowlist", network);
      var saved = CompletableFuture.supplyAsync(() -> keep(entry), thread);
      return saved
          .thenApply(Optional::of)
          .completeOnTimeout(Optional.empty(), SAVE_MILLIS, TimeUnit.MILLISECONDS)
          .thenApply(answer -> {
            if (answer.isEmpty()) {
              overdueSave = saved;
            }
            return answer.orElse(false);
          });
    });
  }

  /**
   * Completes once the change is on disk and in the core, or with a {@link ConfigException}. Gives
   * false if exactly that network was not listed.
   */
  public CompletableFuture<Boolean> remove(Prefix network) {
    return inTurn(() -> CompletableFuture.supplyAsync(() -> drop(network), thread));
  }

  /** Calls {@code apply} now, and on one of this list's threads whenever the networks change. */
  void follow(Consumer<List<Prefix>> apply) {
    this.apply = apply;
    apply.accept(networks());
    var _ = thread.scheduleWithFixedDelay(this::look, 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Waits for a write that is under way, unless the disk hangs. */
  void close() {
    reception.shutdownNow();
    thread.shutdownNow();
    try {
      var _ = thread.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private CompletableFuture<Boolean> inTurn(Supplier<CompletableFuture<Boolean>> change) {
    return CompletableFuture.completedFuture(change).thenComposeAsync(Supplier::get, reception);
  }

  private synchronized void enqueue(Allowed entry) {
    if (settled.size() + queued.size() >= fixed.size() + 2 * AllowlistFile.MOST_NETWORKS) {
      throw new ConfigException(String.valueOf(saveProblem()));
    }
    queued.add(entry);
    announce();
  }

  private boolean keep(Allowed entry) {
    unsaved.put(entry.network(), entry);
    synchronized (this) {
      queued.remove(entry);
      publish();
    }
    save();
    if (saveProblem != null) {
      LOG.warn("the allowlist is in force, but not saved: {}", saveProblem);
    }
    return saveProblem == null;
  }

  private boolean drop(Prefix network) {
    if (!unsaved.containsKey(network)) {
      mendDeletedFile();
      kept.read();
    }
    boolean listed = kept.lastGood().stream().anyMatch(line -> line.network().equals(network));
    if (listed && kept.file().isReadOnly()) {
      throw new ConfigException(
          "%s is a line of %s, which this node may not write; take it out there"
              .formatted(network, kept.file().path()));
    }
    if (listed) {
      kept.change(List.of(network), List.of());
    }
    if (overflow.stream().anyMatch(line -> line.network().equals(network))) {
      changeOverflow(List.of(network), List.of());
      listed = true;
    }
    if (unsaved.remove(network) == null && !listed) {
      return false;
    }
    publish();
    save();
    LOG.info("{} is off the allowlist", network);
    return true;
  }

  private void save() {
    try {
      if (!unsaved.isEmpty() && kept.file().isReadOnly()) {
        changeOverflow(List.of(), List.copyOf(unsaved.values()));
      } else if (!unsaved.isEmpty()) {
        mendDeletedFile();
        kept.change(List.of(), List.copyOf(unsaved.values()));
      }
      kept.copy();
      unsaved.clear();
      saveProblem = null;
    } catch (ConfigException e) {
      saveProblem = e.getMessage();
    }
    publish();
  }

  private void changeOverflow(List<Prefix> removed, List<Allowed> added) {
    kept.overflow().change(removed, added);
    overflow = kept.overflow().readExisting();
  }

  /** A file that went with its volume may yet come back, and would hide one that is written now. */
  private void mendDeletedFile() {
    if (!kept.lastGood().isEmpty() && kept.file().wasDeletedFrom(readFolder)) {
      TextFile.replace("allowlist", kept.file().path(), AllowlistFile.format(kept.lastGood()));
    }
  }

  /** Waits for two looks to agree, since a file that is being written is empty for a moment. */
  private void look() {
    String version = kept.file().version();
    boolean settled = version.equals(seenVersion);
    seenVersion = version;
    if (!settled && wasBeingWritten && problem == null) {
      readWhatIsAppended();
    }
    wasBeingWritten = !settled;
    if (settled && (!version.equals(readVersion) || problem != null)) {
      readVersion = version;
      read();
      if (problem == null) {
        publish();
        LOG.info("read the allowlist again: it has {} networks", entries.size());
      }
    }
    boolean isDue = saveProblem == null ? !kept.isCopied() : ++looks % LOOKS_PER_SAVE == 0;
    if (isDue && problem == null) {
      save();
    }
  }

  private void readWhatIsAppended() {
    try {
      kept.readIfOnlyGrown();
      publish();
    } catch (ConfigException _) {
      // Half a line is no fault of the file's. The read that follows the last write tells.
    }
  }

  private void read() {
    try {
      kept.read();
      readFolder = kept.file().folderIdentity();
      problem = null;
    } catch (ConfigException e) {
      if (!String.valueOf(e.getMessage()).equals(problem)) {
        LOG.warn("the allowlist stays as it was: {}", e.getMessage());
      }
      problem = e.getMessage();
    }
  }

  private synchronized void publish() {
    settled = all();
    announce();
  }

  private synchronized void announce() {
    List<Prefix> before = networks();
    var newest = new TreeMap<Prefix, Allowed>();
    queued.forEach(entry -> newest.put(entry.network(), entry));
    Stream<Allowed> rest =
        settled.stream().filter(line -> line.fixed() || !newest.containsKey(line.network()));
    entries = Stream.concat(rest, newest.values().stream()).toList();
    if (!networks().equals(before)) {
      apply.accept(networks());
    }
  }

  private List<Allowed> all() {
    Stream<Allowed> saved =
        Stream.concat(kept.lastGood().stream(), overflow.stream())
            .filter(line -> !unsaved.containsKey(line.network()));
    return Stream.concat(Stream.concat(fixed.stream(), saved), unsaved.values().stream()).toList();
  }

  private List<Prefix> networks() {
    return entries.stream().map(Allowed::network).toList();
  }
}

package repmesh.node.enforce;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.node.logbook.Logbook;

/**
 * The networks that this node never blocks: those of the config, and those of a file that the API
 * or anyone else may change at any time. While the file cannot be read, the last good list holds.
 */
public final class LiveAllowlist {
  private static final Logbook LOG = Logbook.of(LiveAllowlist.class);

  /** A user has only 128 inotify instances, too few for a large cluster on one machine. */
  private static final long LOOK_MILLIS = 250;

  private final List<Allowed> fixed;
  private final AllowlistFile file;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("allowlist").factory());
  private Consumer<List<Prefix>> apply = _ -> {};
  private String readVersion;
  private String seenVersion;
  private volatile List<Allowed> entries;
  private volatile @Nullable String problem;

  /** Throws {@link ConfigException} if the file is bad, since there is no last good list yet. */
  LiveAllowlist(List<Prefix> configured, Path path) {
    fixed = configured.stream().map(network -> new Allowed(network, "", true)).toList();
    file = new AllowlistFile(path);
    readVersion = file.version();
    seenVersion = readVersion;
    entries = withFile();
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

  /** Completes once the change is on disk and in the core, or with a {@link ConfigException}. */
  public CompletableFuture<Void> add(Prefix network, String note) {
    return CompletableFuture.runAsync(() -> change(network, note), thread);
  }

  /** Likewise. Completes with false if the file has no line for exactly that network. */
  public CompletableFuture<Boolean> remove(Prefix network) {
    return CompletableFuture.supplyAsync(
        () -> {
          boolean listed = file.read().stream().anyMatch(line -> line.network().equals(network));
          if (listed) {
            change(network, null);
          }
          return listed;
        },
        thread);
  }

  /** Calls {@code apply} now, and on this list's thread whenever the networks change. */
  void follow(Consumer<List<Prefix>> apply) {
    this.apply = apply;
    apply.accept(networks());
    var _ =
        thread.scheduleWithFixedDelay(this::look, LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
  }

  void close() {
    thread.shutdownNow();
  }

  private void change(Prefix network, @Nullable String note) {
    file.replace(network, note);
    reload();
    LOG.info("{} is {} the allowlist", network, note == null ? "off" : "on");
  }

  /** Waits for two looks to agree, since a file that is being written is empty for a moment. */
  private void look() {
    String version = file.version();
    boolean settled = version.equals(seenVersion);
    seenVersion = version;
    if (!settled || (version.equals(readVersion) && problem == null)) {
      return;
    }
    try {
      reload();
      LOG.info("read the allowlist again: it has {} networks", entries.size());
    } catch (ConfigException e) {
      if (!String.valueOf(e.getMessage()).equals(problem)) {
        LOG.warn("the allowlist stays as it was: {}", e.getMessage());
      }
      problem = e.getMessage();
    }
  }

  private void reload() {
    List<Prefix> before = networks();
    readVersion = file.version();
    entries = withFile();
    problem = null;
    if (!networks().equals(before)) {
      apply.accept(networks());
    }
  }

  private List<Allowed> withFile() {
    return Stream.concat(fixed.stream(), file.read().stream()).toList();
  }

  private List<Prefix> networks() {
    return entries.stream().map(Allowed::network).toList();
  }
}

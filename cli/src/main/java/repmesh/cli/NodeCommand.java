package repmesh.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import repmesh.lab.adversary.SelfishRelay;
import repmesh.lab.adversary.Trick;
import repmesh.lab.adversary.process.HostileTap;
import repmesh.node.CompilerPriority;
import repmesh.node.HeapTrim;
import repmesh.node.Node;
import repmesh.node.StartCheck;
import repmesh.node.Tap;
import repmesh.node.config.Config;
import repmesh.node.logbook.Logbook;

/** {@code repmesh node}: one node, in the foreground. */
@Command(name = "node", description = "Run one node, until SIGTERM or Ctrl-C.")
final class NodeCommand implements Callable<Integer> {
  private static final Logbook LOG = Logbook.of(NodeCommand.class);
  private static final Duration LONGEST_STOP = Duration.ofSeconds(15);

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description =
          "The node's settings; deploy/repmesh.toml, or /usr/share/repmesh/repmesh.toml, explains them.")
  private Path config;

  // Finds a bad config with no downtime. Off, since the node then does not run. Use it before a
  // restart. The gain was not measured: journal/bugs-found-from-outside.md.
  @Option(
      names = "--check",
      description =
          "Only say what would stop a start, other than a port or a folder that is in use.")
  private boolean checkOnly;

  // These three make the node a liar, so that tests can attack a real mesh. Off and hidden, since
  // it
  // then harms its mesh. Use them only in a test cluster. The gain was not measured:
  // journal/links.md, journal/bugs-found.md.
  @Option(names = "--hostile", hidden = true, split = ",", paramLabel = "TRICK")
  private List<Trick> tricks = new ArrayList<>();

  @Option(names = "--accomplice", hidden = true, paramLabel = "KEY_FILE")
  private List<Path> accomplices = new ArrayList<>();

  @Option(names = "--hostile-orders", hidden = true)
  private boolean takesOrders;

  @Option(names = "--selfish", hidden = true, paramLabel = "WAY")
  private SelfishRelay.@Nullable Way selfish;

  @Override
  public Integer call() throws IOException {
    if (checkOnly) {
      StopHook.remove();
      StartCheck.run(Config.load(config));
      return 0;
    }
    StopHook.install();
    try {
      run();
    } catch (IOException | RuntimeException | Error failure) {
      StopHook.remove();
      throw failure;
    }
    return 0;
  }

  private void run() throws IOException {
    CompilerPriority.lower();
    long editedMillis = config.toFile().lastModified();
    HangupSignal.handleWith(() -> logHangup(editedMillis));
    Config loaded = Config.load(config);
    Tap tap =
        tricks.isEmpty() && !takesOrders ? Tap.NONE : new HostileTap(loaded, tricks, accomplices);
    Node node = Node.start(loaded, selfish == null ? tap : new SelfishRelay(selfish));
    StopHook.closeWith(() -> closeInTime(node));
    if (takesOrders && tap instanceof HostileTap hostile) {
      hostile.obey(System.in);
    }
    if (Files.getPosixFilePermissions(config).contains(PosixFilePermission.OTHERS_READ)) {
      LOG.warn("every user can read the tokens in the config; run: chmod o-r {}", config);
    } else if (Files.getPosixFilePermissions(config).contains(PosixFilePermission.GROUP_READ)) {
      LOG.warn(
          "a group can read the tokens in {}; give it to the node's user, with mode 600", config);
    }
    HeapTrim.start();
    node.awaitEnd();
  }

  private void logHangup(long editedMillis) {
    if (config.toFile().lastModified() == editedMillis) {
      LOG.info("SIGHUP: the config is unchanged, and allowlist_file is read whenever it changes");
    } else {
      LOG.warn("SIGHUP: {} has changed, but only a restart reads it again", config);
    }
  }

  /** Any thread of the node may be stuck on a disk that hangs. */
  private static void closeInTime(Node node) {
    try {
      if (!Thread.ofPlatform().name("close").start(node::close).join(LONGEST_STOP)) {
        LOG.warn("the stop hangs, and is cut short. That loses nothing that was acknowledged");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}

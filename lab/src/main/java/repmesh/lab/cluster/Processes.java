package repmesh.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import repmesh.node.Jvm;

/**
 * The processes of one cluster's nodes. A pid may have been given to another process, so one counts
 * as a node's only while its command line names that node's config.
 */
final class Processes {
  private static final String MAIN_CLASS = "repmesh.cli.Main";
  private static final Duration CLEAN_STOP = Duration.ofSeconds(10);
  private static final Duration DYING = Duration.ofSeconds(60);
  private static final int QUOTED_LINES = 8;
  private static final int QUOTED_BYTES = 8_192;

  private record Child(Process process, long logOffset) {}

  private final Folder folder;
  private final Map<String, Child> children = new ConcurrentHashMap<>();

  Processes(Folder folder) {
    this.folder = folder;
  }

  /** Starts a node that shares no session and no pipe with its launcher, and so outlives it. */
  Member spawn(Member member, List<String> extraJvmFlags) {
    var flags = new ArrayList<>(Jvm.nodeFlags());
    flags.addAll(extraJvmFlags);
    var arguments =
        new ArrayList<>(List.of("node", "--config", folder.config(member.name()).toString()));
    File log = folder.log(member.name()).toFile();
    long logOffset = log.length();
    try {
      if (Files.exists(folder.tricks(member.name()))) {
        arguments.addAll(Files.readAllLines(folder.tricks(member.name())));
      }
      // A copy of the folder may have lost modes, and a node refuses a key that others can read.
      Files.setPosixFilePermissions(
          folder.key(member.name()), PosixFilePermissions.fromString("rw-------"));
      Process process =
          Tool.inOwnSession(Tool.java(flags, MAIN_CLASS, arguments))
              .redirectInput(new File("/dev/null"))
              .redirectOutput(Redirect.appendTo(log))
              .redirectErrorStream(true)
              .start();
      children.put(member.name(), new Child(process, logOffset));
      return member.withPid(process.pid());
    } catch (IOException e) {
      throw new ClusterException("start " + member.name(), e);
    }
  }

  boolean isRunning(Member member) {
    return new Proc(member.pid())
        .settledArguments()
        .contains(folder.config(member.name()).toString());
  }

  boolean isPaused(Member member) {
    return new Proc(member.pid()).isStopped() && isRunning(member);
  }

  List<Proc> of(Collection<Member> members) {
    return members.stream().filter(this::isRunning).map(member -> new Proc(member.pid())).toList();
  }

  /** Also finds a node whose launcher died before it could write down the pid. */
  List<Proc> all() {
    Stream<Proc> ours =
        children.values().stream()
            .filter(child -> child.process().isAlive())
            .map(child -> new Proc(child.process().pid()));
    return Stream.concat(ours, Proc.all().filter(this::isNode)).distinct().toList();
  }

  /** Throws, in the node's own words, if it was started from here and has ended. */
  void checkAlive(Member member) {
    Child child = children.get(member.name());
    if (child != null && child.process().pid() == member.pid() && !child.process().isAlive()) {
      throw new ClusterException(
          "%s exited with status %d%s"
              .formatted(member.name(), child.process().exitValue(), lastWords(member.name())));
    }
  }

  /** The end of a node's log, to append to a message. */
  String lastWords(String name) {
    Child child = children.get(name);
    try (InputStream log = Files.newInputStream(folder.log(name))) {
      long since = child == null ? 0 : child.logOffset();
      log.skipNBytes(Math.max(since, Files.size(folder.log(name)) - QUOTED_BYTES));
      List<String> lines = new String(log.readNBytes(QUOTED_BYTES), UTF_8).lines().toList();
      return lines.stream()
          .skip(Math.max(0, lines.size() - QUOTED_LINES))
          .map(line -> "\n  " + name + ": " + line)
          .collect(Collectors.joining());
    } catch (IOException _) {
      return "";
    }
  }

  /** Asks for a clean stop, which a paused node can make only once it is resumed. */
  static void stop(List<Proc> processes) {
    Proc.signal("TERM", processes);
    Proc.signal("CONT", processes);
    var left = new ArrayList<>(processes);
    awaitGone(left, CLEAN_STOP);
    kill(left);
  }

  static void kill(List<Proc> processes) {
    Proc.signal("KILL", processes);
    var left = new ArrayList<>(processes);
    if (!awaitGone(left, DYING)) {
      throw new ClusterException(
          "cannot end process %d: is it another user's?".formatted(left.getFirst().pid()));
    }
  }

  /** Drops each from the list as soon as it is gone, before its pid can be given out again. */
  private static boolean awaitGone(List<Proc> left, Duration limit) {
    return Wait.until(
        limit,
        () -> {
          left.removeIf(Proc::isGone);
          return left.isEmpty();
        });
  }

  private boolean isNode(Proc process) {
    List<String> arguments = process.arguments();
    int main = arguments.indexOf(MAIN_CLASS);
    return main >= 0
        && main + 3 < arguments.size()
        && arguments.subList(main + 1, main + 3).equals(List.of("node", "--config"))
        && arguments.get(main + 3).startsWith(folder.nodes() + "/");
  }
}

package repmesh.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** A process as /proc shows it, which unlike the JDK tells a zombie from the living. */
record Proc(long pid) {
  private static final Duration SETTLING = Duration.ofSeconds(30);

  // Fields of /proc/PID/stat, counted from the state.
  private static final int FLAGS = 6;
  private static final int THREADS = 17;
  private static final long KERNEL_THREAD_FLAG = 0x0020_0000;

  static Stream<Proc> all() {
    return ProcessHandle.allProcesses().map(process -> new Proc(process.pid()));
  }

  /** One that has ended meanwhile is passed over. The JDK cannot send STOP or CONT. */
  static void signal(String signal, Collection<Proc> processes) {
    if (!processes.isEmpty()) {
      var command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
      processes.forEach(process -> command.add(Long.toString(process.pid)));
      Tool.run(command, "");
    }
  }

  /** Empty for the dead, and also for a moment while a process starts a program or exits. */
  List<String> arguments() {
    String line = read(dir().resolve("cmdline"));
    return line.isEmpty() ? List.of() : List.of(line.split("\0", -1));
  }

  /** As {@link #arguments}, but empty only once the process has let go of its ports and files. */
  List<String> settledArguments() {
    var settled = new ArrayList<String>();
    Wait.until(SETTLING, () -> settled.addAll(arguments()) || isGone());
    return settled;
  }

  /** A process's first thread turns zombie while the others still hold its files open. */
  boolean isGone() {
    List<String> stat = stat(dir());
    return stat.isEmpty()
        || (Long.parseLong(stat.get(FLAGS)) & KERNEL_THREAD_FLAG) != 0
        || (isDead(stat) && Long.parseLong(stat.get(THREADS)) <= 1);
  }

  /** Whether none of its threads can run. */
  boolean isStopped() {
    try (Stream<Path> threads = Files.list(dir().resolve("task"))) {
      return threads
          .map(Proc::stat)
          .allMatch(stat -> stat.isEmpty() || isDead(stat) || stat.getFirst().equals("T"));
    } catch (IOException | UncheckedIOException _) {
      return true;
    }
  }

  private Path dir() {
    return Path.of("/proc", Long.toString(pid));
  }

  private static boolean isDead(List<String> stat) {
    return stat.getFirst().equals("Z") || stat.getFirst().equals("X");
  }

  private static List<String> stat(Path dir) {
    String line = read(dir.resolve("stat"));
    return line.isEmpty()
        ? List.of()
        : List.of(line.substring(line.lastIndexOf(')') + 2).split(" ", -1));
  }

  private static String read(Path file) {
    try {
      return new String(Files.readAllBytes(file), UTF_8);
    } catch (IOException _) {
      return "";
    }
  }
}

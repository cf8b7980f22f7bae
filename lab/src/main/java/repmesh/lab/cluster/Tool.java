package repmesh.lab.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs other programs. */
final class Tool {
  record Result(boolean succeeded, String output) {}

  private Tool() {}

  /** Runs a short command to its end, out of the reach of Ctrl-C. */
  static Result run(List<String> command, String input) {
    try {
      Process process = inOwnSession(command).redirectErrorStream(true).start();
      try (OutputStream stdin = process.getOutputStream()) {
        stdin.write(input.getBytes(UTF_8));
      } catch (IOException _) {
        // It ended without reading, and its output says why.
      }
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      return new Result(process.onExit().join().exitValue() == 0, output);
    } catch (IOException e) {
      throw new ClusterException("run " + command.getFirst(), e);
    }
  }

  /** A child never leads a process group, so setsid does not fork, and the pid is the command's. */
  static ProcessBuilder inOwnSession(List<String> command) {
    var all = new ArrayList<>(List.of("setsid"));
    all.addAll(command);
    return new ProcessBuilder(all);
  }

  /** The command that runs a main class with this JVM and this class path. */
  static List<String> java(List<String> flags, String mainClass, List<String> arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags);
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    command.addAll(arguments);
    return command;
  }
}

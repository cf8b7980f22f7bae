package repmesh.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** One run of the command. */
record Run(int status, String out, String err) {
  /** A short-lived JVM never earns back the cost of optimising. */
  static final String QUICK_START = "-XX:TieredStopAtLevel=1";

  /** Reads both pipes to their end, so it hangs if a node has inherited one. */
  static Run repmesh(Object... arguments) {
    return finish(start(List.of(), arguments));
  }

  /** Spares a JVM's start. Only for commands that end by themselves and start no process. */
  static Run inThisProcess(Object... arguments) {
    String[] words = Stream.of(arguments).map(Object::toString).toArray(String[]::new);
    var out = new StringWriter();
    var err = new StringWriter();
    int status =
        Main.commandLine(words)
            .setOut(new PrintWriter(out, true))
            .setErr(new PrintWriter(err, true))
            .execute(words);
    return new Run(status, out.toString(), err.toString());
  }

  static Process start(List<String> jvmFlags, Object... arguments) {
    return start(Map.of(), jvmFlags, arguments);
  }

  static Process start(
      Map<String, String> environment, List<String> jvmFlags, Object... arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(QUICK_START);
    command.addAll(jvmFlags);
    command.addAll(List.of("--enable-native-access=ALL-UNNAMED", "-cp"));
    command.addAll(List.of(System.getProperty("java.class.path"), Main.class.getName()));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    var builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Run finish(Process process) {
    return finish(process, 4);
  }

  static Run finish(Process process, int minutes) {
    CompletableFuture<String> out = read(process.getInputStream());
    CompletableFuture<String> err = read(process.getErrorStream());
    try {
      CompletableFuture.allOf(out, err, process.onExit())
          .orTimeout(minutes, TimeUnit.MINUTES)
          .join();
      return new Run(process.exitValue(), out.join(), err.join());
    } finally {
      process.destroy();
    }
  }

  Run succeeds() {
    assertThat(status).as("%s", this).isZero();
    return this;
  }

  void failsWith(int expected, String... words) {
    assertThat(status).as("%s", this).isEqualTo(expected);
    assertThat(err).contains(words).doesNotContain("\tat ", "Exception");
  }

  private static CompletableFuture<String> read(InputStream pipe) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return new String(pipe.readAllBytes(), UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread::startVirtualThread);
  }
}

package repmesh.lab.central;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/** A temporary folder and the processes that run in it. Closing it, or Ctrl-C, removes both. */
final class Sandbox implements AutoCloseable {
  static final String HOST = "127.0.0.1";

  private static final Duration STARTING = Duration.ofSeconds(60);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final int QUOTED_LINES = 5;

  /** Fails until a service is up. */
  interface Attempt<T> {
    T make() throws IOException, InterruptedException;
  }

  private final Path folder;
  private final Path log;
  private final List<Process> services = new CopyOnWriteArrayList<>();

  Sandbox() throws IOException {
    folder = Files.createTempDirectory("repmesh-central");
    log = Files.createFile(folder.resolve("output.log"));
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeOnExit));
  }

  static int freePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      return socket.getLocalPort();
    }
  }

  void write(String name, String text) throws IOException {
    Files.writeString(folder.resolve(name), text);
  }

  /** Runs a command to its end. */
  void run(String... command) throws IOException, InterruptedException {
    if (builder(command).start().waitFor() != 0) {
      throw new IOException(command[0] + " failed" + lastWords());
    }
  }

  /** Starts a service, which runs until this closes. */
  void start(Map<String, String> environment, String... command) throws IOException {
    ProcessBuilder builder = builder(command);
    builder.environment().putAll(environment);
    services.add(builder.start());
  }

  /** Tries again until the services have started. */
  <T> T await(Attempt<T> attempt) throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(STARTING);
    while (true) {
      try {
        return attempt.make();
      } catch (IOException e) {
        if (Instant.now().isAfter(limit) || !services.stream().allMatch(Process::isAlive)) {
          throw new IOException("the server did not start: " + e + lastWords(), e);
        }
        Thread.sleep(RETRY);
      }
    }
  }

  List<Long> pids() {
    return services.stream().map(Process::pid).toList();
  }

  @Override
  public synchronized void close() throws IOException {
    services.forEach(service -> service.destroyForcibly().onExit().join());
    if (Files.exists(folder)) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    }
  }

  private void closeOnExit() {
    try {
      close();
    } catch (IOException e) {
      System.err.println("repmesh: cannot remove " + folder + ": " + e.getMessage());
    }
  }

  private ProcessBuilder builder(String... command) {
    return new ProcessBuilder(command)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(log.toFile()));
  }

  private String lastWords() throws IOException {
    List<String> lines = Files.readAllLines(log);
    return "\n  "
        + String.join(
            "\n  ", lines.subList(Math.max(0, lines.size() - QUOTED_LINES), lines.size()));
  }
}

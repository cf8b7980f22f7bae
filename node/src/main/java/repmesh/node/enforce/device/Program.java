package repmesh.node.enforce.device;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs another program to its end, but not for ever. */
final class Program {
  private static final int PATIENCE_SECONDS = 30;
  private static final int MOST_OUTPUT_BYTES = 1 << 20;

  private Program() {}

  /** Returns what it printed. If it fails, the message quotes its first line. */
  static String run(List<String> command) throws IOException {
    return run(command, "");
  }

  /** The program must read all the input before it prints much. */
  static String run(List<String> command, String input) throws IOException {
    String name = command.getFirst();
    Process process;
    try {
      process = new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new IOException("cannot run %s; is it installed, and on the PATH?".formatted(name), e);
    }
    var output = new FutureTask<>(() -> readToEnd(process, input));
    Thread.ofPlatform().daemon().start(output);
    try {
      String printed = output.get(PATIENCE_SECONDS, TimeUnit.SECONDS);
      if (process.exitValue() != 0) {
        throw new IOException(
            "%s ended with status %d: %s"
                .formatted(name, process.exitValue(), printed.lines().findFirst().orElse("")));
      }
      return printed;
    } catch (TimeoutException | ExecutionException e) {
      throw new IOException("%s did not finish in %d s".formatted(name, PATIENCE_SECONDS), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the node is stopping");
    } finally {
      process.destroyForcibly();
    }
  }

  private static String readToEnd(Process process, String input)
      throws IOException, InterruptedException {
    try (OutputStream out = process.getOutputStream()) {
      out.write(input.getBytes(UTF_8));
    } catch (IOException _) {
      // It has ended without reading all, and its status and output say why.
    }
    try (InputStream in = process.getInputStream()) {
      String printed = new String(in.readNBytes(MOST_OUTPUT_BYTES), UTF_8).strip();
      in.transferTo(OutputStream.nullOutputStream());
      process.waitFor();
      return printed;
    }
  }
}

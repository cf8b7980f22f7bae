package repmesh.node.api;

import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.node.http.Answer;
import repmesh.node.http.Fields;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.store.Archive;

/** Moves old pages off the node's disk. That can take hours, so it gets a thread of its own. */
final class ArchiveRoute {
  private static final String AGE = "older_than_seconds";
  private static final double MAX_AGE_SECONDS = 1e10;

  /** By the files' times. Whatever those say, the store keeps the last hour that a log wrote. */
  private static final long LEAST_AGE_SECONDS = 3_600;

  private final HttpApi.Archiver archiver;
  private final Executor apiThread;
  private boolean running;

  ArchiveRoute(HttpApi.Archiver archiver, Executor apiThread) {
    this.archiver = archiver;
    this.apiThread = apiThread;
  }

  Route route() {
    return new Route("POST", "/v1/archive", this::start, /* lengthy= */ true, /* open= */ false);
  }

  private CompletableFuture<Answer> start(Request request) {
    Fields fields = Fields.of(request.body(), List.of("folder", AGE));
    Path folder = fields.parsed("folder", ArchiveRoute::absolutePath);
    double seconds = fields.number(AGE);
    if (seconds < 0 || seconds > MAX_AGE_SECONDS || seconds != Math.rint(seconds)) {
      throw Problem.badField(AGE, "must be a whole number from 0 up, of at most 10 digits");
    }
    if (running) {
      throw new Problem(409, "The node is already archiving. Wait for that to end.");
    }
    running = true;
    return CompletableFuture.supplyAsync(
            () -> archive(folder, Duration.ofSeconds(Math.max(LEAST_AGE_SECONDS, (long) seconds))),
            Thread.ofPlatform().name("archive").daemon()::start)
        .whenCompleteAsync((_, _) -> running = false, apiThread);
  }

  private Answer archive(Path folder, Duration age) {
    try {
      Archive.Moved moved = archiver.archive(folder, age);
      return Answer.object(out -> {
        out.writeNumberProperty("pages", moved.pages());
        out.writeNumberProperty("bytes", moved.bytes());
      });
    } catch (IOException e) {
      throw new Problem(409, "Could not archive: " + e.getMessage() + ".");
    }
  }

  private static Path absolutePath(String text) {
    ByteReader.require(text.startsWith("/"), "give an absolute path on the node's machine");
    try {
      return Path.of(text);
    } catch (InvalidPathException _) {
      throw new MalformedException("the node's machine cannot name it; keep to printable ASCII");
    }
  }
}

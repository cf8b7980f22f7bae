package repmesh.node.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import repmesh.node.http.Answer;
import repmesh.node.http.Problem;
import repmesh.node.http.Route;

/**
 * The files that are the same on every node, and so need no token: the console, and the description
 * of the API. None is read before it is asked for. For the API's thread only.
 */
final class StaticRoutes {
  private static final String CONSOLE = "/repmesh/node/console/";
  private static final String CHARTS = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "json", Answer.JSON);

  /** The page holds a token and shows names that others chose, so it may run only its own files. */
  private static final Map<String, String> HEADERS =
      Map.of(
          "Content-Security-Policy",
              "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
          "X-Content-Type-Options", "nosniff",
          "Referrer-Policy", "no-referrer",
          "Cache-Control", "no-cache");

  private final Map<String, Answer> read = new HashMap<>();

  List<Route> routes() {
    return List.of(
        Route.open("/", _ -> serve(CONSOLE + "index.html")),
        Route.open("/console/{file}", request -> consoleFile(request.subject())),
        Route.open("/openapi.json", _ -> serve("/repmesh/node/api/openapi.json")));
  }

  private CompletableFuture<Answer> consoleFile(String name) {
    if (!name.matches("[A-Za-z]+(\\.[a-z]+){0,3}\\.(css|js|svg)")) {
      throw missing();
    }
    return serve((name.startsWith("uPlot.") ? CHARTS : CONSOLE) + name);
  }

  private CompletableFuture<Answer> serve(String resource) {
    return CompletableFuture.completedFuture(read.computeIfAbsent(resource, StaticRoutes::load));
  }

  private static Answer load(String resource) {
    try (InputStream in = StaticRoutes.class.getResourceAsStream(resource)) {
      String type = TYPES.get(resource.substring(resource.lastIndexOf('.') + 1));
      if (in == null || type == null) {
        throw missing();
      }
      return new Answer.Whole(200, type, HEADERS, in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Problem missing() {
    return new Problem(404, "The console has no such file. Its page is at /.");
  }
}

package repmesh.node.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path as OpenAPI writes it. A parameter in braces comes last and takes the rest.
 * @param lengthy whether it may take any time to answer
 * @param open whether it needs no token
 * @param knowsKey whether a request has a key of the route's own, and so may keep its connection
 */
public record Route(
    String method,
    String path,
    Handler handler,
    boolean lengthy,
    boolean open,
    Predicate<HttpHeaders> knowsKey) {
  public Route(String method, String path, Handler handler, boolean lengthy, boolean open) {
    this(method, path, handler, lengthy, open, _ -> false);
  }

  /** Runs on the API's thread and completes there. It refuses by throwing a {@link Problem}. */
  public interface Handler {
    CompletableFuture<Answer> handle(Request request);
  }

  public static Route get(String path, Handler handler) {
    return new Route("GET", path, handler, false, false);
  }

  /** A GET for anyone who can connect. */
  public static Route open(String path, Handler handler) {
    return open("GET", path, handler);
  }

  /** For anyone who can connect, so its body is dropped unread. */
  public static Route open(String method, String path, Handler handler) {
    return new Route(method, path, handler, false, true);
  }

  public static Route post(String path, Handler handler) {
    return new Route("POST", path, handler, false, false);
  }

  public static Route delete(String path, Handler handler) {
    return new Route("DELETE", path, handler, false, false);
  }

  public Route withKeys(Predicate<HttpHeaders> isKnown) {
    return new Route(method, path, handler, lengthy, open, isKnown);
  }

  public Route handledBy(Handler other) {
    return new Route(method, path, other, lengthy, open, knowsKey);
  }

  /** What stands for the parameter in a path of this route, or null if the path is another's. */
  @Nullable String subjectOf(String requested) {
    int brace = path.indexOf('{');
    if (brace < 0) {
      return path.equals(requested) ? "" : null;
    }
    return requested.regionMatches(0, path, 0, brace) ? requested.substring(brace) : null;
  }
}

package repmesh.node.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** A refusal, told to the client as an RFC 9457 problem document. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int QUOTED_CHARS = 80;

  private final int status;
  private final transient Map<String, String> headers = new LinkedHashMap<>();
  private @Nullable Integer entry;
  private @Nullable String field;

  public Problem(int status, String detail) {
    super(detail, null, false, false);
    this.status = status;
  }

  public static Problem badRequest(String detail) {
    return new Problem(400, detail);
  }

  /** A field of the body, a query parameter or a header is at fault. */
  public static Problem badField(String name, String fault) {
    var problem = badRequest(quote(name) + " " + fault + ".");
    problem.field = shorten(name);
    return problem;
  }

  public static Problem unavailable(String detail) {
    return new Problem(503, detail).retryAfter(1_000);
  }

  /** Repeats a client's text, but never much of it. */
  public static String quote(String text) {
    return "'" + shorten(text) + "'";
  }

  /** The same fault, placed in the entry with this index. */
  public Problem inEntry(int index) {
    var placed = new Problem(status, "Entry " + index + ": " + getMessage());
    placed.entry = index;
    placed.field = field;
    return placed;
  }

  public Problem retryAfter(long millis) {
    return withHeader("Retry-After", Long.toString(Math.max(1, Math.ceilDiv(millis, 1_000))));
  }

  Problem withHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  public Answer toAnswer() {
    return toAnswer(_ -> {});
  }

  /** With further members, as RFC 9457 allows. */
  public Answer toAnswer(Consumer<JsonGenerator> members) {
    byte[] body =
        Json.object(out -> {
          out.writeStringProperty("type", "about:blank");
          out.writeStringProperty("title", HttpResponseStatus.valueOf(status).reasonPhrase());
          out.writeNumberProperty("status", status);
          out.writeStringProperty("detail", getMessage());
          if (entry != null) {
            out.writeNumberProperty("entry", entry);
          }
          if (field != null) {
            out.writeStringProperty("field", field);
          }
          members.accept(out);
        });
    return new Answer.Whole(status, "application/problem+json", headers, body);
  }

  private static String shorten(String text) {
    return text.codePointCount(0, text.length()) <= QUOTED_CHARS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, QUOTED_CHARS)) + "...";
  }
}

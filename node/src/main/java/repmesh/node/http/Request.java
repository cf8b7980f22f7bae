package repmesh.node.http;

import io.netty.handler.codec.http.HttpHeaders;
import java.net.InetAddress;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A request that was read in full.
 *
 * @param subject the rest of the path after its route's, decoded: a prefix or a reporter's id
 * @param mayReport whether its token is a sensor's or a full one
 * @param presence for the API's thread only
 */
public record Request(
    String subject,
    Map<String, List<String>> query,
    HttpHeaders headers,
    byte[] body,
    boolean mayReport,
    Client client,
    Supplier<Presence> presence) {
  /** No two connections have the same number. */
  public record Client(InetAddress address, long connection) {}

  public @Nullable String header(String name) {
    return atMostOne(name, headers.getAll(name));
  }

  public @Nullable String parameter(String name) {
    return atMostOne(name, query.getOrDefault(name, List.of()));
  }

  public long positiveNumber(String name, long fallback) {
    String text = parameter(name);
    if (text == null) {
      return fallback;
    }
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) == 0) {
      throw Problem.badField(name, "must be a whole number from 1 up, not " + Problem.quote(text));
    }
    return Long.parseLong(text);
  }

  /** A time as in RFC 3339. A plus sign that was not escaped arrives as a space. */
  public @Nullable Instant time(String name) {
    String text = parameter(name);
    return text == null ? null : parseTime(name, text);
  }

  /** For one of several times in the parameter of that name. */
  public static Instant parseTime(String name, String text) {
    try {
      OffsetDateTime time = OffsetDateTime.parse(text.replace(' ', '+'));
      if (time.getYear() >= 0 && time.getYear() <= 9_999) {
        return time.toInstant();
      }
    } catch (DateTimeException _) {
      // Told below.
    }
    throw Problem.badField(
        name, "must be a time such as 2027-01-05T14:30:00Z, not " + Problem.quote(text));
  }

  public long timeMillis(String name, long fallback) {
    Instant time = time(name);
    return time == null ? fallback : Math.max(0, time.toEpochMilli());
  }

  public boolean flag(String name) {
    String text = parameter(name);
    if (text != null && !text.equals("true") && !text.equals("false")) {
      throw Problem.badField(name, "must be true or false, not " + Problem.quote(text));
    }
    return "true".equals(text);
  }

  private static @Nullable String atMostOne(String name, List<String> values) {
    if (values.size() > 1) {
      throw Problem.badField(name, "is given more than once");
    }
    return values.isEmpty() ? null : values.getFirst();
  }
}

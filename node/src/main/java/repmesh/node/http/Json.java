package repmesh.node.http;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import repmesh.node.config.SyntaxProblem;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.json.JsonFactory;

/** Streaming JSON: no tree is built, so a big body costs no more than its entries. */
public final class Json {
  private static final JsonFactory FACTORY = new JsonFactory();

  /** Always with milliseconds, so that times sort as text. */
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Json() {}

  /** Reads a body that holds exactly one value, or refuses it with a 400. */
  public static <T> T read(byte[] body, Function<JsonParser, T> reader) {
    try (JsonParser in = FACTORY.createParser(ObjectReadContext.empty(), body)) {
      T value = reader.apply(in);
      if (in.nextToken() != null) {
        throw Problem.badRequest("The body goes on after its first JSON value. Send only one.");
      }
      return value;
    } catch (JacksonException e) {
      throw malformed(e);
    }
  }

  public static Problem malformed(JacksonException e) {
    TokenStreamLocation at = e.getLocation();
    String where =
        at == null ? "" : " at line %d, column %d".formatted(at.getLineNr(), at.getColumnNr());
    String what = SyntaxProblem.of(e);
    return Problem.badRequest("The body is not valid JSON%s: %s.".formatted(where, what));
  }

  public static byte[] object(Consumer<JsonGenerator> fields) {
    return value(out -> {
      out.writeStartObject();
      fields.accept(out);
      out.writeEndObject();
    });
  }

  public static byte[] value(Consumer<JsonGenerator> value) {
    var bytes = new ByteArrayOutputStream(128);
    try (JsonGenerator out = generator(bytes)) {
      value.accept(out);
    }
    return bytes.toByteArray();
  }

  static JsonGenerator generator(OutputStream bytes) {
    return FACTORY.createGenerator(ObjectWriteContext.empty(), bytes);
  }

  /** RFC 3339, in UTC. */
  public static String time(long millis) {
    return TIME.format(Instant.ofEpochMilli(millis));
  }

  /** How the API spells a constant. */
  public static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  public static <E extends Enum<E>> Map<String, E> words(E[] constants) {
    return Arrays.stream(constants).collect(Collectors.toUnmodifiableMap(Json::word, e -> e));
  }
}

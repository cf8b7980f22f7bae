package repmesh.node.config;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.roster.Signer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Takes the fields of one object strictly. Each error names the field by its whole path. */
final class ConfigFields {
  static final JsonMapper JSON =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private final JsonNode object;
  private final String path;
  private final Set<String> taken = new HashSet<>();

  private ConfigFields(JsonNode object, String path) {
    this.object = object;
    this.path = path;
  }

  static <T> T readJson(String json, Function<ConfigFields, T> read) {
    try {
      return read(JSON.readTree(json), read);
    } catch (JacksonException e) {
      throw syntaxError("JSON", e);
    }
  }

  /** Refuses an object that has a field which {@code read} did not take. */
  static <T> T read(JsonNode object, Function<ConfigFields, T> read) {
    return read(object, "", read);
  }

  static ConfigException syntaxError(String format, JacksonException cause) {
    String where = cause.getLocation() == null ? "" : " at line " + cause.getLocation().getLineNr();
    return new ConfigException("bad %s%s: %s".formatted(format, where, SyntaxProblem.of(cause)));
  }

  boolean has(String name) {
    return object.has(name);
  }

  /** Parses a string. {@code parse} refuses one by throwing {@link MalformedException}. */
  <T> T text(String name, Function<String, T> parse) {
    return parseText(path + name, take(name), parse);
  }

  String text(String name) {
    return text(name, text -> text);
  }

  byte[] signature(String name) {
    return text(
        name,
        hex -> {
          ByteReader.require(
              hex.length() == 2 * Signer.SIGNATURE_BYTES
                  && hex.chars().allMatch(HexFormat::isHexDigit),
              "a signature is 128 hexadecimal digits");
          return HexFormat.of().parseHex(hex);
        });
  }

  long whole(String name, long min, long max) {
    JsonNode value = take(name);
    require(
        value.isIntegralNumber()
            && value.canConvertToLong()
            && value.longValue() >= min
            && value.longValue() <= max,
        name,
        () -> "must be a whole number from %d to %d".formatted(min, max));
    return value.longValue();
  }

  double number(String name) {
    JsonNode value = take(name);
    require(value.isNumber(), name, () -> "must be a number");
    return value.numberValue().doubleValue();
  }

  boolean flag(String name) {
    JsonNode value = take(name);
    require(value.isBoolean(), name, () -> "must be true or false");
    return value.booleanValue();
  }

  /** A lone string counts as a list of one. */
  <T> List<T> texts(String name, Function<String, T> parse) {
    if (take(name).isString()) {
      return List.of(text(name, parse));
    }
    var items = new ArrayList<T>();
    for (JsonNode item : list(name)) {
      items.add(parseText(path + name + "[" + items.size() + "]", item, parse));
    }
    return List.copyOf(items);
  }

  <T> List<T> objects(String name, Function<ConfigFields, T> read) {
    var items = new ArrayList<T>();
    for (JsonNode item : list(name)) {
      require(item.isObject(), name, () -> "must be a list of objects");
      items.add(read(item, path + name + "[" + items.size() + "].", read));
    }
    return items;
  }

  void require(boolean condition, String name, Supplier<String> problem) {
    if (!condition) {
      throw new ConfigException(path + name + " " + problem.get());
    }
  }

  private JsonNode list(String name) {
    JsonNode value = take(name);
    require(value.isArray(), name, () -> "must be a list");
    return value;
  }

  private JsonNode take(String name) {
    require(has(name), name, () -> "is missing");
    taken.add(name);
    return object.get(name);
  }

  private static <T> T read(JsonNode object, String path, Function<ConfigFields, T> read) {
    if (!object.isObject()) {
      throw new ConfigException("expected a JSON object");
    }
    var fields = new ConfigFields(object, path);
    T value = read.apply(fields);
    for (String name : object.propertyNames()) {
      fields.require(fields.taken.contains(name), name, () -> "is an unknown field");
    }
    return value;
  }

  private static <T> T parseText(String where, JsonNode value, Function<String, T> parse) {
    if (!value.isString()) {
      throw new ConfigException(where + " must be a string, in quotes");
    }
    try {
      return parse.apply(value.stringValue());
    } catch (MalformedException e) {
      throw new ConfigException(where + ": " + e.getMessage());
    }
  }
}

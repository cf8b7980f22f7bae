package repmesh.sensor.read;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/**
 * Picks some plain values out of a JSON object, and passes over the rest without decoding them. A
 * name with dots, such as {@code flow.age}, is found as it stands, nested, and with underscores. A
 * list stands for its first text, and its name with a {@code #} after it for its length. An object
 * that is named beside its fields shows only that it is there.
 */
final class JsonFields {
  private static final JsonMapper JSON = JsonMapper.shared();

  /** What is wanted of one object: the place in the row of each value, and the objects within. */
  private record Wanted(Map<String, Integer> places, Map<String, Wanted> objects) {
    Wanted() {
      this(new HashMap<>(), new HashMap<>());
    }

    void add(String name, int place) {
      places.put(name, place);
      int dot = name.indexOf('.');
      if (dot > 0) {
        objects
            .computeIfAbsent(name.substring(0, dot), _ -> new Wanted())
            .add(name.substring(dot + 1), place);
      }
    }
  }

  private final Wanted root = new Wanted();
  private final int count;

  /** {@code names} are parted by white space. A row can be asked for no others. */
  JsonFields(String names) {
    names
        .strip()
        .lines()
        .flatMap(Pattern.compile(" ")::splitAsStream)
        .forEach(name -> root.add(name, root.places().size()));
    count = root.places().size();
    Map.copyOf(root.places())
        .forEach((name, place) -> root.places().putIfAbsent(name.replace('.', '_'), place));
  }

  Row row(String line) {
    @Nullable String[] values = new String[count];
    try (JsonParser in = JSON.createParser(line)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw new BadLine("it is no JSON object");
      }
      read(in, root, values);
      if (in.nextToken() != null) {
        throw new BadLine("more follows its JSON object");
      }
    } catch (JacksonException _) {
      throw new BadLine("it is not valid JSON");
    }
    return name -> values[requireNonNull(root.places().get(name), name)];
  }

  private static void read(JsonParser in, Wanted wanted, @Nullable String[] values) {
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      JsonToken token = in.nextToken();
      if (token == JsonToken.START_ARRAY && wanted.places().containsKey(name)) {
        values[wanted.places().get(name)] = firstText(in);
      } else if (token == JsonToken.START_ARRAY && wanted.places().containsKey(name + "#")) {
        values[requireNonNull(wanted.places().get(name + "#"))] = Integer.toString(length(in));
      } else if (token.isStructStart()) {
        if (token == JsonToken.START_OBJECT
            && wanted.objects().containsKey(name)
            && wanted.places().containsKey(name)) {
          values[wanted.places().get(name)] = "{}";
        }
        Wanted within = token == JsonToken.START_OBJECT ? wanted.objects().get(name) : null;
        if (within == null) {
          in.skipChildren();
        } else {
          read(in, within, values);
        }
      } else {
        Integer place = wanted.places().get(name);
        if (place != null && token != JsonToken.VALUE_NULL) {
          values[place] = in.getString();
        }
      }
    }
  }

  private static int length(JsonParser in) {
    int length = 0;
    for (; in.nextToken() != JsonToken.END_ARRAY; length++) {
      in.skipChildren();
    }
    return length;
  }

  private static @Nullable String firstText(JsonParser in) {
    String first = null;
    for (JsonToken token = in.nextToken(); token != JsonToken.END_ARRAY; token = in.nextToken()) {
      if (first == null && token == JsonToken.VALUE_STRING) {
        first = in.getString();
      }
      in.skipChildren();
    }
    return first;
  }
}

package repmesh.sensor.read;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** The plain values of a JSON object. A nested one is named with dots, as in {@code flow.age}. */
final class JsonRow implements Row {
  private static final JsonMapper JSON = JsonMapper.shared();

  private final Map<String, String> values = HashMap.newHashMap(40);

  private JsonRow() {}

  /** Looks into the objects named in {@code nested}, and passes over all others. */
  static Row parse(String line, Set<String> nested) {
    var row = new JsonRow();
    try (JsonParser in = JSON.createParser(line)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw new BadLine("it is no JSON object");
      }
      row.read(in, null, nested);
      if (in.nextToken() != null) {
        throw new BadLine("more follows its JSON object");
      }
    } catch (JacksonException _) {
      throw new BadLine("it is not valid JSON");
    }
    return row;
  }

  @Override
  public @Nullable String find(String name) {
    return values.get(name);
  }

  private void read(JsonParser in, @Nullable String parent, Set<String> nested) {
    for (String key = in.nextName(); key != null; key = in.nextName()) {
      String name = parent == null ? key : parent + "." + key;
      JsonToken token = in.nextToken();
      if (token == JsonToken.START_OBJECT && nested.contains(name)) {
        read(in, name, nested);
      } else if (token.isStructStart()) {
        in.skipChildren();
      } else if (token != JsonToken.VALUE_NULL) {
        values.put(name, in.getString());
      }
    }
  }
}

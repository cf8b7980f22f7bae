package repmesh.node.http;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A flat JSON object from a client, whose every field is known and given once. */
public final class Fields {
  private static final Object NEITHER_TEXT_NOR_NUMBER = new Object();

  private final List<String> names;
  private final @Nullable Object[] values;

  private Fields(List<String> names) {
    this.names = names;
    this.values = new Object[names.size()];
  }

  /** Reads a body that is one object. */
  public static Fields of(byte[] body, List<String> names) {
    return Json.read(
        body,
        in -> {
          in.nextToken();
          return read(in, names);
        });
  }

  /** Reads the object that starts at the parser's current token. */
  public static Fields read(JsonParser in, List<String> names) {
    if (in.currentToken() != JsonToken.START_OBJECT) {
      throw Problem.badRequest("Expected an object of " + String.join(", ", names) + ".");
    }
    var fields = new Fields(names);
    for (String name = in.nextName(); name != null; name = in.nextName()) {
      int index = names.indexOf(name);
      if (index < 0) {
        throw Problem.badField(name, "is unknown: the fields are " + String.join(", ", names));
      }
      if (fields.values[index] != null) {
        throw Problem.badField(name, "is given more than once");
      }
      fields.values[index] =
          switch (in.nextToken()) {
            case VALUE_STRING -> in.getString();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> in.getDoubleValue();
            default -> NEITHER_TEXT_NOR_NUMBER;
          };
      in.skipChildren();
    }
    return fields;
  }

  /** Applies a parser that throws {@link MalformedException}, and blames the named field. */
  public static <T> T parse(String name, String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (MalformedException e) {
      throw Problem.badField(name, "cannot be " + Problem.quote(text) + ": " + e.getMessage());
    }
  }

  public static <T> T oneOf(String name, String word, Map<String, T> choices) {
    T choice = choices.get(word);
    if (choice == null) {
      String words = String.join(", ", choices.keySet().stream().sorted().toList());
      throw Problem.badField(name, "must be one of " + words + ", not " + Problem.quote(word));
    }
    return choice;
  }

  public boolean has(String name) {
    return values[names.indexOf(name)] != null;
  }

  public String text(String name) {
    if (value(name) instanceof String text) {
      return text;
    }
    throw Problem.badField(name, "must be a string");
  }

  public double number(String name) {
    if (value(name) instanceof Double number) {
      return number;
    }
    throw Problem.badField(name, "must be a number");
  }

  public <T> T parsed(String name, Function<String, T> parser) {
    return parse(name, text(name), parser);
  }

  public <T> T choice(String name, Map<String, T> choices) {
    return oneOf(name, text(name), choices);
  }

  private Object value(String name) {
    Object value = values[names.indexOf(name)];
    if (value == null) {
      throw Problem.badField(name, "is missing");
    }
    return value;
  }
}

package repmesh.node.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;
import repmesh.core.roster.Rules;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * The content of a config file, by dotted key. Keys are checked at once, values by {@link #check}.
 */
public final class Settings {
  private static final TomlMapper TOML = new TomlMapper();

  private final ObjectNode values = TOML.createObjectNode();

  /** Throws {@link ConfigException}, and nothing else, for bad TOML or an unknown key. */
  public static Settings parse(String toml) {
    var settings = new Settings();
    try {
      settings.putAll("", TOML.readTree(toml));
    } catch (JacksonException e) {
      throw ConfigFields.syntaxError("TOML", e);
    }
    return settings;
  }

  public Settings set(String key, String value) {
    return put(key, values.stringNode(value));
  }

  public Settings set(String key, List<String> items) {
    var list = values.arrayNode();
    items.forEach(list::add);
    return put(key, list);
  }

  /** Applies each {@code KEY=VALUE}. A value is read as TOML, or failing that as a bare string. */
  public Settings override(List<String> assignments) {
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length < 2) {
        throw new ConfigException("a setting is written KEY=VALUE, not " + assignment);
      }
      put(parts[0].strip(), value(parts[1].strip()));
    }
    return this;
  }

  /** The config that these settings make in a file in {@code folder}. Opens none of its files. */
  public Config check(Path folder) {
    return ConfigFields.read(values, fields -> Config.read(fields, folder));
  }

  /** For settings that hold nothing else. */
  Rules rules() {
    return ConfigFields.read(values, Config::rules);
  }

  /** Checks the settings, then writes them for the owner's eyes only, since they hold tokens. */
  public void write(Path file) {
    check(file.toAbsolutePath().resolveSibling(".").normalize());
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      throw TextFile.failure("replace the config", file, e);
    }
    // JSON's strings, numbers and lists are valid TOML.
    String toml =
        values.properties().stream()
            .map(setting -> setting.getKey() + " = " + setting.getValue() + "\n")
            .collect(Collectors.joining());
    TextFile.createSecret("config", file, toml);
  }

  private static JsonNode value(String text) {
    try {
      return TOML.readTree("value = " + text).path("value");
    } catch (JacksonException _) {
      return TOML.getNodeFactory().stringNode(text);
    }
  }

  private void putAll(String prefix, JsonNode table) {
    for (Map.Entry<String, JsonNode> field : table.properties()) {
      String key = prefix + field.getKey();
      if (field.getValue().isObject()
          && Config.KEYS.stream().anyMatch(known -> known.startsWith(key + "."))) {
        putAll(key + ".", field.getValue());
      } else {
        put(key, field.getValue());
      }
    }
  }

  private Settings put(String key, JsonNode value) {
    if (key.equals("core")) {
      // To start would convert the data for good, which a config that asks for 2 has not agreed to.
      if (!value.isInt() || value.intValue() != 3) {
        throw new ConfigException(
            "core can only be 3 now; remove that line to upgrade as docs/upgrading.md says, or go"
                + " back to the earlier version");
      }
      return this;
    }
    if (!Config.KEYS.contains(key)) {
      throw new ConfigException(
          "unknown key %s; the nearest valid one is %s".formatted(key, nearestTo(key)));
    }
    values.set(key, value);
    return this;
  }

  /** By its last part too, since a line is easily put under the wrong table. */
  private static String nearestTo(String key) {
    LevenshteinDistance edits = LevenshteinDistance.getDefaultInstance();
    return Collections.min(
        Config.KEYS,
        Comparator.<String>comparingInt(known ->
                Math.min(edits.apply(key, known), 1 + edits.apply(lastPart(key), lastPart(known))))
            .thenComparingInt(known -> edits.apply(key, known)));
  }

  private static String lastPart(String key) {
    return key.substring(key.lastIndexOf('.') + 1);
  }
}

package repmesh.node.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.entry.Prefix;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * A list with a network or an address on each line, and {@code #} or {@code ;} before a note. Every
 * failure is a {@link ConfigException}.
 */
public final class NetworkList {
  private static final Pattern BEFORE_NOTE = Pattern.compile("[#;]");

  /** What a spreadsheet puts around a cell, and a byte order mark where two files were joined. */
  private static final Pattern PADDING =
      Pattern.compile("^[\\h\"\uFEFF]++|(?<![\\h\",])[\\h\",]++$");

  private static final Pattern SEPARATOR = Pattern.compile("[\\h,-]");
  private static final Pattern ADDRESS_FIRST =
      Pattern.compile("[\\h\"]*(\\d+(\\.\\d+){3}|\\p{XDigit}{4}:\\p{XDigit}*:)");

  /** {@code network} is null if the line is blank, or only a note. */
  public record Line(String text, @Nullable Prefix network, String note) {}

  private NetworkList() {}

  /** Reads a file that holds {@code what}, such as "list of partners". */
  public static List<Prefix> read(String what, Path file) {
    try {
      return networks(Files.readAllBytes(file));
    } catch (IOException e) {
      throw TextFile.failure("read the " + what, file, e);
    } catch (ConfigException e) {
      throw new ConfigException(file + ": " + e.getMessage());
    }
  }

  /**
   * Only notes can be other than ASCII, and they are dropped, so their encoding does not matter.
   */
  public static List<Prefix> networks(byte[] content) {
    String text = new String(content, UTF_8);
    if (text.replace("\uFEFF", "").stripLeading().startsWith("{\"")) {
      return fromJsonLines(content);
    }
    return lines(text).stream().flatMap(line -> Stream.ofNullable(line.network())).toList();
  }

  public static List<Line> lines(String content) {
    if (content.indexOf(0) >= 0) {
      throw new ConfigException("it is UTF-16, compressed or a workbook; save it as UTF-8 text");
    }
    var lines = new ArrayList<Line>();
    for (String text : content.lines().toList()) {
      try {
        lines.add(line(text));
      } catch (MalformedException e) {
        throw new ConfigException("line %d: %s".formatted(lines.size() + 1, e.getMessage()));
      }
    }
    return lines;
  }

  /** As Spamhaus publishes them: an object with a cidr on each line, and one about the list. */
  private static List<Prefix> fromJsonLines(byte[] content) {
    var networks = new ArrayList<Prefix>();
    try (var objects = ConfigFields.JSON.readerFor(JsonNode.class).<JsonNode>readValues(content)) {
      for (JsonNode object : objects.readAll()) {
        if (!object.path("type").asString("").equals("metadata")) {
          ByteReader.require(object.path("cidr").isString(), "it has no field cidr");
          networks.add(Prefix.parseAnyLengthOrAddress(object.path("cidr").asString()));
        }
      }
      return networks;
    } catch (JacksonException e) {
      throw ConfigFields.syntaxError("JSON", e);
    } catch (MalformedException e) {
      throw new ConfigException("object %d: %s".formatted(networks.size() + 1, e.getMessage()));
    }
  }

  private static Line line(String text) {
    String[] parts = BEFORE_NOTE.split(text, 2);
    String word = PADDING.matcher(parts[0]).replaceAll("");
    String note = parts.length == 1 ? "" : parts[1].strip();
    if (word.isEmpty()) {
      return new Line(text, null, note);
    }
    ByteReader.require(
        word.contains(".") || word.contains(":"),
        "not an IP address; put # before a title or a header");
    boolean hasSecond =
        text.startsWith(";", parts[0].length()) && ADDRESS_FIRST.matcher(note).lookingAt();
    ByteReader.require(
        !hasSecond && !SEPARATOR.matcher(word).find(),
        "give one address or CIDR a line, with no range, mask or other column, and # before a note");
    return new Line(text, Prefix.parseAnyLengthOrAddress(word), note);
  }
}

package repmesh.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.node.http.Fields;
import repmesh.node.http.Json;
import repmesh.node.http.Problem;
import repmesh.node.seam.Core;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Entries as clients write and read them. The first fault refuses the whole body. */
public final class EntryJson {
  private static final List<String> VERDICT = List.of("prefix", "stance", "category", "confidence");
  private static final List<String> CONFIRMATION = List.of("prefix", "outcome");
  private static final Map<String, Kind> STANCES =
      Map.of("attack", Kind.ATTACK, "clear", Kind.CLEAR);
  private static final Map<String, Boolean> OUTCOMES = Map.of("attack", true, "benign", false);
  private static final Map<String, Category> CATEGORIES = Json.words(Category.values());

  private EntryJson() {}

  static List<Entry> verdicts(byte[] body) {
    return Json.read(body, in -> entries(in, VERDICT, EntryJson::verdict));
  }

  static List<Entry> confirmations(byte[] body) {
    return Json.read(body, in -> entries(in, CONFIRMATION, EntryJson::confirmation));
  }

  static List<Prefix> suspicions(byte[] body) {
    return Json.read(
        body,
        in -> entries(in, List.of("prefix"), fields -> fields.parsed("prefix", Prefix::parse)));
  }

  /** An entry as one JSON object, as in the answer to a read of a log. */
  public static String line(long seq, Entry entry) {
    byte[] object =
        Json.object(out -> {
          out.writeNumberProperty("seq", seq);
          writeFields(entry, out);
        });
    return new String(object, UTF_8);
  }

  static void writeFields(Entry entry, JsonGenerator out) {
    out.writeStringProperty("kind", entry.kind().isVerdict() ? "verdict" : "confirmation");
    out.writeStringProperty("prefix", entry.prefix().toString());
    if (entry.kind().isVerdict()) {
      out.writeStringProperty("stance", Json.word(entry.kind()));
      out.writeStringProperty("category", Json.word(entry.category()));
      out.writeNumberProperty("confidence", entry.confidence() / (double) Entry.CERTAIN);
    } else {
      out.writeStringProperty("outcome", entry.kind() == Kind.CONFIRM_ATTACK ? "attack" : "benign");
    }
  }

  private static <T> List<T> entries(
      JsonParser in, List<String> names, Function<Fields, T> toEntry) {
    if (in.nextToken() != JsonToken.START_ARRAY) {
      throw Problem.badRequest("The body must be a JSON array, even of one entry.");
    }
    var entries = new ArrayList<T>();
    try {
      while (in.nextToken() != JsonToken.END_ARRAY) {
        if (entries.size() == Core.MAX_REQUEST) {
          throw new Problem(
              413, "A request holds at most %d entries. Split it.".formatted(Core.MAX_REQUEST));
        }
        entries.add(toEntry.apply(Fields.read(in, names)));
      }
    } catch (JacksonException e) {
      throw Json.malformed(e).inEntry(entries.size());
    } catch (Problem e) {
      throw e.inEntry(entries.size());
    }
    if (entries.isEmpty()) {
      throw Problem.badRequest("The array is empty. Send at least one entry.");
    }
    return entries;
  }

  private static Entry verdict(Fields fields) {
    Prefix prefix = fields.parsed("prefix", Prefix::parse);
    return new Entry(
        fields.choice("stance", STANCES),
        prefix,
        fields.choice("category", CATEGORIES),
        hundredths(fields.number("confidence")));
  }

  private static Entry confirmation(Fields fields) {
    return Entry.confirmation(
        fields.parsed("prefix", Prefix::parse), fields.choice("outcome", OUTCOMES));
  }

  /** Rounds the decimal that was written: in binary, 0.285 times 100 falls short of 28.5. */
  private static int hundredths(double confidence) {
    if (confidence < 0 || confidence > 1) {
      throw Problem.badField("confidence", "must be from 0 to 1, not " + confidence);
    }
    int nearest = (int) Math.round(confidence * Entry.CERTAIN);
    if (nearest / (double) Entry.CERTAIN == confidence) {
      return nearest;
    }
    return BigDecimal.valueOf(confidence)
        .setScale(2, RoundingMode.HALF_UP)
        .movePointRight(2)
        .intValue();
  }
}

package repmesh.node.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import repmesh.core.roster.Roster;
import repmesh.node.feed.Indicator;
import repmesh.node.feed.IndicatorTable;
import repmesh.node.feed.Stix;
import repmesh.node.http.Answer;
import repmesh.node.http.Json;
import repmesh.node.http.Limits;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import tools.jackson.core.JsonGenerator;

/** Answers one request of TAXII 2.1. There is one API root, with one collection to read. */
record TaxiiAnswer(Request request, Roster roster, Finder finder) {
  /** Runs a search of the table where it may take long. */
  interface Finder {
    CompletableFuture<List<Indicator>> find(Function<IndicatorTable, List<Indicator>> search);
  }

  private static final String MEDIA_TYPE = "application/taxii+json;version=2.1";
  private static final String ALIAS = "blocks";
  private static final int MAX_LIMIT = 1_000;
  private static final Pattern IN_COLLECTION =
      Pattern.compile(
          "mesh/collections/(?<collection>[^/]+)(?<rest>/manifest|/objects(?:/(?<id>[^/]+)(?<versions>/versions)?)?)?");

  CompletableFuture<Answer> make() {
    String path = request.subject().replaceFirst("/$", "");
    return switch (path) {
      case "" ->
          answer(out -> {
            out.writeStringProperty("title", "repmesh");
            out.writeStringProperty("default", "/taxii2/mesh/");
            out.writeArrayPropertyStart("api_roots").writeString("/taxii2/mesh/").writeEndArray();
          });
      case "mesh" ->
          answer(out -> {
            out.writeStringProperty("title", roster.charter().name());
            out.writeArrayPropertyStart("versions").writeString(MEDIA_TYPE).writeEndArray();
            out.writeNumberProperty("max_content_length", Limits.DEFAULT.bodyBytes());
          });
      case "mesh/collections" ->
          answer(out -> {
            writeCollection(out.writeArrayPropertyStart("collections").writeStartObject());
            out.writeEndObject().writeEndArray();
          });
      default -> inCollection(IN_COLLECTION.matcher(path));
    };
  }

  private CompletableFuture<Answer> inCollection(Matcher path) {
    if (!path.matches() || !List.of(ALIAS, collectionId()).contains(path.group("collection"))) {
      throw new Problem(404, "TAXII has nothing there. Start from /taxii2/.");
    }
    if (path.group("rest") == null) {
      return answer(this::writeCollection);
    }
    String id = path.group("id");
    Instant addedAfter = Objects.requireNonNullElse(request.time("added_after"), Instant.EPOCH);
    long afterMicros = Math.max(micros(addedAfter), request.positiveNumber("next", 0));
    int limit = (int) Math.min(MAX_LIMIT, request.positiveNumber("limit", MAX_LIMIT));
    Predicate<Indicator> wanted =
        match("id", Stix::idOf)
            .and(match("type", _ -> "indicator"))
            .and(match("spec_version", _ -> "2.1"))
            .and(matchVersion())
            .and(it -> id == null || id.equals(Stix.idOf(it)));
    return finder
        .find(all -> all.streamAfter(afterMicros).filter(wanted).limit(limit + 1L).toList())
        .thenApply(found -> {
          if (found.isEmpty() && id != null && request.query().isEmpty()) {
            throw new Problem(404, "The collection has no such object.");
          }
          return page(path, found.subList(0, Math.min(limit, found.size())), found.size() > limit);
        });
  }

  private Predicate<Indicator> match(String field, Function<Indicator, String> value) {
    Set<String> words = asked(field);
    return it -> words.isEmpty() || words.contains(value.apply(it));
  }

  /** A version is a time, which clients write with more or fewer zeros. */
  private Predicate<Indicator> matchVersion() {
    Set<String> words = asked("version");
    // Only the newest version is kept, which is thus also the first.
    if (words.isEmpty() || !Collections.disjoint(words, List.of("first", "last", "all"))) {
      return _ -> true;
    }
    Set<Long> times =
        words.stream()
            .map(word -> micros(Request.parseTime("match[version]", word)))
            .collect(Collectors.toCollection(TreeSet::new));
    return it -> times.contains(it.addedMicros());
  }

  private Set<String> asked(String field) {
    String list = request.parameter("match[" + field + "]");
    return list == null ? Set.of() : new TreeSet<>(List.of(list.split(",", -1)));
  }

  private static long micros(Instant time) {
    return TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }

  private static Answer page(Matcher path, List<Indicator> some, boolean hasMore) {
    boolean isManifest = path.group("rest").equals("/manifest");
    boolean isVersions = path.group("versions") != null;
    byte[] body =
        Json.object(out -> {
          out.writeBooleanProperty("more", hasMore);
          if (hasMore) {
            out.writeStringProperty("next", Long.toString(some.getLast().addedMicros()));
          }
          if (some.isEmpty()) {
            return; // TAXII forbids an empty list.
          }
          out.writeArrayPropertyStart(isVersions ? "versions" : "objects");
          BiConsumer<Indicator, JsonGenerator> fields =
              isManifest ? Stix::writeManifestRecord : Stix::writeIndicator;
          for (Indicator indicator : some) {
            if (isVersions) {
              out.writeString(indicator.added());
            } else {
              fields.accept(indicator, out.writeStartObject());
              out.writeEndObject();
            }
          }
          out.writeEndArray();
        });
    Map<String, String> headers =
        some.isEmpty()
            ? Map.of()
            : Map.of(
                "X-TAXII-Date-Added-First",
                some.getFirst().added(),
                "X-TAXII-Date-Added-Last",
                some.getLast().added());
    return new Answer.Whole(200, MEDIA_TYPE, headers, body);
  }

  private String collectionId() {
    return Indicator.idOf(roster.meshId(), "collection").toString();
  }

  private void writeCollection(JsonGenerator out) {
    out.writeStringProperty("id", collectionId());
    out.writeStringProperty("alias", ALIAS);
    out.writeStringProperty("title", "Blocks of the mesh " + roster.charter().name());
    out.writeBooleanProperty("can_read", true);
    out.writeBooleanProperty("can_write", false);
    out.writeArrayPropertyStart("media_types").writeString(Stix.MEDIA_TYPE).writeEndArray();
  }

  private static CompletableFuture<Answer> answer(Consumer<JsonGenerator> fields) {
    return completedFuture(Answer.ok(MEDIA_TYPE, Json.object(fields)));
  }
}

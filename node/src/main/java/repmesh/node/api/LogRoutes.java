package repmesh.node.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.explain.EntryQuery;
import repmesh.core.log.PageHeader;
import repmesh.core.log.StampedEntries;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.status.Condition;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Fields;
import repmesh.node.http.Gate;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.seam.Core;
import repmesh.node.seam.LogId;
import tools.jackson.core.JsonGenerator;

/** Writing this node's log, and reading anyone's. */
final class LogRoutes {
  private static final String IDEMPOTENCY_KEY = "Idempotency-Key";
  private static final int MAX_KEY_CHARS = 255;
  private static final int DEFAULT_LIMIT = 1_000;
  private static final int MAX_LIMIT = 100_000;
  private static final int MAX_FOUND = 10_000;
  private static final List<String> SEARCH_PARAMETERS =
      List.of("prefix", "since", "until", "resume");

  private final ByToken<Gate> entriesBeingRead = ByToken.each(() -> new Gate(8L * MAX_LIMIT));
  private final LastRefusal lastRefusal = new LastRefusal();
  private final CoreCalls core;
  private final CompletableFuture<LogId> ownId;
  private final ByToken<Budget> answers;
  private final LongConsumer acknowledgedInNanos;
  private final LongConsumer nextPageInMillis;

  LogRoutes(
      CoreCalls core,
      ByToken<Budget> answers,
      LongConsumer acknowledgedInNanos,
      LongConsumer nextPageInMillis) {
    this.nextPageInMillis = nextPageInMillis;
    this.core = core;
    this.ownId = core.ask(node -> LogId.of(node.status().self()));
    this.answers = answers;
    this.acknowledgedInNanos = acknowledgedInNanos;
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/verdicts", request -> post(request, EntryJson::verdicts)),
        Route.post("/v1/confirmations", request -> post(request, EntryJson::confirmations)),
        Route.get("/v1/logs/{id}", this::read));
  }

  private CompletableFuture<Answer> post(Request request, Function<byte[], List<Entry>> parser) {
    String key = idempotencyKey(request);
    long startNanos = System.nanoTime();
    int bodyBytes = request.body().length;
    Answer refusal = key == null ? lastRefusal.repeatFor(bodyBytes, startNanos) : null;
    if (refusal != null) {
      return completedFuture(refusal);
    }
    List<Entry> entries = parser.apply(request.body());
    var unmatched = new ArrayList<Entry>();
    return core.<Outcome>awaitUnhurried(
            (node, done) -> {
              if (!entries.getFirst().kind().isVerdict()) {
                entries.stream().filter(it -> !node.hasVerdictFor(it)).forEach(unmatched::add);
              }
              node.post(entries, key, done);
              nextPageInMillis.accept(node.nextPageInMillis());
            })
        .thenCombine(
            ownId,
            (outcome, id) -> {
              Answer answer = answer(outcome, id, startNanos, unmatched);
              return outcome instanceof Outcome.Overloaded
                      || outcome instanceof Outcome.OverAllowance
                  ? lastRefusal.keep(answer, bodyBytes, System.nanoTime())
                  : answer;
            });
  }

  private Answer answer(Outcome outcome, LogId id, long startNanos, List<Entry> unmatched) {
    return switch (outcome) {
      case Outcome.Acknowledged(long firstSeq, long lastSeq, boolean isExpired) -> {
        acknowledgedInNanos.accept(System.nanoTime() - startNanos);
        yield Answer.object(out -> {
          out.writeStringProperty("reporter", id.key().toString());
          out.writeStringProperty("log", id.toString());
          out.writeNumberProperty("first_seq", firstSeq);
          out.writeNumberProperty("last_seq", lastSeq);
          if (isExpired) {
            out.writeBooleanProperty("expired", true);
          }
          writeUnmatched(unmatched, out);
        });
      }
      case Outcome.InFormerLog former ->
          answer(former.numbers(), LogId.of(former.author()), startNanos, unmatched);
      case Outcome.OverAllowance(long retryAfterMillis) ->
          new Problem(429, "This node is over its allowance. Nothing was logged; retry later.")
              .retryAfter(retryAfterMillis)
              .toAnswer();
      case Outcome.Overloaded(long retryAfterMillis) ->
          new Problem(
                  429,
                  "This node cannot keep up with the mesh, or its memory for evidence or blocks is nearly"
                      + " full. Nothing was logged; retry later.")
              .retryAfter(retryAfterMillis)
              .toAnswer();
      case Outcome.NotFresh(boolean earlierTryMayAppear) ->
          Problem.unavailable(
                  "This node is not fresh, so it refuses confirmations. "
                      + (earlierTryMayAppear
                          ? "The outcome of any earlier try with this Idempotency-Key is unknown:"
                              + " it may still appear, whole and once."
                          : "Nothing was logged."))
              .toAnswer();
      case Outcome.KeyReused() ->
          new Problem(422, "This Idempotency-Key was used for other entries. Nothing was logged.")
              .toAnswer();
      case Outcome.NotDurable(String reason) ->
          Problem.unavailable(
                  "Not durable in time: "
                      + reason
                      + ". The request may still appear, whole and once;"
                      + " a retry with the same Idempotency-Key is safe.")
              .toAnswer();
    };
  }

  private static void writeUnmatched(List<Entry> unmatched, JsonGenerator out) {
    if (!unmatched.isEmpty()) {
      out.writeArrayPropertyStart("judged_nothing");
      unmatched.forEach(entry -> out.writeString(entry.prefix().toString()));
      out.writeEndArray();
      out.writeStringProperty(
          "warning",
          "These judged nothing, since they have no verdict of the last 10 minutes. If a quorum confirms them, any of the day before are scored, and /v1/outcomes shows that.");
    }
  }

  private CompletableFuture<Answer> read(Request request) {
    Function<Directory, List<Reporter>> named = named(request.subject());
    long fromSeq = request.positiveNumber("from", 1);
    // One more than an answer holds shows whether it would be cut.
    int limit = (int) Math.min(MAX_LIMIT + 1, request.positiveNumber("limit", DEFAULT_LIMIT));
    // Answers with no peer in reach. Off, since no peer bears the answer out. Ask for it in a cut,
    // or to count copies. The gain was not measured: journal/bugs/c4-short-reads.md.
    boolean local = request.flag("local");
    if (SEARCH_PARAMETERS.stream().anyMatch(request.query()::containsKey)) {
      return search(request, named, Math.min(limit, MAX_FOUND));
    }
    return entriesBeingRead
        .of(request)
        .pass(
            limit,
            () ->
                core.ask(node -> named.apply(node.directory()))
                    .thenCompose(logs -> choose(logs, local))
                    .thenCompose(log -> fetch(log, fromSeq, limit, local)))
        .thenApply(reading -> list(reading, answers.of(request)));
  }

  private CompletableFuture<Answer> search(
      Request request, Function<Directory, List<Reporter>> named, int limit) {
    if (request.parameter("from") != null || request.flag("local")) {
      throw Problem.badRequest("A search by prefix or time takes neither 'from' nor 'local'.");
    }
    String text = request.parameter("prefix");
    Prefix prefix = text == null ? null : Fields.parse("prefix", text, Prefix::parseOrAddress);
    long sinceMillis = request.timeMillis("since", 0);
    long untilMillis = request.timeMillis("until", PageHeader.LIMIT);
    if (untilMillis < sinceMillis) {
      throw Problem.badField("until", "is before 'since'");
    }
    long fromPage = Math.min(request.positiveNumber("resume", 0), PageHeader.LIMIT - 1);
    return core.ask(node -> named.apply(node.directory()))
        .thenCompose(logs -> choose(logs, false))
        .thenApply(
            log -> new EntryQuery(log.number(), prefix, sinceMillis, untilMillis, fromPage, limit))
        .thenCompose(query ->
            core.ask(Core::expiredBeforeMillis)
                .thenCompose(millis -> searchSince(millis, query, answers.of(request))));
  }

  private CompletableFuture<Answer> searchSince(
      long expiredBeforeMillis, EntryQuery asked, Budget room) {
    if (asked.untilMillis() < expiredBeforeMillis) {
      return completedFuture(
          Expired.answer("The entries of that time", expiredBeforeMillis, _ -> {}));
    }
    var query =
        new EntryQuery(
            asked.log(),
            asked.prefix(),
            Math.max(asked.sinceMillis(), expiredBeforeMillis),
            asked.untilMillis(),
            asked.fromPage(),
            asked.limit());
    long leftOutMillis = asked.sinceMillis() < expiredBeforeMillis ? expiredBeforeMillis : 0;
    return core.<EntryQuery.Matches>await((node, done) -> node.search(query, done))
        .thenApply(matches -> listFound(matches, leftOutMillis, room));
  }

  private static Answer listFound(
      EntryQuery.Matches matches, long expiredBeforeMillis, Budget room) {
    return Listing.answer(
        room,
        out -> {
          out.writeBooleanProperty("complete", matches.isComplete());
          Expired.writeTime(expiredBeforeMillis, out);
          if (matches.nextPage() > 0) {
            out.writeNumberProperty("resume", matches.nextPage());
          }
        },
        "entries",
        matches.found(),
        (match, out) -> {
          out.writeNumberProperty("seq", match.seq());
          out.writeStringProperty("time", Json.time(match.stampMillis()));
          EntryJson.writeFields(match.entry(), out);
        });
  }

  /** The logs that a log's id, a key or a reporter's number may name. */
  private static Function<Directory, List<Reporter>> named(String subject) {
    if (subject.matches("[0-9]{1,6}")) {
      return directory -> Stream.ofNullable(directory.find(Integer.parseInt(subject))).toList();
    }
    LogId id = Fields.parse("id", subject, LogId::parse).orElse(null);
    if (id != null) {
      return directory ->
          directory.withKey(id.key()).stream().filter(log -> log.number() == id.number()).toList();
    }
    Key key = Fields.parse("id", subject, Key::parse);
    return directory -> directory.withKey(key);
  }

  private CompletableFuture<Reporter> choose(List<Reporter> logs, boolean local) {
    if (logs.isEmpty()) {
      return core.ask(Core::condition)
          .thenCompose(condition ->
              CompletableFuture.failedFuture(
                  condition == Condition.FRESH
                      ? new Problem(404, "No reporter has that id. See /v1/reporters.")
                      : unavailable(
                          "this node knows no reporter with that id, but it is not fresh")));
    }
    if (logs.size() == 1) {
      return completedFuture(logs.getFirst());
    }
    // Asked first, since a thief's log need not even be readable.
    return firstLog(logs.getFirst(), local)
        .thenCompose(first ->
            first.isPresent() && first.get().number() != logs.getFirst().number()
                ? completedFuture(first.get())
                : firstBegun(logs, 0, local));
  }

  /** A key that was given several numbers writes under one, so the others must not hide it. */
  private CompletableFuture<Reporter> firstBegun(List<Reporter> logs, int index, boolean local) {
    if (index == logs.size()) {
      return completedFuture(logs.getFirst());
    }
    Reporter log = logs.get(index);
    return hasBegun(log, local)
        .thenCompose(begun -> {
          if (!begun) {
            return firstBegun(logs, index + 1, local);
          }
          return index + 1 == logs.size()
              ? completedFuture(log)
              : firstLog(log, local).thenApply(it -> it.orElseThrow(() -> inDoubt(log)));
        });
  }

  private CompletableFuture<Optional<Reporter>> firstLog(Reporter log, boolean local) {
    return core.await((node, done) ->
        node.firstLog(
            log.number(),
            local,
            first -> done.accept(first.stream().mapToObj(node.directory()::get).findAny())));
  }

  private static Problem inDoubt(Reporter log) {
    return unavailable(
        "the key has several numbers, and the seats within reach do not bear out that its log is /v1/logs/"
            + log.number());
  }

  private CompletableFuture<Boolean> hasBegun(Reporter log, boolean local) {
    return core.ask(node -> node.lastPage(log.number()) > 0)
        .thenCompose(isFollowed ->
            isFollowed
                ? completedFuture(true)
                : fetch(log, 1, 1, local).thenApply(LogRoutes::hasEntries));
  }

  private static boolean hasEntries(Reading reading) {
    return switch (reading) {
      case Reading.Unavailable it -> throw unavailable(it.reason());
      case Reading.Expired _ -> true;
      case Reading.Entries found -> !found.entries().isEmpty();
    };
  }

  private CompletableFuture<Reading> fetch(Reporter log, long fromSeq, int limit, boolean local) {
    return core.await((node, done) -> node.read(log.number(), fromSeq, limit, local, done));
  }

  private static Problem unavailable(String reason) {
    return Problem.unavailable("The entries cannot be fetched now: " + reason + ".");
  }

  private static Answer list(Reading reading, Budget room) {
    return switch (reading) {
      case Reading.Unavailable it ->
          unavailable(it.reason()).toAnswer(out -> writeWhatIsKnown(it, out));
      case Reading.Expired(long nextSeq, long beforeMillis) ->
          Expired.answer(
              "The entries up to " + (nextSeq - 1),
              beforeMillis,
              out -> out.writeNumberProperty("expired_through", nextSeq - 1));
      case Reading.Entries(long firstSeq, List<Entry> entries) -> {
        if (entries.size() > MAX_LIMIT) {
          throw Problem.badField(
              "limit",
              "an answer holds at most 100,000 entries, and the log has more. Read it in parts");
        }
        var index = new AtomicInteger();
        yield Listing.answer(
            room,
            _ -> {},
            "entries",
            entries,
            (_, out) -> writeEntry(firstSeq, entries, index.getAndIncrement(), out));
      }
    };
  }

  private static void writeWhatIsKnown(Reading.Unavailable failed, JsonGenerator out) {
    Reading.Entries proved = failed.proved();
    if (!proved.entries().isEmpty()) {
      out.writeNumberProperty("proved_through", proved.firstSeq() + proved.entries().size() - 1);
      writeFirstEntries("proved", proved, out);
    }
    if (!failed.disputed().isEmpty()) {
      out.writeArrayPropertyStart("disputed");
      for (Reading.Branch branch : failed.disputed()) {
        out.writeStartObject();
        out.writeNumberProperty("marks", branch.marks());
        writeFirstEntries("entries", branch.entries(), out);
        out.writeEndObject();
      }
      out.writeEndArray();
    }
  }

  private static void writeFirstEntries(String name, Reading.Entries some, JsonGenerator out) {
    out.writeArrayPropertyStart(name);
    for (int i = 0; i < Math.min(DEFAULT_LIMIT, some.entries().size()); i++) {
      out.writeStartObject();
      writeEntry(some.firstSeq(), some.entries(), i, out);
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  private static void writeEntry(long firstSeq, List<Entry> entries, int index, JsonGenerator out) {
    out.writeNumberProperty("seq", firstSeq + index);
    if (entries instanceof StampedEntries stamped) {
      out.writeStringProperty("time", Json.time(stamped.stampMillis(index)));
    }
    EntryJson.writeFields(entries.get(index), out);
  }

  private static @Nullable String idempotencyKey(Request request) {
    String key = request.header(IDEMPOTENCY_KEY);
    if (key != null && (key.isEmpty() || key.length() > MAX_KEY_CHARS)) {
      throw Problem.badField(IDEMPOTENCY_KEY, "must have 1 to " + MAX_KEY_CHARS + " characters");
    }
    return key;
  }
}

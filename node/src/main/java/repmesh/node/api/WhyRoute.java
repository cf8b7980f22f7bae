package repmesh.node.api;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import repmesh.core.explain.Exhibit;
import repmesh.core.explain.Explanation;
import repmesh.core.explain.PastState;
import repmesh.core.explain.Question;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.node.history.DecisionHistory;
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
import repmesh.node.http.Source;

/** Why a prefix or an address is in its state. With the signed pages, the answer is a proof. */
final class WhyRoute {
  private static final long EARLIEST_MILLIS = Instant.parse("2000-01-01T00:00:00Z").toEpochMilli();

  private final CoreCalls core;
  private final DecisionHistory history;
  private final ByToken<Gate> oneLookup = ByToken.each(() -> new Gate(1));
  private final PastWatches searches = new PastWatches(this::ask);
  private final ByToken<Budget> answers;

  WhyRoute(CoreCalls core, DecisionHistory history, ByToken<Budget> answers) {
    this.history = history;
    this.core = core;
    this.answers = answers;
  }

  Route route() {
    return Route.get("/v1/why/{prefix}", this::explain);
  }

  private CompletableFuture<Answer> explain(Request request) {
    Prefix asked = Fields.parse("prefix", request.subject(), Prefix::parseOrAddress);
    // For exact, see WhyCommand. With proof, a third party can verify the answer. Off, since it
    // carries whole pages; ask for it in a dispute. The gain was not measured: journal/why.md.
    boolean exact = request.flag("exact");
    boolean proof = request.flag("proof");
    if (request.parameter("at") == null) {
      return answer(new Question(asked, exact, proof), answers.of(request));
    }
    return lookUp(request, asked, request.timeMillis("at", 0))
        .thenCompose(past -> answer(new Question(asked, exact, proof, past), answers.of(request)));
  }

  private CompletableFuture<PastState> lookUp(Request request, Prefix asked, long atMillis) {
    if (atMillis < EARLIEST_MILLIS) {
      throw Problem.badField("at", "is before any mesh ran");
    }
    return core.ask(
            node -> {
              long aheadMillis = atMillis - node.meshMillis();
              if (aheadMillis > Timing.SPREAD_MILLIS) {
                throw Problem.badField(
                    "at", "is still to come: the mesh's time is " + Json.time(node.meshMillis()));
              }
              return aheadMillis;
            })
        // A client's "now" may be a little ahead of the mesh's.
        .thenCompose(aheadMillis ->
            core.resume(
                new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, Math.max(0, aheadMillis + 10), TimeUnit.MILLISECONDS)))
        .thenCompose(_ ->
            oneLookup
                .of(request)
                .pass(
                    request,
                    () ->
                        core.resume(history.lookUp(asked, atMillis))
                            .exceptionally(_ -> {
                              throw Problem.unavailable(
                                  "This node cannot read its history now. Look at its disk, or ask another node.");
                            })));
  }

  private CompletableFuture<Answer> answer(Question question, Budget room) {
    return searches
        .ask(question)
        .thenApply(json ->
            question.withPages() && json.why().progress().done()
                ? proof(json, room)
                : plain(json, room));
  }

  private static Answer plain(ExplanationJson json, Budget room) {
    Explanation why = json.why();
    return Listing.answer(room, json::writeHead, "verdicts", why.exhibits(), json::writeVerdict);
  }

  private Answer proof(ExplanationJson json, Budget room) {
    Explanation why = json.why();
    if (json.hasExpired()) {
      return Expired.answer("The verdicts for that proof", json.expiredBeforeMillis(), _ -> {});
    }
    Source document =
        Listing.streamed(
            room,
            why.exhibits().stream().mapToLong(WhyRoute::bytes).sum(),
            out -> {
              json.writeHead(out);
              json.writeProofHead(out);
            },
            List.of(
                new Listing.Part<>(
                    "verdicts",
                    why.exhibits(),
                    (exhibit, out) -> {
                      json.writeVerdict(exhibit, out);
                      ExplanationJson.writePage(exhibit, out);
                    })));
    return new Answer.Streamed(
        Answer.JSON,
        Map.of(),
        new SignedSource(document, hash -> core.ask(node -> node.attest(hash))));
  }

  private static long bytes(Exhibit exhibit) {
    return (long) Listing.ITEM_BYTES + exhibit.pageBytes();
  }

  private CompletableFuture<ExplanationJson> ask(Question question) {
    return core.<ExplanationJson>await((node, done) -> {
      DecisionRoutes.refuseWhileSyncing(node);
      if (question.withPages() && node.status().self().isGuest()) {
        throw new Problem(409, "A guest is not in the roster, so it signs no proof. Ask a seat.");
      }
      node.explain(
          question,
          why ->
              done.accept(
                  new ExplanationJson(
                      why,
                      question.past() == null
                          ? node.policyOn(question.asked(), question.exact(), why.subject().state())
                          : List.of(),
                      node.repeatHold(why.subject().prefix()),
                      question.past() == null ? node.sparedAs(question.asked()) : null,
                      question.past(),
                      node.expiredBeforeMillis())));
    });
  }
}

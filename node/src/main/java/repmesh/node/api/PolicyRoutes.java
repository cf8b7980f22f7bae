package repmesh.node.api;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.credibility.LateScores;
import repmesh.core.evidence.Stance;
import repmesh.core.log.entry.Prefix;
import repmesh.core.outcome.LateOutcomes;
import repmesh.core.policy.Policy;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyView;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.status.Condition;
import repmesh.node.config.ConfigException;
import repmesh.node.config.PolicyFile;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Fields;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import tools.jackson.core.JsonGenerator;

/** The fleet's policy. A token only carries a change here: its signatures are what counts. */
final class PolicyRoutes {
  private final CoreCalls core;
  private final ClearsRoute clears;
  private final ByToken<Budget> answers;

  private record Shown(
      PolicyView view,
      long completeMillis,
      long meshMillis,
      String clearsPosition,
      boolean stale) {}

  private record Scored(LateOutcomes.Reports reports, Roster roster, boolean stale) {}

  PolicyRoutes(CoreCalls core, ClearsRoute clears, ByToken<Budget> answers) {
    this.core = core;
    this.clears = clears;
    this.answers = answers;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/policy", this::entries),
        Route.get("/v1/policy/interventions", this::interventions),
        Route.get("/v1/outcomes", this::outcomes),
        Route.get("/v1/policy/changes", this::changes),
        Route.post("/v1/policy/changes", this::change));
  }

  static void write(PolicyView.InForce entry, JsonGenerator out) {
    PolicyChange change = entry.change();
    if (change.subject().contains("/")) {
      out.writeStringProperty("prefix", entry.prefix().toString());
    }
    out.writeStringProperty("kind", change.kind());
    if (change.isIntervention()) {
      out.writeStringProperty("subject", change.subject());
      out.writeStringProperty("summary", entry.sentence());
    }
    out.writeStringProperty("author", entry.author());
    out.writeStringProperty("note", change.note());
    out.writeStringProperty("since", time(change.placeMillis()));
    out.writeStringProperty("until", time(entry.untilMillis()));
    if (entry.mayHaveEnded()) {
      out.writeBooleanProperty("stale", true);
    }
    out.writeArrayPropertyStart("signers");
    entry.signers().forEach(out::writeString);
    out.writeEndArray();
    if (change.isRenewal()) {
      out.writeArrayPropertyStart("first_signers");
      entry.firstSigners().forEach(out::writeString);
      out.writeEndArray();
    }
    out.writeStringProperty("id", change.id().toString());
  }

  /** Null for the end of what has none. */
  static @Nullable String time(long millis) {
    return millis == PolicyChange.FOR_GOOD ? null : Instant.ofEpochMilli(millis).toString();
  }

  private CompletableFuture<Answer> entries(Request request) {
    String known = request.parameter("unless");
    return core.ask(
            node -> {
              DecisionRoutes.refuseWhileSyncing(node);
              return new Shown(
                  node.policy(),
                  node.policyMetMillis(),
                  node.meshMillis(),
                  clears.position(node),
                  node.condition() == Condition.STALE);
            })
        .thenApply(shown -> {
          String tag = shown.view.tag().toString();
          Consumer<JsonGenerator> head =
              out -> {
                out.writeBooleanProperty("stale", shown.stale);
                out.writeStringProperty("tag", tag);
                out.writeStringProperty("complete_until", time(shown.completeMillis));
                out.writeStringProperty("mesh_time", time(shown.meshMillis));
                out.writeStringProperty("clears_position", shown.clearsPosition);
              };
          return tag.equals(known)
              ? Answer.object(head)
              : Listing.answer(
                  answers.of(request),
                  head,
                  List.of(
                      new Listing.Part<>("entries", shown.view.entries(), PolicyRoutes::write),
                      new Listing.Part<>(
                          "interventions",
                          shown.view.interventions().entries(),
                          PolicyRoutes::write)));
        });
  }

  /** For a console, which has no use for 10,000 allows each second. */
  private CompletableFuture<Answer> interventions(Request request) {
    return core.ask(
            node -> {
              DecisionRoutes.refuseWhileSyncing(node);
              return new Shown(node.policy(), 0, 0, "", node.condition() == Condition.STALE);
            })
        .thenApply(shown ->
            Listing.answer(
                answers.of(request),
                out -> out.writeBooleanProperty("stale", shown.stale),
                "interventions",
                shown.view.interventions().entries(),
                PolicyRoutes::write));
  }

  private CompletableFuture<Answer> outcomes(Request request) {
    return core.ask(
            node -> {
              DecisionRoutes.refuseWhileSyncing(node);
              return new Scored(
                  node.outcomes(), node.roster().roster(), node.condition() == Condition.STALE);
            })
        .thenApply(scored ->
            Listing.answer(
                answers.of(request),
                out -> {
                  out.writeBooleanProperty("stale", scored.stale);
                  out.writeStringProperty("searched_until", time(scored.reports.searchedMillis()));
                },
                "outcomes",
                scored.reports.outcomes(),
                (report, out) -> writeOutcome(report, scored.roster, out)));
  }

  private static void writeOutcome(LateOutcomes.Report report, Roster roster, JsonGenerator out) {
    LateOutcome outcome = report.outcome();
    out.writeStringProperty("outcome", outcome.truth() == Stance.ATTACK ? "attack" : "benign");
    out.writeStringProperty("from", time(outcome.fromMillis()));
    out.writeStringProperty("to", time(outcome.toMillis()));
    if (report.signed() != null) {
      write(report.signed(), out);
    } else {
      out.writeStringProperty("prefix", outcome.prefix().toString());
      out.writeStringProperty("kind", "quorum");
      out.writeStringProperty("since", time(outcome.datedMillis()));
    }
    LateScores.Judged judged = report.judged();
    out.writeNumberProperty("wrong", judged.wrong());
    out.writeNumberProperty("right", judged.right());
    out.writeArrayPropertyStart("wrong_seats");
    judged.firstWrongSeats().forEach(seat -> out.writeString(roster.rows().get(seat).name()));
    out.writeEndArray();
    out.writeBooleanProperty("counts", judged.counts());
  }

  private CompletableFuture<Answer> changes(Request request) {
    String asked = request.parameter("prefix");
    String subject =
        asked == null
            ? null
            : Fields.parse("prefix", asked, Prefix::parseAnyLengthOrAddress).toString();
    return core.ask(
            node -> {
              DecisionRoutes.refuseWhileSyncing(node);
              return new PolicyFile(node.roster().roster().meshId(), node.policyChanges());
            })
        .thenApply(held ->
            Listing.answer(
                answers.of(request),
                out -> out.writeStringProperty("mesh", held.mesh().toString()),
                "changes",
                held.changes().stream()
                    .filter(it -> subject == null || it.change().subject().equals(subject))
                    .toList(),
                PolicyFile::writeFields));
  }

  private CompletableFuture<Answer> change(Request request) {
    boolean mayRevive = request.flag("revive");
    PolicyFile sent = parse(request.body());
    return core.<Boolean>await(
            (node, done) -> node.prepareFor(sent.changes(), () -> done.accept(true)))
        .thenCompose(_ ->
            core.<Policy.Copies>await((node, done) -> {
              RefusedException.unless(
                  sent.mesh().equals(node.roster().roster().meshId()), "it is of another mesh");
              node.changePolicy(sent.changes(), mayRevive, done);
            }))
        .thenApply(copies -> {
          if (!copies.isDurable()) {
            throw Problem.unavailable(
                ("It is not durable yet: it is saved by %d of the %d seats that it takes. It is in force at the nodes"
                        + " that have it, and goes on spreading. Send it again to make sure.")
                    .formatted(copies.seats(), copies.needed()));
          }
          return Answer.object(out -> out.writeNumberProperty("seats", copies.seats()));
        });
  }

  private static PolicyFile parse(byte[] body) {
    try {
      PolicyFile file = PolicyFile.parse(new String(body, StandardCharsets.UTF_8));
      if (file.changes().isEmpty() || file.changes().size() > Policy.MAX_REQUEST) {
        throw Problem.badField("changes", "must hold 1 to " + Policy.MAX_REQUEST);
      }
      return file;
    } catch (ConfigException e) {
      throw Problem.badRequest("The body is not a change of the policy: " + e.getMessage() + ".");
    }
  }
}

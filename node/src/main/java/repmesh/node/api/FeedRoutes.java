package repmesh.node.api;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyView;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.node.config.TextFile;
import repmesh.node.feed.Indicator;
import repmesh.node.feed.IndicatorFile;
import repmesh.node.feed.IndicatorTable;
import repmesh.node.feed.MispEvent;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.Fields;
import repmesh.node.http.Gate;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.seam.Core;
import repmesh.node.seam.SparedAddress;
import tools.jackson.core.JsonGenerator;

/**
 * Decisions for other systems: reasons for a SIEM, a MISP feed, and TAXII. For the API's thread.
 */
final class FeedRoutes {
  private static final int MOST_PREFIXES = 64;

  /** MISP's timestamps are whole seconds. */
  private static final long LEAST_REUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A slow walk, as across a pause, must not leave the feeds behind for many times as long. */
  private static final long MOST_REUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Between those, clients together keep the node walking its blocks for a tenth of the time. */
  private static final int REUSE_PER_WALK = 9;

  /** The table belongs to whichever thread works for the request that is within this gate. */
  private final Gate oneAtATime = new Gate(1);

  private final CoreCalls core;
  private final DecisionWalks walks;
  private final Offload offload;
  private final Budget answers;
  private final Path indicators;
  private @Nullable IndicatorFile file;
  private long walkAtNanos = System.nanoTime();

  private record Reason(
      Decision decision,
      @Nullable Block block,
      @Nullable Block repeatHold,
      List<PolicyView.InForce> policy,
      @Nullable SparedAddress spared,
      boolean inDoubt) {}

  private record Explained(List<Reason> reasons, boolean stale) {}

  FeedRoutes(
      CoreCalls core, DecisionWalks walks, Offload offload, Budget answers, Path indicators) {
    this.indicators = indicators;
    this.walks = walks;
    this.offload = offload;
    this.core = core;
    this.answers = answers;
  }

  List<Route> routes(double threshold) {
    return List.of(
        Route.get("/v1/reasons", request -> reasons(request, threshold)),
        Route.get("/v1/misp/{file}", this::misp),
        Route.get(
            "/taxii2/{resource}",
            request ->
                core.ask(node -> node.roster().roster())
                    .thenCompose(roster ->
                        new TaxiiAnswer(request, roster, search -> find(request, search)).make())));
  }

  private CompletableFuture<Answer> reasons(Request request, double threshold) {
    List<Prefix> prefixes = prefixesOf(request);
    return core.ask(
            node -> {
              DecisionRoutes.refuseWhileSyncing(node);
              return new Explained(
                  prefixes.stream().map(prefix -> reason(node.decide(prefix), node)).toList(),
                  node.condition() == Condition.STALE);
            })
        .thenApply(all ->
            Answer.object(out -> {
              out.writeArrayPropertyStart("reasons");
              for (Reason reason : all.reasons) {
                write(reason, threshold, out.writeStartObject());
                out.writeEndObject();
              }
              out.writeEndArray().writeBooleanProperty("stale", all.stale);
            }));
  }

  private static List<Prefix> prefixesOf(Request request) {
    String around = request.parameter("around");
    String list = request.parameter("prefixes");
    if (around != null) {
      if (list != null) {
        throw Problem.badField("around", "cannot be given with prefixes");
      }
      Prefix asked = Fields.parse("around", around, Prefix::parseOrAddress);
      return Stream.iterate(asked, Prefix::isReportable, Prefix::wider).toList();
    }
    String[] words = Objects.requireNonNullElse(list, "").split(",", -1);
    if (words.length > MOST_PREFIXES) {
      throw Problem.badField("prefixes", "may have " + MOST_PREFIXES + " at most");
    }
    return Stream.of(words).map(word -> Fields.parse("prefixes", word, Prefix::parse)).toList();
  }

  private static Reason reason(Decision decision, Core node) {
    boolean isListed = decision.state() == State.ALLOWED || decision.state() == State.DENIED;
    return new Reason(
        decision,
        node.pooledBlock(decision.prefix()),
        node.repeatHold(decision.prefix()),
        isListed
            ? node.policy().around(decision.prefix())
            : node.interventionsOn(decision.prefix(), decision.state()),
        isListed ? node.sparedAs(decision.prefix()) : null,
        node.isInDoubt(decision.prefix()));
  }

  private static void write(Reason reason, double threshold, JsonGenerator out) {
    Decision decision = reason.decision;
    out.writeStringProperty("prefix", decision.prefix().toString());
    out.writeStringProperty("state", Json.word(decision.state()));
    out.writeStringProperty("reason", sentence(reason, threshold));
    out.writeNumberProperty("support", decision.support());
    out.writeNumberProperty("clear", decision.clear());
    out.writeNumberProperty("sites", decision.sites());
    if (reason.inDoubt) {
      out.writeBooleanProperty("stale", true);
    }
    boolean isAllowed = decision.state() == State.ALLOWED;
    if (isAllowed || decision.state() == State.DENIED) {
      reason.policy.stream()
          .filter(entry -> entry.allows() == isAllowed && reason.spared == null)
          .mapToLong(entry -> entry.untilMillis())
          .max()
          .stream()
          .filter(millis -> millis != PolicyChange.FOR_GOOD)
          .forEach(millis -> out.writeStringProperty("until", Json.time(millis)));
      if (reason.block != null) {
        out.writeStringProperty("overridden_until", Json.time(reason.block.untilMillis()));
      }
    } else if (reason.block != null) {
      out.writeStringProperty("until", Json.time(reason.block.untilMillis()));
    }
  }

  private static String sentence(Reason reason, double threshold) {
    Decision decision = reason.decision;
    var rules = new Rules(threshold, 0, 0);
    if (reason.spared != null) {
      return reason.spared.sentence();
    }
    if (decision.state() == State.ALLOWED
        && reason.policy.stream().noneMatch(PolicyView.InForce::allows)) {
      return "It is on this node's allowlist.";
    }
    if (!reason.policy.isEmpty()) {
      return reason.policy.stream()
          .map(PolicyView.InForce::sentence)
          .collect(Collectors.joining(" "));
    }
    String tally =
        "%s support from %s, against a threshold of %s."
            .formatted(
                Reasons.percent(decision.support()),
                Reasons.count(decision.sites(), "site"),
                Reasons.percent(threshold));
    if (reason.block != null || decision.state() == State.BLOCK) {
      return (rules.isQuorum(decision.support())
              ? "A quorum accused it: " + tally
              : "A quorum accused it earlier, and the block is being held.")
          + (decision.state() == State.LOCAL ? " " + Reasons.AWAITS_CERTIFICATE : "");
    }
    if (decision.state() != State.NONE && decision.state() != State.WATCH) {
      return reason.repeatHold != null
          ? Reasons.of(reason.repeatHold)
          : "This node decided alone, at " + tally;
    }
    return rules.isQuorum(decision.clear())
        ? "A quorum cleared it, with %s.".formatted(Reasons.percent(decision.clear()))
        : "No block or deny holds for it now: " + tally;
  }

  private CompletableFuture<Answer> misp(Request request) {
    return core.ask(node -> new MispEvent(node.roster().roster(), node.meshMillis()))
        .thenCompose(event -> {
          if (request.subject().equals("manifest.json")) {
            return CompletableFuture.completedFuture(
                Answer.object(out -> {
                  out.writeObjectPropertyStart(event.id().toString());
                  event.writeHead(out);
                  out.writeEndObject();
                }));
          }
          if (!request.subject().equals(event.id() + ".json")) {
            throw new Problem(404, "The feed has manifest.json, and the event that it names.");
          }
          return find(request, all -> List.copyOf(all.after(0)))
              .thenApply(indicators ->
                  Listing.answer(
                      answers,
                      out -> event.writeFields(out.writeObjectPropertyStart("Event")),
                      "Attribute",
                      indicators,
                      MispEvent::writeAttribute));
        });
  }

  private CompletableFuture<List<Indicator>> find(
      Request request, Function<IndicatorTable, List<Indicator>> search) {
    return oneAtATime.pass(
        request,
        () ->
            core.ask(Core::condition)
                .thenAccept(now -> refuseIf(now != Condition.FRESH))
                .thenCompose(_ -> current())
                .thenCompose(all -> offload.run(() -> search.apply(all))));
  }

  /** Neither format has a mark that its clients would heed, and a revocation is for good. */
  private static void refuseIf(boolean isStale) {
    if (isStale) {
      throw Problem.unavailable("The node is not fresh. Keep the indicators that you have.");
    }
  }

  private CompletableFuture<IndicatorTable> current() {
    long startNanos = System.nanoTime();
    if (file != null && startNanos - walkAtNanos < 0) {
      return CompletableFuture.completedFuture(file.table());
    }
    return core.ask(node -> Map.entry(node.roster().roster().meshId(), node.meshMillis()))
        .thenCompose(now -> update(now.getKey(), now.getValue()))
        .thenApply(updated -> {
          long endNanos = System.nanoTime();
          walkAtNanos =
              endNanos
                  + Math.clamp(
                      REUSE_PER_WALK * (endNanos - startNanos),
                      LEAST_REUSE_NANOS,
                      MOST_REUSE_NANOS);
          return updated;
        });
  }

  private CompletableFuture<IndicatorTable> update(Hash mesh, long nowMillis) {
    return BlockLists.gatherCertified(walks)
        .thenCompose(found ->
            offload.run(() -> {
              refuseIf(found.isStale());
              try {
                file = file == null ? new IndicatorFile(indicators, mesh) : file;
                IndicatorTable into = file.table();
                into.beginWalk(nowMillis);
                found
                    .pieces(State.BLOCK)
                    .forEach(piece -> into.see(piece.block(), piece.inDoubt()));
                into.endWalk();
                file.save();
                return into;
              } catch (IOException e) {
                // What is served and not saved could never be revoked after a restart.
                throw Problem.unavailable(
                    "The node %s."
                        .formatted(
                            TextFile.failure("keep its indicators in", indicators, e)
                                .getMessage()));
              }
            }));
  }
}

package repmesh.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import repmesh.core.log.entry.Prefix;
import repmesh.node.enforce.Enforcement;
import repmesh.node.enforce.Health;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Gate;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Route;
import repmesh.node.http.Source;
import tools.jackson.core.JsonGenerator;

/** What each enforcer holds, and what the status and the metrics say of them. */
final class EnforcerRoutes {
  private final ByToken<Gate> oneAtATime = ByToken.each(() -> new Gate(1));
  private final Enforcement enforcement;
  private final Executor apiThread;
  private final ByToken<Budget> answers;

  EnforcerRoutes(Enforcement enforcement, Executor apiThread, ByToken<Budget> answers) {
    this.enforcement = enforcement;
    this.apiThread = apiThread;
    this.answers = answers;
  }

  Route route() {
    return Route.get(
        "/v1/enforcers/{name}",
        request ->
            oneAtATime
                .of(request)
                .pass(request, () -> list(request.subject(), answers.of(request))));
  }

  void writeStatus(JsonGenerator out) {
    out.writeArrayPropertyStart("enforcers");
    for (Health health : enforcement.health()) {
      out.writeStartObject();
      out.writeStringProperty("name", health.name());
      out.writeStringProperty("mode", health.shadow() ? "shadow" : "enforce");
      out.writeNumberProperty("prefixes", health.prefixes());
      out.writeNumberProperty("limited", enforcement.limitedBy(health.name()));
      out.writeNumberProperty("over_cap", health.overCap());
      out.writeStringProperty("problem", health.problem());
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  List<String> warnings() {
    var warnings = new ArrayList<String>();
    for (Health health : enforcement.health()) {
      if (health.problem() != null) {
        warnings.add("The %s enforcer is broken: %s".formatted(health.name(), health.problem()));
      }
    }
    String problem = enforcement.allowlist().problem();
    if (problem != null) {
      warnings.add("The allowlist stays as it was: " + problem);
    }
    String saveProblem = enforcement.allowlist().saveProblem();
    if (saveProblem != null) {
      warnings.add("A restart would forget some of the allowlist: " + saveProblem);
    }
    return warnings;
  }

  void putGauges(Exposition out) {
    out.put("allowlist_networks", enforcement.allowlist().entries().size());
    out.put(
        "allowlist_broken",
        enforcement.allowlist().problem() != null || enforcement.allowlist().saveProblem() != null);
    for (Health health : enforcement.health()) {
      out.put("enforcer_up", "enforcer", health.name(), health.problem() == null ? 1 : 0);
      out.put("enforcer_shadow", "enforcer", health.name(), health.shadow() ? 1 : 0);
      out.put("enforcer_prefixes", "enforcer", health.name(), health.prefixes());
      out.put("enforcer_limited", "enforcer", health.name(), enforcement.limitedBy(health.name()));
      out.put("enforcer_over_cap", "enforcer", health.name(), health.overCap());
      out.put("enforcer_failures_total", "enforcer", health.name(), (double) health.failures());
    }
  }

  private CompletableFuture<Answer> list(String name, Budget room) {
    if (enforcement.isListPartial(name)) {
      throw Problem.unavailable(
          "This node is new, and has not caught up. Keep the list that you have.");
    }
    return enforcement
        .prefixesOf(name)
        .orElseThrow(() ->
            new Problem(404, "No enforcer " + Problem.quote(name) + " is on. See /v1/status."))
        .whenCompleteAsync((_, _) -> {}, apiThread)
        .thenApply(prefixes -> lines(prefixes, room));
  }

  private static Answer lines(List<Prefix> prefixes, Budget room) {
    long bytes = (long) prefixes.size() * Listing.ITEM_BYTES;
    room.take(bytes);
    return new Answer.Streamed(
        "text/plain", Map.of(), new Lines(prefixes.iterator(), () -> room.giveBack(bytes)));
  }

  private record Lines(Iterator<Prefix> rest, Runnable release) implements Source {
    @Override
    public byte[] next() {
      var piece = new StringBuilder();
      while (rest.hasNext() && piece.length() < PIECE_BYTES) {
        piece.append(rest.next()).append('\n');
      }
      return piece.toString().getBytes(US_ASCII);
    }

    @Override
    public boolean isFinished() {
      return !rest.hasNext();
    }

    @Override
    public void close() {
      release.run();
    }
  }
}

package repmesh.node.api;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.entry.Prefix;
import repmesh.node.config.ConfigException;
import repmesh.node.enforce.Allowed;
import repmesh.node.enforce.Enforcement;
import repmesh.node.enforce.LiveAllowlist;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Fields;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.seam.SparedAddress;
import tools.jackson.core.JsonGenerator;

/** This node's allowlist, which can be changed in every condition. */
final class AllowlistRoutes {
  private static final int LONGEST_NOTE = 200;

  private final Enforcement enforcement;
  private final LiveAllowlist allowlist;
  private final Executor apiThread;
  private final ByToken<Budget> answers;

  AllowlistRoutes(Enforcement enforcement, Executor apiThread, ByToken<Budget> answers) {
    this.enforcement = enforcement;
    this.allowlist = enforcement.allowlist();
    this.apiThread = apiThread;
    this.answers = answers;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/allowlist", request -> CompletableFuture.completedFuture(list(request))),
        Route.post("/v1/allowlist", this::add),
        Route.delete("/v1/allowlist/{prefix}", this::remove));
  }

  private Answer list(Request request) {
    return Listing.answer(
        answers.of(request),
        out -> out.writeStringProperty("problem", allowlist.problem()),
        List.of(
            new Listing.Part<>("allowlist", allowlist.entries(), AllowlistRoutes::write),
            new Listing.Part<>("spared", enforcement.spared(), AllowlistRoutes::writeSpared)));
  }

  private CompletableFuture<Answer> add(Request request) {
    Fields fields = Fields.of(request.body(), List.of("prefix", "note"));
    Prefix network = fields.parsed("prefix", Prefix::parseAnyLengthOrAddress);
    String note = fields.has("note") ? fields.parsed("note", AllowlistRoutes::note) : "";
    return then(allowlist.add(network, note), saved -> outcome(network, saved, warnings(saved)));
  }

  private List<String> warnings(boolean saved) {
    var warnings = new ArrayList<>(enforcement.obstacles());
    if (!saved) {
      warnings.addFirst(
          "It is not saved yet, so a restart would forget it: %s. The node keeps trying."
              .formatted(allowlist.saveProblem()));
    }
    return warnings;
  }

  private CompletableFuture<Answer> remove(Request request) {
    Prefix network = Fields.parse("prefix", request.subject(), Prefix::parseAnyLengthOrAddress);
    return then(
        allowlist.remove(network),
        removed -> {
          if (removed) {
            return outcome(network, true, List.of());
          }
          if (allowlist.entries().contains(new Allowed(network, "", true))) {
            throw new Problem(
                409, network + " is in the config's allowlist. Take it out there, and restart.");
          }
          throw new Problem(404, network + " is not on the allowlist. Name it exactly as listed.");
        });
  }

  /** A network that was removed may still lie within another. */
  private Answer outcome(Prefix network, boolean saved, List<String> warnings) {
    boolean allowed =
        allowlist.entries().stream().anyMatch(on -> on.network().contains(network))
            || enforcement.spared().stream().anyMatch(it -> it.address().equals(network));
    return Answer.object(out -> {
      out.writeStringProperty("prefix", network.toString());
      out.writeBooleanProperty("allowed", allowed);
      out.writeBooleanProperty("saved", saved);
      out.writeArrayPropertyStart("warnings");
      warnings.forEach(out::writeString);
      out.writeEndArray();
    });
  }

  private <T> CompletableFuture<Answer> then(CompletableFuture<T> change, Function<T, Answer> say) {
    return change.handleAsync(
        (result, failure) -> {
          if (failure == null) {
            return say.apply(result);
          }
          throw failure.getCause() instanceof ConfigException bad
              ? new Problem(409, "The allowlist is as it was: " + bad.getMessage() + ".")
              : new CompletionException(failure);
        },
        apiThread);
  }

  private static String note(String text) {
    ByteReader.require(
        text.length() <= LONGEST_NOTE && !text.matches("(?s).*[\\p{Cc}\\p{Cs}].*"),
        "a note is one line of at most " + LONGEST_NOTE + " characters");
    return text;
  }

  private static void writeSpared(SparedAddress spared, JsonGenerator out) {
    out.writeStringProperty("prefix", spared.address().toString());
    out.writeStringProperty("reason", spared.sentence());
  }

  private static void write(Allowed entry, JsonGenerator out) {
    out.writeStringProperty("prefix", entry.network().toString());
    out.writeStringProperty("note", entry.note());
    out.writeStringProperty("source", entry.fixed() ? "config" : "file");
  }
}

package repmesh.node.api;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import repmesh.node.enforce.device.Ban;
import repmesh.node.enforce.device.Bouncers;
import repmesh.node.enforce.device.Uptime;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.http.Source;
import tools.jackson.core.JsonGenerator;

/** The part of CrowdSec's local API that bouncers use. They show a key of their own, no token. */
final class BouncerRoutes {
  /** In stream mode it looks a client up by its address, and skips every range. */
  private static final String TRAEFIK = "crowdsec-bouncer-traefik-plugin";

  private static final int LONGEST_PRODUCT = 48;

  private final @Nullable Bouncers bouncers;
  private final Budget answers;

  private record Watched(Source source, Runnable ifCutShort) implements Source {
    @Override
    public byte @Nullable [] next() {
      return source.next();
    }

    @Override
    public boolean isFinished() {
      return source.isFinished();
    }

    @Override
    public void close() {
      if (!source.isFinished()) {
        ifCutShort.run();
      }
      source.close();
    }
  }

  BouncerRoutes(@Nullable Bouncers bouncers, Budget answers) {
    this.bouncers = bouncers;
    this.answers = answers;
  }

  List<Route> routes() {
    return List.of(
        Route.open("/v1/decisions/stream", asked -> CompletableFuture.completedFuture(poll(asked))),
        Route.open("HEAD", "/v1/decisions/stream", asked -> acknowledge(asked, 200)),
        Route.open("HEAD", "/v1/decisions", asked -> acknowledge(asked, 200)),
        Route.open("POST", "/v1/usage-metrics", asked -> acknowledge(asked, 201)),
        Route.open("/v1/decisions", this::lookUp));
  }

  /** Bouncers try their key so, and report counts that the node has no use for. */
  private CompletableFuture<Answer> acknowledge(Request request, int status) {
    admit(request);
    return CompletableFuture.completedFuture(
        new Answer.Whole(status, "text/plain", Map.of(), new byte[0]));
  }

  private Answer poll(Request request) {
    Bouncers.Client bouncer = client(request);
    if (!new DecisionFilter(request).wantsBans()) {
      return list(new Bouncers.Poll(List.of(), List.of(), 0));
    }
    Bouncers.Poll poll =
        bouncers()
            .poll(bouncer, "true".equalsIgnoreCase(request.parameter("startup")), Uptime.millis());
    Runnable undelivered = () -> bouncers().undelivered(bouncer, poll);
    try {
      Answer answer = list(poll);
      return answer instanceof Answer.Streamed(var type, var headers, Source source)
          ? new Answer.Streamed(type, headers, new Watched(source, undelivered))
          : answer;
    } catch (Problem refusal) {
      undelivered.run();
      throw refusal;
    }
  }

  private Answer list(Bouncers.Poll poll) {
    return Listing.answer(
        answers,
        _ -> {},
        List.of(
            new Listing.Part<>("deleted", poll.deleted(), (ban, out) -> write(ban, 0, out)),
            new Listing.Part<>("new", poll.added(), this::write)));
  }

  private CompletableFuture<Answer> lookUp(Request request) {
    admit(request);
    // Listing needs the API's thread, which loading does not finish on.
    boolean isLoaded = bouncers().whenLoaded().isDone();
    return bouncers()
        .whenLoaded()
        .thenApply(all -> array(new DecisionFilter(request).select(all), isLoaded));
  }

  /** Some bouncers take anything but the word null for a ban. */
  private Answer array(List<Ban> bans, boolean mayBeLong) {
    if (bans.isEmpty()) {
      return Answer.ok(Answer.JSON, Json.value(JsonGenerator::writeNull));
    }
    if (!mayBeLong && bans.size() > Listing.SHORT_LIST) {
      throw Problem.unavailable("The node was still loading its bans. Ask again.");
    }
    return Listing.array(answers, bans, this::write);
  }

  private Bouncers.Client client(Request request) {
    int key = admit(request);
    String agent = Objects.requireNonNullElse(request.header("User-Agent"), "a-bouncer");
    String product =
        agent
            .substring(0, Math.min(agent.length(), LONGEST_PRODUCT))
            .toLowerCase(Locale.ROOT)
            .split("[^a-z0-9_-]", 2)[0];
    boolean takesRanges =
        !bouncers().isAddressKey(key)
            && !product.equals(TRAEFIK)
            && new DecisionFilter(request).wants("range");
    return new Bouncers.Client(key, request.client().getHostAddress(), product, takesRanges);
  }

  private int admit(Request request) {
    String key = request.header("X-Api-Key");
    OptionalInt bouncer =
        bouncers == null || key == null ? OptionalInt.empty() : bouncers.admit(key);
    return bouncer.orElseThrow(() ->
        new Problem(403, "Send one of this node's enforce.crowdsec.keys in the header X-Api-Key."));
  }

  private Bouncers bouncers() {
    return Objects.requireNonNull(bouncers);
  }

  private void write(Ban ban, JsonGenerator out) {
    write(ban, bouncers().secondsLeft(ban), out);
  }

  private static void write(Ban ban, long seconds, JsonGenerator out) {
    out.writeNumberProperty("id", ban.id());
    out.writeStringProperty("duration", seconds + "s");
    out.writeStringProperty("origin", "repmesh");
    out.writeStringProperty("scenario", "repmesh");
    out.writeStringProperty("scope", ban.scope());
    out.writeStringProperty("type", "ban");
    out.writeStringProperty("value", ban.value());
  }
}

package repmesh.node.api;

import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Prefix;
import repmesh.node.enforce.device.Bouncers;
import repmesh.node.enforce.device.Bouncers.Ban;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.Fields;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Problem;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.http.Source;
import tools.jackson.core.JsonGenerator;

/** The part of CrowdSec's local API that bouncers use. They show a key of their own, no token. */
final class BouncerRoutes {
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
        Route.open("/v1/decisions", this::lookUp));
  }

  private Answer poll(Request request) {
    int bouncer = admit(request);
    Bouncers.Poll poll = bouncers().poll(bouncer, request.flag("startup"));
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
    String field = request.parameter("range") == null ? "ip" : "range";
    String asked = request.parameter(field);
    if (asked == null) {
      throw Problem.badField(field, "is missing; for all bans, use /v1/decisions/stream");
    }
    Prefix inner = Fields.parse(field, asked, Prefix::parseAnyLengthOrAddress);
    return bouncers()
        .whenLoaded()
        .thenApply(all ->
            Answer.ok(Answer.JSON, Json.value(out -> writeOrNull(all.covering(inner), out))));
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

  /** Some bouncers take anything but the word null for a ban. */
  private void writeOrNull(List<Ban> bans, JsonGenerator out) {
    if (bans.isEmpty()) {
      out.writeNull();
      return;
    }
    out.writeStartArray();
    for (Ban ban : bans) {
      out.writeStartObject();
      write(ban, out);
      out.writeEndObject();
    }
    out.writeEndArray();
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

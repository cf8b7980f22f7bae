package repmesh.node.api;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.node.http.Answer;
import repmesh.node.http.Budget;
import repmesh.node.http.ByToken;
import repmesh.node.http.Gate;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Request;
import repmesh.node.http.Route;
import repmesh.node.seam.Core;

/** When prefixes were last cleared, so that a sensor does not undo that with older traffic. */
final class ClearsRoute {
  /** Begins each position, since the count starts again with the node. */
  private final String run = UUID.randomUUID() + ".";

  private final ByToken<Gate> listings = ByToken.each(() -> new Gate(1));
  private final DecisionWalks walks;
  private final ByToken<Budget> answers;

  private record Clear(Prefix prefix, long millis) {}

  private final class Gathering implements DecisionWalks.Visitor {
    private final long sinceMillis;
    private final List<Clear> clears = new ArrayList<>();
    private @Nullable String position;
    private boolean isStale;

    Gathering(long sinceMillis) {
      this.sinceMillis = sinceMillis;
    }

    @Override
    public void beginStep(Core node) {
      position = position == null ? position(node) : position;
      isStale |= node.condition() == Condition.STALE;
    }

    @Override
    public void visit(Core node, Prefix prefix) {
      long millis = node.clearMillis(prefix);
      if (millis >= sinceMillis) {
        clears.add(new Clear(prefix, millis));
      }
    }
  }

  ClearsRoute(DecisionWalks walks, ByToken<Budget> answers) {
    this.walks = walks;
    this.answers = answers;
  }

  Route route() {
    return Route.get("/v1/clears", this::list);
  }

  /** It moves with each certified clear. For the core's thread. */
  String position(Core node) {
    return run + node.clearsPosition();
  }

  private CompletableFuture<Answer> list(Request request) {
    long after = countIn(request.parameter("after"));
    var found = new Gathering(Math.max(1, request.timeMillis("since", 0)));
    return listings
        .of(request)
        .pass(request, () -> walks.walk(node -> node.clearedAfter(after), found))
        .thenApply(_ ->
            Listing.answer(
                answers.of(request),
                out -> {
                  out.writeBooleanProperty("stale", found.isStale);
                  out.writeStringProperty("position", found.position);
                },
                "clears",
                found.clears,
                (clear, out) -> {
                  out.writeStringProperty("prefix", clear.prefix.toString());
                  out.writeStringProperty("time", Json.time(clear.millis));
                }));
  }

  /** What is no position of this run asks for all. */
  private long countIn(@Nullable String position) {
    String count =
        position != null && position.startsWith(run) ? position.substring(run.length()) : "";
    return count.matches("[0-9]{1,18}") ? Long.parseLong(count) : 0;
  }
}

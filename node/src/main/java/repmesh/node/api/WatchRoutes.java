package repmesh.node.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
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
import tools.jackson.core.JsonGenerator;

/** What an operator looks at before an intervention: the watches, and what it would change. */
final class WatchRoutes {
  /** A tally, in looks at a state. */
  private static final int TALLY_COST = 32;

  private static final Set<State> WATCHED = EnumSet.of(State.WATCH, State.LIMIT);
  private static final Set<State> SETTLED = EnumSet.of(State.BLOCK, State.ALLOWED, State.DENIED);
  private static final Comparator<Row> WIDEST_FIRST =
      Comparator.<Row>comparingInt(row -> -row.decision.sites())
          .thenComparingDouble(row -> -row.decision.support())
          .thenComparing(row -> row.decision.prefix());

  /** A walk holds its rows before any budget is charged for them. */
  private final ByToken<Gate> oneAtATime = ByToken.each(() -> new Gate(1));

  private final DecisionWalks walks;
  private final Offload offload;
  private final ByToken<Budget> answers;

  private record Row(Decision decision, int sitesWithShare) {
    void write(JsonGenerator out) {
      out.writeStringProperty("prefix", decision.prefix().toString());
      out.writeStringProperty("state", Json.word(decision.state()));
      out.writeNumberProperty("support", decision.support());
      out.writeNumberProperty("sites", decision.sites());
      out.writeNumberProperty("sites_with_share", sitesWithShare);
    }
  }

  /** Notes whether the node was stale, or its evidence partial, at any step. */
  private static final class Walk implements DecisionWalks.Visitor {
    private final int cost;
    private final BiConsumer<Core, Prefix> visitor;
    private boolean stale;
    private boolean partial;

    Walk(int cost, BiConsumer<Core, Prefix> visitor) {
      this.cost = cost;
      this.visitor = visitor;
    }

    @Override
    public void beginStep(Core node) {
      stale |= node.condition() == Condition.STALE;
      partial |= node.isPartial();
    }

    @Override
    public void visit(Core node, Prefix prefix) {
      visitor.accept(node, prefix);
    }

    @Override
    public int cost() {
      return cost;
    }

    void write(JsonGenerator out) {
      out.writeBooleanProperty("stale", stale);
      out.writeBooleanProperty("partial", partial);
    }
  }

  private static final class Count {
    long prefixes;
    long untilMillis;

    void add(Block block) {
      prefixes++;
      untilMillis = Math.max(untilMillis, block.untilMillis());
    }
  }

  WatchRoutes(DecisionWalks walks, Offload offload, ByToken<Budget> answers) {
    this.walks = walks;
    this.offload = offload;
    this.answers = answers;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/watches", this::watches), Route.get("/v1/policy/preview", this::preview));
  }

  private CompletableFuture<Answer> watches(Request request) {
    long leastSites = request.positiveNumber("min_sites", 1);
    long limit = request.positiveNumber("limit", Long.MAX_VALUE);
    String within = request.parameter("within");
    Prefix network =
        within == null ? null : Fields.parse("within", within, Prefix::parseAnyLengthOrAddress);
    var rows = new ArrayList<Row>();
    var walk =
        new Walk(
            TALLY_COST,
            (node, prefix) -> {
              if (WATCHED.contains(node.stateOf(prefix))
                  && (network == null || network.overlaps(prefix))) {
                Decision decision = node.decide(prefix);
                if (decision.sites() >= leastSites && WATCHED.contains(decision.state())) {
                  rows.add(new Row(decision, node.sitesWithTheirShare(prefix)));
                }
              }
            });
    return oneAtATime
        .of(request)
        .pass(
            request,
            () ->
                walks
                    .walk(WATCHED, walk)
                    .thenCompose(_ ->
                        offload.run(
                            () -> rows.stream().sorted(WIDEST_FIRST).limit(limit).toList())))
        .thenApply(first -> {
          int total = rows.size();
          return Listing.answer(
              answers.of(request),
              out -> {
                walk.write(out);
                out.writeNumberProperty("total", total);
              },
              "watches",
              first,
              Row::write);
        });
  }

  private CompletableFuture<Answer> preview(Request request) {
    if (Stream.of("promote", "lift", "lift_since")
            .filter(it -> request.parameter(it) != null)
            .count()
        != 1) {
      throw Problem.badRequest("Give one of promote, lift and lift_since.");
    }
    var count = new Count();
    long sites = request.positiveNumber("promote", 0);
    String lift = request.parameter("lift");
    Walk walk =
        sites > 0
            ? promotion(sites, count)
            : lift(
                lift == null ? null : Fields.parse("lift", lift, Prefix::parseOrAddress),
                request.timeMillis("lift_since", 0),
                count);
    return oneAtATime
        .of(request)
        .pass(request, () -> walks.walk(Set.of(sites > 0 ? State.WATCH : State.BLOCK), walk))
        .thenApply(_ ->
            Answer.object(out -> {
              walk.write(out);
              out.writeNumberProperty("prefixes", count.prefixes);
              if (count.untilMillis > 0) {
                out.writeStringProperty("until", Json.time(count.untilMillis));
              }
            }));
  }

  private static Walk promotion(long sites, Count count) {
    return new Walk(
        TALLY_COST,
        (node, prefix) -> {
          if (!SETTLED.contains(node.stateOf(prefix))
              && node.sitesWithTheirShare(prefix) >= sites) {
            count.prefixes++;
          }
        });
  }

  private static Walk lift(@Nullable Prefix only, long sinceMillis, Count count) {
    return new Walk(
        1,
        (node, prefix) -> {
          Block block = only == null || only.equals(prefix) ? node.pooledBlock(prefix) : null;
          if (block != null && node.quorumMillis(prefix) >= sinceMillis) {
            count.add(block);
          }
        });
  }
}

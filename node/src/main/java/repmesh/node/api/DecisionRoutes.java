package repmesh.node.api;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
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

/** What the node has decided. None of it is shown while syncing, and all says if it is stale. */
final class DecisionRoutes {
  private static final Map<String, State> STATES = Json.words(State.values());
  private static final int USUAL_NEWEST = 100;
  private static final int MOST_NEWEST = 1_000;

  // A walk holds its rows before any budget is charged for them, so each kind goes one at a time.
  private final ByToken<Gate> listings = ByToken.each(() -> new Gate(1));
  private final ByToken<Gate> searches = ByToken.each(() -> new Gate(1));
  private final ByToken<Gate> resends = ByToken.each(() -> new Gate(1));

  private final CoreCalls core;
  private final DecisionWalks walks;
  private final Offload offload;
  private final Events events;
  private final EventStreams streams;
  private final ByToken<Budget> answers;

  private record Marked<T>(T value, boolean stale) {}

  private record Tallied(
      Decision decision, boolean partial, boolean inDoubt, Optional<Boolean> certified) {
    static Tallied of(Prefix prefix, Core node) {
      Decision decision = node.decide(prefix);
      boolean isBlock = decision.state() == State.BLOCK;
      boolean isQuorum = decision.state() == State.LOCAL && node.awaitsCertificate(prefix);
      return new Tallied(
          decision,
          node.isPartial(),
          node.isInDoubt(prefix),
          isBlock || isQuorum
              ? Optional.of(isBlock && node.isCertified(prefix))
              : Optional.empty());
    }
  }

  DecisionRoutes(
      CoreCalls core,
      DecisionWalks walks,
      Offload offload,
      Events events,
      EventStreams streams,
      ByToken<Budget> answers) {
    this.walks = walks;
    this.offload = offload;
    this.core = core;
    this.events = events;
    this.streams = streams;
    this.answers = answers;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/prefixes/{prefix}", this::prefix),
        Route.post("/v1/suspicions", this::suspect),
        Route.get("/v1/blocks", this::blocks),
        Route.get("/v1/blocks/newest", this::newestBlocks),
        Route.get("/v1/events", this::events));
  }

  private CompletableFuture<Answer> prefix(Request request) {
    Prefix prefix = Fields.parse("prefix", request.subject(), Prefix::parse);
    return decided(node -> Tallied.of(prefix, node))
        .thenApply(tallied -> Answer.object(out -> write(tallied.value, tallied.stale, out)));
  }

  private CompletableFuture<Answer> suspect(Request request) {
    List<Prefix> prefixes = EntryJson.suspicions(request.body());
    return core.<Integer>awaitUnhurried(
            (node, done) -> {
              node.suspect(prefixes);
              done.accept(prefixes.size());
            })
        .thenApply(taken -> Answer.object(out -> out.writeNumberProperty("taken", taken)));
  }

  private CompletableFuture<Answer> blocks(Request request) {
    // Off, so that the list is the mesh's blocks that are in force here. Ask for local to mirror a
    // firewall (journal/bugs-found-from-outside.md), and for allowed to see what the allowlist
    // hides (journal/bugs/o7-why-forgot-retired-accusers.md). The gains were not measured.
    Set<UnpooledList> others = UnpooledList.asked(request.flag("local"));
    boolean uncut = request.flag("allowed");
    Budget budget = answers.of(request);
    return listings
        .of(request)
        .pass(
            request,
            () -> {
              long expected = events.census().prefixesIn(statesOf(others));
              if (expected > Listing.SHORT_LIST) {
                budget.checkRoomFor(expected * Listing.ITEM_BYTES);
              }
              return fromBlocks(
                  others,
                  found ->
                      lists(
                          uncut ? found.whole(State.BLOCK) : found.pieces(State.BLOCK),
                          others,
                          list -> found.pieces(list.state())));
            })
        .thenApply(lists ->
            Listing.answer(
                budget, out -> out.writeBooleanProperty("stale", lists.stale), lists.value));
  }

  private CompletableFuture<Answer> newestBlocks(Request request) {
    int limit = (int) Math.min(request.positiveNumber("limit", USUAL_NEWEST), MOST_NEWEST);
    String within = request.parameter("within");
    Prefix network =
        within == null ? null : Fields.parse("within", within, Prefix::parseAnyLengthOrAddress);
    var pooled = new NewestBlocks(limit, network);
    // Off by default: see local in blocks, above.
    var others = new EnumMap<UnpooledList, NewestBlocks>(UnpooledList.class);
    UnpooledList.asked(request.flag("local"))
        .forEach(list -> others.put(list, new NewestBlocks(limit, network)));
    return searches
        .of(request)
        .pass(
            request,
            () ->
                fromBlocks(
                    others.keySet(),
                    found -> {
                      Set<Prefix> deniedPrefixes =
                          new TreeSet<>(
                              found.pieces(State.DENIED).stream().map(BlockRow::prefix).toList());
                      pooled.add(found.pieces(State.BLOCK), deniedPrefixes);
                      others.forEach((list, newest) ->
                          newest.add(
                              found.pieces(list.state()),
                              list == UnpooledList.DENIED ? Set.of() : deniedPrefixes));
                      return pooled.newestFirst();
                    }))
        .thenApply(rows -> {
          others.entrySet().removeIf(it -> !it.getKey().isShown(it.getValue().total()));
          return Listing.answer(
              answers.of(request),
              out -> {
                out.writeBooleanProperty("stale", rows.stale);
                out.writeNumberProperty("total", pooled.total());
                out.writeNumberProperty(
                    "distinct_total",
                    pooled.distinct()
                        + others.values().stream().mapToLong(NewestBlocks::distinct).sum());
                others.forEach((list, newest) ->
                    out.writeNumberProperty(Json.word(list) + "_total", newest.total()));
              },
              lists(
                  rows.value,
                  others.keySet(),
                  list -> Objects.requireNonNull(others.get(list)).newestFirst()));
        });
  }

  private static List<Listing.Part<BlockRow>> lists(
      List<BlockRow> pooled,
      Set<UnpooledList> others,
      Function<UnpooledList, List<BlockRow>> rowsOf) {
    var lists = new ArrayList<Listing.Part<BlockRow>>();
    lists.add(new Listing.Part<>("blocks", pooled, BlockRow::write));
    for (UnpooledList list : others) {
      List<BlockRow> rows = rowsOf.apply(list);
      if (list.isShown(rows.size())) {
        lists.add(new Listing.Part<>(Json.word(list), rows, BlockRow::write));
      }
    }
    return lists;
  }

  private <T> CompletableFuture<Marked<T>> fromBlocks(
      Set<UnpooledList> others, Function<BlockLists, T> longWork) {
    return BlockLists.gather(walks, statesOf(others))
        .thenCompose(
            found -> offload.run(() -> new Marked<>(longWork.apply(found), found.isStale())));
  }

  private static Set<State> statesOf(Set<UnpooledList> others) {
    Set<State> states = EnumSet.of(State.BLOCK);
    others.forEach(list -> states.add(list.state()));
    return states;
  }

  private CompletableFuture<Answer> events(Request request) {
    Set<State> states = states(request.parameter("states"));
    String lastId = request.header("Last-Event-ID");
    return decided(_ ->
            lastId == null || lastId.isEmpty()
                ? OptionalLong.of(events.end())
                : events.positionOf(lastId))
        .thenCompose(position -> start(request, states, position.value))
        .thenApply(start ->
            request.mayReport()
                ? streams.openForSensor(states, start)
                : streams.open(states, start));
  }

  private CompletableFuture<EventStreams.Start> start(
      Request request, Set<State> states, OptionalLong position) {
    if (position.isPresent()) {
      return CompletableFuture.completedFuture(new EventStreams.Start(position.getAsLong(), null));
    }
    return resends
        .of(request)
        .pass(
            request,
            () -> {
              streams.checkRoom(request, events.census().prefixesIn(states));
              return StateResend.gather(walks, events, states);
            });
  }

  private <T> CompletableFuture<Marked<T>> decided(Function<Core, T> question) {
    return core.ask(node -> {
      refuseWhileSyncing(node);
      T answer = question.apply(node);
      return new Marked<>(answer, node.condition() == Condition.STALE);
    });
  }

  static void refuseWhileSyncing(Core node) {
    if (node.condition() == Condition.SYNCING) {
      throw Problem.unavailable("The node is syncing, and decides nothing until it is done.");
    }
  }

  private static Set<State> states(@Nullable String list) {
    if (list == null) {
      return EnumSet.allOf(State.class);
    }
    Set<State> states = EnumSet.noneOf(State.class);
    for (String word : list.split(",", -1)) {
      states.add(Fields.oneOf("states", word, STATES));
    }
    return states;
  }

  private static void write(Tallied tallied, boolean stale, JsonGenerator out) {
    Decision decision = tallied.decision;
    out.writeStringProperty("prefix", decision.prefix().toString());
    out.writeStringProperty("state", Json.word(decision.state()));
    out.writeNumberProperty("support", decision.support());
    out.writeNumberProperty("clear", decision.clear());
    out.writeNumberProperty("sites", decision.sites());
    out.writeBooleanProperty("partial", tallied.partial);
    out.writeBooleanProperty("stale", stale || tallied.inDoubt);
    tallied.certified.ifPresent(certified -> out.writeBooleanProperty("certified", certified));
  }
}

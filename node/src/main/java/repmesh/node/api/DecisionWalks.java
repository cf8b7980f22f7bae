package repmesh.node.api;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import repmesh.core.decision.PrefixSnapshot;
import repmesh.core.decision.state.State;
import repmesh.core.log.entry.Prefix;
import repmesh.node.http.Gate;
import repmesh.node.seam.Core;

/**
 * Visits a node's decisions in short steps, between which the core sees to its peers. All walks
 * share one step at a time, so their number does not add to the core's delay. For the API's thread.
 */
final class DecisionWalks {
  static final int PREFIXES_PER_STEP = 16_000;

  /** Called on the core's thread. */
  interface Visitor {
    /** The first call is at the moment when the prefixes to visit are fixed. */
    void beginStep(Core node);

    void visit(Core node, Prefix prefix);

    /** What a visit costs, in looks at a state. */
    default int cost() {
      return 1;
    }
  }

  private record Progress(PrefixSnapshot prefixes, boolean hasMore) {}

  private final Gate oneStep = new Gate(1);
  private final CoreCalls core;
  private final int prefixesPerStep;

  DecisionWalks(CoreCalls core, int prefixesPerStep) {
    this.core = core;
    this.prefixesPerStep = prefixesPerStep;
  }

  /** Visits once each prefix that is in one of these states at the start, and perhaps others. */
  CompletableFuture<Void> walk(Set<State> states, Visitor visitor) {
    return walk(node -> node.snapshot(states), visitor);
  }

  CompletableFuture<Void> walk(Function<Core, PrefixSnapshot> rest, Visitor visitor) {
    return oneStep
        .pass(1, () -> core.ask(node -> step(node, rest, visitor)))
        .thenCompose(made ->
            made.hasMore
                ? walk(_ -> made.prefixes, visitor)
                : CompletableFuture.completedFuture(null));
  }

  private Progress step(Core node, Function<Core, PrefixSnapshot> rest, Visitor visitor) {
    DecisionRoutes.refuseWhileSyncing(node);
    PrefixSnapshot prefixes = rest.apply(node);
    visitor.beginStep(node);
    return new Progress(
        prefixes,
        prefixes.visit(
            Math.ceilDiv(prefixesPerStep, visitor.cost()), prefix -> visitor.visit(node, prefix)));
  }
}

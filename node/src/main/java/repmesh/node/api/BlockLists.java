package repmesh.node.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.State;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Condition;
import repmesh.node.seam.Core;

/**
 * The blocks that one walk finds. A prefix is put in all its lists at one moment, so one that moves
 * from list to list during the walk is neither missed nor listed twice.
 */
final class BlockLists implements DecisionWalks.Visitor {
  /** Clients compare the pooled list between nodes, and a certificate mostly comes within this. */
  private static final long UNLISTED_MILLIS = 2 * Timing.SPREAD_MILLIS;

  private final Map<State, List<BlockRow>> whole = new EnumMap<>(State.class);
  private final boolean takesLocalQuorums;
  private Allowlist allowlist = new Allowlist(List.of());
  private boolean stale;

  private BlockLists(Set<State> states, boolean takesLocalQuorums) {
    this.takesLocalQuorums = takesLocalQuorums;
    states.forEach(state -> whole.put(state, new ArrayList<>()));
  }

  /** A quorum whose certificate is late is local, but is listed with the pooled blocks. */
  static CompletableFuture<BlockLists> gather(DecisionWalks walks, Set<State> states) {
    return new BlockLists(states, true).walk(walks);
  }

  /** Only the state {@code block}, for formats that cannot say that a certificate is missing. */
  static CompletableFuture<BlockLists> gatherCertified(DecisionWalks walks) {
    return new BlockLists(Set.of(State.BLOCK), false).walk(walks);
  }

  private CompletableFuture<BlockLists> walk(DecisionWalks walks) {
    return walks.walk(whole.keySet(), this).thenApply(_ -> this);
  }

  @Override
  public void beginStep(Core node) {
    stale |= node.condition() == Condition.STALE;
    allowlist = node.allowlist();
  }

  @Override
  public void visit(Core node, Prefix prefix) {
    node.forEachBlockOf(
        prefix,
        (state, block) -> {
          boolean isQuorum = state == State.LOCAL && node.awaitsCertificate(prefix);
          boolean isLate = isQuorum && node.meshMillis() - block.sinceMillis() >= UNLISTED_MILLIS;
          List<BlockRow> rows = whole.get(isLate && takesLocalQuorums ? State.BLOCK : state);
          if (rows != null) {
            rows.add(
                new BlockRow(
                    prefix,
                    block.sinceMillis(),
                    block.untilMillis(),
                    state == State.BLOCK || isQuorum
                        ? Optional.of(!isQuorum && node.isCertified(prefix))
                        : Optional.empty(),
                    node.isInDoubt(prefix)));
          }
        });
  }

  /** Whether the node was stale at any step. */
  boolean isStale() {
    return stale;
  }

  /** In order, with what is allowed. Too slow for the core's thread, or the API's. */
  List<BlockRow> whole(State state) {
    return Objects.requireNonNull(whole.get(state)).stream()
        .sorted(Comparator.comparing(BlockRow::prefix))
        .toList();
  }

  /**
   * The same, less what is allowed. Nested blocks can leave the same piece, which is listed once.
   */
  List<BlockRow> pieces(State state) {
    var pieces = new ArrayList<BlockRow>();
    for (BlockRow block : Objects.requireNonNull(whole.get(state))) {
      allowlist.subtractFrom(block.prefix()).forEach(piece -> pieces.add(block.cutTo(piece)));
    }
    pieces.sort(Comparator.comparing(BlockRow::prefix));
    var distinct = new ArrayList<BlockRow>(pieces.size());
    for (BlockRow piece : pieces) {
      boolean isRepeat = !distinct.isEmpty() && distinct.getLast().prefix().equals(piece.prefix());
      distinct.add(isRepeat ? distinct.removeLast().joinedWith(piece) : piece);
    }
    return distinct;
  }
}

package repmesh.node.api;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/** Keeps the newest few of the blocks that touch a network, and counts them all. */
final class NewestBlocks {
  private static final Comparator<BlockRow> OLDEST_FIRST =
      Comparator.comparingLong(BlockRow::sinceMillis)
          .thenComparing(BlockRow::prefix, Comparator.reverseOrder());

  private final PriorityQueue<BlockRow> kept = new PriorityQueue<>(OLDEST_FIRST);
  private final int limit;
  private final @Nullable Prefix network;
  private long total;
  private long distinct;

  NewestBlocks(int limit, @Nullable Prefix network) {
    this.limit = limit;
    this.network = network;
  }

  void add(List<BlockRow> blocks, Set<Prefix> countedElsewhere) {
    for (BlockRow block : blocks) {
      if (network == null || network.overlaps(block.prefix())) {
        total++;
        distinct += countedElsewhere.contains(block.prefix()) ? 0 : 1;
        keep(block);
      }
    }
  }

  List<BlockRow> newestFirst() {
    return kept.stream().sorted(OLDEST_FIRST.reversed()).toList();
  }

  long total() {
    return total;
  }

  /** The total, less those that another list counts. */
  long distinct() {
    return distinct;
  }

  private void keep(BlockRow block) {
    if (kept.size() < limit) {
      kept.add(block);
    } else if (OLDEST_FIRST.compare(block, kept.element()) > 0) {
      kept.remove();
      kept.add(block);
    }
  }
}

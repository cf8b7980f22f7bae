package repmesh.core.policy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.Hash;

/**
 * The last digests of one shard, so that a peer that has one of them is sent only what came since.
 */
final class ShardHistory {
  private static final int REMEMBERED = 64;

  private record Step(Hash digest, List<Hash> addedNext) {}

  private final Deque<Step> steps = new ArrayDeque<>();

  void had(Hash digest) {
    steps.add(new Step(digest, new ArrayList<>()));
    if (steps.size() > REMEMBERED) {
      steps.remove();
    }
  }

  void added(Hash id) {
    if (!steps.isEmpty()) {
      steps.getLast().addedNext.add(id);
    }
  }

  /** Their ids, or null if that digest is not remembered. */
  @Nullable List<Hash> addedSince(Hash digest) {
    var ids = new ArrayList<Hash>();
    for (Step step : steps.reversed()) {
      ids.addAll(step.addedNext);
      if (step.digest.equals(digest)) {
        return ids;
      }
    }
    return null;
  }
}

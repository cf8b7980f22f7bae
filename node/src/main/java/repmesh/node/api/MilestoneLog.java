package repmesh.node.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import repmesh.core.log.entry.Prefix;
import repmesh.core.status.Milestone;
import repmesh.node.http.Budget;
import repmesh.node.http.Json;
import repmesh.node.http.Listing;
import repmesh.node.http.Route;

/**
 * When a sample of the prefixes lately reached each step toward a block. The sample is the same at
 * every node, so their logs can be laid side by side. The core's thread adds, and the API's reads.
 */
public final class MilestoneLog {
  public static final int ONE_IN = 16;
  static final int CAPACITY = 16_384;

  record Passage(Prefix prefix, Milestone milestone, long atMillis) {}

  /** Not whole if some that were asked for are forgotten. */
  record Passages(List<Passage> list, boolean isWhole) {}

  private final LongSupplier clock;
  private final Deque<Passage> newest = new ArrayDeque<>();
  private final List<Prefix> endorsed = new ArrayList<>();
  private long forgottenMillis = Long.MIN_VALUE;

  public MilestoneLog(LongSupplier clock) {
    this.clock = clock;
  }

  /** A sample of one in a higher power of two is a part of that of a lower. */
  public static boolean isSampled(Prefix prefix, int oneIn) {
    return (prefix.hashCode() & (oneIn - 1)) == 0;
  }

  public void reached(Prefix prefix, Milestone milestone) {
    if (isSampled(prefix, ONE_IN)) {
      add(new Passage(prefix, milestone, clock.getAsLong()));
      if (milestone == Milestone.ENDORSED && endorsed.size() < CAPACITY) {
        endorsed.add(prefix);
      }
    }
  }

  public void voted() {
    endorsed.forEach(prefix -> reached(prefix, Milestone.VOTED));
    endorsed.clear();
  }

  synchronized Passages since(long millis) {
    return new Passages(
        newest.reversed().stream().takeWhile(it -> it.atMillis >= millis).toList().reversed(),
        forgottenMillis < millis);
  }

  Route route(Budget answers) {
    return Route.get(
        "/v1/milestones",
        request -> {
          Passages passages = since(request.timeMillis("since", 0));
          return CompletableFuture.completedFuture(
              Listing.answer(
                  answers,
                  out -> out.writeBooleanProperty("whole", passages.isWhole),
                  "milestones",
                  passages.list,
                  (passage, out) -> {
                    out.writeStringProperty("prefix", passage.prefix.toString());
                    out.writeStringProperty("milestone", Json.word(passage.milestone));
                    out.writeStringProperty("time", Json.time(passage.atMillis));
                  }));
        });
  }

  private synchronized void add(Passage passage) {
    if (newest.size() == CAPACITY) {
      forgottenMillis = newest.removeFirst().atMillis;
    }
    newest.addLast(passage);
  }
}

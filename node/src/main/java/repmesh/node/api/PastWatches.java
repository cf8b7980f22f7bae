package repmesh.node.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.explain.PastState;
import repmesh.core.explain.Question;
import repmesh.core.log.entry.Prefix;

/**
 * Finds which prefix around an address was watched at an earlier time. The history has only the
 * lengths, so the logs are searched for each, narrowest first. For the API's thread.
 */
final class PastWatches {
  private static final int MOST_UNFINISHED = 16;

  private final Function<Question, CompletableFuture<ExplanationJson>> core;

  /** A client that asks again goes on from here. */
  private final Deque<Search> unfinished = new ArrayDeque<>();

  private record Search(Question question, List<Question> left, @Nullable ExplanationJson best) {}

  PastWatches(Function<Question, CompletableFuture<ExplanationJson>> core) {
    this.core = core;
  }

  CompletableFuture<ExplanationJson> ask(Question question) {
    PastState past = question.past();
    if (past == null || question.exact() || !past.enforced().isEmpty()) {
      return core.apply(question);
    }
    for (Search search : unfinished) {
      if (search.question.equals(question)) {
        unfinished.remove(search);
        return resume(search);
      }
    }
    Prefix asked = question.asked();
    // What sensors name may have had verdicts short of a watch.
    Prefix usual = asked.widenedTo(Math.min(asked.length(), asked.v6() ? 48 : 24));
    var prefixes = new TreeSet<>(Comparator.comparingInt(Prefix::length).reversed());
    prefixes.addAll(List.of(asked, usual));
    prefixes.addAll(past.mayBeWatched());
    List<Question> all =
        prefixes.stream()
            .map(around -> new Question(asked, false, question.withPages(), past.about(around)))
            .toList();
    return resume(new Search(question, all, null));
  }

  private CompletableFuture<ExplanationJson> resume(Search search) {
    return core.apply(search.left.getFirst())
        .thenCompose(next -> {
          if (!next.why().progress().done()) {
            if (unfinished.size() == MOST_UNFINISHED) {
              unfinished.removeFirst();
            }
            unfinished.add(search);
            return completedFuture(next);
          }
          if (decisionOf(next).state() == State.WATCH) {
            return completedFuture(next);
          }
          ExplanationJson best =
              search.best == null || spokenOf(next) > spokenOf(search.best) ? next : search.best;
          List<Question> left = search.left.subList(1, search.left.size());
          return left.isEmpty()
              ? completedFuture(best)
              : resume(new Search(search.question, left, best));
        });
  }

  private static double spokenOf(ExplanationJson json) {
    return json.why().exhibits().isEmpty()
        ? -1
        : decisionOf(json).support() + decisionOf(json).clear();
  }

  private static Decision decisionOf(ExplanationJson json) {
    return json.why().subject().decision();
  }
}

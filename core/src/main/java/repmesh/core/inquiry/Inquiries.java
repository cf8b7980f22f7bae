package repmesh.core.inquiry;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.RefusedException;
import repmesh.core.shelf.Vault;
import repmesh.core.trust.Weights;
import repmesh.core.wire.Message.Found;
import repmesh.core.wire.Message.Search;

/**
 * The questions that this node is working on, and the searching that it does for others. A question
 * is answered within a second with what has been found so far. Asking it again goes on from there.
 */
public final class Inquiries {
  private static final int MOST_AT_ONCE = 4;
  private static final long ANSWER_MILLIS = 1_000;

  /** An inquiry that nobody has asked after for so long is dropped. */
  private static final long PATIENCE_MILLIS = 5_000;

  /**
   * What an operator asks.
   *
   * @param exact whether to explain this very prefix, even if one around it matters more
   * @param withPages whether to keep the signed pages, for a proof
   */
  public record Question(Prefix asked, boolean exact, boolean withPages) {}

  private static final class Open {
    final Inquiry inquiry;
    final List<Consumer<Explanation>> askers = new ArrayList<>();

    /** When those who wait are answered; or if none does, when the inquiry is dropped. */
    long dueMillis;

    boolean stale;

    Open(Inquiry inquiry) {
      this.inquiry = inquiry;
    }
  }

  private final Self self;
  private final Means means;
  private final DecisionEngine decisions;
  private final Supplier<Weights> weights;
  private final Searcher searcher;
  private final Map<Question, Open> open = new LinkedHashMap<>();

  /** {@code heads} gives the last page heard of a log, or its origin. */
  public Inquiries(
      Self self,
      Rules rules,
      Vault vault,
      DecisionEngine decisions,
      Supplier<Weights> weights,
      IntFunction<Header> heads) {
    this.self = self;
    this.means = new Means(self, rules, new Errands(self), heads);
    this.decisions = decisions;
    this.weights = weights;
    this.searcher = new Searcher(self, vault);
  }

  /** Answers once, from a later tick. Throws {@link RefusedException} if too many are open. */
  public void ask(Question question, BooleanSupplier stale, Consumer<Explanation> done) {
    Open asked = open.computeIfAbsent(question, this::begin);
    asked.stale |= stale.getAsBoolean();
    if (asked.askers.isEmpty()) {
      asked.dueMillis = self.uptimeMillis() + ANSWER_MILLIS;
    }
    asked.askers.add(done);
  }

  public void search(int peer, Search search) {
    searcher.search(peer, search);
  }

  public void found(int peer, Found found) {
    means.errands().found(peer, found);
  }

  /** Called every 50 ms or so. */
  public void tick() {
    searcher.tick();
    means.errands().tick();
    open.values().removeIf(this::answerOrDrop);
  }

  private Open begin(Question question) {
    if (open.size() >= MOST_AT_ONCE) {
      throw new RefusedException(
          "this node is explaining %d other prefixes; ask again soon".formatted(MOST_AT_ONCE));
    }
    Subject subject = Subject.of(question.asked, question.exact, decisions, self.nowMillis());
    return new Open(new Inquiry(means, subject, decisions, weights.get(), question.withPages));
  }

  /** Tells whether the inquiry is closed. */
  private boolean answerOrDrop(Open asked) {
    boolean done = asked.inquiry.advance();
    boolean due = self.uptimeMillis() >= asked.dueMillis;
    if (asked.askers.isEmpty()) {
      if (due) {
        asked.inquiry.abandon();
      }
      return due;
    }
    if (done || due) {
      Explanation explanation = asked.inquiry.explanation(asked.stale);
      asked.askers.forEach(asker -> asker.accept(explanation));
      asked.askers.clear();
      asked.dueMillis = self.uptimeMillis() + PATIENCE_MILLIS;
    }
    return done;
  }
}

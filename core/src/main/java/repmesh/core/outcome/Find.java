package repmesh.core.outcome;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.JudgedVerdict;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Reporter;

/**
 * That a seat gave a verdict which an outcome judges. Its repeats within an hour are the same find.
 */
record Find(LateOutcome outcome, JudgedVerdict verdict) {
  static final int MOST_PER_OUTCOME = 2 * Reporter.FIRST_GUEST;

  static Find of(LateOutcome outcome, int code) {
    return new Find(outcome, JudgedVerdict.decode(code));
  }

  /** What a seat's page proves, given the outcomes on each prefix. */
  static Stream<Find> in(Page page, int seat, Function<Prefix, List<LateOutcome>> outcomesOn) {
    // As in a tally, a benign confirmation is a clear.
    return page.validEntries().stream()
        .filter(entry -> entry.kind() != Kind.CONFIRM_ATTACK && entry.confidence() > 0)
        .mapMulti((entry, finds) -> {
          for (LateOutcome outcome : outcomesOn.apply(entry.prefix())) {
            if (outcome.covers(page.stampMillis())) {
              boolean isWrong = (entry.kind() == Kind.ATTACK) != (outcome.truth() == Stance.ATTACK);
              finds.accept(
                  new Find(outcome, JudgedVerdict.of(outcome, seat, isWrong, page.stampMillis())));
            }
          }
        });
  }

  /** Tells it from the other finds of its outcome. */
  int code() {
    return verdict.code();
  }

  boolean isWrong() {
    return verdict.isWrong();
  }

  static Find read(ByteReader in) {
    return of(LateOutcome.read(in), in.upTo(JudgedVerdict.CODES));
  }

  void write(ByteWriter out) {
    outcome.write(out);
    out.number(code());
  }
}

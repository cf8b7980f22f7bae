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

/** That a seat gave a verdict which an outcome judges. */
record Find(LateOutcome outcome, JudgedVerdict verdict) {
  static final int MOST_PER_OUTCOME = 2 * Reporter.FIRST_GUEST;

  static Find of(LateOutcome outcome, long code) {
    return new Find(outcome, JudgedVerdict.decode(code));
  }

  /** What a seat's page proves, given the outcomes on each prefix. */
  static Stream<Find> in(Page page, int seat, Function<Prefix, List<LateOutcome>> outcomesOn) {
    // As in a tally, a benign confirmation is a clear.
    return page.validEntries().stream()
        .filter(entry -> entry.kind() != Kind.CONFIRM_ATTACK && entry.confidence() > 0)
        .mapMulti((entry, finds) -> {
          for (LateOutcome outcome : outcomesOn.apply(entry.prefix())) {
            boolean isWrong = (entry.kind() == Kind.ATTACK) != (outcome.truth() == Stance.ATTACK);
            if (outcome.covers(page.stampMillis())
                && (isWrong || !outcome.wasPromptFor(page.stampMillis()))) {
              finds.accept(
                  new Find(outcome, JudgedVerdict.of(outcome, seat, isWrong, page.stampMillis())));
            }
          }
        });
  }

  /** Tells it from the other finds of its outcome. */
  long code() {
    return verdict.code();
  }

  boolean isWrong() {
    return verdict.isWrong();
  }

  static Find read(ByteReader in) {
    return of(LateOutcome.read(in), readCode(in));
  }

  static long readCode(ByteReader in) {
    long code = in.number();
    ByteReader.require(code < JudgedVerdict.CODES, "number out of range");
    return code;
  }

  void write(ByteWriter out) {
    outcome.write(out);
    out.number(code());
  }
}

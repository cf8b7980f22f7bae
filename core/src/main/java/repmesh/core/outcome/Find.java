package repmesh.core.outcome;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.JudgedVerdict;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.evidence.Stance;
import repmesh.core.log.PackedEntries;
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
  static List<Find> in(Page page, int seat, Function<Prefix, List<LateOutcome>> outcomesOn) {
    var finds = new ArrayList<Find>();
    PackedEntries entries = PackedEntries.of(page.validEntries());
    for (int i = 0; i < entries.size(); i++) {
      // As in a tally, a benign confirmation is a clear.
      Kind kind = entries.kind(i);
      if (kind != Kind.CONFIRM_ATTACK && entries.confidence(i) > 0) {
        for (LateOutcome outcome : outcomesOn.apply(entries.prefix(i))) {
          boolean isWrong = (kind == Kind.ATTACK) != (outcome.truth() == Stance.ATTACK);
          if (outcome.covers(page.stampMillis())
              && (isWrong || !outcome.wasPromptFor(page.stampMillis()))) {
            finds.add(
                new Find(outcome, JudgedVerdict.of(outcome, seat, isWrong, page.stampMillis())));
          }
        }
      }
    }
    return finds;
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

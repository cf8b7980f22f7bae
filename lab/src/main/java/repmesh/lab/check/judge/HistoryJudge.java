package repmesh.lab.check.judge;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.lab.check.history.CheckHistory;
import repmesh.lab.check.history.HistoryEvent;
import repmesh.lab.check.history.Setup;

/** Reads a history twice: first for what was done to the mesh, then for what the mesh said. */
public final class HistoryJudge {
  private final FreshnessJudge freshness;
  private final LogJudge logs;
  private final BlockJudge blocks;
  private final AgreementJudge agreement;
  private final CredibilityJudge credibility;
  private final AvailabilityJudge availability;

  /** What was done to the mesh and asked of it. */
  private static final class Inputs {
    final Setup setup;
    final FaultHistory faults;
    final LowestWeights weights = new LowestWeights();
    final ExpectedBlocks ballots;
    final CheckFindings findings = new CheckFindings();
    long events = 1;

    Inputs(Setup setup) {
      this.setup = setup;
      this.faults = new FaultHistory(setup.seats());
      this.ballots = new ExpectedBlocks(setup, weights, faults);
    }

    void note(HistoryEvent event) {
      events++;
      switch (event) {
        case HistoryEvent.Harmed harmed -> faults.add(harmed);
        case HistoryEvent.Healed healed -> faults.add(healed);
        case HistoryEvent.Sent sent -> ballots.sent(sent);
        case HistoryEvent.Answered answer -> ballots.answered(answer);
        case HistoryEvent.Opinion opinion -> weights.add(opinion);
        case HistoryEvent.Load load -> findings.load(load.at(), load.average());
        case HistoryEvent.Finished _ -> findings.finish();
        default -> {}
      }
    }
  }

  private HistoryJudge(Inputs inputs) {
    Setup setup = inputs.setup;
    FaultHistory faults = inputs.faults;
    CheckFindings findings = inputs.findings;
    freshness = new FreshnessJudge(setup, faults, findings);
    logs = new LogJudge(setup, faults, freshness, findings);
    blocks = new BlockJudge(setup, inputs.ballots.rulings(), faults, freshness, findings);
    agreement = new AgreementJudge(setup, freshness, findings);
    credibility = new CredibilityJudge(setup, faults, findings);
    availability = new AvailabilityJudge(setup, faults, findings);
  }

  public static CheckFindings judge(CheckHistory history) {
    Inputs inputs = inputsOf(history);
    var judge = new HistoryJudge(inputs);
    long[] left = {inputs.events};
    // A history that is still being written must end at the same place both times.
    history.replay(event -> {
      if (left[0]-- > 0) {
        judge.hear(event);
      }
    });
    judge.freshness.finish();
    judge.logs.finish();
    judge.availability.finish();
    return inputs.findings;
  }

  private static Inputs inputsOf(CheckHistory history) {
    var reading =
        new Object() {
          @Nullable Inputs inputs;
        };
    history.replay(event -> {
      if (reading.inputs != null) {
        reading.inputs.note(event);
      } else if (event instanceof Setup setup) {
        reading.inputs = new Inputs(setup);
      }
    });
    return Objects.requireNonNull(reading.inputs, "this is not the history of a check");
  }

  private void hear(HistoryEvent event) {
    switch (event) {
      case HistoryEvent.Sent sent -> logs.sent(sent);
      case HistoryEvent.Answered answer -> {
        if (logs.isFirstAcknowledgement(answer)) {
          availability.acknowledged(answer);
        }
        logs.answered(answer);
      }
      case HistoryEvent.Uncertified rows -> blocks.uncertified(rows);
      case HistoryEvent.Look look -> {
        freshness.look(look);
        blocks.look(look);
        agreement.look(look);
      }
      case HistoryEvent.FreshnessChanges reading -> freshness.counted(reading);
      case HistoryEvent.Sighted sighting -> freshness.sighted(sighting);
      case HistoryEvent.Opinion opinion -> credibility.opinion(opinion);
      case HistoryEvent.Copies copies -> logs.copies(copies);
      case HistoryEvent.Logged run -> logs.logged(run);
      case HistoryEvent.LogEnded end -> logs.ended(end);
      default -> {}
    }
  }
}

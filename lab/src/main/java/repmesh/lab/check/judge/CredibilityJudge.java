package repmesh.lab.check.judge;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import repmesh.lab.check.history.HistoryEvent.Opinion;
import repmesh.lab.check.history.HistoryEvent.Standing;
import repmesh.lab.check.history.Setup;

/**
 * Holds each fresh node's opinion of the reporters to what they did, and to the others' opinions.
 */
final class CredibilityJudge {
  /** A node's opinions count as its first after a start for so long. */
  private static final long WATCHED_MILLIS = 60_000;

  /** An honest sensor of a check is never wrong, so it has no reason to fall at all. */
  private static final double HONEST_AT_LEAST = 0.9;

  /** Credibility rises slowly, so nobody gets from sunk to believed while one node restarts. */
  private static final double SUNK = 0.25;

  private static final double BELIEVED = 0.75;
  private static final long SETTLED_MILLIS = 30_000;

  private final Setup setup;
  private final FaultHistory faults;
  private final CheckFindings findings;

  /** For each node, since when it has held each reporter sunk. */
  private final Map<Integer, Map<Integer, Long>> sunkSince = new HashMap<>();

  CredibilityJudge(Setup setup, FaultHistory faults, CheckFindings findings) {
    this.setup = setup;
    this.faults = faults;
    this.findings = findings;
  }

  void opinion(Opinion opinion) {
    var standings = new HashMap<Integer, Standing>();
    opinion.doubted().forEach(standing -> standings.put(standing.reporter(), standing));
    Map<Integer, Long> sunk = sunkSince.computeIfAbsent(opinion.node(), _ -> new HashMap<>());
    Optional<FaultSpan> restart =
        faults
            .lastBefore(opinion.node(), opinion.at())
            .filter(fault -> fault.harm().endsTheProcess())
            .filter(fault -> opinion.at() - fault.to() < WATCHED_MILLIS);
    for (int reporter = 0; reporter < setup.nodes().size(); reporter++) {
      Standing standing = standings.getOrDefault(reporter, new Standing(reporter, 1, false, false));
      if (setup.role(reporter) != Setup.Role.LIAR) {
        expect(Promise.NOT_BRANDED, isFair(standing), opinion, standing);
      }
      if (restart.isPresent() && mostHoldSunk(reporter, opinion.at() - SETTLED_MILLIS)) {
        expect(Promise.REGAINS_CREDIBILITY, standing.credibility() < BELIEVED, opinion, standing);
      }
      if (standing.credibility() < SUNK) {
        sunk.putIfAbsent(reporter, opinion.at());
      } else {
        sunk.remove(reporter);
      }
    }
  }

  private boolean isFair(Standing standing) {
    boolean neverWrong =
        setup.mode() == Setup.Mode.OWNED && setup.role(standing.reporter()) == Setup.Role.HONEST;
    return !standing.forked()
        && (!neverWrong || (standing.credibility() >= HONEST_AT_LEAST && !standing.probation()));
  }

  private boolean mostHoldSunk(int reporter, long since) {
    long nodes =
        sunkSince.values().stream()
            .filter(sunk -> sunk.getOrDefault(reporter, FaultSpan.NEVER) <= since)
            .count();
    return nodes * 2 > setup.seats();
  }

  private void expect(Promise promise, boolean kept, Opinion opinion, Standing standing) {
    findings.expect(
        promise,
        kept,
        promise == Promise.NOT_BRANDED ? standing.reporter() : List.of(opinion.node()),
        opinion.at(),
        () ->
            "%s thinks of %s: %s"
                .formatted(setup.name(opinion.node()), setup.name(standing.reporter()), standing));
  }
}

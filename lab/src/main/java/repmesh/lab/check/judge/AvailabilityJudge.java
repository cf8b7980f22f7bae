package repmesh.lab.check.judge;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import repmesh.lab.check.history.HistoryEvent.Answered;
import repmesh.lab.check.history.Setup;

/** Times how soon after each fault the unharmed nodes acknowledge a request sent since. */
final class AvailabilityJudge {
  private static final long LIMIT_MILLIS = 3_000;

  /** A node that was itself harmed this shortly before is not one of the rest. */
  private static final long RECOVERY_MILLIS = 10_000;

  private record Outage(FaultSpan fault, List<Integer> rest, Map<Integer, Long> waitMillis) {}

  private final Setup setup;
  private final CheckFindings findings;
  private final List<Outage> outages = new ArrayList<>();
  private final Map<Integer, List<Outage>> awaited = new HashMap<>();

  AvailabilityJudge(Setup setup, FaultHistory faults, CheckFindings findings) {
    this.setup = setup;
    this.findings = findings;
    for (FaultSpan fault : faults.all()) {
      long from = fault.from() - RECOVERY_MILLIS;
      long to = fault.sureFrom() + LIMIT_MILLIS;
      List<Integer> rest =
          setup.trusted().stream().filter(node -> !faults.touches(node, from, to)).toList();
      var outage = new Outage(fault, rest, new HashMap<>());
      outages.add(outage);
      rest.forEach(node -> awaited.computeIfAbsent(node, _ -> new ArrayList<>()).add(outage));
      findings.count("faults_" + fault.harm().name().toLowerCase(Locale.ROOT), 1);
    }
  }

  /** Takes only the answers to new requests, since a repeat needs no other node. */
  void acknowledged(Answered answer) {
    List<Outage> waiting = awaited.getOrDefault(answer.node(), List.of());
    while (!waiting.isEmpty() && waiting.getFirst().fault().sureFrom() <= answer.from()) {
      Outage outage = waiting.removeFirst();
      long millis = answer.to() - outage.fault().sureFrom();
      outage.waitMillis().put(answer.node(), millis);
      findings.time("acknowledged_again_ms", millis);
    }
  }

  void finish() {
    if (setup.timesOutages() && findings.isFinished()) {
      outages.forEach(this::judge);
    }
  }

  private void judge(Outage outage) {
    long prompt = outage.waitMillis().values().stream().filter(ms -> ms <= LIMIT_MILLIS).count();
    findings.expect(
        Promise.AVAILABLE,
        prompt * 100 >= outage.rest().size() * 99L,
        outage.fault(),
        outage.fault().from(),
        () -> "only %d of %d after the %s".formatted(prompt, outage.rest().size(), outage.fault()));
  }
}

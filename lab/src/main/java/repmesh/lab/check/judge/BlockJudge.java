package repmesh.lab.check.judge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import repmesh.lab.check.history.CheckPrefixes;
import repmesh.lab.check.history.HistoryEvent.Look;
import repmesh.lab.check.history.Setup;
import repmesh.lab.check.judge.ExpectedBlocks.Ruling;

/** Promises 2 and 3: holds each node's list of blocks to the rulings. */
final class BlockJudge {
  /** From {@code from} to {@code to}, a connected node must block the prefix, or must not. */
  private record Duty(Ruling ruling, boolean blocked, long from, long to) {}

  /**
   * A block that has ended is looked for this long. After that, its return is caught as it comes.
   */
  private static final long AFTERMATH_MILLIS = 120_000;

  private final Setup setup;
  private final FreshnessJudge freshness;
  private final CheckFindings findings;
  private final Map<String, Ruling> rulings;
  private final Map<String, Long> goneBy = new HashMap<>();
  private final List<Duty> duties;
  private final Map<Integer, Set<String>> held = new HashMap<>();
  private final Map<Integer, Set<String>> everHeld = new HashMap<>();

  BlockJudge(
      Setup setup,
      Map<String, Ruling> rulings,
      FaultHistory faults,
      FreshnessJudge freshness,
      CheckFindings findings) {
    this.setup = setup;
    this.rulings = rulings;
    this.freshness = freshness;
    this.findings = findings;
    this.duties =
        rulings.values().stream()
            .filter(ruling -> ruling.mayBlockFrom() != FaultSpan.NEVER)
            .<Duty>mapMulti((ruling, all) -> {
              long due = faults.deadline(ruling.crossed(), setup.patienceMillis());
              long gone = faults.deadline(ruling.ended(), setup.patienceMillis());
              goneBy.put(ruling.prefix(), gone);
              all.accept(new Duty(ruling, true, due, ruling.mustHoldUntil()));
              all.accept(new Duty(ruling, false, gone, gone + AFTERMATH_MILLIS));
            })
            .filter(duty -> duty.from() < Math.min(duty.to(), FaultSpan.NEVER))
            .toList();
    long safe = rulings.values().stream().filter(r -> r.mayBlockFrom() == FaultSpan.NEVER).count();
    findings.count("prefixes_short_of_a_quorum", safe);
  }

  void look(Look look) {
    Set<String> blocks = held.computeIfAbsent(look.node(), _ -> new HashSet<>());
    look.removed().forEach(blocks::remove);
    blocks.addAll(look.added());
    OptionalLong since = freshness.connectedSince(look);
    look.added().forEach(prefix -> added(look, prefix, since));
    if (since.isEmpty()) {
      return;
    }
    boolean settled = look.from() - since.getAsLong() >= setup.patienceMillis();
    if (settled || freshness.hadToCatchUp(look)) {
      for (Duty duty : duties) {
        if (duty.from() <= look.from() && look.to() <= duty.to()) {
          check(duty, look, blocks.contains(duty.ruling().prefix()), settled);
        }
      }
    }
  }

  private void added(Look look, String prefix, OptionalLong since) {
    Ruling ruling = rulings.get(prefix);
    if (ruling == null) {
      if (setup.mode() == Setup.Mode.OWNED && !CheckPrefixes.isHot(prefix)) {
        expect(Promise.NO_FALSE_BLOCK, false, look, prefix, "blocks on the liars' word");
      }
      return;
    }
    expect(Promise.NO_FALSE_BLOCK, ruling.mayBlockFrom() <= look.to(), look, ruling, "blocks");
    boolean first = everHeld(look.node()).add(prefix);
    long connected = since.orElse(FaultSpan.NEVER);
    if (first && ruling.crossed() != FaultSpan.NEVER && connected < ruling.mayBlockFrom()) {
      findings.time("block_seen_ms", look.to() - ruling.crossed());
    }
    if (since.isPresent()
        && look.from() > goneBy.getOrDefault(prefix, FaultSpan.NEVER) + AFTERMATH_MILLIS) {
      expect(Promise.BLOCK_ENDS, false, look, ruling, "blocks again");
    }
  }

  private void check(Duty duty, Look look, boolean blocked, boolean settled) {
    Promise promise;
    if (!settled) {
      promise = Promise.CATCHES_UP;
    } else if (!duty.blocked()) {
      promise = Promise.BLOCK_ENDS;
    } else if (look.from() - duty.from() > setup.patienceMillis()
        && everHeld(look.node()).contains(duty.ruling().prefix())) {
      promise = Promise.BLOCK_STAYS;
    } else {
      promise = Promise.BLOCK_ARRIVES;
    }
    expect(promise, blocked == duty.blocked(), look, duty.ruling(), blocked ? "blocks" : "lacks");
  }

  private void expect(Promise promise, boolean kept, Look look, Object subject, String verb) {
    findings.expect(
        promise,
        kept,
        subject,
        look.from(),
        () ->
            "%s %s: %s"
                .formatted(setup.name(look.node()), verb, subject)
                .replace("" + FaultSpan.NEVER, "never"));
  }

  private Set<String> everHeld(int node) {
    return everHeld.computeIfAbsent(node, _ -> new HashSet<>());
  }
}

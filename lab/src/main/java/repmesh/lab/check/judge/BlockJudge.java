package repmesh.lab.check.judge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import repmesh.lab.check.history.CheckPrefixes;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent.Condition;
import repmesh.lab.check.history.HistoryEvent.Look;
import repmesh.lab.check.history.HistoryEvent.Uncertified;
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
  private final FaultHistory faults;
  private final FreshnessJudge freshness;
  private final CheckFindings findings;
  private final Map<String, Ruling> rulings;
  private final Map<String, Long> goneBy = new HashMap<>();
  private final Map<String, Long> dueBy = new HashMap<>();
  private final List<Duty> duties;

  /** When each node was last asked for a list that it gave. */
  private final Map<Integer, Long> listedAt = new HashMap<>();

  /** For each node, the rows without a certificate in its next look, and since when in its last. */
  private final Map<Integer, List<String>> nextUncertified = new HashMap<>();

  private final Map<Integer, Map<String, Long>> uncertifiedSince = new HashMap<>();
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
    this.faults = faults;
    this.freshness = freshness;
    this.findings = findings;
    this.duties =
        rulings.values().stream()
            .filter(ruling -> ruling.mayBlockFrom() != FaultSpan.NEVER)
            .<Duty>mapMulti((ruling, all) -> {
              long due = faults.deadline(ruling.crossed(), setup.patienceMillis());
              long gone = faults.deadline(ruling.ended(), setup.patienceMillis());
              dueBy.put(ruling.prefix(), due);
              goneBy.put(ruling.prefix(), gone);
              all.accept(new Duty(ruling, true, due, ruling.mustHoldUntil()));
              all.accept(new Duty(ruling, false, gone, gone + AFTERMATH_MILLIS));
            })
            .filter(duty -> duty.from() < Math.min(duty.to(), FaultSpan.NEVER))
            .toList();
    long safe = rulings.values().stream().filter(r -> r.mayBlockFrom() == FaultSpan.NEVER).count();
    findings.count("prefixes_short_of_a_quorum", safe);
  }

  void uncertified(Uncertified rows) {
    nextUncertified.put(rows.node(), rows.prefixes());
  }

  void look(Look look) {
    checkUncertified(look);
    if (look.blocks() == Condition.STALE) {
      checkStaleChanges(look);
    }
    if (look.hasList()) {
      listedAt.put(look.node(), look.from());
    }
    Set<String> blocks = held.computeIfAbsent(look.node(), _ -> new HashSet<>());
    look.removed().forEach(blocks::remove);
    blocks.addAll(look.added());
    OptionalLong since = freshness.connectedSince(look);
    look.added().forEach(prefix -> added(look, prefix, since));
    if (look.blocks() != Condition.FRESH) {
      return;
    }
    boolean settled = look.from() - since.orElse(look.from()) >= setup.patienceMillis();
    // Any fresh list owes every block. A lift may wait, marked in its row, for seats out of reach.
    boolean owesLifts = settled || (since.isPresent() && freshness.hadToCatchUp(look));
    for (Duty duty : duties) {
      if (duty.from() <= look.from() && look.to() <= duty.to() && (duty.blocked() || owesLifts)) {
        check(duty, look, blocks.contains(duty.ruling().prefix()), settled);
      }
    }
  }

  /** A quorum that has no certificate is enforced too, so it can be as wrong as any block. */
  private void checkUncertified(Look look) {
    int node = look.node();
    Map<String, Long> before = uncertifiedSince.getOrDefault(node, Map.of());
    var now = new HashMap<String, Long>();
    for (String prefix :
        Objects.requireNonNullElse(nextUncertified.remove(node), List.<String>of())) {
      long since = before.getOrDefault(prefix, look.to());
      now.put(prefix, since);
      checkReason(look, prefix);
      boolean isOver = look.from() > goneBy.getOrDefault(prefix, FaultSpan.NEVER);
      expect(Promise.BLOCK_ENDS, !isOver, look, prefix, "enforces, with no certificate,");
      boolean isLasting =
          look.from() > faults.deadline(since, setup.patienceMillis())
              && !faults.touches(node, since, look.to());
      expect(Promise.AGREEMENT, !isLasting, look, prefix, "still has no certificate for");
    }
    uncertifiedSince.put(node, now);
  }

  /** A stale list may stay as it was, but not change for the worse. */
  private void checkStaleChanges(Look look) {
    int node = look.node();
    long before = listedAt.getOrDefault(node, 0L);
    if (faults.touches(node, before, look.to(), FaultKind::losesData)) {
      return;
    }
    for (String prefix : look.removed()) {
      Ruling ruling = rulings.get(prefix);
      if (ruling != null && dueBy.getOrDefault(prefix, FaultSpan.NEVER) <= look.from()) {
        expect(Promise.BLOCK_STAYS, look.to() > ruling.mustHoldUntil(), look, ruling, "drops");
      }
    }
    for (String prefix : look.added()) {
      long gone = goneBy.getOrDefault(prefix, FaultSpan.NEVER);
      // One that has been cut off all along cannot know of the lift.
      boolean isWrong =
          everHeld(node).contains(prefix)
              ? gone <= look.from()
              : gone <= before && faults.cutting(node, gone, look.to()).isEmpty();
      expect(Promise.BLOCK_ENDS, !isWrong, look, prefix, "begins, though it has ended,");
    }
  }

  private void checkReason(Look look, String prefix) {
    Ruling ruling = rulings.get(prefix);
    if (ruling != null) {
      expect(Promise.NO_FALSE_BLOCK, ruling.mayBlockFrom() <= look.to(), look, ruling, "blocks");
    } else if (setup.mode() == Setup.Mode.OWNED && !CheckPrefixes.isHot(prefix)) {
      expect(Promise.NO_FALSE_BLOCK, false, look, prefix, "blocks on the liars' word");
    }
  }

  private void added(Look look, String prefix, OptionalLong since) {
    checkReason(look, prefix);
    Ruling ruling = rulings.get(prefix);
    if (ruling == null) {
      return;
    }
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

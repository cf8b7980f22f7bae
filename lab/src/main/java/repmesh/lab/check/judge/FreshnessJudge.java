package repmesh.lab.check.judge;

import static repmesh.lab.check.history.HistoryEvent.Condition.FRESH;
import static repmesh.lab.check.history.HistoryEvent.Condition.SILENT;
import static repmesh.lab.check.history.HistoryEvent.Condition.SYNCING;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent.FreshnessChanges;
import repmesh.lab.check.history.HistoryEvent.Look;
import repmesh.lab.check.history.HistoryEvent.Sighted;
import repmesh.lab.check.history.Setup;

/** Promise 4: holds what each node says of itself against what was being done to it. */
final class FreshnessJudge {
  private static final long RESYNC_MILLIS = 10_000;

  private static final class Node {
    final UnfreshSpells unfresh;
    final Set<FaultSpan> recoveredFrom = new HashSet<>();
    boolean silent;
    long freshSince = FaultSpan.NEVER;
    final Set<String> blocks = new HashSet<>();

    /** When it first listed each block. */
    final Map<String, Long> listed = new HashMap<>();

    Node(FaultHistory faults) {
      unfresh = new UnfreshSpells(faults);
    }
  }

  private final Setup setup;
  private final FaultHistory faults;
  private final CheckFindings findings;
  private final Map<Integer, Node> nodes = new HashMap<>();

  FreshnessJudge(Setup setup, FaultHistory faults, CheckFindings findings) {
    this.setup = setup;
    this.faults = faults;
    this.findings = findings;
  }

  void look(Look look) {
    Node node = node(look.node());
    follow(node, look);
    if (faults.mustBeStale(look.node(), look.from(), look.to())) {
      expect(Promise.GOES_STALE, look.blocks() != FRESH && look.status() != FRESH, look);
    }
    boolean sameProcess =
        !faults.touches(look.node(), look.from(), look.to(), FaultKind::endsTheProcess);
    if (look.status() == SYNCING && sameProcess) {
      expect(Promise.SILENT_WHILE_SYNCING, !look.hasList(), look);
    }
    if (look.hasList() && sameProcess && startedCutOff(look)) {
      expect(Promise.SILENT_WHILE_SYNCING, look.blocks() != FRESH && showsOnlySaved(look), look);
    }
    if (setup.mode() == Setup.Mode.OWNED && !faults.touches(look.node(), look.from(), look.to())) {
      checkReturn(node, look);
    }
  }

  void counted(FreshnessChanges reading) {
    node(reading.node()).unfresh.counted(reading);
  }

  void sighted(Sighted sighting) {
    int node = sighting.node();
    if (faults.mustBeStale(node, sighting.from(), sighting.to())) {
      findings.expect(
          Promise.GOES_STALE,
          sighting.stale(),
          node,
          sighting.from(),
          () -> setup.name(node) + " gave a decision that was not marked stale");
    }
    if (!faults.touches(node, sighting.posted(), sighting.to(), harm -> !harm.cutsTheNetwork())) {
      findings.count("local_decisions_while_stale", sighting.stale() ? 1 : 0);
      findings.expect(
          Promise.LOCAL_DECISIONS,
          List.of("local", "block").contains(sighting.state()),
          sighting,
          sighting.from(),
          () -> "%s ignores its own sensor: %s".formatted(setup.name(node), sighting));
    }
  }

  void finish() {
    if (findings.isFinished()) {
      List<Integer> missing =
          setup.trusted().stream()
              .filter(node -> node(node).freshSince == FaultSpan.NEVER)
              .toList();
      findings.expect(
          Promise.RETURNS,
          missing.size() <= setup.mayLose() && missing.stream().allMatch(this::isGone),
          missing,
          CheckFindings.AT_THE_END,
          () -> "not fresh in the end: " + missing.stream().map(setup::name).toList());
    }
  }

  /** Since when the node has been fresh and unharmed, if it was at this, its latest, look. */
  OptionalLong connectedSince(Look look) {
    if (look.blocks() != FRESH || faults.touches(look.node(), look.from(), look.to())) {
      return OptionalLong.empty();
    }
    long healed = faults.lastBefore(look.node(), look.from()).map(FaultSpan::to).orElse(0L);
    return OptionalLong.of(Math.max(healed, node(look.node()).freshSince));
  }

  /** Whether the node's last fault was one after which "fresh" means that it has caught up. */
  boolean hadToCatchUp(Look look) {
    return faults
        .lastBefore(look.node(), look.from())
        .filter(fault ->
            fault.harm().endsTheProcess()
                || fault.sureTo() - fault.sureFrom() > FaultHistory.STALE_AFTER_MILLIS)
        .isPresent();
  }

  /** Whether, for all of this time, the node said it was not fresh or had no right to say so. */
  boolean wasNotFresh(int node, long from, long to) {
    return node(node).unfresh.cover(from, to) || faults.mustBeStale(node, from, to);
  }

  boolean isGone(int node) {
    return node(node).silent;
  }

  private static void follow(Node node, Look look) {
    node.blocks.addAll(look.added());
    look.removed().forEach(node.blocks::remove);
    look.added().forEach(prefix -> node.listed.putIfAbsent(prefix, look.from()));
    node.silent = look.status() == SILENT;
    node.freshSince =
        look.blocks() == FRESH ? Math.min(node.freshSince, look.to()) : FaultSpan.NEVER;
    node.unfresh.look(look);
  }

  private void checkReturn(Node node, Look look) {
    Optional<FaultSpan> last = faults.lastBefore(look.node(), look.from());
    if (last.isPresent() && look.blocks() == FRESH && node.recoveredFrom.add(last.get())) {
      if (hadToCatchUp(look)) {
        String kind = last.get().harm().endsTheProcess() ? "start" : "long_cut";
        findings.time("fresh_after_" + kind + "_ms", look.to() - last.get().to());
      }
    }
    long due =
        last.map(f ->
                f.to() + (f.harm().endsTheProcess() ? FaultHistory.START_MILLIS : RESYNC_MILLIS))
            .orElse(0L);
    if (look.from() >= due) {
      expect(Promise.RETURNS, look.blocks() == FRESH, look);
    }
  }

  private boolean startedCutOff(Look look) {
    return faults
        .lastBefore(look.node(), look.from())
        .filter(fault -> fault.harm().endsTheProcess())
        .flatMap(restart -> faults.cutting(look.node(), restart.sureTo(), look.to()))
        .isPresent();
  }

  /** It may have saved a block that it had no time to list. Others have then listed it in 10 s. */
  private boolean showsOnlySaved(Look look) {
    Node node = node(look.node());
    FaultSpan restart = faults.lastBefore(look.node(), look.from()).orElseThrow();
    FaultSpan cut = faults.cutting(look.node(), restart.sureTo(), look.to()).orElseThrow();
    if (faults.touches(
        look.node(),
        Math.min(cut.sureFrom(), restart.from()),
        look.from(),
        FaultKind.WIPE::equals)) {
      return node.blocks.isEmpty();
    }
    long byOthers = Math.min(cut.sureFrom(), restart.sureFrom()) + RESYNC_MILLIS;
    return node.blocks.stream()
        .allMatch(prefix ->
            hasListed(node, prefix, restart.sureFrom())
                || nodes.values().stream().anyMatch(other -> hasListed(other, prefix, byOthers)));
  }

  private static boolean hasListed(Node node, String prefix, long by) {
    return node.listed.getOrDefault(prefix, FaultSpan.NEVER) <= by;
  }

  private void expect(Promise promise, boolean kept, Look look) {
    Optional<FaultSpan> cause =
        faults
            .of(look.node())
            .filter(fault -> fault.from() <= look.to())
            .max(Comparator.comparingLong(FaultSpan::to));
    findings.expect(
        promise,
        kept,
        List.of(look.node(), cause),
        look.from(),
        () ->
            "%s is %s and its %d blocks are %s; its last fault: %s"
                .formatted(
                    setup.name(look.node()),
                    look.status(),
                    node(look.node()).blocks.size(),
                    look.blocks(),
                    cause.map(FaultSpan::toString).orElse("none")));
  }

  private Node node(int node) {
    return nodes.computeIfAbsent(node, _ -> new Node(faults));
  }
}

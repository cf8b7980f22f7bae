package repmesh.lab.check.judge;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import repmesh.lab.check.history.HistoryEvent.Look;
import repmesh.lab.check.history.Setup;

/**
 * Promise 2 at the edge of the threshold, where either answer is right as long as all give the
 * same: finds two connected nodes that differ on a prefix for too long.
 */
final class AgreementJudge {
  private record Holders(BitSet nodes, long[] changedAt) {}

  private final Setup setup;
  private final FreshnessJudge freshness;
  private final CheckFindings findings;
  private final List<Integer> trusted;
  private final long[] connectedSince;
  private final long[] lookedAt;
  private final Map<String, Holders> blocks = new HashMap<>();
  private final Map<String, Holders> disputed = new LinkedHashMap<>();

  AgreementJudge(Setup setup, FreshnessJudge freshness, CheckFindings findings) {
    this.setup = setup;
    this.freshness = freshness;
    this.findings = findings;
    this.trusted = setup.trusted();
    this.connectedSince = new long[setup.nodes().size()];
    this.lookedAt = new long[setup.nodes().size()];
    Arrays.fill(connectedSince, FaultSpan.NEVER);
  }

  void look(Look look) {
    int node = look.node();
    connectedSince[node] = freshness.connectedSince(look).orElse(FaultSpan.NEVER);
    lookedAt[node] = look.from();
    look.added().forEach(prefix -> change(prefix, look, true));
    look.removed().forEach(prefix -> change(prefix, look, false));
    if (look.from() - connectedSince[node] > setup.patienceMillis()) {
      findings.tested(Promise.AGREEMENT);
      disputed.forEach((prefix, holders) -> compare(node, prefix, holders));
    }
  }

  private void change(String prefix, Look look, boolean blocked) {
    Holders holders =
        blocks.computeIfAbsent(prefix, _ -> new Holders(new BitSet(), new long[lookedAt.length]));
    holders.nodes().set(look.node(), blocked);
    holders.changedAt()[look.node()] = look.to();
    int count = holders.nodes().cardinality();
    if (count == 0 || count == trusted.size()) {
      disputed.remove(prefix);
    } else {
      disputed.put(prefix, holders);
    }
    if (count == 0) {
      blocks.remove(prefix);
    }
  }

  private void compare(int node, String prefix, Holders holders) {
    boolean blocks = holders.nodes().get(node);
    for (int other : trusted) {
      long from = Math.max(steadySince(node, holders), steadySince(other, holders));
      long to = Math.min(lookedAt[node], lookedAt[other]);
      if (holders.nodes().get(other) != blocks && to - from > setup.patienceMillis()) {
        findings.expect(
            Promise.AGREEMENT,
            false,
            prefix,
            to,
            () ->
                "since %d ms %s blocks %s and %s does not; %d of %d do"
                    .formatted(
                        from,
                        setup.name(blocks ? node : other),
                        prefix,
                        setup.name(blocks ? other : node),
                        holders.nodes().cardinality(),
                        trusted.size()));
        return;
      }
    }
  }

  private long steadySince(int node, Holders holders) {
    return Math.max(connectedSince[node], holders.changedAt()[node]);
  }
}

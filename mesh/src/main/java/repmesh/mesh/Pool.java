package repmesh.mesh;

import static repmesh.mesh.host.Timing.NEVER;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Entry;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Roster;
import repmesh.core.sync.Condition;
import repmesh.core.table.Salt;
import repmesh.mesh.credibility.CertifiedDebts;
import repmesh.mesh.credibility.Credibility;
import repmesh.mesh.credibility.DebtWeights;
import repmesh.mesh.decision.Decisions;
import repmesh.mesh.evidence.EvidenceStore;
import repmesh.mesh.evidence.Weights;
import repmesh.mesh.gossip.Gossip;
import repmesh.mesh.host.Diagnostics;
import repmesh.mesh.host.Machine;
import repmesh.mesh.host.Peers;
import repmesh.mesh.host.Signatures;
import repmesh.mesh.log.Heartbeat;
import repmesh.mesh.log.Page;
import repmesh.mesh.membership.Membership;
import repmesh.mesh.time.MeshClock;

/** The way from verdicts to decisions: evidence, credibility, certification, and the answers. */
@SuppressWarnings("UnusedVariable") // Outline only.
final class Pool {
  private final Weights weights;
  private final EvidenceStore evidence;
  private final Credibility credibility;
  private final Decisions decisions = new Decisions();

  Pool(
      Machine machine,
      Rules rules,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      Diagnostics diagnostics,
      MeshCore.Listener listener) {
    var debts = new CertifiedDebts();
    Salt salt = Salt.draw(machine.random());
    weights = DebtWeights.of(debts, membership.inForce(), rules, membership::hasForked, _ -> false);
    evidence = new EvidenceStore(rules, weights, salt);
    credibility =
        new Credibility(
            evidence, debts, membership::directory, this::weights, membership::hasForked, salt);
  }

  void heard(Page page, List<Entry> entries) {}

  void heard(Heartbeat heartbeat) {}

  void membershipChanged() {}

  void tick() {}

  void save() {}

  boolean step() {
    return false;
  }

  byte[] section() {
    return new byte[0];
  }

  long horizonMillis() {
    return NEVER;
  }

  long lagMillis() {
    return 0;
  }

  Weights weights() {
    return weights;
  }

  boolean isReadyFor(Roster next) {
    return true;
  }

  boolean isWhole() {
    return true;
  }

  boolean hasCaughtUp() {
    return true;
  }

  @Nullable String unreadyReason() {
    return null;
  }

  Condition condition() {
    return Condition.FRESH;
  }

  Decisions decisions() {
    return decisions;
  }

  Credibility credibility() {
    return credibility;
  }
}

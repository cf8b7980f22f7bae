package repmesh.lab.arena.play;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.credibility.Credibility;
import repmesh.core.credibility.DebtWeights;
import repmesh.core.credibility.Standing;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Rules;
import repmesh.core.table.Salt;

/**
 * One honest node's evidence and credibility. There is no mesh to certify anything, so the node's
 * estimates are taken as certified a second later, and its quorums at once: the newer wins, a tie
 * blocks, and no block runs out.
 */
final class CertifiedScorer implements EvidenceStore.Listener {
  private static final long CERTIFYING_MILLIS = 1_000;
  private static final Rules RULES = Rules.DEFAULT;

  private record Claim(long turnMillis, Int2IntMap levels, long progressMillis) {}

  private record Quorums(long attackMillis, long clearMillis) {
    static final Quorums NONE = new Quorums(NEVER, NEVER);

    Quorums with(Stance stance, long millis) {
      return stance == Stance.ATTACK
          ? new Quorums(Math.max(attackMillis, millis), clearMillis)
          : new Quorums(attackMillis, Math.max(clearMillis, millis));
    }

    boolean block() {
      return attackMillis != NEVER && attackMillis >= clearMillis;
    }
  }

  private final BiConsumer<Prefix, Boolean> blocks;
  private final CertifiedDebts debts = new CertifiedDebts();
  private final EvidenceStore evidence;
  private final Credibility credibility;
  private final Queue<Claim> claims = new ArrayDeque<>();
  private final Map<Prefix, Quorums> quorums = new HashMap<>();
  private Directory directory;
  private Weights weights;
  private long progressMinute;

  CertifiedScorer(ArenaSeats cast, BiConsumer<Prefix, Boolean> blocks) {
    this.blocks = blocks;
    directory = cast.directory(0);
    weights = dueWeights();
    evidence = new EvidenceStore(RULES, weights, new Salt(0));
    credibility =
        new Credibility(evidence, debts, () -> directory, () -> weights, _ -> false, new Salt(0));
  }

  void admit(Directory next) {
    directory = next;
  }

  void hear(HeardPage page, long nowMillis) {
    List<Entry> entries = page.entries();
    evidence.file(page.seat(), page.stampMillis(), entries);
    credibility.heard(page.seat(), page.stampMillis(), entries, nowMillis);
  }

  void tick(long nowMillis) {
    long version = debts.version();
    while (!claims.isEmpty() && claims.element().turnMillis + CERTIFYING_MILLIS <= nowMillis) {
      certify(claims.remove());
    }
    if (debts.version() != version) {
      weights = dueWeights();
      evidence.weigh(weights);
    }
    for (boolean hasMore = true; hasMore; ) {
      hasMore = evidence.step(nowMillis, this);
      hasMore |= credibility.step(nowMillis, true);
    }
    claims.add(new Claim(nowMillis, credibility.estimates(), credibility.scoredUntilMillis()));
  }

  double weight(int seat) {
    return (double) weights.of(seat) / Weights.FULL;
  }

  List<Standing> standings() {
    return credibility.standings();
  }

  @Override
  public void quorum(Prefix prefix, Stance stance, long quorumMillis) {
    Quorums before = quorums.getOrDefault(prefix, Quorums.NONE);
    Quorums after = before.with(stance, quorumMillis);
    quorums.put(prefix, after);
    evidence.alertAfter(prefix, stance, quorumMillis);
    if (after.block() != before.block()) {
      blocks.accept(prefix, after.block());
    }
  }

  @Override
  public void watched(Prefix prefix, boolean isWatched) {}

  private void certify(Claim claim) {
    for (Int2IntMap.Entry debt : claim.levels.int2IntEntrySet()) {
      if (debt.getIntValue() > debts.statedAt(claim.turnMillis, debt.getIntKey())) {
        debts.add(claim.turnMillis, debt.getIntKey(), debt.getIntValue());
      }
    }
    if (claim.progressMillis != NEVER
        && claim.turnMillis / CertifiedDebts.MINUTE_MILLIS > progressMinute) {
      progressMinute = claim.turnMillis / CertifiedDebts.MINUTE_MILLIS;
      debts.noteClaim(claim.turnMillis);
      evidence.expire(claim.progressMillis - RULES.memoryMillis());
    }
  }

  private Weights dueWeights() {
    return DebtWeights.of(debts, directory.roster(), RULES, _ -> false, _ -> false);
  }
}

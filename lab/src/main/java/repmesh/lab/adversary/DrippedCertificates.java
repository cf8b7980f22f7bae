package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.certification.ClaimRef;
import repmesh.core.certification.Finding;
import repmesh.core.certification.Turns;
import repmesh.core.certification.Vote;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.TurnOrder;

/**
 * Has a few seats endorse claims that repeat one truth, and then completes their certificates bit
 * by bit, and otherwise for each seat.
 */
final class DrippedCertificates {
  private static final int CLAIMS = 3;
  private static final int CLAIM_GAP_MILLIS = 10_000;
  private static final int DRIP_MILLIS = 500;
  private static final int SHORT_FINDINGS = 255;
  private static final int MOST_SEATS_A_DRIP = 16;
  private static final int PADDING_BYTES = 45 << 10;

  private record HalfCertified(Claim claim, Map<Integer, Heartbeat> honest) {}

  private final Accomplice liar;
  private final Overheard overheard;
  private final List<HalfCertified> halves = new ArrayList<>();
  private long nextClaimMillis;

  DrippedCertificates(Accomplice liar) {
    this.liar = liar;
    overheard = liar.adversary().overheard();
    if (isPlayed()) {
      liar.every(DRIP_MILLIS, () -> halves.forEach(this::drip));
    }
  }

  /** Seats endorse only news, so the truth comes from an honest claim that is still in flight. */
  void takeTurn(long turnMillis) {
    if (!isPlayed()
        || turnMillis < nextClaimMillis
        || !TurnOrder.first(1, liar.core().rosterInForce(), turnMillis).contains(liar.seat())) {
      return;
    }
    overheard.claims().stream()
        .filter(it -> !liar.adversary().owns(it.maker()))
        .filter(it -> turnMillis - it.turnMillis() <= 2 * Turns.TURN_MILLIS)
        .flatMap(it -> it.findings().stream())
        .findFirst()
        .ifPresent(truth -> claim(truth, turnMillis));
  }

  private void claim(Finding truth, long turnMillis) {
    nextClaimMillis = turnMillis + CLAIM_GAP_MILLIS;
    List<ClaimRef> parents =
        overheard.voteOf(liar.anyOf(liar.peers())).named().stream()
            .filter(parent -> parent.id().turnMillis() < turnMillis)
            .toList();
    List<Finding> findings =
        Collections.nCopies(
            liar.plays(Move.LONG_DRIP) ? Claim.MAX_FINDINGS : SHORT_FINDINGS, truth);
    Claim claim = Claim.of(liar.seat(), turnMillis, overheard.floorMillis(), parents, findings);
    liar.sendUnrelayed(liar.phase().favoured(), ClaimMessage.SignedClaim.sign(claim, liar.key()));
    Overheard.keep(halves, new HalfCertified(claim, new TreeMap<>()), CLAIMS);
  }

  private boolean isPlayed() {
    return liar.plays(Move.SHORT_DRIP) || liar.plays(Move.LONG_DRIP);
  }

  private void drip(HalfCertified half) {
    if (liar.nowMillis() - half.claim.turnMillis() < Timing.PROMISE_MILLIS) {
      overheard.newest().forEach(heartbeat -> collect(half, heartbeat));
      return;
    }
    int padding = liar.plays(Move.PADDING) ? PADDING_BYTES : 0;
    var peers = new ArrayList<>(liar.peers());
    Collections.shuffle(peers, liar.random());
    for (int peer : peers.subList(0, Math.min(peers.size(), padding > 0 ? 2 : MOST_SEATS_A_DRIP))) {
      var mask = new BitSet();
      mask.set(liar.random().nextInt(half.claim.findingCount()));
      if (liar.plays(Move.LONG_DRIP)) {
        mask.set(0);
        mask.set(half.claim.findingCount() - 1);
      }
      var votes = new ArrayList<>(half.honest.values());
      var part = new ClaimRef(half.claim.id(), mask);
      votes.addAll(liar.adversary().endorse(part, liar.core(), liar.nowMillis(), false, padding));
      liar.send(List.of(peer), new ClaimMessage.Certificate(half.claim, votes));
    }
  }

  /** A count is worth more than an endorsement. */
  private static void collect(HalfCertified half, Heartbeat heartbeat) {
    Vote vote = Overheard.voteIn(heartbeat);
    if (vote.counted().stream().anyMatch(ref -> ref.id().equals(half.claim.id()))) {
      half.honest.put(heartbeat.reporter(), heartbeat);
    } else if (vote.endorsed().stream().anyMatch(ref -> ref.id().equals(half.claim.id()))) {
      half.honest.putIfAbsent(heartbeat.reporter(), heartbeat);
    }
  }
}

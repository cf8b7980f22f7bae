package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimId;
import repmesh.core.certification.ClaimMessage;
import repmesh.core.certification.ClaimRef;
import repmesh.core.certification.Finding;
import repmesh.core.certification.Turns;
import repmesh.core.credibility.Account;
import repmesh.core.evidence.Stance;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.TurnOrder;

/** A liar's claims, and the certificates that it puts together. */
final class ClaimLies {
  private static final int DEEPEST_DEBT = Account.MAX_LEVEL;
  private static final int DRIPPED_FINDINGS = 64;

  private final Accomplice liar;
  private final Overheard overheard;
  private final List<Finding> attested = new ArrayList<>();
  private final DrippedCertificates drips;
  private long lastTurnMillis;

  ClaimLies(Accomplice liar) {
    this.liar = liar;
    overheard = liar.adversary().overheard();
    liar.every(Move.FAVOUR, 2_000, this::certifyLate);
    liar.every(Move.OLD_VOTES, 1_000, new OldVotes(liar)::saveAndReplay);
    drips = new DrippedCertificates(liar);
  }

  /** Claims it in every turn, and shows all a certificate that only the liars have signed. */
  void attest(Finding finding) {
    attested.add(finding);
  }

  void desist() {
    attested.clear();
  }

  void tick() {
    long turnMillis = Turns.turnAt(liar.nowMillis());
    long mainMillis = turnMillis - turnMillis % Turns.TURN_MILLIS;
    if (mainMillis > lastTurnMillis) {
      takeTurn(mainMillis);
    }
    if (turnMillis != lastTurnMillis) {
      takeTurn(turnMillis);
    }
  }

  private void takeTurn(long turnMillis) {
    lastTurnMillis = turnMillis;
    // A spare turn takes no long claim.
    if (turnMillis % Turns.TURN_MILLIS == 0) {
      drips.takeTurn(turnMillis);
    }
    // The first four have a slot wherever something is overdue.
    boolean isItsTurn =
        TurnOrder.first(4, liar.core().rosterInForce(), turnMillis).contains(liar.seat());
    if (!attested.isEmpty()) {
      Claim claim = claim(turnMillis, tipsOf(liar.anyOf(liar.peers())), attested, liar.peers());
      List<Heartbeat> endorsements =
          liar.adversary().endorse(claim, liar.core(), liar.nowMillis(), true);
      liar.send(
          liar.peers(),
          new ClaimMessage.Certificate(
              claim, Collections.nCopies(3, endorsements).stream().flatMap(List::stream).toList()));
    } else if (isItsTurn && liar.plays(Move.SPLIT)) {
      for (int peer : liar.peers()) {
        var findings = new ArrayList<Finding>(overheard.news());
        Collections.shuffle(findings, liar.random());
        findings.add(new Finding.Debt(peer, 0));
        var _ = claim(turnMillis, tipsOf(peer), findings, List.of(peer));
      }
    } else {
      int spam = isItsTurn ? 3 : liar.random().nextInt(8) / 7;
      for (int left = liar.plays(Move.SPAM) ? spam : isItsTurn ? 1 : 0; left > 0; left--) {
        lie(turnMillis);
      }
    }
  }

  private void lie(long turnMillis) {
    RandomGenerator random = liar.random();
    List<Claim> claims = overheard.claims();
    var findings = new ArrayList<Finding>();
    List<ClaimRef> parents = tipsOf(liar.anyOf(liar.peers()));
    if (liar.plays(Move.PARTIAL_CLAIMS)) {
      for (Finding.Quorum quorum : liar.halfOf(overheard.news())) {
        long olderMillis =
            random.nextInt(3) > 0 ? 0 : random.nextInt(random.nextBoolean() ? 10_000 : 240_000);
        findings.add(
            overheard.quorum(quorum.stance(), quorum.prefix(), quorum.millis() - olderMillis));
      }
    }
    if (liar.plays(Move.OLD_PARENTS) && !claims.isEmpty()) {
      parents = liar.anyOf(claims).parents();
    }
    if (liar.plays(Move.FALSE_CLAIMS)) {
      Prefix prefix =
          overheard.news().isEmpty() || random.nextBoolean()
              ? liar.innocent()
              : liar.anyOf(overheard.news()).prefix();
      findings.add(
          overheard.quorum(
              random.nextBoolean() ? Stance.ATTACK : Stance.CLEAR, prefix, liar.nowMillis()));
      findings.add(
          new Finding.Debt(
              liar.anyOf(List.of(Account.values())).of(liar.anyOf(liar.peers())), DEEPEST_DEBT));
      findings.add(new Finding.Progress(liar.nowMillis() + random.nextInt(-20_000, 3_600_000)));
      if (!claims.isEmpty() && random.nextInt(4) == 0) {
        parents = List.of(Overheard.whole(liar.anyOf(claims)));
      }
    }
    if (liar.plays(Move.PIN_DEBTS)) {
      findings.add(new Finding.Debt(Account.OUTCOMES.of(liar.seat()), 0));
      findings.add(new Finding.Debt(Account.RELIEF.of(liar.seat()), DEEPEST_DEBT));
      findings.add(new Finding.Debt(Account.OUTCOMES.of(liar.anyOf(liar.peers())), 1));
    }
    if (liar.plays(Move.GHOST_PARENTS)) {
      findings.addAll(overheard.news());
      Finding lie = overheard.quorum(Stance.ATTACK, liar.innocent(), liar.nowMillis());
      Claim ghost =
          Claim.of(
              liar.seat(), turnMillis - Turns.TURN_MILLIS, Timing.NEVER, List.of(), List.of(lie));
      parents = List.of(Overheard.whole(ghost));
      liar.later(
          2_000, () -> liar.send(liar.phase().favoured(), new ClaimMessage.Claims(List.of(ghost))));
    }
    if (liar.plays(Move.DRIP) && !overheard.news().isEmpty()) {
      findings.addAll(Collections.nCopies(DRIPPED_FINDINGS, overheard.news().getLast()));
    }
    if (!findings.isEmpty()) {
      var _ =
          claim(
              turnMillis,
              parents,
              findings,
              liar.plays(Move.FAVOUR)
                  ? liar.phase().favoured()
                  : liar.plays(Move.SPAM) ? liar.halfOf(liar.peers()) : liar.peers());
    }
  }

  private Claim claim(
      long turnMillis, List<ClaimRef> parents, List<Finding> findings, List<Integer> to) {
    long floorMillis =
        liar.plays(Move.FALSE_CLAIMS) && liar.random().nextInt(8) == 0
            ? turnMillis
            : overheard.floorMillis();
    Claim claim =
        Claim.of(
            liar.seat(),
            turnMillis,
            floorMillis,
            parents.stream().filter(parent -> parent.id().turnMillis() < turnMillis).toList(),
            findings);
    overheard.add(claim);
    liar.send(to, ClaimMessage.SignedClaim.sign(claim, liar.key()));
    return claim;
  }

  /** Completes an old claim's honest votes with the liars', for a few or otherwise for each. */
  private void certifyLate() {
    if (overheard.endorsing().isEmpty()) {
      return;
    }
    Heartbeat old = liar.anyOf(overheard.endorsing());
    ClaimId id = liar.anyOf(Overheard.pendingIn(old)).id();
    List<Heartbeat> honest =
        overheard.endorsing().stream()
            .filter(heartbeat -> Math.abs(heartbeat.stampMillis() - old.stampMillis()) < 1_500)
            .toList();
    for (Claim claim : overheard.claims()) {
      if (!claim.id().equals(id)) {
        continue;
      }
      if (!liar.plays(Move.DRIP)) {
        complete(claim, honest, Overheard.whole(claim), old, liar.phase().favoured());
        continue;
      }
      for (int peer : liar.peers()) {
        var mask = new BitSet();
        mask.set(liar.random().nextInt(claim.findingCount()));
        complete(claim, honest, new ClaimRef(id, mask), old, List.of(peer));
      }
    }
  }

  private void complete(
      Claim claim, List<Heartbeat> honest, ClaimRef part, Heartbeat old, List<Integer> to) {
    List<Heartbeat> theirs =
        liar.adversary().endorse(part, liar.core(), old.stampMillis(), false, 0);
    liar.send(
        to,
        new ClaimMessage.Certificate(
            claim, Stream.concat(honest.stream(), theirs.stream()).toList()));
  }

  private List<ClaimRef> tipsOf(int seat) {
    return overheard.voteOf(seat).named();
  }
}

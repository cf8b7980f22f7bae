package repmesh.core.membership;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.log.ForkProof;
import repmesh.core.membership.MembershipMessage.Update;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;

/** Checks the rosters, proofs, seals and records that peers send, and passes on what holds. */
final class UpdateIntake {
  private final Membership membership;
  private final SavedMembership saved;
  private final Terms terms;
  private final Seals seals;
  private final RosterChange change;
  private final MembershipExchange exchange;
  private final Peers peers;
  private final Signatures signatures;
  private final Diagnostics diagnostics;

  UpdateIntake(
      Membership membership,
      SavedMembership saved,
      Terms terms,
      Seals seals,
      RosterChange change,
      MembershipExchange exchange,
      Peers peers,
      Signatures signatures,
      Diagnostics diagnostics) {
    this.membership = membership;
    this.saved = saved;
    this.terms = terms;
    this.seals = seals;
    this.change = change;
    this.exchange = exchange;
    this.peers = peers;
    this.signatures = signatures;
    this.diagnostics = diagnostics;
  }

  void take(int peer, Update update) {
    try {
      SignedRoster roster = update.roster();
      if (roster != null) {
        takeRoster(peer, roster);
      }
      TermProof proof = update.proof();
      if (proof != null) {
        takeProof(peer, proof);
      }
      Seal seal = update.seal();
      if (seal != null) {
        takeSeal(peer, seal, update.closing());
      }
      var news = new LinkedHashMap<Integer, MemberRecord>();
      for (MemberRecord record : update.records()) {
        if (saved.lacks(record) && news.putIfAbsent(record.id(), record) == null) {
          check(peer, record);
        }
      }
      membership.add(List.copyOf(news.values()));
      if (!news.isEmpty() && update.records().size() == Update.MAX_RECORDS) {
        exchange.ask(peer);
      }
    } catch (RefusedException _) {
      peers.penalize(peer);
    }
  }

  private void takeRoster(int peer, SignedRoster next) {
    if (next.roster().version() <= membership.newest().roster().version()) {
      return;
    }
    RefusedException.unless(
        next.roster().meshId().equals(signatures.mesh()), "the roster is of another mesh");
    peers.chargeSignatures(peer, next.signatureCount());
    next.check(signatures.verifier());
    Roster held = membership.newest().roster();
    TermProof proof = terms.proof();
    Seal seal = seals.last();
    // Of two that wait, the higher version wins. Else neither might ever have W seats.
    boolean mayPassOver =
        Lineage.keepsSignersOf(next.roster(), held)
            && !Lineage.revivesKeyOf(next.roster(), held)
            && membership.hasOwnRow(next.roster());
    try {
      Lineage.check(
          next.roster(),
          proof == null || !mayPassOver
              ? held
              : (seal != null && membership.followsProof(seal.signed().roster())
                      ? seal.signed()
                      : proof.signed())
                  .roster());
    } catch (RefusedException e) {
      // That is its signers' doing, and not the peer's.
      diagnostics.warn(
          "a peer has a newer roster that cannot follow this node's: " + e.getMessage());
      return;
    }
    membership.list(next);
  }

  private void takeProof(int peer, TermProof proof) {
    if (proof.stage().isAfter(terms.stage())
        && proof.term().version() <= membership.newest().roster().version()
        && (terms.proof() != null
            || membership.hasAsked()
            || proof.term().equals(terms.wholeTerm()))) {
      peers.chargeSignatures(peer, proof.ready().size() + proof.signed().signatureCount());
      proof.check(signatures);
      membership.begin(proof);
    }
  }

  /** A seal or closing that does not hold under this node's term may under its sender's. */
  private void takeSeal(int peer, Seal seal, @Nullable SignedClosing closing) {
    Roster next = seal.signed().roster();
    Seal last = seals.last();
    boolean isHeld = last != null && last.subject().equals(seal.subject());
    boolean isLater = seal.term().isAfter(seals.stage().term());
    boolean isClosedLater =
        closing != null
            && closing.closedTerm() == membership.term()
            && new Stage(seal.term(), closing.closing().turnMillis()).isAfter(seals.stage());
    if (!(isLater || isClosedLater)
        || !seal.term().isAfter(terms.proven())
        || !next.meshId().equals(signatures.mesh())) {
      return;
    }
    if (!isHeld) {
      peers.chargeSignatures(peer, seal.ready().size() + seal.signed().signatureCount());
      seal.signed().check(signatures.verifier());
      if (!membership.followsProof(next)
          || !change.maySealFor(next)
          || !seal.holds(signatures, membership.inForce())) {
        return;
      }
    }
    if (isClosedLater) {
      peers.chargeSignatures(peer, Objects.requireNonNull(closing).consents().size());
      isClosedLater = closing.holds(signatures, seal, membership.closersFor(seal));
    }
    if (!isHeld && (isLater || isClosedLater)) {
      if (membership.displacesNewest(next)) {
        membership.list(seal.signed());
      }
      seals.add(seal);
    }
    if (isClosedLater) {
      seals.close(Objects.requireNonNull(closing));
    }
    membership.noteTerm();
  }

  private void check(int peer, MemberRecord record) {
    Invitation invitation = record.invitation();
    ForkProof fork = record.fork();
    peers.chargeSignatures(peer, fork == null ? 1 : 3);
    if (invitation != null) {
      invitation.check(membership.newest().roster(), signatures.verifier());
    }
    if (fork != null) {
      Directory keys =
          invitation == null || saved.accuses(record)
              ? membership.directory()
              : new Directory(membership.newest().roster()).with(List.of(invitation));
      RefusedException.unless(fork.holds(keys, signatures), "that is no fork");
    }
  }
}

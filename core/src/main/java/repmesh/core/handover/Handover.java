package repmesh.core.handover;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.certification.Certification;
import repmesh.core.gossip.Gossip;
import repmesh.core.handover.HandoverSection.PledgedPage;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.membership.Closers;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Recall;
import repmesh.core.membership.Seal;
import repmesh.core.membership.SignedClosing;
import repmesh.core.membership.SignedClosing.Consent;
import repmesh.core.membership.TurnOrder;
import repmesh.core.policy.Policy;
import repmesh.core.replication.Replication;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Forced;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.MessageType;

/**
 * Gets a closing signed while this node is sealed. A public hash names one maker for each turn. A
 * seat consents to every closing that covers it, so a bad maker wastes only its turn.
 */
public final class Handover {
  private static final long TURN_MILLIS = 250;
  private static final int MOST_NAMES = 5;

  /** A proposal gets so long before the next is made, and before a seat objects to its rows. */
  private static final long ROUND_MILLIS = 2 * TURN_MILLIS;

  /** Votes that were under way at the seal have then been counted. */
  private static final long QUIET_MILLIS = Timing.HEARTBEAT_MILLIS + TURN_MILLIS;

  /** Gossip has then brought all that it will, and honest makers have had their turns. */
  private static final long LAST_RESORT_MILLIS = QUIET_MILLIS + Timing.SPREAD_MILLIS;

  /** A liar can name claims that do not exist. A survivor has shown a certificate by then. */
  private static final long UNPROVED_CLAIMS_MILLIS = 3 * Timing.PROMISE_MILLIS;

  /** One turn's proposal, which this node may not hold yet, and the consents to it. */
  private static final class Turn {
    final Map<Integer, Consent> unchecked = new TreeMap<>();
    final Map<Integer, Consent> checked = new TreeMap<>();
    @Nullable Proposal proposal;
    Hash subject = Hash.NONE;
    long cameUptimeMillis;
    @Nullable Consent own;
  }

  /** All that belongs to one seal under one term. */
  private final class Attempt {
    final Seal seal;
    final long term = membership.term();
    final long beganUptimeMillis = clock.uptimeMillis();
    final Closers closers;
    final ClosingRows rows;
    final NavigableMap<Long, Turn> turns = new TreeMap<>();
    List<PledgedPage> uncovered = List.of();
    List<Integer> lagging = List.of();
    byte @Nullable [] sealedClaims;
    long proposedUptimeMillis = Timing.NEVER;

    /** When it last had a certificate whose ancestors it lacked, or else the attempt's start. */
    long lackedUptimeMillis = beganUptimeMillis;

    Attempt(Seal seal) {
      this.seal = seal;
      closers = membership.closersFor(seal);
      rows = new ClosingRows(peers.self(), seal, membership, gossip, finality, replication);
    }

    /** Where the old seats are given up, a page may have one copy left, which has to be found. */
    boolean isLastResort() {
      return ageMillis() >= (closers.areOldSeats() ? LAST_RESORT_MILLIS : Timing.PROMISE_MILLIS);
    }

    long ageMillis() {
      return clock.uptimeMillis() - beganUptimeMillis;
    }
  }

  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final MeshClock clock;
  private final Gossip gossip;
  private final RandomGenerator random;
  private final Finality finality;
  private final Replication replication;
  private final Certification certification;
  private final Policy policy;
  private @Nullable Attempt attempt;
  private boolean hasNews;

  public Handover(
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      RandomGenerator random,
      Finality finality,
      Replication replication,
      Certification certification,
      Policy policy) {
    this.peers = peers;
    this.signatures = signatures;
    this.membership = membership;
    this.clock = clock;
    this.gossip = gossip;
    this.random = random;
    this.finality = finality;
    this.replication = replication;
    this.certification = certification;
    this.policy = policy;
    peers.on(MessageType.CLOSING, Proposal::read, this::onProposal);
    peers.on(MessageType.ASK_CLOSING, AskProposal::read, this::onAsk);
  }

  public void heard(Heartbeat heartbeat) {
    Attempt now = attempt();
    int seat = heartbeat.reporter();
    HandoverSection said =
        now == null || !now.closers.roster().isSeated(seat)
            ? null
            : heartbeat.sections().get(Sections.Tag.HANDOVER, HandoverSection::read);
    if (now == null || said == null) {
      return;
    }
    now.rows.heard(seat, said.uncovered());
    for (HandoverSection.Signed signed : said.consents()) {
      Turn turn = open(now, signed.turnMillis());
      if (turn != null
          && signed.consent().word().seat() == seat
          && !turn.checked.containsKey(seat)) {
        turn.unchecked.put(seat, signed.consent());
      }
    }
  }

  public byte[] section() {
    Attempt now = attempt();
    if (now == null) {
      return new byte[0];
    }
    List<HandoverSection.Signed> consents =
        now.turns.descendingMap().entrySet().stream()
            .flatMap(it ->
                Stream.ofNullable(it.getValue().own)
                    .map(own -> new HandoverSection.Signed(it.getKey(), own)))
            .limit(HandoverSection.MAX_CONSENTS)
            .toList();
    return ByteWriter.encode(new HandoverSection(consents, now.uncovered)::write);
  }

  /** Whether others wait for this node's next heartbeat. True once for each such change. */
  public boolean takeNews() {
    boolean had = hasNews;
    hasNews = false;
    return had;
  }

  /** Of how much this seat could say that a closing covers it. */
  public Recall recall() {
    if (certification.mayHaveForgotten() || policy.mayHaveLostChanges() || !finality.isReady()) {
      return Recall.NONE;
    }
    return replication.mayCloseOwnLog() ? Recall.ALL : Recall.ALL_BUT_OWN_LOG;
  }

  /** The logs whose marks have yet to reach what the last closing lists. */
  public List<Integer> laggingLogs() {
    Attempt now = attempt();
    return now == null ? List.of() : now.lagging;
  }

  /** What a forced roster waits for here, in a sentence for an operator, or null. */
  public @Nullable String waitsFor() {
    Attempt now = attempt();
    List<Integer> seats = now == null ? List.of() : awaitedSurvivors(now);
    return now == null || seats.isEmpty()
        ? null
        : "This node is fetching the blocks of %s."
            .formatted(
                seats.stream()
                    .limit(MOST_NAMES)
                    .map(seat -> now.closers.roster().rows().get(seat).name())
                    .collect(Collectors.joining(", ")));
  }

  public void tick() {
    Attempt now = attempt();
    if (now == null || !clock.isKnown()) {
      return;
    }
    if (certification.lacksAncestors()) {
      now.lackedUptimeMillis = clock.uptimeMillis();
    }
    now.turns.headMap(clock.nowMillis() - Timing.PROMISE_MILLIS).clear();
    for (Turn turn : List.copyOf(now.turns.descendingMap().values())) {
      SignedClosing signed = count(now, turn);
      if (signed != null) {
        membership.close(signed);
        return;
      }
    }
    if (maySign(now)) {
      now.sealedClaims =
          Objects.requireNonNullElseGet(now.sealedClaims, certification::claimsToHandOver);
      propose(now);
      now.turns
          .tailMap(clock.nowMillis() - Membership.WORD_MILLIS)
          .values()
          .forEach(it -> judge(now, it));
    }
    askForMissed(now);
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Attempt attempt() {
    Seal seal = membership.openSeal();
    if (seal == null) {
      attempt = null;
    } else if (attempt == null || attempt.seal != seal || attempt.term != membership.term()) {
      attempt = new Attempt(seal);
    }
    return attempt;
  }

  /** Where the old seats are given up, those who are left first share what they have. */
  private boolean maySign(Attempt now) {
    return now.closers.roster().isSeated(peers.self())
        && membership.mayClose()
        && (!now.closers.areOldSeats()
            ? now.ageMillis() >= Timing.SPREAD_MILLIS && awaitedSurvivors(now).isEmpty()
            : recall() != Recall.NONE && now.ageMillis() >= patienceMillis());
  }

  /** One survivor may have the last copy of every block, and its link may be thin. */
  private List<Integer> awaitedSurvivors(Attempt now) {
    return !now.closers.areOldSeats()
            && clock.uptimeMillis() - now.lackedUptimeMillis < UNPROVED_CLAIMS_MILLIS
        ? certification.seatsAhead(now.closers.roster())
        : List.of();
  }

  /** A seat whose certificate the closing lacks has to drop it, and is stale for a moment. */
  private long patienceMillis() {
    return certification.lacksNamedClaims()
        ? 2 * QUIET_MILLIS
        : certification.awaitsCertificates() ? QUIET_MILLIS : 0;
  }

  private void propose(Attempt now) {
    long turnMillis = clock.nowMillis() - clock.nowMillis() % TURN_MILLIS;
    if (makerOf(now, turnMillis) == peers.self()
        && clock.uptimeMillis() - now.proposedUptimeMillis >= ROUND_MILLIS) {
      // Half go on trying to do without, since a page may only have been late.
      boolean isLastResort = now.isLastResort() && random.nextBoolean();
      var closing =
          new Closing(
              turnMillis,
              now.rows.propose(isLastResort),
              certification.claimsToHandOver(),
              policy.digest());
      Hash subject = SignedClosing.subject(now.term, now.seal, closing);
      hold(
          now,
          peers.self(),
          new Proposal(closing, signatures.sign(Signatures.Use.CLOSING, subject::write)),
          subject);
    }
  }

  private void judge(Attempt now, Turn turn) {
    if (turn.proposal == null || turn.own != null) {
      return;
    }
    Closing closing = turn.proposal.closing();
    BitSet except = now.rows.objections(closing, now.isLastResort());
    now.lagging = now.rows.lagging(closing);
    boolean isLate = clock.uptimeMillis() - turn.cameUptimeMillis >= ROUND_MILLIS;
    if (isLate && (except == null || !except.isEmpty())) {
      var pages = new ArrayList<>(now.rows.uncovered(closing));
      if (pages.size() > HandoverSection.MAX_UNCOVERED) {
        Collections.rotate(pages, random.nextInt(pages.size()));
      }
      now.uncovered = pages.stream().limit(HandoverSection.MAX_UNCOVERED).toList();
    }
    if (except != null
        && (isLate || except.isEmpty())
        && certification.covers(closing, claimsToCover(now))
        && policy.isCoveredBy(closing.policy())) {
      turn.own = Consent.sign(signatures, turn.subject, peers.self(), except);
      turn.checked.put(peers.self(), turn.own);
      hasNews = true;
    }
  }

  /** Liars can go on completing certificates at single seats, and no claim gathers those now. */
  private byte[] claimsToCover(Attempt now) {
    return now.isLastResort() && now.closers.areOldSeats()
        ? Objects.requireNonNull(now.sealedClaims)
        : certification.claimsToHandOver();
  }

  private @Nullable SignedClosing count(Attempt now, Turn turn) {
    if (turn.proposal == null) {
      return null;
    }
    turn.unchecked.forEach((seat, consent) -> {
      if (consent.holds(signatures, turn.subject, now.closers.roster())) {
        turn.checked.put(seat, consent);
      }
    });
    turn.unchecked.clear();
    var signed =
        new SignedClosing(now.term, turn.proposal.closing(), List.copyOf(turn.checked.values()));
    return signed.isComplete(now.closers) && !awaitsSurvivors(now, turn) ? signed : null;
  }

  /**
   * One survivor may have the last copy of a page. So only a proposal that comes after the wait,
   * and so lists what each has stated, can do without a seat's consent.
   */
  private boolean awaitsSurvivors(Attempt now, Turn turn) {
    if (now.closers.areOldSeats()
        || turn.cameUptimeMillis - now.beganUptimeMillis >= Timing.PROMISE_MILLIS) {
      return false;
    }
    boolean hasHeardAll =
        Forced.is(now.seal.roster())
            ? turn.checked.size() == now.closers.roster().seatCount()
            : clock.uptimeMillis() - turn.cameUptimeMillis >= 2 * ROUND_MILLIS;
    return !hasHeardAll || turn.checked.values().stream().anyMatch(it -> !it.except().isEmpty());
  }

  private void askForMissed(Attempt now) {
    now.turns.descendingMap().entrySet().stream()
        .filter(it -> it.getValue().proposal == null && !it.getValue().unchecked.isEmpty())
        .limit(HandoverSection.MAX_CONSENTS)
        .forEach(it -> {
          var linked =
              IntArrayList.toList(
                  it.getValue().unchecked.keySet().stream()
                      .mapToInt(seat -> seat)
                      .filter(peers::isUp));
          if (!linked.isEmpty()) {
            peers.send(linked.getInt(random.nextInt(linked.size())), new AskProposal(it.getKey()));
          }
        });
  }

  private void onProposal(int peer, Proposal proposal) {
    Attempt now = attempt();
    long turnMillis = proposal.closing().turnMillis();
    Turn turn = now == null ? null : open(now, turnMillis);
    if (now == null || turn == null || turn.proposal != null) {
      return;
    }
    peers.chargeSignatures(peer, 1);
    Hash subject = SignedClosing.subject(now.term, now.seal, proposal.closing());
    // An honest peer may have another seal, so this is no offence.
    if (signatures.verify(
        now.closers.roster().rows().get(makerOf(now, turnMillis)).key(),
        Signatures.Use.CLOSING,
        subject::write,
        proposal.signature())) {
      hold(now, peer, proposal, subject);
    }
  }

  private void hold(Attempt now, int peer, Proposal proposal, Hash subject) {
    long turnMillis = proposal.closing().turnMillis();
    Turn turn = Objects.requireNonNull(open(now, turnMillis));
    turn.proposal = proposal;
    turn.subject = subject;
    turn.cameUptimeMillis = clock.uptimeMillis();
    now.proposedUptimeMillis = clock.uptimeMillis();
    peers.send(gossip.nextHops(makerOf(now, turnMillis), peer), proposal);
  }

  private void onAsk(int peer, AskProposal ask) {
    Attempt now = attempt();
    Turn turn = now == null ? null : now.turns.get(ask.turnMillis());
    if (turn != null && turn.proposal != null && peers.mayServe(peer)) {
      peers.charge(peer, turn.proposal.toFrame().length);
      peers.send(peer, turn.proposal);
    }
  }

  private @Nullable Turn open(Attempt now, long turnMillis) {
    long ageMillis = clock.nowMillis() - turnMillis;
    return clock.isKnown()
            && turnMillis % TURN_MILLIS == 0
            && ageMillis >= -TURN_MILLIS
            && ageMillis < Timing.PROMISE_MILLIS
        ? now.turns.computeIfAbsent(turnMillis, _ -> new Turn())
        : null;
  }

  private static int makerOf(Attempt now, long turnMillis) {
    return TurnOrder.first(1, now.closers.roster(), turnMillis).getInt(0);
  }
}

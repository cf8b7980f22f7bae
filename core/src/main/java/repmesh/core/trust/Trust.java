package repmesh.core.trust;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * Learns credibility from confirmations, in two ways: from {@link Outcomes} that a quorum
 * confirmed, and from the {@link Opinions} of many confirmers who each saw a little. Times are mesh
 * time.
 */
public final class Trust {
  /** For so long, claims are still being scored. */
  public static final long REPLAY_MILLIS = Minutes.OPEN * Minutes.MILLIS;

  /** Weights are worked out so often, and in a large mesh at the cost of as many seats a second. */
  private static final long PUBLISH_EVERY_MILLIS = 500;

  private static final int ROWS_PUBLISHED_PER_MILLI = 2;

  /** More than two honest nodes' mesh times differ. */
  private static final long SKEW_MILLIS = 2_000;

  /** Long enough for a confirmation that one node has heard to be heard by the others. */
  private static final long SETTLING_MILLIS = 3_000;

  private final Ledger verdicts = new Ledger();
  private final Ledger confirmations = new Ledger();
  private final PeerWeights peerWeights = new PeerWeights();
  private final PastWeights past = new PastWeights();
  private final Unscored unscored = new Unscored();
  private final Docket docket;
  private final EvidenceBySeat evidence;
  private final Outcomes outcomes;
  private final Opinions opinions;
  private final IntSet forks = new IntLinkedOpenHashSet();
  private Charges charges = new Charges();

  /** As of a rescoring. Peers cannot lower them while liars may be most of those who tally. */
  private @Nullable Charges rescored;

  /** In a rescoring, the says of the present. A clean slate must not give sunk liars theirs. */
  private @Nullable Weights mostSays;

  private Directory directory;
  private Weights weights = new Weights(new int[0]);
  private Say say = new Say(weights, 0);
  private SharedDebt shared;
  private Assessment assessment;
  private boolean isInTick;
  private long publishedMillis;
  private long alignedOpenMillis;

  /** False from an empty disk until the node has caught up: its clean slate is no testimony. */
  private boolean isInformed;

  /** From a catch-up until all that it brought has been heard. */
  private boolean isEndingReplay;

  /** While opinions are formed anew from confirmations that the adopted charges include. */
  private boolean isRehearing;

  /** From a start or a break until the charges include all that was confirmed before. */
  private boolean mayLackCharges;

  /** The first catch-up since then. Later ones do not move it, or a flood would never be over. */
  private long backMillis = Long.MAX_VALUE;

  /** A peer's {@link #snapshot}. */
  private record Shown(
      int[] verdicts,
      int[] confirmations,
      Charges charges,
      ByteReader openVerdicts,
      ByteReader openConfirmations,
      boolean mayLackCharges,
      ByteReader past,
      int[] weights,
      boolean tallies) {}

  public Trust(Directory directory, Evidence byKey, Salt salt) {
    this.docket = new Docket(salt);
    this.directory = directory;
    this.evidence = new EvidenceBySeat(byKey);
    this.opinions = new Opinions(salt, docket, evidence);
    this.outcomes = new Outcomes(salt, docket, evidence, verdicts, confirmations);
    makeRoom();
    assess();
    publish();
  }

  /** The roster or the guests changed. */
  public void admit(Directory next) {
    past.admit(next.roster());
    directory = next;
    makeRoom();
    publish();
  }

  private void makeRoom() {
    docket.resize(rows(), directory.roster().seatCount());
    evidence.admit(directory.roster());
    opinions.admit(directory.roster());
    charges.resize(rows());
    for (Reporter reporter : directory.reporters()) {
      verdicts.open(reporter.seat(), reporter.isGuest() ? Debt.GUEST : Debt.NONE);
      if (!reporter.isGuest()) {
        confirmations.open(reporter.seat(), Debt.NONE);
      }
    }
  }

  /** Takes the confirmations of one page, after its verdicts have been filed. */
  public void count(int seat, long stampMillis, News news, long nowMillis) {
    if (seat >= rows() || Minutes.of(stampMillis) < Minutes.firstOpen(nowMillis)) {
      return;
    }
    for (News.Item item : news.items()) {
      if (item.kind().isVerdict()) {
        continue;
      }
      boolean attack = item.kind() == Kind.CONFIRM_ATTACK;
      Docket.Filing filing = docket.add(item.prefix(), seat, attack, stampMillis);
      if (filing != Docket.Filing.NO_ROOM) {
        outcomes.confirmed(item.prefix(), say);
      }
      if (filing == Docket.Filing.NEW) {
        opinions.confirmed(seat, item.prefix(), attack, stampMillis, nowMillis);
      }
    }
  }

  /** The prefix has just been blocked or lifted, so its verdicts must answer for that. */
  public void tipped(Prefix prefix) {
    outcomes.tipped(prefix);
  }

  /** From now on the reporter's weight is 0. Its seat has its record back under a new key. */
  public void forked(int reporter) {
    if (forks.add(reporter)) {
      publish();
    }
  }

  /** Called every 50 ms or so. */
  public void tick(long nowMillis) {
    beginTick(nowMillis);
    while (isInTick) {
      step(nowMillis);
    }
  }

  /**
   * A {@link #tick} that leaves its long part to {@link #step}, so that news need not wait for it.
   */
  public void beginTick(long nowMillis) {
    if (isInTick) {
      endTick(nowMillis);
    }
    isInTick = true;
    advance(nowMillis);
    docket.sweep(Minutes.firstOpen(nowMillis) * Minutes.MILLIS);
    hearOutcomes(nowMillis);
    opinions.tick(say, nowMillis);
  }

  /** Does a little of the tick, and tells whether there is more. */
  public boolean step(long nowMillis) {
    if (isInTick && !opinions.step(say, nowMillis)) {
      endTick(nowMillis);
    }
    return isInTick;
  }

  private void endTick(long nowMillis) {
    isInTick = false;
    if (isTimeToPublish(nowMillis)) {
      charge(nowMillis);
      publishAt(nowMillis);
    }
  }

  private void charge(long nowMillis) {
    for (int seat = 0; seat < rows(); seat++) {
      if (isRehearing) {
        charges.discount(seat, opinions.errors(seat, say));
      } else {
        charges.raise(seat, opinions.errors(seat, say));
      }
    }
    isRehearing = isRehearing && opinions.isReplaying();
    mayLackCharges = mayLackCharges && opinions.hasDueAt(Math.min(backMillis, nowMillis));
    unscored.scoredUntil(nowMillis);
  }

  /**
   * Stands in for a {@link #tick} while the node has yet to {@link #adopt}. Nothing is heard, since
   * the verdicts to judge are not all here, and reading them would hold up the replay.
   */
  public void adjourn(long nowMillis) {
    isInTick = false;
    mayLackCharges = true;
    backMillis = Long.MAX_VALUE;
    unscored.wentAway();
    advance(nowMillis);
    docket.sweep(Minutes.firstOpen(nowMillis) * Minutes.MILLIS);
    if (isTimeToPublish(nowMillis)) {
      opinions.adjourn(nowMillis);
      publishAt(nowMillis);
    }
  }

  /** The same object for as long as no weight has changed, nor how much of it is attested. */
  public Weights weights() {
    return weights;
  }

  /** Always the same object. */
  public PastWeights past() {
    return past;
  }

  /**
   * Whether a seat may weigh more than it did before a crash, for confirmations yet to be heard.
   */
  public boolean mayLackCharges() {
    return mayLackCharges || unscored.isOwed();
  }

  /** Always the same object. */
  public Unscored unscored() {
    return unscored;
  }

  public OldConfirmations beginRescoring(Salt salt, long endMillis) {
    return new OldConfirmations(
        old -> {
          var second = new Trust(directory, old, salt);
          second.mostSays = assessment.says();
          forks.forEach((int key) -> second.forked(key));
          return second;
        },
        rows(),
        salt,
        endMillis);
  }

  /** Its debts are not taken, since what they shared with older ones has been written off. */
  public void takeRescored(OldConfirmations old, long nowMillis) {
    advance(nowMillis);
    rescored = old.result().charges;
    rescored.advance(nowMillis);
    rescored.raiseTo(charges);
    charges.raiseTo(rescored);
    past.addRisesOf(old.result().past);
    unscored.rescored();
    publishAt(nowMillis);
  }

  boolean hasUnheard(long nowMillis) {
    return opinions.hasDueAt(nowMillis) || !outcomes.hasHeardAll();
  }

  /**
   * How many errors each seat has lately been excused, because more seats made them than can be
   * liars.
   */
  public double sharedErrors() {
    long ofOpinions = opinions.sharedErrors(say) - Debt.FORGIVEN;
    return (double) Math.max(assessment.excused(), ofOpinions) / Debt.ERROR;
  }

  /** Every seat and guest that is not retired. Only its share waits for the next table. */
  public List<Standing> standings() {
    assess();
    return recentStandings();
  }

  /** The same as of the last table, which spares a pass over every record. */
  public List<Standing> recentStandings() {
    double total = Math.max(1, weights.total());
    var standings = new ArrayList<Standing>();
    for (Reporter reporter : directory.reporters()) {
      if (!reporter.retired()) {
        standings.add(
            new Standing(
                reporter,
                (double) credibility(reporter) / Weights.FULL,
                weights.of(reporter.seat()) / total));
      }
    }
    return standings;
  }

  /** Why a seat or a guest has the credibility that it has. */
  public Conduct conduct(int seat) {
    Debt debt = assessment.debt(seat);
    return new Conduct(
        (double) debt.errors() / Debt.ERROR,
        (double) assessment.charges(seat) / Debt.ERROR,
        (double) debt.dues() / Debt.ERROR,
        verdicts.lately(seat, true),
        verdicts.lately(seat, false),
        outcomes.lastMistake(seat));
  }

  /** For this node's own disk. */
  public byte[] checkpoint() {
    var out = new ByteWriter();
    out.flag(isInformed);
    out.list(forks, (reporter, to) -> to.number(reporter));
    verdicts.write(out);
    confirmations.write(out);
    charges.write(out);
    past.save(out);
    unscored.save(out);
    return out.toBytes();
  }

  /** At start, before news is replayed. Throws {@link MalformedException} if it is damaged. */
  public void restore(byte[] checkpoint) {
    var in = new ByteReader(checkpoint);
    boolean wasInformed = in.flag();
    forks.addAll(in.list(Reporter.LIMIT, Reporter::readNumber));
    verdicts.restore(in);
    confirmations.restore(in);
    charges = Charges.read(in);
    charges.resize(rows());
    mayLackCharges = true;
    isInformed = wasInformed;
    publish();
    if (in.remaining() > 0) {
      past.restore(in);
      past.admit(directory.roster());
    } else {
      // An earlier version kept no past. It begins with the weights that it saved.
      past.note(weights, directory.roster(), 0);
    }
    unscored.restore(in, wasInformed ? charges.minute() : 0);
  }

  /** For a peer that is catching up. */
  public byte[] snapshot() {
    return snapshot(true);
  }

  /** A node that does not tally adds a byte, since it may have missed a fall. */
  public byte[] snapshot(boolean tallies) {
    var out = new ByteWriter();
    if (isInformed) {
      verdicts.writeClosed(out, rows());
      confirmations.writeClosed(out, rows());
      charges.write(out);
      out.bytes(verdicts.openCounts(rows()));
      out.bytes(confirmations.openCounts(rows()));
      out.flag(mayLackCharges());
      out.bytes(ByteWriter.encode(past::write));
      peerWeights.write(out, rows());
      if (!tallies) {
        out.flag(true);
      }
    }
    return out.toBytes();
  }

  /**
   * Comes before the snapshots are used, and tells whether they may be. See {@link
   * PeerWeights#limit}. To show none is to deny no weight.
   */
  public boolean limitWeights(List<byte[]> snapshots, SampleBounds asked) {
    List<Optional<Shown>> shown = snapshots.stream().map(this::read).toList();
    List<int[]> peers =
        shown.stream().map(it -> it.map(Shown::weights).orElse(new int[0])).toList();
    List<int[]> tallying =
        shown.stream()
            .flatMap(Optional::stream)
            .filter(Shown::tallies)
            .map(Shown::weights)
            .toList();
    long halfAPoint = (long) directory.roster().seatCount() * Weights.FULL / 200;
    rescored = tallying.size() > 2 * asked.liarsOfAnyWeightAtMost() ? null : rescored;
    boolean isTaken = peerWeights.limit(peers, tallying, rows(), asked, halfAPoint);
    unscored.setDisputed(isTaken && peerWeights.deniedByAny() > halfAPoint);
    return isTaken;
  }

  /**
   * For a node that has missed nothing. Nodes score a few claims differently, and without this the
   * differences would add up for hours. In open minutes this node's own counts are newer than any
   * snapshot, so there it gives way only to a difference that lasts.
   */
  public void align(List<byte[]> snapshots, int liarsAtMost, long nowMillis) {
    advance(nowMillis);
    List<Shown> peers = readAndLimitWeights(snapshots, liarsAtMost);
    // Peers may have closed a minute that is still open here, and it would count twice.
    if (Minutes.of(nowMillis + SKEW_MILLIS) == Minutes.of(nowMillis)) {
      adoptClosed(peers, liarsAtMost);
      adoptCharges(wholeCharges(peers), liarsAtMost);
      alignOpen(peers, liarsAtMost, nowMillis);
    }
  }

  /** After catching up on news. Up to {@code liarsAtMost} of the snapshots may be anything. */
  public void adopt(List<byte[]> snapshots, int liarsAtMost, long nowMillis) {
    advance(nowMillis);
    List<Shown> peers = adoptCounts(snapshots, liarsAtMost);
    isEndingReplay = true;
    opinions.caughtUp(nowMillis);
    backMillis = Math.min(backMillis, nowMillis);
    // After a crash of all, the peers too have only the charges that they had saved.
    mayLackCharges = wholeCharges(peers).size() <= 2 * liarsAtMost;
    isRehearing = !mayLackCharges && opinions.isReplaying();
    // The replay ends under the say that was adopted, not the one from the disk.
    publish();
    outcomes.rehearAll(nowMillis);
    hearOutcomes(nowMillis);
    if (mayLackCharges) {
      opinions.tick(say, nowMillis);
      for (boolean hasMore = true; hasMore; ) {
        hasMore = opinions.step(say, nowMillis);
      }
      charge(nowMillis);
    }
    peerWeights.caughtUp();
    publishAt(nowMillis);
  }

  /** While the news is still coming: as {@link #adopt}, but nothing is heard yet. */
  public void follow(List<byte[]> snapshots, int liarsAtMost, long nowMillis) {
    advance(nowMillis);
    adoptCounts(snapshots, liarsAtMost);
    peerWeights.caughtUp();
    publishAt(nowMillis);
  }

  /** False from an empty disk until the node has caught up. */
  public boolean isInformed() {
    return isInformed;
  }

  private List<Shown> adoptCounts(List<byte[]> snapshots, int liarsAtMost) {
    List<Shown> peers = readAndLimitWeights(snapshots, liarsAtMost);
    adoptClosed(peers, liarsAtMost);
    List<Charges> whole = wholeCharges(peers);
    unscored.setPeersLackCharges(whole.size() <= 2 * liarsAtMost);
    adoptCharges(
        whole.size() > 2 * liarsAtMost ? whole : peers.stream().map(Shown::charges).toList(),
        liarsAtMost);
    past.adopt(peers.stream().map(Shown::past).toList(), rows(), liarsAtMost);
    verdicts.adoptOpen(peers.stream().map(Shown::openVerdicts).toList(), rows(), liarsAtMost);
    confirmations.adoptOpen(
        peers.stream().map(Shown::openConfirmations).toList(), rows(), liarsAtMost);
    isInformed = true;
    return peers;
  }

  private void adoptCharges(List<Charges> peers, int liarsAtMost) {
    charges.adopt(peers, liarsAtMost);
    if (rescored != null) {
      charges.raiseTo(rescored);
    }
  }

  private List<Shown> readAndLimitWeights(List<byte[]> snapshots, int liarsAtMost) {
    List<Shown> peers = snapshots.stream().flatMap(it -> read(it).stream()).toList();
    peerWeights.adopt(peers.stream().map(Shown::weights).toList(), rows(), liarsAtMost);
    return peers;
  }

  private Optional<Shown> read(byte[] snapshot) {
    try {
      var in = new ByteReader(snapshot);
      return Optional.of(
          new Shown(
              verdicts.readClosed(in),
              confirmations.readClosed(in),
              Charges.read(in),
              in.section(),
              in.section(),
              in.flag(),
              in.section(),
              PeerWeights.read(in),
              in.remaining() == 0));
    } catch (MalformedException _) {
      // The peer knows nothing or is lying. Either way the others decide.
      return Optional.empty();
    }
  }

  private void adoptClosed(List<Shown> peers, int liarsAtMost) {
    verdicts.adopt(peers.stream().map(Shown::verdicts).toList(), rows(), liarsAtMost);
    confirmations.adopt(peers.stream().map(Shown::confirmations).toList(), rows(), liarsAtMost);
  }

  private static List<Charges> wholeCharges(List<Shown> peers) {
    return peers.stream().filter(peer -> !peer.mayLackCharges).map(Shown::charges).toList();
  }

  /** The counts that a catch-up adopts may be from peers who had yet to hear some outcomes. */
  private void alignOpen(List<Shown> peers, int liarsAtMost, long nowMillis) {
    if (isEndingReplay
        || directory.roster().seatCount() > directory.profile().mostSeatsToCompare()
        || Math.abs(nowMillis - alignedOpenMillis) < SETTLING_MILLIS) {
      return;
    }
    alignedOpenMillis = nowMillis;
    charges.discountLastingExcess();
    verdicts.alignOpen(peers.stream().map(Shown::openVerdicts).toList(), rows(), liarsAtMost);
    confirmations.alignOpen(
        peers.stream().map(Shown::openConfirmations).toList(), rows(), liarsAtMost);
  }

  private void hearOutcomes(long nowMillis) {
    outcomes.tick(say, nowMillis);
    if (isEndingReplay && outcomes.hasHeardAll()) {
      isEndingReplay = false;
      verdicts.endReplay();
      confirmations.endReplay();
    }
  }

  private void advance(long nowMillis) {
    verdicts.advance(nowMillis, shared);
    confirmations.advance(nowMillis, shared);
    charges.advance(nowMillis);
  }

  private boolean isTimeToPublish(long nowMillis) {
    long periodMillis = Math.max(PUBLISH_EVERY_MILLIS, rows() / ROWS_PUBLISHED_PER_MILLI);
    boolean isTime = nowMillis / periodMillis != publishedMillis / periodMillis;
    publishedMillis = nowMillis;
    return isTime;
  }

  private void assess() {
    shared = new SharedDebt(directory.roster(), forks::contains);
    assessment = new Assessment(rows(), shared, verdicts, confirmations, charges);
  }

  private void publishAt(long nowMillis) {
    publish();
    past.note(weights, directory.roster(), nowMillis);
  }

  private void publish() {
    assess();
    Weights next =
        peerWeights.publish(assessment.weights(), shared.seats(), rows(), publishedMillis);
    weights = next.equals(weights) && next.isAttestedAs(weights) ? weights : next;
    Weights says = mostSays == null ? assessment.says() : assessment.says().atMost(mostSays);
    say = new Say(says, directory.roster().seatCount());
  }

  private int credibility(Reporter reporter) {
    int seat = reporter.seat();
    if (reporter.isSeated()) {
      return assessment.weights().of(seat);
    }
    return forks.contains(reporter.number())
        ? 0
        : assessment.debt(seat).withErrorsAtLeast(assessment.charges(seat)).credibility();
  }

  private int rows() {
    return directory.roster().rows().size();
  }
}

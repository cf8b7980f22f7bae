package repmesh.core;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.Hash;
import repmesh.core.custody.Author;
import repmesh.core.custody.ChainWalks;
import repmesh.core.custody.Fetcher;
import repmesh.core.custody.FirstLogs;
import repmesh.core.custody.LogRead;
import repmesh.core.custody.Outcome;
import repmesh.core.custody.PollQueue;
import repmesh.core.custody.Reading;
import repmesh.core.custody.Recovery;
import repmesh.core.custody.Repair;
import repmesh.core.custody.Witness;
import repmesh.core.decision.Allowlist;
import repmesh.core.decision.Block;
import repmesh.core.decision.BlockList;
import repmesh.core.decision.Decision;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.State;
import repmesh.core.gossip.Gossip;
import repmesh.core.gossip.Registry;
import repmesh.core.gossip.SavedPapers;
import repmesh.core.host.Chores;
import repmesh.core.host.Every;
import repmesh.core.host.Host;
import repmesh.core.host.Inbox;
import repmesh.core.host.Self;
import repmesh.core.inquiry.Explanation;
import repmesh.core.inquiry.Inquiries;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.log.WentBack;
import repmesh.core.quorum.Rules;
import repmesh.core.recount.Recounts;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Domain;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;
import repmesh.core.shelf.RecentNews;
import repmesh.core.shelf.Vault;
import repmesh.core.sync.Condition;
import repmesh.core.sync.Freshness;
import repmesh.core.sync.Probes;
import repmesh.core.sync.TellingRounds;
import repmesh.core.table.Salt;
import repmesh.core.telling.CellExchange;
import repmesh.core.telling.Cellmates;
import repmesh.core.telling.Teller;
import repmesh.core.trust.Conduct;
import repmesh.core.trust.Standing;
import repmesh.core.untold.UntoldVerdicts;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Papers;

/**
 * One node's rules, joined up. One thread makes every call. After each batch of calls, and again
 * when the time that it returned has come, that thread calls {@link #poll}.
 */
public final class MeshNode implements Inbox {
  /** The most entries in one request. */
  public static final int MAX_REQUEST = 5_000;

  /** What any message costs of its sender's ration, besides its size. */
  private static final int MESSAGE_BYTES = 200;

  private static final long TICK_MILLIS = 50;

  /** Until it has caught up enforcers lift nothing, so a log that cannot be read is given up. */
  private static final long READ_BACK_MILLIS = 10_000;

  /** Hears what the node decides, on the node's thread. */
  public interface Listener extends DecisionEngine.Listener {
    void conditionChanged(Condition condition);

    /** Once, when {@link #hasCaughtUp} turns true. */
    default void caughtUp() {}

    /** The node has taken a newer roster, from which it should start even if it loses its disk. */
    void enrolled(SignedRoster roster);

    /** Something that an operator should know, in a sentence. Rare. */
    void warn(String message);
  }

  private final Self self;
  private final RecentNews recent;
  private final Registry registry;
  private final Judgement judgement;
  private final Gossip gossip;
  private final Probes probes;
  private final Freshness freshness;
  private final Recounts recounts;
  private final Fetcher fetcher;
  private final LogRead.Sources readSources;
  private final FirstLogs firstLogs;
  private final Witness witness;
  private final Cellmates cellmates;
  private final Teller teller;
  private final CellExchange cellExchange;
  private final UntoldVerdicts untold;
  private final Author author;
  private final OwnVerdicts ownVerdicts;
  private final LoggedVerdicts loggedVerdicts;
  private final Repair repair;
  private final Inquiries inquiries;
  private final DirectNotices directNotices;
  private final Dispatcher dispatcher;
  private final Every tick = new Every(TICK_MILLIS);
  private final Every savePapers = new Every(500);
  private final Chores chores;
  private final Listener listener;
  private long firstFreshMillis = Long.MAX_VALUE;
  private boolean hasCaughtUp;

  /**
   * Reads the disk and starts out syncing. Throws {@link RefusedException} if the roster is not
   * properly signed, or neither it nor the invitation knows the host's key.
   */
  public MeshNode(
      Host host,
      Rules rules,
      SignedRoster roster,
      @Nullable Invitation invitation,
      Listener listener) {
    this.listener = listener;
    byte[] savedPapers = SavedPapers.load(host.disk());
    Papers papers = Registry.atStart(savedPapers, host.verifier(), roster, invitation);
    Directory directory = Registry.directoryOf(papers, rules.profile(), host.clock().wallMillis());
    var vault = new Vault(host.disk());
    this.recent = new RecentNews(vault);
    this.self =
        new Self(host, directory.placeOf(host.signer().key()).number(), directory, listener::warn);
    vault.heed(self::setBackOf);
    this.registry = new Registry(self, papers, new PapersListener(listener));
    this.judgement = new Judgement(self, rules, registry::digest, listener);
    this.gossip = new Gossip(self, recent, registry, rules.memoryMillis(), this::heard);
    this.probes = new Probes(self);
    var rounds = new TellingRounds(self);
    this.freshness =
        new Freshness(
            self,
            gossip,
            probes,
            rounds,
            judgement,
            judgement.decisions().lane(),
            listener::conditionChanged);
    judgement.decisions().setHiddenPages(freshness.hiddenPages());
    var summaries = new SummaryServer(self, registry, gossip, judgement, freshness);
    this.fetcher = new Fetcher(self, vault, gossip.forkCheck());
    this.witness =
        new Witness(
            self,
            vault,
            recent,
            fetcher,
            gossip.forkCheck(),
            this::witnessed,
            gossip.logs()::counts);
    witness.setKnowsOfForks(savedPapers != null);
    probes.setLostDisk(witness::lostDiskMillis);
    this.cellmates = new Cellmates(self, rules, gossip.logs()::stampMillis);
    this.teller =
        new Teller(
            judgement.decisions(),
            cellmates,
            rules,
            self.roster().seatCount(),
            Salt.draw(self.random()));
    var needs = new EngineNeeds(self, rules, judgement.decisions(), teller);
    this.untold =
        new UntoldVerdicts(
            self,
            vault,
            fetcher,
            rules.memoryMillis(),
            gossip.logs()::counts,
            needs,
            rounds,
            judgement.decisions(),
            teller);
    judgement.decisions().onWanted(this::wanted);
    this.cellExchange = new CellExchange(self, cellmates, teller);
    this.author =
        new Author(
            self, vault, fetcher, untold.besides(teller), freshness, probes, rules.lifeMillis());
    this.ownVerdicts = new OwnVerdicts(author, judgement.decisions().local());
    this.repair =
        new Repair(
            self,
            vault,
            fetcher,
            witness,
            gossip.logs()::head,
            () -> freshness.keepsUp() || freshness.onlyWaits(),
            freshness::hasWholeEvidence);
    author.onKept(repair::given);
    witness.trustNotesOnce(author::isItsRecordCurrent);
    author.redraft(judgement.decisions()::isOfATimeGivenUp);
    var polls = new PollQueue(self);
    this.firstLogs =
        new FirstLogs(
            self,
            polls,
            recent::hasAny,
            () -> freshness.hasTheNews() && freshness.hasComparedPapers());
    repair.passOver(firstLogs::isSecond);
    this.readSources =
        new LogRead.Sources(
            self,
            vault,
            fetcher,
            new ChainWalks(self, fetcher, gossip.forkCheck()),
            polls,
            gossip.forkCheck(),
            gossip.logs()::counts,
            repair::settledUpTo,
            freshness::hasTheNews,
            author::endsBefore);
    this.inquiries =
        new Inquiries(
            self,
            rules,
            vault,
            judgement.decisions(),
            judgement.trust()::weights,
            gossip.logs()::head);
    this.recounts =
        new Recounts(
            self, rules, vault, gossip, judgement.decisions(), judgement.trust(), freshness);
    this.directNotices = new DirectNotices(self, judgement.decisions(), gossip.logs()::stampMillis);
    this.dispatcher =
        new Dispatcher(
            witness,
            author,
            fetcher,
            repair,
            firstLogs,
            inquiries,
            recounts,
            gossip,
            registry,
            probes,
            freshness,
            summaries,
            cellExchange,
            untold,
            directNotices);
    this.chores =
        new Chores(
            host.clock(),
            TICK_MILLIS,
            List.of(
                judgement::beginTick,
                gossip::tick,
                fetcher::tick,
                witness::tick,
                polls::tick,
                firstLogs::tick,
                inquiries::tick,
                recounts::tick,
                this::tickTelling,
                author::tick,
                directNotices::tick,
                this::tickRepair,
                this::savePapersIfDue));
    registry.forked().forEach(number -> judgement.forked(directory.get(number)));
    registry.setBacks().forEach(this::noteSetBack);
    registry.wentBack().forEach(this::noteWentBack);
    self.know(directory);
    registry.forked().forEach(repair::forked);
    this.loggedVerdicts =
        new LoggedVerdicts(
            self,
            vault,
            judgement.decisions().local(),
            rules.lifeMillis(),
            author.lastSealed(),
            author.lastDrafted());
    Bulletin ownLast = recent.last(self.number());
    long lastRanMillis = ownLast == null ? 0 : ownLast.header().stampMillis();
    self.lastRanAt(lastRanMillis);
    judgement.decisions().lastRanAt(lastRanMillis);
  }

  /** Does what is due, and returns the uptime at which to call again at the latest. */
  public long poll() {
    return self.onTheMachine(doWhatIsDue());
  }

  private long doWhatIsDue() {
    freshness.lapse();
    if (self.hasMailForItself()) {
      self.takeMailForItself().forEach(message -> dispatcher.dispatch(self.number(), message));
    }
    if (tick.isDue(self.uptimeMillis())) {
      tickDecisionLane();
      chores.tick(self.spareTime().wasLastTickStarved() && favoursTheLane());
    }
    if (chores.areSkipped()) {
      return tick.dueMillis();
    }
    if (!chores.finishRound()) {
      return self.uptimeMillis();
    }
    boolean hasMore = judgement.step();
    long due = Math.min(author.poll(), Math.min(gossip.poll(), tick.dueMillis()));
    due = Math.min(due, cellExchange.poll(gossip.bundledAtMillis()));
    boolean isBusy = hasMore || self.hasMailForItself() || due <= self.uptimeMillis();
    return isBusy ? self.uptimeMillis() : Math.min(due, repair.pollWhileIdle());
  }

  /** A link came up. If it replaces another, {@link #linkDown} comes first. */
  @Override
  public void linkUp(int peer) {
    probes.linkUp(peer);
    author.linkUp(peer);
    gossip.linkUp(peer);
    freshness.linkUp(peer);
    recounts.linkUp(peer);
  }

  @Override
  public void linkDown(int peer) {
    probes.linkDown(peer);
    gossip.linkDown(peer);
  }

  @Override
  public boolean favoursTheLane() {
    return self.spareTime().favoursTheLane();
  }

  @Override
  public boolean admit(int peer, int frameBytes) {
    Reporter sender = self.directory().find(peer);
    if (sender == null
        || sender.retired()
        || peer == self.number()
        || !self.rations().hasAny(peer)) {
      self.count("messages_ignored");
      return false;
    }
    self.rations().charge(peer, MESSAGE_BYTES + frameBytes);
    return true;
  }

  @Override
  public void receive(int peer, Message message) {
    freshness.lapse();
    recent.chargeReads(self.rations(), peer, () -> dispatcher.dispatch(peer, message));
  }

  /** Logs 1 to {@link #MAX_REQUEST} entries, whole or not at all. Answers once, within 5 s. */
  public void post(List<Entry> entries, @Nullable String idempotencyKey, Consumer<Outcome> done) {
    if (entries.isEmpty() || entries.size() > MAX_REQUEST) {
      throw new IllegalArgumentException("a request holds 1 to " + MAX_REQUEST + " entries");
    }
    ownVerdicts.post(List.copyOf(entries), idempotencyKey, self.nowMillis(), done);
  }

  /** Reads up to {@code limit} entries of a known reporter's log. Answers once. */
  public void read(int reporter, long fromSeq, int limit, boolean local, Consumer<Reading> done) {
    var query = new LogRead.Query(Math.min(fromSeq, ByteReader.MAX_NUMBER), limit, local);
    new LogRead(readSources, gossip.logs().head(reporter), query, done).start();
  }

  /** See {@link FirstLogs#find}. Answers once. */
  public void firstLog(int reporter, boolean local, Consumer<OptionalInt> done) {
    firstLogs.find(reporter, local, done);
  }

  /** The number of the last entry of a log that this node has heard of, or 0. */
  public long lastSeq(int reporter) {
    return gossip.logs().head(reporter).nextSeq() - 1;
  }

  /** The number of the last page of a log that this node has followed, or 0. */
  public long lastPage(int reporter) {
    return gossip.logs().reached(reporter);
  }

  /** See {@link Inquiries#ask}. Not to be shown to anyone while syncing. */
  public void explain(Inquiries.Question question, Consumer<Explanation> done) {
    inquiries.ask(question, () -> condition() == Condition.STALE, done);
  }

  /** This node's signature on a proof that it has made, given the proof's hash. */
  public byte[] attest(Hash proof) {
    return self.signer().sign(Domain.PROOF.message(self.roster().meshId(), proof::write));
  }

  public Condition condition() {
    return freshness.condition();
  }

  /** Whether it has kept up, and has its local decisions back too, which are in its log. */
  public boolean hasCaughtUp() {
    return hasCaughtUp;
  }

  /** Whether it {@link Freshness#keepsUp}, and has nothing to recount with the seats it reaches. */
  public boolean keepsUp() {
    return freshness.keepsUp() && !freshness.counted().hasAGapWithinReach();
  }

  /** A node can be fresh by its sample's word, and still lack evidence. */
  public boolean hasWholeEvidence() {
    return freshness.hasWholeEvidence();
  }

  /** Whether its tallies may be too low. */
  public boolean isPartial() {
    return freshness.isPartial();
  }

  /** Whether the node has so little CPU that it does little but follow its peers' decisions. */
  public boolean isStarved() {
    return self.spareTime().isStarved();
  }

  public Status status() {
    return new Status(
        self.reporter(),
        condition(),
        freshness.status(),
        author.isWritable()
            && author.recovery().isEmpty()
            && !author.hasAnotherLog()
            && !self.reporter().retired()
            && author.aheadMillis() == 0
            && self.isSureOfTheTime()
            && !probes.isTheTimeTentative(),
        self.nowMillis(),
        author.aheadMillis(),
        self.clockErrorMillis(),
        registry.forked(),
        self.anyStorageFailure(),
        repair.status(),
        self.counts());
  }

  /** See {@link Author#hasAnotherLog}. */
  public boolean hasAnotherLog() {
    return author.hasAnotherLog();
  }

  /** The search for the end of this node's own log, for as long as it keeps it from writing. */
  public Optional<Recovery> recovery() {
    return author.recovery();
  }

  /** Not to be shown to anyone while syncing. */
  public Decision decide(Prefix prefix) {
    return judgement.decisions().decide(prefix, self.nowMillis());
  }

  /** Not to be shown to anyone while syncing. */
  public List<Block> blocks() {
    return blocksAfter(null, Integer.MAX_VALUE).blocks();
  }

  /** The same, with what this node's allowlist overrides. */
  public List<Block> blocksAllowedOrNot() {
    return judgement.decisions().states().blocksAllowedOrNot(self.nowMillis());
  }

  /** What only this node blocks, on the word of its own sensor. */
  public List<Block> localBlocks() {
    return judgement.decisions().local().blocks(self.nowMillis());
  }

  /** The blocks among so many decisions, for a walk in short steps. */
  public BlockList blocksAfter(@Nullable Prefix after, int decisions) {
    return judgement.decisions().states().blocks(after, decisions, self.nowMillis());
  }

  /** The age of the reporter's last page here, or {@link Long#MAX_VALUE} if there is none. */
  public long silenceMillis(int reporter) {
    long stampMillis = gossip.logs().stampMillis(reporter);
    return stampMillis == 0 ? Long.MAX_VALUE : Math.max(0, self.nowMillis() - stampMillis);
  }

  /** Whether the seat counts toward the majority that keeps this node fresh. */
  public boolean isPresent(int seat) {
    return freshness.isPresent(seat);
  }

  /** For ranking prefixes: it changes no state. */
  public double support(Prefix prefix) {
    return judgement.decisions().support(prefix, self.nowMillis());
  }

  /** Visits every prefix that is in one of these states, other than NONE. */
  public void forEachDecided(Set<State> wanted, BiConsumer<Prefix, State> visitor) {
    judgement.decisions().states().forEachIn(wanted, visitor);
  }

  public List<Standing> standings() {
    return isStarved() ? recentStandings() : judgement.trust().standings();
  }

  /** Up to half a second old, and much cheaper. */
  public List<Standing> recentStandings() {
    return judgement.trust().recentStandings();
  }

  /** See {@link repmesh.core.trust.Trust#sharedErrors}. */
  public double sharedErrors() {
    return judgement.trust().sharedErrors();
  }

  public Conduct conduct(Reporter reporter) {
    return judgement.trust().conduct(reporter.seat());
  }

  public Directory directory() {
    return self.directory();
  }

  public SignedRoster roster() {
    return registry.roster();
  }

  /** Replaces this node's allowlist. */
  public void allow(List<Prefix> allowlist) {
    judgement.decisions().states().allow(new Allowlist(allowlist));
  }

  /**
   * Takes a newer roster and spreads it, or throws {@link RefusedException}. Answers once it is on
   * the disk.
   */
  public void enrol(SignedRoster next, Consumer<SignedRoster> done) {
    RefusedException.unless(
        next.roster().listed().stream()
                .filter(seat -> seat.countsFromMillis() <= self.nowMillis())
                .count()
            >= Roster.MIN_SEATS,
        "fewer than 3 of its seats count now; retire the old seats once the new ones count");
    // Not for a roster from a peer: nodes that knew different guests would keep different rosters.
    self.directory().checkSeatsNoGuest(next.roster());
    registry.enrol(next);
    registry.save();
    self.disk().sync(() -> done.accept(next));
  }

  /**
   * Sponsors a guest and spreads the word, or throws {@link RefusedException}. Answers once the
   * invitation is on the disk, since a sponsor that forgot it would give the place away again.
   */
  public void invite(Key guest, String name, Consumer<Invitation> done) {
    if (condition() != Condition.FRESH) {
      throw new RefusedException("this node is not fresh, so it may not know all its guests yet");
    }
    Invitation invitation = registry.invite(guest, name);
    registry.save();
    self.disk().sync(() -> done.accept(invitation));
  }

  /** Saves blocks and credibility now, as before a clean stop. */
  public void checkpoint() {
    registry.save();
    judgement.checkpoint();
  }

  private void heard(Header page, News news) {
    judgement.count(page, news);
    untold.heard(page, news);
    recounts.heard(page);
    firstLogs.heard(page.reporter());
  }

  private void noteSetBack(Header page) {
    if (page.reporter() == self.number()) {
      self.wentBackTo(page.stampMillis());
    }
    judgement.decisions().setBack(page.reporter(), page.stampMillis(), self.nowMillis());
  }

  private void noteWentBack(WentBack word) {
    judgement.decisions().setBack(word.reporter(), word.millis(), self.nowMillis());
  }

  private void witnessed(Page page) {
    repair.setReachesAMajority(probes.mayReachAMajority());
    repair.witnessed(page.header());
    gossip.witnessed(page);
  }

  private void wanted(Prefix prefix) {
    teller.wanted(prefix, self.uptimeMillis());
    untold.wanted(prefix);
  }

  /** What keeps the decisions current by the sample's word. It waits for nothing else. */
  private void tickDecisionLane() {
    gossip.timeTick();
    self.queueing()
        .tick(
            self.spareTime(),
            self.profile().loadOf(self.roster().seatCount()),
            self.uptimeMillis());
    probes.tick();
    ownVerdicts.timeWasPutRight(self.takeCorrectionMillis());
    registry.tick();
    if (author.isStuckAhead()) {
      registry.sayThatTheTimeWentBack();
    }
    loggedVerdicts.tick(
        teller.hasRecalled(), gossip.logs().reached(self.number()), probes.isTheTimeTentative());
    freshness.setLacksLocalDecisions(loggedVerdicts.areAnyMissing());
    freshness.tick();
    noteCatchingUp();
    if (freshness.hasComparedPapers()) {
      witness.setKnowsOfForks(true);
    }
  }

  private void noteCatchingUp() {
    if (hasCaughtUp) {
      return;
    }
    long now = self.uptimeMillis();
    if (freshness.keepsUp()) {
      firstFreshMillis = Math.min(firstFreshMillis, now);
    }
    if (now >= firstFreshMillis
        && (teller.hasRecalled() || now - firstFreshMillis >= READ_BACK_MILLIS)) {
      hasCaughtUp = true;
      listener.caughtUp();
    }
  }

  private void tickTelling() {
    teller.sweep(self.nowMillis(), self.uptimeMillis());
    // However short of CPU it is: while it tallies, its pages say that it tells for the silent.
    untold.tick();
  }

  private void tickRepair() {
    repair.setRecovered(author.isWritable());
    repair.setReachesAMajority(probes.mayReachAMajority());
    repair.tick();
    repair.reachedAMajority(probes.mayHaveReachedAMajorityMillis());
  }

  private void savePapersIfDue() {
    if (savePapers.isDue(self.uptimeMillis())) {
      registry.save();
    }
  }

  private final class PapersListener implements Registry.Listener {
    private final Listener listener;

    PapersListener(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void directoryChanged() {
      judgement.directoryChanged();
      gossip.directoryChanged();
      cellmates.directoryChanged();
      registry.forked().forEach(repair::forked);
      teller.resize(self.roster().seatCount());
      if (self.reporter().retired()) {
        self.warn("this node's key has been retired, so the mesh no longer listens to it");
      }
    }

    @Override
    public void forked(Reporter reporter) {
      self.warn(
          reporter.retired()
              ? "a retired key of " + reporter.name() + " has sealed two different logs"
              : reporter.name() + " has sealed two different logs; its weight is 0 from now on");
      judgement.forked(reporter);
      untold.forked(reporter.number());
      repair.forked(reporter.number());
    }

    @Override
    public void passedOver(Header page) {
      int log = page.reporter();
      long kept = page.setBack().kept();
      if (gossip.logs().reached(log) > kept) {
        long keptMillis =
            page.setsBack() ? page.previousStampMillis() : recent.stampMillis(log, kept);
        judgement.decisions().passOver(log, keptMillis, self.nowMillis());
      }
    }

    @Override
    public void setBack(Header page) {
      noteSetBack(page);
    }

    @Override
    public void wentBack(WentBack word) {
      noteWentBack(word);
    }

    @Override
    public void spread(Papers papers) {
      gossip.spread(papers);
      if (papers.roster() != null) {
        listener.enrolled(papers.roster());
      }
    }
  }
}

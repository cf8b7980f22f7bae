package repmesh.node.seam;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.Status;
import repmesh.core.bytes.Hash;
import repmesh.core.credibility.Conduct;
import repmesh.core.credibility.Standing;
import repmesh.core.decision.BlockRoom;
import repmesh.core.decision.PrefixSnapshot;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.explain.EntryQuery;
import repmesh.core.explain.Explanation;
import repmesh.core.explain.Question;
import repmesh.core.host.Timing;
import repmesh.core.log.EvidenceBudget;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.outcome.LateOutcomes;
import repmesh.core.policy.Interventions;
import repmesh.core.policy.Policy;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyView;
import repmesh.core.policy.SignedChange;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.Condition;
import repmesh.core.status.HostHealth;

/** The rules of one node, as the rest of it sees them. Only the core's thread may call. */
public final class Core {
  /** The most entries in one request. */
  public static final int MAX_REQUEST = MeshCore.MAX_REQUEST;

  /** As in the alert RepmeshBlockMemoryFilling. */
  private static final double MEMORY_WARNING_SHARE = 0.65;

  private final ConfidenceBudget budget = new ConfidenceBudget();
  private final long startNanos = System.nanoTime();
  private final MeshCore core;
  private final RunningRules rules;
  private final Runnable serving;
  private final BiConsumer<List<Prefix>, List<SparedAddress>> allowed;
  private final BiPredicate<List<Entry>, Consumer<Outcome>> intercepts;
  private List<SparedAddress> spared = List.of();

  /** Over a core that its caller feeds and polls, as the simulator does. */
  public Core(MeshCore core) {
    this(
        core,
        new RunningRules(Rules.DEFAULT, core.roster().roster(), Long.MAX_VALUE),
        () -> {},
        (_, _) -> {},
        (_, _) -> false);
  }

  /** {@code intercepts} tells whether it has answered a post in place of the core. */
  public Core(
      MeshCore core,
      RunningRules rules,
      Runnable serving,
      BiConsumer<List<Prefix>, List<SparedAddress>> allowed,
      BiPredicate<List<Entry>, Consumer<Outcome>> intercepts) {
    this.core = core;
    this.rules = rules;
    this.serving = serving;
    this.allowed = allowed;
    this.intercepts = intercepts;
  }

  /** From now on it hears its peers, and does what is due. */
  public void start() {
    serving.run();
  }

  /** Saves what is not saved yet, as before a clean stop. */
  public void checkpoint() {
    core.checkpoint();
  }

  /** Logs the entries, whole or not at all. Answers once, within 5 s. */
  public void post(List<Entry> entries, @Nullable String idempotencyKey, Consumer<Outcome> done) {
    if (!intercepts.test(entries, done)) {
      long confidence = entries.stream().mapToLong(Entry::confidence).sum();
      boolean isAdmitted =
          budget.admits(
              confidence,
              core.confidenceHeard(),
              core.rosterInForce().seatCount(),
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
      if (core.post(entries, idempotencyKey, isAdmitted, done)) {
        budget.charge(confidence);
      }
    }
  }

  /** Reads up to {@code limit} entries of a known reporter's log. Answers once. */
  public void read(int reporter, long fromSeq, int limit, boolean local, Consumer<Reading> done) {
    core.read(reporter, fromSeq, limit, local, done);
  }

  /** Under which of its several numbers the reporter's key has its log, if that can be told. */
  public void firstLog(int reporter, boolean local, Consumer<OptionalInt> done) {
    List<Reporter> begun =
        directory().withKey(directory().get(reporter).key()).stream()
            .filter(log -> core.hasBegun(log.number()))
            .toList();
    // Two logs of one key are of equal standing, and either could be the one that is meant.
    RefusedException.unless(
        begun.size() <= 1,
        "that key has several logs; name one of " + begun.stream().map(LogId::of).toList());
    done.accept(OptionalInt.of(begun.isEmpty() ? reporter : begun.getFirst().number()));
  }

  /** The number of the last entry of a log that this node has heard of, or 0. */
  public long lastSeq(int reporter) {
    return core.lastPage(reporter).nextSeq() - 1;
  }

  /** The number of the last page of a log that this node has followed, or 0. */
  public long lastPage(int reporter) {
    return core.lastPage(reporter).number();
  }

  /** Why the node takes no verdicts, in sentences for an operator. */
  public List<String> writeObstacles() {
    return Stream.ofNullable(core.writeObstacle())
        .map("This node takes no verdicts: %s."::formatted)
        .toList();
  }

  /** Takes the operator's word that the disk is current, and tells whether the node was waiting. */
  public boolean attestDisk() {
    return core.attestDisk();
  }

  /** Takes the operator's word that the pages which it lacks are lost. False if it lacks none. */
  public boolean giveUpPages() {
    return core.giveUpPages();
  }

  public boolean lacksMostAnswers() {
    return core.lacksMostAnswers();
  }

  /** No decision is to be shown to anyone while syncing. */
  public Decision decide(Prefix prefix) {
    return core.decisions().decide(prefix);
  }

  /** Has every prefix that is now in one of these states, for a walk in short steps. */
  public PrefixSnapshot snapshot(Set<State> wanted) {
    return core.decisions().snapshot(wanted);
  }

  /** The time of the prefix's newest certified quorum of clears, or NEVER. */
  public long clearMillis(Prefix prefix) {
    return core.decisions().clearMillis(prefix);
  }

  /** It grows with each certified clear, from 0 at the start. */
  public long clearsPosition() {
    return core.decisions().clearsPosition();
  }

  /** Has each prefix that was cleared after that position, and perhaps others. */
  public PrefixSnapshot clearedAfter(long position) {
    return core.decisions().clearedAfter(position);
  }

  /** Visits the whole blocks of exactly this prefix, each with the state that it stands for. */
  public void forEachBlockOf(Prefix prefix, BiConsumer<State, Block> visitor) {
    core.decisions().forEachBlockOf(prefix, visitor);
  }

  /** What this node and the policy allow. */
  public Allowlist allowlist() {
    return core.decisions().allowlist();
  }

  /** The pooled blocks, less what is allowed. It takes too long for a request to wait on. */
  public List<Block> blocks() {
    return core.decisions().blocks();
  }

  /** The same, with what this node's allowlist overrides. */
  public List<Block> blocksAllowedOrNot() {
    return core.decisions().blocksAllowedOrNot();
  }

  /** What only this node blocks. */
  public List<Block> localBlocks() {
    return core.decisions().localBlocks();
  }

  public void suspect(List<Prefix> prefixes) {
    prefixes.forEach(core.decisions()::suspect);
  }

  public boolean isInDoubt(Prefix blocked) {
    return core.decisions().isInDoubt(blocked);
  }

  /** Whether the node has found a quorum on the prefix that no certificate bears out. */
  public boolean awaitsCertificate(Prefix prefix) {
    return core.decisions().awaitsCertificate(prefix);
  }

  /** Whether a pooled block has a certificate yet. */
  public boolean isCertified(Prefix blocked) {
    return core.decisions().isCertified(blocked);
  }

  /** For ranking prefixes: it changes no state. */
  public double support(Prefix prefix) {
    return core.decisions().support(prefix);
  }

  /** Visits every prefix that is in one of these states, other than NONE. */
  public void forEachDecided(Set<State> wanted, BiConsumer<Prefix, State> visitor) {
    core.decisions().forEachIn(wanted, visitor);
  }

  /** Replaces this node's allowlist, and the addresses that it spares as if they were on it. */
  public void allow(List<Prefix> allowlist, List<SparedAddress> addresses) {
    spared = addresses;
    allowed.accept(allowlist, addresses);
    core.decisions()
        .allow(
            Stream.concat(allowlist.stream(), addresses.stream().map(SparedAddress::address))
                .toList());
  }

  /** Without them there can be no policy. */
  public boolean hasPolicyKeys() {
    return core.policy().hasKeys();
  }

  /**
   * Whether the pooled block of this prefix began since the start, and was not just taken up then.
   */
  public boolean isBlockOfThisRun(Prefix prefix) {
    Block block = pooledBlock(prefix);
    long runningMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    return block != null && block.sinceMillis() >= meshMillis() - runningMillis;
  }

  /** The state, after any event that is owed for it. */
  public State announcedStateOf(Prefix prefix) {
    return core.decisions().announcedStateOf(prefix);
  }

  /** Null unless the prefix is one of the spared addresses. */
  public @Nullable SparedAddress sparedAs(Prefix prefix) {
    return spared.stream().filter(it -> it.address().equals(prefix)).findAny().orElse(null);
  }

  /** The policy has every change that was acknowledged by this time. */
  public long policyMetMillis() {
    return core.policy().metMillis();
  }

  /** What the fleet's policy has in force. */
  public PolicyView policy() {
    return core.policy().view();
  }

  /**
   * The entries that explain the state of a prefix, and of those around it unless {@code exact}.
   */
  public List<PolicyView.InForce> policyOn(Prefix asked, boolean exact, State state) {
    Stream<Prefix> around =
        exact ? Stream.of(asked) : Stream.iterate(asked, Prefix::isReportable, Prefix::wider);
    var entries = new ArrayList<>(policy().around(asked));
    around
        .flatMap(it -> interventionsOn(it, state).stream())
        .filter(it -> !entries.contains(it))
        .forEach(entries::add);
    return entries;
  }

  /** The pauses, the promotion or the lifts that have put exactly this prefix in that state. */
  public List<PolicyView.InForce> interventionsOn(Prefix prefix, State state) {
    Interventions all = policy().interventions();
    return switch (state) {
      case PAUSED -> all.ofKind(PolicyChange.PAUSE);
      case EARLY -> all.ofKind(PolicyChange.PROMOTE);
      case BLOCK, LOCAL -> List.of();
      default -> core.decisions().liftsOf(prefix);
    };
  }

  /**
   * The time by which a new lift would judge the prefix's pooled block, or NEVER if there is none.
   */
  public long quorumMillis(Prefix prefix) {
    return core.decisions().quorumMillis(prefix);
  }

  /** How many sites accuse the prefix with the share that the early tier asks of each. */
  public int sitesWithTheirShare(Prefix prefix) {
    return core.decisions().sitesWithTheirShare(prefix);
  }

  public LateOutcomes.Reports outcomes() {
    return core.outcomes();
  }

  public boolean hasVerdictFor(Entry confirmation) {
    return core.hasVerdictFor(confirmation);
  }

  /** All its changes that this node holds, with removals and what has ended. */
  public List<SignedChange> policyChanges() {
    return core.policy().changes();
  }

  /** Learns what it needs to judge those changes. Answers once. */
  public void prepareFor(List<SignedChange> changes, Runnable done) {
    if (changes.stream().anyMatch(it -> it.change().kind().equals(PolicyChange.OUTCOME))) {
      core.learnExpiry(done);
    } else {
      done.run();
    }
  }

  /**
   * Takes all the changes, or throws {@code RefusedException}. Answers once, in about 5 s at most.
   */
  public void changePolicy(
      List<SignedChange> changes, boolean mayRevive, Consumer<Policy.Copies> done) {
    core.requireVerdictsFor(
        changes.stream()
            .map(SignedChange::change)
            .filter(it -> it.kind().equals(PolicyChange.OUTCOME))
            .map(PolicyChange::outcome)
            .toList());
    if (mayRevive) {
      core.policy().submitOrRevive(changes, done);
    } else {
      core.policy().submit(changes, done);
    }
  }

  /**
   * What is amiss with the policy's keys, the mesh's rules or its pages, in sentences for an
   * operator.
   */
  public List<String> warnings() {
    return Stream.of(
            policy().warnings().stream(),
            policy().interventions().entries().stream()
                .filter(it -> !it.change().kind().equals(PolicyChange.LIFT))
                .map(PolicyView.InForce::sentence),
            Stream.ofNullable(core.policy().waitsFor()),
            rules.warnings(roster().roster()).stream(),
            Stream.ofNullable(memoryWarning()),
            Stream.ofNullable(core.pageObstacle()).map("This node is stale: %s."::formatted))
        .flatMap(it -> it)
        .toList();
  }

  private @Nullable String memoryWarning() {
    double share = core.blockMemoryShare();
    return share < MEMORY_WARNING_SHARE
        ? null
        : ("Blocks take %.0f%% of their memory. From %.0f%% on, posts that accuse many new prefixes get"
                + " 429. Raise the roster's %s, as docs/sizing.md says.")
            .formatted(100 * share, 100 * BlockRoom.SHORT, EvidenceBudget.SETTING);
  }

  public void explain(Question question, Consumer<Explanation> done) {
    core.explain(question, done);
  }

  public void search(EntryQuery query, Consumer<EntryQuery.Matches> done) {
    core.search(query, done);
  }

  /** Before when a record may be deleted that goes with the logs, or else at that age. */
  public long deletableBeforeMillis(long longestAgeMillis) {
    return core.deletableBeforeMillis(longestAgeMillis);
  }

  /** Entries from before this time are no longer kept. 0 if none has expired. */
  public long expiredBeforeMillis() {
    return core.expiredBeforeMillis();
  }

  /** For monitoring: it hears each page that is new here, and must change nothing. */
  public void onPage(BiConsumer<Page, List<Entry>> listener) {
    core.onPage(listener);
  }

  public long meshMillis() {
    return core.meshMillis();
  }

  public State stateOf(Prefix prefix) {
    return core.decisions().stateOf(prefix);
  }

  public @Nullable Block pooledBlock(Prefix prefix) {
    return core.decisions().pooledBlock(prefix);
  }

  public @Nullable Block repeatHold(Prefix prefix) {
    return core.decisions().repeatHold(prefix);
  }

  /** This node's signature on a proof that it has made, given the proof's hash. */
  public byte[] attest(Hash proof) {
    return core.attest(proof);
  }

  public List<Standing> standings() {
    return core.credibility().standings();
  }

  public Conduct conduct(Reporter reporter) {
    return core.credibility().conduct(reporter);
  }

  /** How many errors each seat has lately been excused, since more seats made them than can lie. */
  public double sharedErrors() {
    return core.credibility().sharedErrors();
  }

  /** How much of the mesh's memory for blocks is taken. */
  public double blockMemoryShare() {
    return core.blockMemoryShare();
  }

  public Condition condition() {
    return core.condition();
  }

  public Status status() {
    return core.status();
  }

  /** What a rolling restart must wait for besides freshness, or null if nothing. */
  public @Nullable String unreadyReason() {
    String drift = rules.drift(roster().roster());
    return drift != null ? drift : core.unreadyReason();
  }

  /** A node can be fresh on the others' word, and still lack evidence. */
  public boolean hasWholeEvidence() {
    return core.hasWholeEvidence();
  }

  /** Whether its tallies may be too low. */
  public boolean isPartial() {
    return core.isPartial() || core.decisions().mayLackSupport();
  }

  /** How long ago the reporter last signed what this node has, or {@link Long#MAX_VALUE}. */
  public long silenceMillis(int reporter) {
    return core.silenceMillis(reporter);
  }

  /** Whether the seat counts toward the majority that keeps this node fresh. */
  public boolean isPresent(int seat) {
    return core.silenceMillis(seat) <= Timing.PROMISE_MILLIS;
  }

  public void report(HostHealth health) {
    core.report(health);
  }

  public Sections sectionsOf(int reporter) {
    return core.sectionsOf(reporter);
  }

  public Directory directory() {
    return core.directory();
  }

  /** The newest that this node holds. */
  public SignedRoster roster() {
    return core.roster();
  }

  public Roster rosterInForce() {
    return core.rosterInForce();
  }

  /** Whether the newest roster needs nothing more of the keys that it retires. */
  public boolean isRosterHandedOver() {
    return core.isRosterHandedOver();
  }

  /** Why the newest roster is not in force yet, in words for an operator, or null if it is. */
  public @Nullable String rosterWaitsFor() {
    return core.rosterWaitsFor();
  }

  /** Takes a newer roster, or throws {@code RefusedException}. Answers once it is on the disk. */
  public void enrol(SignedRoster next, Consumer<SignedRoster> done) {
    core.enrol(next, done);
  }

  /** Sponsors a guest, or throws {@code RefusedException}. Answers once that is on the disk. */
  public void invite(Key guest, String name, Consumer<Invitation> done) {
    core.invite(guest, name, done);
  }

  /** How soon this node may sign its next page. */
  public long nextPageInMillis() {
    return core.nextPageInMillis();
  }
}

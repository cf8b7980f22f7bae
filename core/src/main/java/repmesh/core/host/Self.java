package repmesh.core.host;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.SetBack;
import repmesh.core.quorum.Sample;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;
import repmesh.core.wire.Message;

/** What every part of one node shares: its machine, who it is, whom it knows, and the time. */
public final class Self {
  private static final long ROSTER_SPREAD_MILLIS = 30_000;

  /** The least time for which news is remembered beyond its life. */
  private static final long ROUGH_MILLIS = 60_000;

  /** Longer than every timeout, so a longer suspension need move no timer further. */
  private static final long LONGEST_PAUSE_MILLIS = 3_600_000;

  private final Host host;
  private final int number;
  private final Consumer<String> warnings;
  private final Rations rations;
  private final Queueing queueing = new Queueing();
  private final SpareTime spareTime = new SpareTime();
  private final Map<String, long[]> counts = new HashMap<>();
  private final Int2ObjectMap<SetBack> setBacks = new Int2ObjectOpenHashMap<>();
  private final BitSet wentBack = new BitSet();
  private List<Message> toItself = new ArrayList<>();
  private Directory directory;
  private Sample sample = Sample.NOBODY;
  private @Nullable Roster sampled;
  private long meshTimeAtStart;

  /** The last roster that has had time to reach the other nodes. */
  private Roster spreadRoster;

  private long rosterChangedMillis;
  private boolean knowsTheTime;
  private boolean doubtsTheTime;
  private boolean diskVouchesForClock;
  private long lastStampMillis;
  private long correctionMillis;

  /** What the machine's uptime has missed, and how much of that the machine itself has told. */
  private long missedMillis;

  private OptionalLong suspendedMillis;

  public Self(Host host, int number, Directory directory, Consumer<String> warnings) {
    this.host = host;
    this.number = number;
    this.directory = directory;
    this.spreadRoster = directory.roster();
    this.warnings = warnings;
    this.rations = new Rations(host.clock());
    this.suspendedMillis = host.clock().suspendedMillis();
    this.meshTimeAtStart = wallTimeAtStart();
  }

  public int number() {
    return number;
  }

  public Reporter reporter() {
    return directory.get(number);
  }

  public Directory directory() {
    return directory;
  }

  public Roster roster() {
    return directory.roster();
  }

  public Profile profile() {
    return directory.profile();
  }

  /** The sample whose word is taken. Each new draw would be a new chance for the liars. */
  public Sample sample() {
    if (sampled == null || !roster().hasTheSeatsOf(sampled)) {
      sample = Sample.ofKey(roster(), number, profile().sampleSize(), signer());
    }
    sampled = roster();
    return sample;
  }

  /** See {@link Profile#diallingMillis}. */
  public long diallingMillis() {
    return profile().diallingMillis(roster().seatCount());
  }

  public int witnessGroup() {
    return directory.witnessGroups().cellOf(reporter());
  }

  public int cell() {
    return directory.cells().cellOf(reporter());
  }

  public void know(Directory next) {
    if (next.roster().version() != roster().version()) {
      rosterChangedMillis = uptimeMillis();
    }
    directory = next;
    host.links().admit(next);
  }

  /** As far as this node has heard. */
  public SetBack setBackOf(int log) {
    return setBacks.getOrDefault(log, SetBack.NONE);
  }

  /**
   * How many keys are known to have one, or to have said that the time went back. Whoever reads the
   * count leaves retired keys out, and so must this, once the readers can know that they are.
   */
  public int setBackCount() {
    if (uptimeMillis() - rosterChangedMillis >= ROSTER_SPREAD_MILLIS) {
      spreadRoster = roster();
    }
    List<Reporter> rows = spreadRoster.rows();
    return (int)
        wentBack.stream().filter(key -> key >= rows.size() || !rows.get(key).retired()).count();
  }

  public void know(int log, SetBack setBack) {
    setBacks.put(log, setBack);
    if (!Reporter.isGuest(log)) {
      wentBack.set(log);
    }
  }

  public void knowThatTheTimeWentBackFor(int key) {
    wentBack.set(key);
  }

  public Disk disk() {
    return host.disk();
  }

  public BesideKey besideKey() {
    return host.besideKey();
  }

  /** What keeps this node from writing to its disk or beside its key, or null. */
  public @Nullable String storageFailure() {
    String failure = disk().failure();
    return failure == null ? besideKey().lastSeal().failure() : failure;
  }

  /** That, or else what is wrong with a list beside the key. Its seals do not wait for those. */
  public @Nullable String anyStorageFailure() {
    String failure = storageFailure();
    failure = failure == null ? besideKey().keptPages().failure() : failure;
    failure = failure == null ? besideKey().firstLogs().failure() : failure;
    failure = failure == null ? besideKey().receipts().failure() : failure;
    return failure == null ? besideKey().requestKeys().failure() : failure;
  }

  public Signer signer() {
    return host.signer();
  }

  public Verifier verifier() {
    return host.verifier();
  }

  public RandomGenerator random() {
    return host.random();
  }

  public Rations rations() {
    return rations;
  }

  public Queueing queueing() {
    return queueing;
  }

  public SpareTime spareTime() {
    return spareTime;
  }

  /** For timeouts. A suspension counts as a pause, from when it is known. */
  public long uptimeMillis() {
    return host.clock().uptimeMillis() + missedMillis;
  }

  /** The same moment by the machine's uptime. */
  public long onTheMachine(long uptimeMillis) {
    return uptimeMillis - missedMillis;
  }

  /** Makes up for as much of a suspension as the machine can tell. */
  public void countSuspension() {
    OptionalLong total = host.clock().suspendedMillis();
    if (total.isPresent() && suspendedMillis.isPresent()) {
      makeUpFor(Math.max(0, total.getAsLong() - suspendedMillis.getAsLong()));
    }
    suspendedMillis = total;
  }

  /** So much time has passed unnoticed. */
  public void makeUpFor(long millis) {
    long pauseMillis = Math.min(millis, LONGEST_PAUSE_MILLIS);
    missedMillis += pauseMillis;
    meshTimeAtStart += millis - pauseMillis;
  }

  /** Mesh time at uptime 0. */
  public long timeAtStart() {
    return meshTimeAtStart;
  }

  /** Mesh time, for stamps. It is only the machine's guess until {@link #knowsTheTime}. */
  public long nowMillis() {
    return meshTimeAtStart + uptimeMillis();
  }

  /** What the machine's own clock, as it is set now, makes of uptime 0. */
  public long wallTimeAtStart() {
    return host.clock().wallMillis() - uptimeMillis();
  }

  public long clockErrorMillis() {
    return wallTimeAtStart() - meshTimeAtStart;
  }

  public boolean knowsTheTime() {
    return knowsTheTime;
  }

  /** Whether most of the sample has borne the time out, since it was last in doubt. */
  public boolean isSureOfTheTime() {
    return knowsTheTime && !doubtsTheTime;
  }

  public void setDoubtsTheTime(boolean doubts) {
    doubtsTheTime = doubts;
  }

  /** Of the last page of its own that this node had as it started, or 0. */
  public long lastStampMillis() {
    return lastStampMillis;
  }

  /** Its log has been set back. Starting peers go on from its last stamp, so that goes back too. */
  public void wentBackTo(long meshMillis) {
    lastStampMillis = Math.min(lastStampMillis, meshMillis);
  }

  /** Whether the time is near enough to tell which news is still alive. */
  public boolean knowsTheTimeRoughly() {
    return knowsTheTime || diskVouchesForClock;
  }

  /**
   * The node sealed a page at this time when it last ran. If the clock says little more, it cannot
   * be far ahead, and a clock that is behind loses no news.
   */
  public void lastRanAt(long meshMillis) {
    lastStampMillis = meshMillis;
    diskVouchesForClock = nowMillis() >= meshMillis && nowMillis() - meshMillis <= ROUGH_MILLIS;
  }

  /** By how much the time has been put right since the last call. No time passed in that. */
  public long takeCorrectionMillis() {
    long millis = correctionMillis;
    correctionMillis = 0;
    return millis;
  }

  public void setTimeAtStart(long meshMillis) {
    correctionMillis += meshMillis - meshTimeAtStart;
    meshTimeAtStart = meshMillis;
    knowsTheTime = true;
  }

  /** A node is a peer to itself too, so that no rule needs a second, local form. */
  public void send(int peer, Message message) {
    if (peer == number) {
      toItself.add(message);
    } else {
      host.links().send(peer, message);
    }
  }

  public boolean hasMailForItself() {
    return !toItself.isEmpty();
  }

  public List<Message> takeMailForItself() {
    List<Message> mail = toItself;
    toItself = new ArrayList<>();
    return mail;
  }

  public boolean isLinked(int peer) {
    return peer == number || host.links().isUp(peer);
  }

  /** Whether the peer may be sent a large answer now. */
  public boolean mayServe(int peer) {
    return peer == number || (!host.links().isCongested(peer) && rations.hasPlenty(peer));
  }

  /**
   * Who pays for work on pages of a log that {@code peer} has prompted. This node prompts itself
   * only because of what the log's author has left with it.
   */
  public int payerFor(int peer, int log) {
    return peer == number ? log : peer;
  }

  /** Checks a seal that came from {@code peer}. No honest node passes on a forgery. */
  public boolean isGenuine(SealedHeader sealed, int peer) {
    if (peer == number || sealed.isGenuine(directory, host.verifier())) {
      return true;
    }
    caughtForging(peer, sealed.header().reporter());
    return false;
  }

  /** A lying sponsor can give a guest's place to two keys, and the peer may know the other. */
  public void caughtForging(int peer, int reporter) {
    if (Reporter.isGuest(reporter)) {
      rations.charge(peer, Rations.SIGNATURE_BYTES);
    } else {
      caughtForging(peer);
    }
  }

  public void caughtForging(int peer) {
    count("forgeries");
    rations.forfeit(peer);
  }

  public void warn(String message) {
    warnings.accept(message);
  }

  public void count(String name) {
    count(name, 1);
  }

  public void count(String name, long more) {
    counts.computeIfAbsent(name, _ -> new long[1])[0] += more;
  }

  public Map<String, Long> counts() {
    var totals = new TreeMap<String, Long>();
    counts.forEach((name, total) -> totals.put(name, total[0]));
    return totals;
  }
}

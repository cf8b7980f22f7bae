package repmesh.core.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Signatures;
import repmesh.core.membership.DigestFlood;
import repmesh.core.membership.Membership;
import repmesh.core.policy.PolicyMessage.AskPolicy;
import repmesh.core.policy.PolicyMessage.PolicyChanges;
import repmesh.core.policy.PolicyMessage.PolicyDigest;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/**
 * Keeps this node's set of changes beside its key, with a copy among its data, and the same as its
 * peers'.
 */
final class PolicyReplica {
  private static final String COPY = "policy";

  /** An answer takes no further shard beyond so many changes, whose signatures cost the asker. */
  private static final int ANSWER_CHANGES = 128;

  /** What it costs to read one change and look it up. */
  private static final int CHANGE_BYTES = 300;

  /**
   * What is open until this node has met W seats. It is saved after the set.
   *
   * @param isLost the node may lack changes that its seat, or seats that have left, acknowledged
   * @param voided changes that a roster has voided, and whose renewals may be on their way
   */
  record Doubts(boolean isLost, List<SignedChange> voided) {
    static final Doubts NONE = new Doubts(false, List.of());
  }

  private final PolicySet set;
  private final Disk disk;
  private final SideRecord file;
  private final Peers peers;
  private final Signatures signatures;
  private final RandomGenerator random;
  private final Predicate<SignedChange> isAdmissible;
  private final RecentGains gains;
  private final SeatPolicies seats;
  private final DigestFlood<PolicyDigest> flood;
  private final boolean isFirstStart;
  private AskPolicy held;
  private long syncedVersion;
  private boolean isSyncing;
  private boolean hasNews;
  private Doubts doubts;
  private Doubts savedDoubts;

  /**
   * Reads the disk into the set, which is empty.
   *
   * @param isVoid whether the newest roster voids a change
   */
  PolicyReplica(
      PolicySet set,
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      Predicate<SignedChange> isAdmissible,
      Predicate<SignedChange> isVoid) {
    this.set = set;
    this.disk = machine.disk();
    file = machine.keyFolder().policy();
    this.peers = peers;
    this.signatures = signatures;
    this.random = machine.random();
    this.isAdmissible = isAdmissible;
    gains = new RecentGains(set);
    seats = new SeatPolicies(new AskPolicy(set.digests()).digest(), gains);
    byte[] saved = file.load();
    savedDoubts = load(saved, _ -> false);
    byte[] copy = disk.load(COPY);
    // The copy may be from a backup, and what had ended its voided entries is gone.
    Doubts ofCopy = load(copy, it -> saved != null && isVoid.test(it));
    // A data folder, also that of the seat's earlier key, may be from a snapshot.
    Reporter self = membership.directory().get(peers.self());
    byte[] tail = machine.keyFolder().tail().load();
    boolean isUnused = tail == null || tail.length == 0;
    boolean isNewKey =
        isUnused && !self.isGuest() && (!self.isFounder() || self.seat() != self.number());
    boolean mayLackSome = isNewKey || copy != null || (!isUnused && membership.hasNewDisk());
    isFirstStart = isNewKey && saved == null && tail != null;
    // The tail is made with the key, so it tells new from lost.
    doubts = saved != null ? savedDoubts : new Doubts(mayLackSome || tail == null, ofCopy.voided);
    // The next start would take the lack of a file for a loss, so an empty policy is saved too.
    syncedVersion = saved == null ? -1 : 0;
    held = new AskPolicy(set.digests());
    flood = new DigestFlood<>(peers, random, offer -> !seats.hasHad(offer.digest()), () -> held);
    peers.on(MessageType.POLICY_DIGEST, PolicyDigest::read, flood::offered);
    peers.on(MessageType.ASK_POLICY, AskPolicy::read, this::answer);
    peers.on(MessageType.POLICY_CHANGES, PolicyChanges::read, this::take);
  }

  /** Whether the key is new, and so has acknowledged no change. */
  boolean isFirstStart() {
    return isFirstStart;
  }

  SeatPolicies seats() {
    return seats;
  }

  /** A sealed seat acknowledges no change. */
  byte[] section(boolean isSealed) {
    return seats.section(!isSealed && syncedVersion == seats.version(), doubts.isLost);
  }

  Doubts doubts() {
    return doubts;
  }

  /** Takes the changes out of the set, and keeps them among the doubts. */
  void holdOver(List<SignedChange> voided) {
    voided.forEach(it -> set.remove(it.change()));
    doubts =
        new Doubts(doubts.isLost, Stream.concat(doubts.voided.stream(), voided.stream()).toList());
  }

  void markLost() {
    doubts = new Doubts(true, doubts.voided);
    seats.forgetIntact();
  }

  /** It holds all that the last term acknowledged, and has acknowledged nothing since. */
  void markWhole() {
    doubts = new Doubts(false, doubts.voided);
  }

  void endDoubts() {
    doubts = Doubts.NONE;
    hasNews = true;
  }

  void linkUp(int peer) {
    flood.linkUp(peer);
  }

  /** One that has been checked. */
  void add(SignedChange signed) {
    if (set.lacks(signed.change())) {
      set.add(signed);
      gains.add(signed.change());
      hasNews = true;
    }
  }

  /** Whether the set has gained anything since {@link #publish}. */
  boolean hasNews() {
    return hasNews;
  }

  /** Names the set as it is now, which the next tick saves. */
  void publish(long nowMillis) {
    gains.date(nowMillis);
    hasNews = false;
    held = new AskPolicy(set.digests());
    if (!held.digest().equals(seats.digest())) {
      seats.advanceTo(held.digest());
      flood.announce(new PolicyDigest(seats.digest()));
    }
  }

  void tick(Directory directory, long uptimeMillis, long nowMillis) {
    gains.expire(nowMillis);
    long version = seats.version();
    if (!isSyncing && (syncedVersion < version || !doubts.equals(savedDoubts))) {
      savedDoubts = doubts;
      isSyncing = true;
      byte[] bytes =
          ByteWriter.encode(out -> {
            out.list(set.all(), SignedChange::write);
            out.flag(doubts.isLost);
            out.list(doubts.voided, SignedChange::write);
          });
      disk.save(COPY, bytes);
      file.save(
          bytes,
          () -> {
            isSyncing = false;
            syncedVersion = version;
          });
    }
    flood.tick(directory, uptimeMillis);
  }

  private Doubts load(byte @Nullable [] saved, Predicate<SignedChange> isLeftOut) {
    if (saved == null) {
      return Doubts.NONE;
    }
    var in = new ByteReader(saved);
    in.list(Integer.MAX_VALUE, SignedChange::read).stream()
        .filter(isLeftOut.negate())
        .forEach(this::add);
    return in.remaining() > 0
        ? new Doubts(in.flag(), in.list(Integer.MAX_VALUE, SignedChange::read))
        : Doubts.NONE;
  }

  /**
   * First what the asker certainly lacks. Then whole shards, from one drawn by lot, since the first
   * that differ may be those in which the asker leads.
   */
  private void answer(int peer, AskPolicy theirs) {
    if (!peers.mayServe(peer)) {
      return;
    }
    var changes = new ArrayList<SignedChange>();
    int first = random.nextInt(PolicySet.SHARDS);
    List<Hash> own = set.digests();
    var unknown = new ArrayList<Integer>();
    for (int i = 0; i < PolicySet.SHARDS && changes.size() < ANSWER_CHANGES; i++) {
      int shard = (first + i) % PolicySet.SHARDS;
      Hash digest = theirs.shards().get(shard);
      List<SignedChange> gained =
          own.get(shard).equals(digest) ? List.of() : set.gainedSince(shard, digest);
      if (gained == null) {
        unknown.add(shard);
      } else {
        changes.addAll(gained);
      }
    }
    for (int i = 0; i < unknown.size() && changes.size() < ANSWER_CHANGES; i++) {
      changes.addAll(set.shard(unknown.get(i)));
    }
    if (changes.size() > PolicyChanges.MAX_CHANGES) {
      Collections.shuffle(changes, random);
      changes.subList(PolicyChanges.MAX_CHANGES, changes.size()).clear();
    }
    if (!changes.isEmpty()) {
      flood.sendAtItsCost(peer, new PolicyChanges(changes));
    }
  }

  /**
   * A peer with another roster or time may hold what is not admissible here, but never a forgery.
   */
  private void take(int peer, PolicyChanges sent) {
    peers.charge(peer, (long) CHANGE_BYTES * sent.changes().size());
    boolean hasGained = false;
    for (SignedChange signed : sent.changes()) {
      if (set.lacks(signed.change()) && isAdmissible.test(signed)) {
        peers.chargeSignatures(peer, signed.approvals().size());
        if (!signed.isAuthentic(signatures.mesh(), signatures.verifier())) {
          peers.penalize(peer);
          return;
        }
        add(signed);
        hasGained = true;
      }
    }
    if (hasGained && sent.changes().size() >= ANSWER_CHANGES) {
      flood.sendAtItsCost(peer, new AskPolicy(set.digests()));
    }
  }
}

package repmesh.core.policy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Signatures;
import repmesh.core.membership.DigestFlood;
import repmesh.core.policy.PolicyMessage.AskPolicy;
import repmesh.core.policy.PolicyMessage.PolicyChanges;
import repmesh.core.policy.PolicyMessage.PolicyDigest;
import repmesh.core.roster.Directory;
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

  private final PolicySet set;
  private final Disk disk;
  private final SideRecord file;
  private final Peers peers;
  private final Signatures signatures;
  private final RandomGenerator random;
  private final Predicate<SignedChange> isAdmissible;
  private final SeatPolicies seats;
  private final DigestFlood<PolicyDigest> flood;
  private AskPolicy held;
  private long syncedVersion;
  private boolean isSyncing;
  private boolean hasNews;

  /** Reads the disk into the set, which is empty. */
  PolicyReplica(
      PolicySet set,
      Machine machine,
      Peers peers,
      Signatures signatures,
      Predicate<SignedChange> isAdmissible) {
    this.set = set;
    this.disk = machine.disk();
    file = machine.keyFolder().policy();
    this.peers = peers;
    this.signatures = signatures;
    this.random = machine.random();
    this.isAdmissible = isAdmissible;
    seats = new SeatPolicies(new AskPolicy(set.digests()).digest());
    load(file.load());
    load(disk.load(COPY));
    held = new AskPolicy(set.digests());
    flood = new DigestFlood<>(peers, random, offer -> !seats.hasHad(offer.digest()), () -> held);
    peers.on(MessageType.POLICY_DIGEST, PolicyDigest::read, flood::offered);
    peers.on(MessageType.ASK_POLICY, AskPolicy::read, this::answer);
    peers.on(MessageType.POLICY_CHANGES, PolicyChanges::read, this::take);
  }

  SeatPolicies seats() {
    return seats;
  }

  byte[] section() {
    return seats.section(syncedVersion == seats.version());
  }

  void linkUp(int peer) {
    flood.linkUp(peer);
  }

  /** One that has been checked. */
  void add(SignedChange signed) {
    if (set.lacks(signed.change())) {
      set.add(signed);
      hasNews = true;
    }
  }

  /** Whether the set has gained anything since {@link #publish}. */
  boolean hasNews() {
    return hasNews;
  }

  /** Names the set as it is now, which the next tick saves. */
  void publish() {
    hasNews = false;
    held = new AskPolicy(set.digests());
    if (!held.digest().equals(seats.digest())) {
      seats.advanceTo(held.digest());
      flood.announce(new PolicyDigest(seats.digest()));
    }
  }

  void tick(Directory directory, long uptimeMillis) {
    long version = seats.version();
    if (syncedVersion < version && !isSyncing) {
      isSyncing = true;
      byte[] bytes = ByteWriter.encode(out -> out.list(set.all(), SignedChange::write));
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

  private void load(byte @Nullable [] saved) {
    if (saved != null) {
      new ByteReader(saved).list(Integer.MAX_VALUE, SignedChange::read).forEach(this::add);
    }
  }

  /**
   * From a shard drawn by lot, since the first that differ may be those in which the asker leads.
   */
  private void answer(int peer, AskPolicy theirs) {
    if (!peers.mayServe(peer)) {
      return;
    }
    var changes = new ArrayList<SignedChange>();
    int first = random.nextInt(PolicySet.SHARDS);
    for (int i = 0; i < PolicySet.SHARDS && changes.size() < ANSWER_CHANGES; i++) {
      int shard = (first + i) % PolicySet.SHARDS;
      if (!held.shards().get(shard).equals(theirs.shards().get(shard))) {
        changes.addAll(set.shard(shard));
      }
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

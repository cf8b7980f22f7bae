package repmesh.cli.operate;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.cli.client.RunningNode;
import repmesh.core.bytes.MalformedException;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.Policy;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SignedChange;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.node.config.ConfigException;
import repmesh.node.config.KeyFile;
import repmesh.node.config.PolicyFile;
import repmesh.node.config.RosterFile;
import repmesh.node.crypto.Ed25519;

/** Writes and signs changes, by what one node knows of the roster, the time and the policy. */
final class PolicyDrafting {
  private final List<Ed25519> signers;
  private final Roster roster;
  private final PolicyKeys keys;
  private final PolicyFile held;
  private final long nowMillis;
  private final Map<String, Long> newestMillis = new TreeMap<>();

  /** With a prefix it asks only about that one. The first key is the author's. */
  PolicyDrafting(RunningNode node, List<Path> keyFiles, @Nullable Prefix prefix)
      throws IOException, InterruptedException {
    signers = keyFiles.stream().map(KeyFile::read).toList();
    roster = RosterFile.parse(node.get("/v1/roster")).roster();
    keys = PolicyKeys.of(roster);
    for (int i = 0; i < signers.size(); i++) {
      if (keys.find(signers.get(i).key()).isEmpty()) {
        throw new ConfigException(
            "%s is not one of the roster's policy keys; `repmesh roster policy` adds them"
                .formatted(keyFiles.get(i)));
      }
    }
    held =
        PolicyFile.parse(
            node.get("/v1/policy/changes" + (prefix == null ? "" : "?prefix=" + prefix)));
    nowMillis =
        Instant.parse(node.getJson("/v1/status").required("mesh_time").asString()).toEpochMilli();
    held()
        .forEach(
            it -> newestMillis.merge(it.change().subject(), it.change().timeMillis(), Math::max));
    outcomes(_ -> true)
        .forEach(it -> newestMillis.merge(it.kind() + it.subject(), it.timeMillis(), Math::max));
  }

  /** The allows, denies and removals that the node holds, in force or not. */
  List<SignedChange> held() {
    return held.changes().stream().filter(it -> it.change().prefix() != null).toList();
  }

  /** A thief chooses a change's date, so only its signers tell whether it can be the thief's. */
  Predicate<SignedChange> signedByNoneOf(List<String> names) {
    var stolen = new TreeSet<Key>();
    for (String name : names) {
      stolen.add(
          keys.keys().stream()
              .filter(it -> it.name().equals(name))
              .findFirst()
              .orElseThrow(
                  () -> new ConfigException("the roster in force has no policy key named " + name))
              .key());
    }
    return signed -> signed.approvals().stream().noneMatch(it -> stolen.contains(it.key()));
  }

  boolean hasAllowedAlone() {
    return held().stream()
        .map(SignedChange::change)
        .anyMatch(it -> it.onCall() && it.author().equals(signers.getFirst().key()));
  }

  /** Firewalls would drop the links over which a removal has to spread. */
  void checkHoldsNoSeat(List<Prefix> networks) {
    for (Reporter seat : roster.seats()) {
      String host = seat.address().replaceAll("^\\[|]?:\\d+$", "");
      Prefix denied = around(host, networks);
      if (denied != null) {
        throw new ConfigException(
            "a deny of %s would cut off the seat %s at %s; deny less, or retire the seat first"
                .formatted(denied, seat.name(), host));
      }
    }
  }

  /** Many changes take several requests, so the node would refuse only the last of them. */
  void checkRoomFor(List<PolicyChange> changes) {
    var subjects = new TreeSet<>(changes.stream().map(PolicyChange::subject).toList());
    long kept =
        held.changes().stream()
            .map(SignedChange::change)
            .filter(it -> !it.onCall() && !subjects.contains(it.subject()))
            .count();
    if (kept + changes.size() > Policy.MAX_JOINT) {
      throw new ConfigException(
          "that makes %,d entries and removals, and the policy holds %,d; nothing has changed"
              .formatted(kept + changes.size(), Policy.MAX_JOINT));
    }
  }

  /** With no duration it lasts as long as it may. */
  PolicyChange change(
      String kind, Prefix prefix, boolean onCall, @Nullable Duration duration, String note) {
    String subject = prefix.toString();
    long timeMillis = timeFor(subject);
    long longestMillis = onCall ? timeMillis + PolicyChange.DAY_MILLIS : PolicyChange.FOR_GOOD;
    return new PolicyChange(
        kind,
        subject,
        signers.getFirst().key(),
        onCall,
        timeMillis,
        duration == null ? longestMillis : timeMillis + duration.toMillis(),
        onCall && kind.equals(PolicyChange.ALLOW) ? 0 : newestOf(subject),
        note,
        "");
  }

  /** It lasts an hour, for the other signers and for nodes that are cut off. */
  PolicyChange vouch(@Nullable String site) {
    if (site != null && roster.listed().stream().noneMatch(seat -> seat.site().equals(site))) {
      throw new ConfigException(
          "no seat is at a site named %s; `repmesh roster show` lists them".formatted(site));
    }
    return new PolicyChange(
        PolicyChange.VOUCH,
        site == null ? PolicyChange.ALL_SITES : site,
        signers.getFirst().key(),
        false,
        nowMillis,
        nowMillis + Duration.ofHours(1).toMillis(),
        0,
        "no machine was put back from a snapshot",
        "");
  }

  /**
   * It is dated after the others on its prefix, so that it corrects them, and ends by that date.
   */
  PolicyChange outcome(Prefix prefix, boolean attack, Instant from, Instant to, String note) {
    long timeMillis = timeFor(PolicyChange.OUTCOME + prefix);
    Instant now = Instant.ofEpochMilli(timeMillis);
    if (from.isAfter(now)) {
      throw new ConfigException("--from is ahead of the mesh's time, which is " + now);
    }
    return new PolicyChange(
        PolicyChange.OUTCOME,
        prefix.toString(),
        signers.getFirst().key(),
        false,
        timeMillis,
        timeMillis + LateOutcome.LIFE_MILLIS,
        0,
        note,
        PolicyChange.detailOf(attack, from, to.isAfter(now) ? now : to));
  }

  /** Each outcome once, however often it has been renewed. */
  Collection<PolicyChange> outcomes(Predicate<SignedChange> isWanted) {
    var outcomes = new TreeMap<LateOutcome, PolicyChange>();
    held.changes().stream()
        .filter(isWanted)
        .map(SignedChange::change)
        .filter(it -> it.kind().equals(PolicyChange.OUTCOME) && it.untilMillis() > nowMillis)
        .forEach(it -> outcomes.put(it.outcome(), it));
    return outcomes.values();
  }

  /** The same entry with today's date. An allow that one key has put over it stays. */
  PolicyChange renewal(PolicyChange old) {
    return new PolicyChange(
        old.kind(),
        old.subject(),
        signers.getFirst().key(),
        false,
        timeFor(old.subject()),
        old.untilMillis(),
        old.kind().equals(PolicyChange.OUTCOME) ? 0 : old.timeMillis(),
        old.note(),
        old.detail());
  }

  /** Entries that were made later stay. */
  PolicyChange removalUpTo(Prefix prefix, long upToMillis, String note) {
    String subject = prefix.toString();
    return new PolicyChange(
        PolicyChange.REMOVE,
        subject,
        signers.getFirst().key(),
        false,
        timeFor(subject),
        PolicyChange.FOR_GOOD,
        upToMillis,
        note,
        "");
  }

  PolicyFile sign(List<PolicyChange> changes) {
    var file = new PolicyFile(held.mesh(), changes.stream().map(SignedChange::unsigned).toList());
    for (Ed25519 signer : signers) {
      file = file.signedBy(signer);
    }
    return file;
  }

  private static @Nullable Prefix around(String host, List<Prefix> networks) {
    try {
      Prefix address = Prefix.parseAnyLengthOrAddress(host);
      return networks.stream().filter(it -> it.contains(address)).findFirst().orElse(null);
    } catch (MalformedException _) {
      return null; // A name, which each node resolves for itself.
    }
  }

  private long newestOf(String subject) {
    return newestMillis.getOrDefault(subject, 0L);
  }

  private long timeFor(String subject) {
    return Math.max(Math.max(nowMillis, keys.floorMillis()), newestOf(subject) + 1);
  }
}

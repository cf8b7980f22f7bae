package repmesh.cli.operate;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import repmesh.cli.client.HostNames;
import repmesh.cli.client.NodePolicy;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.log.entry.Prefix;
import repmesh.core.policy.HeldPolicy;
import repmesh.core.policy.Interventions;
import repmesh.core.policy.Policy;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.policy.SeatAddresses;
import repmesh.core.policy.SignedChange;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Signer;
import repmesh.node.config.ConfigException;
import repmesh.node.config.KeyFile;
import repmesh.node.config.PolicyFile;
import repmesh.node.config.RosterRules;
import repmesh.node.crypto.Ed25519;

/** Writes and signs changes, by what one node knows of the roster, the time and the policy. */
final class PolicyDrafting {
  /** So many fit in a detail. */
  private static final int REVERSALS_NAMED = 4;

  private final List<? extends Signer> signers;
  private final Roster roster;
  private final PolicyKeys keys;
  private final PolicyFile held;
  private final HeldPolicy policy;
  private final long nowMillis;
  private final Map<String, Long> newestMillis = new TreeMap<>();
  private final Map<String, Long> lastPlaceMillis = new TreeMap<>();

  /** The first key is the author's. */
  PolicyDrafting(NodePolicy known, List<? extends Signer> signers) {
    this.signers = signers;
    roster = known.roster();
    keys = PolicyKeys.of(roster);
    held = known.file();
    policy = known.held();
    nowMillis = known.nowMillis();
    for (SignedChange signed : held.changes()) {
      PolicyChange change = signed.change();
      String topic = change.topic();
      newestMillis.merge(topic, change.timeMillis(), Math::max);
      lastPlaceMillis.merge(topic, change.placeMillis(), Math::max);
    }
  }

  static PolicyDrafting withKeyFiles(NodePolicy known, List<Path> keyFiles) {
    List<Ed25519> signers = keyFiles.stream().map(KeyFile::read).toList();
    PolicyKeys keys = PolicyKeys.of(known.roster());
    for (int i = 0; i < signers.size(); i++) {
      if (keys.find(signers.get(i).key()).isEmpty()) {
        throw new ConfigException(
            "%s is not one of the roster's policy keys; `repmesh roster policy` adds them"
                .formatted(keyFiles.get(i)));
      }
    }
    return new PolicyDrafting(known, signers);
  }

  PolicyKeys keys() {
    return keys;
  }

  HeldPolicy policy() {
    return policy;
  }

  /** The allows, denies and removals that the node holds, in force or not. */
  List<SignedChange> held() {
    return held.changes().stream().filter(it -> it.change().prefix() != null).toList();
  }

  /** A thief chooses a change's date, so only its signers tell whether it can be the thief's. */
  private Predicate<SignedChange> signedByNoneOf(List<String> names) {
    for (String name : names) {
      if (keys.keys().stream().noneMatch(it -> it.name().equals(name))) {
        throw new ConfigException("the roster in force has no policy key named " + name);
      }
    }
    return signed -> policy.signersBehind(signed).noneMatch(names::contains);
  }

  boolean hasAllowedAlone() {
    return held().stream().map(SignedChange::change).anyMatch(this::isOwnAlone);
  }

  boolean isOwnAlone(PolicyChange change) {
    return change.onCall() && change.author().equals(signers.getFirst().key());
  }

  long siteCount() {
    return roster.listed().stream().map(Reporter::site).distinct().count();
  }

  long nowMillis() {
    return nowMillis;
  }

  PolicyChange pause(boolean onCall, Duration duration, String note) {
    long timeMillis = timeFor(PolicyChange.PAUSE);
    return new PolicyChange(
        PolicyChange.PAUSE,
        PolicyChange.ALL_SITES,
        signers.getFirst().key(),
        onCall,
        timeMillis,
        timeMillis + duration.toMillis(),
        0,
        note,
        onCall
            ? ""
            : Interventions.detailOfPause(
                policy.view().interventions().pausedSinceMillis(), timeMillis));
  }

  /** It replaces the one before. */
  PolicyChange promotion(int sites, Duration duration, String note) {
    long timeMillis = timeFor(PolicyChange.PROMOTE);
    return new PolicyChange(
        PolicyChange.PROMOTE,
        sites + " sites",
        signers.getFirst().key(),
        false,
        timeMillis,
        timeMillis + duration.toMillis(),
        timeMillis - 1,
        note,
        "");
  }

  /** It outlasts by a day the blocks that are known, and those that may yet be certified. */
  PolicyChange lift(String subject, long lastEndMillis, String note) {
    long timeMillis = Math.max(nowMillis, keys.floorMillis());
    long endMillis = Math.max(lastEndMillis, timeMillis + RosterRules.of(roster).spanMillis());
    return new PolicyChange(
        PolicyChange.LIFT,
        subject,
        signers.getFirst().key(),
        false,
        timeMillis,
        endMillis + PolicyChange.DAY_MILLIS,
        0,
        note,
        "");
  }

  /** Of the pauses, or of the promotion. */
  PolicyChange removal(String kind, boolean onCall, String note) {
    long timeMillis = timeFor(kind);
    long untilMillis = onCall ? timeMillis + PolicyChange.DAY_MILLIS : PolicyChange.FOR_GOOD;
    return new PolicyChange(
        PolicyChange.REMOVE,
        kind,
        signers.getFirst().key(),
        onCall,
        timeMillis,
        untilMillis,
        timeMillis - 1,
        note,
        "");
  }

  void checkHoldsNoSeat(List<Prefix> networks) {
    networks.forEach(new SeatAddresses(roster.listed(), HostNames::resolve)::checkNoneIn);
  }

  /** Many changes take several requests, so the node would refuse only the last of them. */
  void checkRoomFor(List<PolicyChange> changes) {
    long taken = policy.roomWith(changes);
    if (taken > Policy.MAX_JOINT) {
      boolean areOutcomes = changes.getFirst().kind().equals(PolicyChange.OUTCOME);
      throw new ConfigException(
          "that makes %,d %s, and the policy holds %,d; nothing has changed"
              .formatted(
                  taken, areOutcomes ? "outcomes" : "entries and removals", Policy.MAX_JOINT));
    }
  }

  /**
   * It replaces all that is dated before it, whether or not this node has seen that. With no
   * duration it lasts as long as it may.
   */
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
        onCall && kind.equals(PolicyChange.ALLOW) ? 0 : timeMillis - 1,
        note,
        onCall ? "" : reversalBy(kind, prefix));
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
    long timeMillis = timeFor(PolicyChange.OUTCOME + " " + prefix);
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

  List<PolicyChange> renewals(List<String> exceptSignedBy) {
    return policy.renewals(
        signedByNoneOf(exceptSignedBy), signers.getFirst().key(), roster.version());
  }

  /** It replaces only the changes with its note. With no duration it is for good. */
  PolicyChange changeOfList(String kind, Prefix prefix, @Nullable Duration duration, String note) {
    String subject = prefix.toString();
    return new PolicyChange(
        kind,
        subject,
        signers.getFirst().key(),
        false,
        timeFor(subject),
        duration == null ? PolicyChange.FOR_GOOD : timeFor(subject) + duration.toMillis(),
        lastPlaceMillis.getOrDefault(subject, 0L),
        note,
        PolicyChange.OF_ITS_LIST);
  }

  PolicyFile sign(List<PolicyChange> changes) {
    var file = new PolicyFile(held.mesh(), changes.stream().map(SignedChange::unsigned).toList());
    for (Signer signer : signers) {
      file = file.signedBy(signer);
    }
    return file;
  }

  /** For those who sign its draft, and have no node to ask. */
  private String reversalBy(String kind, Prefix prefix) {
    return policy.view().entries().stream()
        .filter(it -> it.prefix().equals(prefix) && !it.change().kind().equals(kind))
        .map(it -> "(ends the %s by %s)".formatted(it.change().kind(), it.author()))
        .distinct()
        .limit(REVERSALS_NAMED)
        .collect(Collectors.joining(" "));
  }

  private long newestOf(String subject) {
    return newestMillis.getOrDefault(subject, 0L);
  }

  private long timeFor(String subject) {
    return Math.max(Math.max(nowMillis, keys.floorMillis()), newestOf(subject) + 1);
  }
}

package repmesh.node.api;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.Conduct;
import repmesh.core.credibility.Standing;
import repmesh.core.decision.state.Block;
import repmesh.core.decision.state.Decision;
import repmesh.core.decision.state.State;
import repmesh.core.explain.Explanation;
import repmesh.core.explain.Subject;
import repmesh.core.policy.PolicyChange;
import repmesh.core.policy.PolicyView;
import repmesh.node.http.Json;
import repmesh.node.seam.SparedAddress;

/** Puts a decision or a credibility into words, the same for the console and the command line. */
final class Reasons {
  static final String AWAITS_CERTIFICATE = "The block awaits its certificate.";

  private static final String LIFTED =
      "the policy has lifted it, and only a newer quorum blocks it again.";

  private Reasons() {}

  /** {@code policy} has the entries that hold for what was asked about. */
  static String of(
      Explanation why,
      List<PolicyView.InForce> policy,
      @Nullable Block repeatHold,
      @Nullable SparedAddress spared) {
    Subject subject = why.subject();
    boolean isHeld = subject.state() == State.LOCAL && subject.block() == null;
    var sentences =
        new StringJoiner(" ")
            .add(
                isHeld && repeatHold != null ? of(repeatHold) : state(why, policy, spared != null));
    if (spared != null) {
      sentences.add(spared.sentence());
    }
    policy.forEach(entry -> sentences.add(entry.sentence()));
    if (subject.certified() != null) {
      sentences.add(subject.certified() ? "The block is certified." : AWAITS_CERTIFICATE);
    }
    if (subject.lift() != null) {
      sentences.add(waiting(subject.lift(), why.basis().rules().threshold()));
    }
    if (subject.partial()) {
      sentences.add("This node's evidence is partial, so there may be more.");
    }
    return sentences.toString();
  }

  static String of(Block repeatHold) {
    return "Blocked at this node alone until %s, as a repeat offender. Its last block in the mesh ran out at %s."
        .formatted(Json.time(repeatHold.untilMillis()), Json.time(repeatHold.sinceMillis()));
  }

  private static String waiting(Subject.WaitingLift lift, double threshold) {
    return ("A quorum has cleared it, but the lift waits: seats out of reach (%s) and newer accusers"
            + " (%s) could outdo it. It needs those to be under %s together, or clears of %s.")
        .formatted(
            percent(lift.lacks().outOfReach()),
            percent(lift.lacks().newerAccusers()),
            percent(threshold),
            percent(lift.clearNeeded()));
  }

  private static String state(Explanation why, List<PolicyView.InForce> policy, boolean isSpared) {
    String list =
        isSpared
            ? "the list of the mesh's own addresses"
            : policy.stream().anyMatch(PolicyView.InForce::allows)
                ? "the policy's allowlist"
                : "this node's allowlist";
    Subject subject = why.subject();
    return switch (subject.state()) {
      case BLOCK -> "Blocked: " + quorum(why);
      case ALLOWED ->
          subject.block() == null
              ? "Allowed: it is on " + list + "."
              : "Allowed by %s, although the mesh blocks %s: %s"
                  .formatted(list, subject.prefix(), quorum(why));
      case DENIED ->
          subject.block() == null
              ? "Denied by the policy. The mesh does not block it: " + noQuorum(why)
              : "Denied by the policy, and the mesh blocks %s too: %s"
                  .formatted(subject.prefix(), quorum(why));
      case LOCAL ->
          subject.block() != null
              ? "Blocked at this node already: " + quorum(why)
              : "Blocked at this node alone, on the word of its own sensor. The mesh does not block it: "
                  + noQuorum(why);
      case EARLY ->
          (has(policy, PolicyChange.PROMOTE)
                  ? "Blocked early, since the policy asks for no quorum: "
                  : "Blocked early at this node, whose config asks for no quorum. The mesh does not block it: ")
              + noQuorum(why);
      case PAUSED ->
          "Not blocked, since the policy has paused new blocks. It will be when the pause ends: "
              + (subject.block() == null ? noQuorum(why) : quorum(why));
      case LIMIT ->
          "Rate-limited at this node alone, since it is watched and this node's own sensor suspects"
              + " it. The mesh does not block it: "
              + noQuorum(why);
      case WATCH ->
          "Watched, not blocked: " + (has(policy, PolicyChange.LIFT) ? LIFTED : noQuorum(why));
      case NONE -> "Not blocked: " + (has(policy, PolicyChange.LIFT) ? LIFTED : noQuorum(why));
    };
  }

  private static boolean has(List<PolicyView.InForce> policy, String kind) {
    return policy.stream().anyMatch(it -> it.change().kind().equals(kind));
  }

  /** Null for a seat in full credit. */
  static @Nullable String of(Standing standing, Conduct conduct, boolean forked) {
    if (forked) {
      return "It signed two different logs, so it weighs nothing until its seat has a new key.";
    }
    var reasons = new StringJoiner(" ");
    if (standing.reporter().isGuest()) {
      reasons.add("It is a guest, and guests weigh nothing.");
    } else if (standing.probation()) {
      reasons.add("It is a new seat, and weighs nothing until the time that the roster states.");
    } else if (standing.credibility() == 1) {
      return null;
    }
    if (conduct.charges() > conduct.errors()) {
      reasons.add(
          "More confirmers than can be liars hold %s against it, each from what it saw itself."
              .formatted(count(Math.round(conduct.charges()), "wrong verdict")));
    } else if (conduct.errors() >= 1) {
      reasons.add(
          "It has %s to make good, contradicted by a quorum's confirmations or a signed outcome."
              .formatted(count(Math.round(conduct.errors()), "wrong verdict")));
    }
    Conduct.Mistake last = conduct.lastMistake();
    if (last != null) {
      reasons.add(
          "At %s it %s %s, which a quorum confirmed as %s."
              .formatted(
                  Instant.ofEpochMilli(last.stampMillis()).truncatedTo(ChronoUnit.SECONDS),
                  last.attack() ? "accused" : "cleared",
                  last.prefix(),
                  last.attack() ? "benign" : "an attack"));
    }
    return reasons.toString();
  }

  private static String quorum(Explanation why) {
    boolean isAlive = why.basis().rules().isQuorum(why.subject().decision().support());
    if (!isAlive && !why.progress().done()) {
      return "a quorum accused it. The logs are being searched for its verdicts.";
    }
    String tally = accusation(why, "it");
    if (!why.accusationsBasis().known()) {
      return tally;
    }
    long retired =
        why.exhibits().stream().filter(e -> e.said().attack() && e.reporter().retired()).count();
    if (retired > 0) {
      return tally
          + " The verdicts of %s no longer count, but that lifts no block."
              .formatted(count(retired, "retired key"));
    }
    if (isAlive || why.subject().partial()) {
      return tally;
    }
    return why.rules().isQuorum(why.support(true))
        ? tally
            + (isByFormerBasis(why)
                ? " The block is being held."
                : " That quorum has expired, and the block is being held.")
        : tally
            + " There was a quorum, so accusers have lost credibility since, or their logs are"
            + " out of reach. Neither lifts a block.";
  }

  /** Who accused it, and what that came to by the roster and the threshold of their time. */
  static String accusation(Explanation why, String whom) {
    String accusers =
        "%s at %s accused %s"
            .formatted(
                count(why.exhibits().stream().filter(e -> e.said().attack()).count(), "reporter"),
                count(why.accusingSites(), "site"),
                whom);
    if (!why.accusationsBasis().known()) {
      return accusers
          + ". This node has no record of the roster and the threshold of that time, so it cannot"
          + " say what support that was. Ask a node that was fresh then.";
    }
    return "%s, which is %s support against a threshold of %s.%s"
        .formatted(
            accusers,
            percent(why.support(true)),
            percent(why.rules().threshold()),
            isByFormerBasis(why)
                ? " That is by the threshold and the %s of that time (roster version %d)."
                    .formatted(count(why.roster().seatCount(), "seat"), why.roster().version())
                : "");
  }

  private static boolean isByFormerBasis(Explanation why) {
    return why.accusationsBasis().former() != null || !why.rules().equals(why.basis().rules());
  }

  private static String noQuorum(Explanation why) {
    Decision decision = why.subject().decision();
    if (why.rules().isQuorum(decision.clear())) {
      return "a quorum has cleared it, with %s.".formatted(percent(decision.clear()));
    }
    if (why.exhibits().stream().noneMatch(exhibit -> exhibit.said().attack())) {
      return why.subject().partial()
          ? "no live accusation of it is known here."
          : "no seat has a live accusation of it.";
    }
    return "support is %s from %s, and the threshold is %s."
        .formatted(
            percent(why.support(true)),
            count(why.accusingSites(), "site"),
            percent(why.rules().threshold()));
  }

  static String count(long number, String thing) {
    return number + " " + thing + (number == 1 ? "" : "s");
  }

  static String percent(double share) {
    return String.format(Locale.ROOT, "%.1f%%", 100 * share);
  }
}

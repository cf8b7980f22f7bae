package repmesh.node.api;

import java.util.StringJoiner;
import repmesh.core.decision.state.State;
import repmesh.core.explain.Explanation;
import repmesh.core.explain.PastState;
import repmesh.core.status.Condition;
import repmesh.node.http.Json;
import tools.jackson.core.JsonGenerator;

/**
 * Says what held at an earlier time, and how far this node can know that.
 *
 * @param expiredBeforeMillis 0 unless verdicts of that time may be gone
 */
record PastReasons(Explanation why, PastState past, long expiredBeforeMillis) {
  void write(JsonGenerator out) {
    out.writeStringProperty("state", isKnown() ? Json.word(why.subject().state()) : "unknown");
    out.writeBooleanProperty("stale", past.condition() == Condition.STALE);
    out.writeBooleanProperty("recorded", past.condition() != Condition.SYNCING);
    out.writeStringProperty("summary", summary());
    Expired.writeTime(expiredBeforeMillis, out);
  }

  /**
   * Only a node that was fresh can say that a prefix was not blocked. One without a record cannot
   * say that it was either, since the policy forgets its expired allows.
   */
  private boolean isKnown() {
    State state = why.subject().state();
    return switch (past.condition()) {
      // Only the verdicts show whether it was watched.
      case FRESH ->
          state != State.NONE || (expiredBeforeMillis == 0 && why.progress().unreachable() == 0);
      case STALE -> state != State.NONE && state != State.WATCH;
      case SYNCING -> false;
    };
  }

  private String summary() {
    var sentences =
        new StringJoiner(" ").add(isKnown() ? state() : "Its state then is unknown here.");
    switch (past.condition()) {
      case FRESH -> {
        if (!isKnown()) {
          sentences.add("It was not blocked, but may have been watched.");
        }
      }
      case STALE ->
          sentences.add(
              "This node was stale, so the mesh may have decided otherwise. Ask another node.");
      case SYNCING ->
          sentences.add(
              "This node has no record of that time: it was down, or was wiped since, or the time is too long ago."
                  + (why.subject().state() == State.BLOCK
                      ? " It has since learnt that the mesh had a block then, but not whether an allow overrode it."
                      : "")
                  + " Ask another node.");
    }
    past.listed().stream()
        .filter(rule -> rule.network().contains(why.subject().asked()))
        .forEach(rule -> sentences.add(rule.sentence()));
    return sentences.add(evidence()).toString();
  }

  private String state() {
    return switch (why.subject().state()) {
      case BLOCK -> "It was blocked.";
      case LOCAL ->
          why.subject().block() == null
              ? "It was blocked at this node alone, by its own sensor or as a repeat offender."
              : "It was blocked at this node already, and awaited its certificate.";
      case EARLY -> "It was blocked early at this node, short of a quorum.";
      case PAUSED -> "It was not blocked, since the policy had paused new blocks.";
      case LIMIT -> "It was rate-limited at this node alone.";
      case ALLOWED -> "It was allowed.";
      case DENIED -> "It was denied by the policy.";
      case WATCH -> "It was watched, and not blocked.";
      case NONE -> "It was not blocked.";
    };
  }

  private String evidence() {
    if (expiredBeforeMillis > 0) {
      return "Verdicts from before %s have expired, so those of that time can no longer be shown in full."
          .formatted(Json.time(expiredBeforeMillis));
    }
    if (!why.progress().done()) {
      return "The logs are being searched.";
    }
    long accusers = why.exhibits().stream().filter(it -> it.said().attack()).count();
    String tally =
        accusers == 0
            ? "The logs in reach show no accusation of %s that counted then."
                .formatted(why.subject().prefix())
            : Reasons.accusation(why, why.subject().prefix().toString());
    if (!why.accusationsBasis().known()) {
      return tally;
    }
    tally += accusers == 0 ? "" : " They are weighed at today's credibility.";
    if (why.subject().block() != null && !why.rules().isQuorum(why.support(true))) {
      return tally
          + " There was a quorum, so accusers have lost weight since, or their pages are archived or out of reach.";
    }
    return why.basis().known() && why.basis().rules().isQuorum(why.support(false))
        ? tally + " A quorum had cleared it."
        : tally;
  }
}

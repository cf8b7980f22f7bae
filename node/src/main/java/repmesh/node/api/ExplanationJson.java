package repmesh.node.api;

import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Block;
import repmesh.core.explain.Exhibit;
import repmesh.core.explain.Explanation;
import repmesh.core.explain.PastState;
import repmesh.core.explain.Statement;
import repmesh.core.explain.Subject;
import repmesh.core.log.entry.Entry;
import repmesh.core.policy.PolicyView;
import repmesh.core.roster.SignedRoster;
import repmesh.node.config.RosterFile;
import repmesh.node.http.Json;
import repmesh.node.proof.ProofFormat;
import repmesh.node.seam.SparedAddress;
import tools.jackson.core.JsonGenerator;

/** Writes an explanation, as the API gives it and as a proof holds it. */
record ExplanationJson(
    Explanation why,
    List<PolicyView.InForce> policy,
    @Nullable Block repeatHold,
    @Nullable SparedAddress spared,
    @Nullable PastState past,
    long expiredBeforeMillis) {
  /** Whether verdicts that counted at that earlier time may be gone. */
  boolean hasExpired() {
    Block block = why.subject().block();
    long fromMillis =
        Math.min(
            why.atMillis() - why.rules().lifeMillis(),
            block == null ? Long.MAX_VALUE : block.untilMillis() - why.rules().spanMillis());
    return past != null && fromMillis < expiredBeforeMillis;
  }

  void writeHead(JsonGenerator out) {
    Subject subject = why.subject();
    Block block = subject.block();
    out.writeStringProperty("asked", subject.asked().toString());
    out.writeStringProperty("prefix", subject.prefix().toString());
    if (past == null) {
      out.writeStringProperty("state", Json.word(subject.state()));
      out.writeBooleanProperty("stale", why.stale());
      out.writeStringProperty("summary", Reasons.of(why, policy, repeatHold, spared));
    } else {
      new PastReasons(why, past, hasExpired() ? expiredBeforeMillis : 0).write(out);
    }
    out.writeNumberProperty("support", subject.decision().support());
    out.writeNumberProperty("clear", subject.decision().clear());
    out.writeNumberProperty("sites", subject.decision().sites());
    out.writeBooleanProperty("partial", subject.partial());
    out.writeNumberProperty("threshold", why.basis().rules().threshold());
    out.writeNumberProperty("seats", why.basis().roster().seatCount());
    out.writeBooleanProperty("roster_known", why.basis().known());
    out.writeNumberProperty("verdict_life_seconds", why.rules().lifeMillis() / 1_000);
    writeTime("at", why.atMillis(), out);
    writeTime("since", block == null ? null : block.sinceMillis(), out);
    writeTime("until", block == null ? null : block.untilMillis(), out);
    if (subject.certified() != null) {
      out.writeBooleanProperty("certified", subject.certified());
    }
    if (subject.lift() != null) {
      writeLift(subject.lift(), out);
    }
    if (!policy.isEmpty()) {
      out.writeArrayPropertyStart("policy");
      for (PolicyView.InForce entry : policy) {
        out.writeStartObject();
        PolicyRoutes.write(entry, out);
        out.writeEndObject();
      }
      out.writeEndArray();
    }
    out.writeArrayPropertyStart("others");
    subject
        .others()
        .forEach((prefix, state) -> {
          out.writeStartObject();
          out.writeStringProperty("prefix", prefix.toString());
          out.writeStringProperty("state", Json.word(state));
          out.writeEndObject();
        });
    out.writeEndArray();
    writeSearch(why.progress(), out);
    writeEvidence(out);
  }

  void writeProofHead(JsonGenerator out) {
    out.writeObjectPropertyStart("proof");
    out.writeNumberProperty("format", ProofFormat.SIGNED.number());
    out.writeStringProperty("mesh", why.roster().meshId().toString());
    out.writeNumberProperty("roster_version", why.roster().version());
    out.writeStringProperty("made_by", why.by().key().toString());
    SignedRoster former = why.accusationsBasis().former();
    if (former != null) {
      out.writeStringProperty("former_roster", RosterFile.format(former));
    }
    out.writeEndObject();
  }

  void writeVerdict(Exhibit exhibit, JsonGenerator out) {
    Statement said = exhibit.said();
    out.writeStringProperty("id", exhibit.reporter().key().toString());
    out.writeStringProperty("name", exhibit.reporter().name());
    out.writeStringProperty("site", exhibit.reporter().site());
    out.writeStringProperty("stance", said.attack() ? "attack" : "clear");
    out.writeStringProperty(
        "category", said.category() == null ? null : Json.word(said.category()));
    out.writeNumberProperty("confidence", said.confidence() / (double) Entry.CERTAIN);
    out.writeNumberProperty("credibility", exhibit.credibility());
    out.writeNumberProperty("weight", why.shareOf(exhibit));
    writeTime("at", said.stampMillis(), out);
    out.writeBooleanProperty("signed", exhibit.signed());
    out.writeBooleanProperty("retired", exhibit.reporter().retired());
  }

  static void writePage(Exhibit exhibit, JsonGenerator out) {
    byte[] page = exhibit.page();
    if (page != null) {
      out.writeBinaryProperty("page", page);
    }
  }

  private static void writeLift(Subject.WaitingLift lift, JsonGenerator out) {
    out.writeObjectPropertyStart("waiting_lift");
    writeTime("cleared_at", lift.lacks().quorumMillis(), out);
    out.writeNumberProperty("newer_accusers", lift.lacks().newerAccusers());
    out.writeNumberProperty("out_of_reach", lift.lacks().outOfReach());
    out.writeNumberProperty("clear_needed", lift.clearNeeded());
    out.writeEndObject();
  }

  private static void writeSearch(Explanation.Progress progress, JsonGenerator out) {
    out.writeObjectPropertyStart("search");
    out.writeBooleanProperty("done", progress.done());
    out.writeNumberProperty("logs", progress.logs());
    out.writeNumberProperty("searched", progress.searched());
    out.writeNumberProperty("unreachable", progress.unreachable());
    out.writeEndObject();
  }

  private void writeEvidence(JsonGenerator out) {
    List<Exhibit> all = why.exhibits();
    LongSummaryStatistics times =
        all.stream().mapToLong(exhibit -> exhibit.said().stampMillis()).summaryStatistics();
    out.writeObjectPropertyStart("evidence");
    out.writeNumberProperty("support", why.support(true));
    out.writeNumberProperty("clear", why.support(false));
    out.writeNumberProperty("sites", why.accusingSites());
    out.writeNumberProperty("threshold", why.rules().threshold());
    out.writeNumberProperty("seats", why.roster().seatCount());
    out.writeNumberProperty("roster_version", why.roster().version());
    out.writeBooleanProperty("roster_known", why.accusationsBasis().known());
    writeTime("from", all.isEmpty() ? null : times.getMin(), out);
    writeTime("to", all.isEmpty() ? null : times.getMax(), out);
    out.writeEndObject();
  }

  private static void writeTime(String name, @Nullable Long millis, JsonGenerator out) {
    out.writeStringProperty(name, millis == null ? null : Instant.ofEpochMilli(millis).toString());
  }
}

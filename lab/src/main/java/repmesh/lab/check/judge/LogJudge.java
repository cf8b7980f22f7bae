package repmesh.lab.check.judge;

import static repmesh.lab.check.judge.CheckFindings.AT_THE_END;
import static repmesh.lab.reference.Promises.COPIES;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import repmesh.lab.check.history.FaultKind;
import repmesh.lab.check.history.HistoryEvent.Answered;
import repmesh.lab.check.history.HistoryEvent.Copies;
import repmesh.lab.check.history.HistoryEvent.LogEnded;
import repmesh.lab.check.history.HistoryEvent.Logged;
import repmesh.lab.check.history.HistoryEvent.Sent;
import repmesh.lab.check.history.Setup;

/** Promise 1: matches what each node acknowledged with what its log holds in the end. */
final class LogJudge {
  private static final Set<Integer> REFUSALS = Set.of(400, 401, 408, 413, 422, 429);

  /** What is known of one request. It is kept small, as an hour has a million of them. */
  private static final class Request {
    final Sent sent;
    long acknowledgedSeq;
    long loggedSeq;
    long answeredAt = FaultSpan.NEVER;
    boolean refused;
    boolean mayBeTaken;

    Request(Sent sent) {
      this.sent = sent;
    }
  }

  private static final class Log {
    final TreeMap<Integer, Request> requests = new TreeMap<>();
    long nextSeq = 1;
    boolean readToTheEnd;
  }

  private final Setup setup;
  private final FaultHistory faults;
  private final FreshnessJudge freshness;
  private final CheckFindings findings;
  private final Map<Integer, Log> logs = new HashMap<>();

  LogJudge(Setup setup, FaultHistory faults, FreshnessJudge freshness, CheckFindings findings) {
    this.setup = setup;
    this.faults = faults;
    this.freshness = freshness;
    this.findings = findings;
  }

  void sent(Sent sent) {
    var brief =
        new Sent(
            sent.at(),
            sent.node(),
            sent.request(),
            sent.confirms(),
            sent.count(),
            sent.digest(),
            List.of());
    log(sent.node()).requests.put(sent.request(), new Request(brief));
  }

  boolean isFirstAcknowledgement(Answered answer) {
    Request request = log(answer.node()).requests.get(answer.request());
    return answer.status() == 200 && request != null && request.acknowledgedSeq == 0;
  }

  void answered(Answered answer) {
    Request request = log(answer.node()).requests.get(answer.request());
    if (request == null) {
      return;
    }
    request.answeredAt = answer.to();
    request.refused |= REFUSALS.contains(answer.status());
    request.mayBeTaken |= !REFUSALS.contains(answer.status());
    findings.count("answers_" + answer.status(), 1);
    if (answer.status() == 200) {
      acknowledged(request, answer);
    }
  }

  void copies(Copies copies) {
    String entry = "entry %d of %s".formatted(copies.firstSeq(), setup.name(copies.log()));
    List<Integer> different = trustedOf(copies.different());
    findings.expect(
        Promise.NOTHING_LOST,
        different.isEmpty(),
        entry,
        copies.to(),
        () -> "%s is different at %s".formatted(entry, names(different)));
    switch (copies.occasion()) {
      case ACKNOWLEDGED ->
          findings.expect(
              Promise.THREE_COPIES,
              mayHaveHeld(copies) >= COPIES,
              entry,
              copies.to(),
              () -> "%s was acknowledged, and only at %s".formatted(entry, names(copies.same())));
      case REPAIRED -> {
        List<Integer> holders = trustedOf(copies.same());
        findings.expect(
            Promise.REPAIR,
            holders.size() >= COPIES,
            entry,
            copies.to(),
            () -> "%s is left only at %s".formatted(entry, names(holders)));
      }
      case FETCHED -> {
        List<Integer> failed =
            setup.trusted().stream()
                .filter(node -> !copies.same().contains(node) && !freshness.isGone(node))
                .toList();
        findings.expect(
            Promise.REPAIR,
            failed.isEmpty(),
            entry,
            copies.to(),
            () -> "%s cannot be fetched through %s".formatted(entry, names(failed)));
      }
    }
  }

  void logged(Logged run) {
    Log log = log(run.log());
    String place = "entry %d of %s".formatted(run.firstSeq(), setup.name(run.log()));
    long expected = log.nextSeq;
    log.nextSeq = run.firstSeq() + run.count();
    atTheEnd(Promise.NO_GAP, run.firstSeq() == expected, place, "comes after " + (expected - 1));
    Request request = log.requests.get(run.request());
    if (request == null) {
      atTheEnd(Promise.NO_GAP, setup.mode() != Setup.Mode.OWNED, place, "was never posted");
      return;
    }
    Sent sent = request.sent;
    atTheEnd(Promise.ONCE, request.loggedSeq == 0, place, "repeats entry " + request.loggedSeq);
    atTheEnd(Promise.NO_GAP, run.count() == sent.count(), place, "begins a part of a request");
    atTheEnd(Promise.NO_GAP, request.mayBeTaken || !request.refused, place, "had been refused");
    atTheEnd(Promise.NOTHING_LOST, run.digest() == sent.digest(), place, "is not as it was posted");
    if (request.loggedSeq == 0) {
      request.loggedSeq = run.firstSeq();
    }
  }

  void ended(LogEnded end) {
    log(end.log()).readToTheEnd = end.failure().isEmpty();
    atTheEnd(
        Promise.NOTHING_LOST,
        end.failure().isEmpty(),
        "the log of " + setup.name(end.log()),
        "cannot be read through %s: %s".formatted(setup.name(end.reader()), end.failure()));
  }

  void finish() {
    for (int node : setup.trusted()) {
      Log log = log(node);
      log.requests.values().forEach(request -> finish(log, request));
      if (findings.isFinished() && !log.requests.isEmpty() && !freshness.isGone(node)) {
        atTheEnd(
            Promise.RETURNS,
            log.requests.lastEntry().getValue().acknowledgedSeq != 0,
            setup.name(node),
            "acknowledges nothing, though all faults have ended");
      }
    }
  }

  private void finish(Log log, Request request) {
    Sent sent = request.sent;
    if (log.readToTheEnd && request.acknowledgedSeq != 0) {
      findings.expect(
          Promise.NOTHING_LOST,
          request.loggedSeq == request.acknowledgedSeq,
          request,
          sent.at(),
          () ->
              "%s was acknowledged as entry %d, and is %s"
                  .formatted(
                      describe(sent),
                      request.acknowledgedSeq,
                      request.loggedSeq == 0 ? "lost" : "now entry " + request.loggedSeq));
    }
    if (sent.confirms() && freshness.wasNotFresh(sent.node(), sent.at(), request.answeredAt)) {
      findings.expect(
          Promise.NO_STALE_CONFIRMATION,
          request.acknowledgedSeq == 0 && request.loggedSeq == 0,
          request,
          sent.at(),
          () -> describe(sent) + " confirms, and was taken while the node was not fresh");
    }
  }

  private void acknowledged(Request request, Answered answer) {
    Sent sent = request.sent;
    findings.expect(
        Promise.NO_GAP,
        answer.lastSeq() - answer.firstSeq() + 1 == sent.count(),
        request,
        answer.to(),
        () -> "%s has %d entries, but got %s".formatted(describe(sent), sent.count(), answer));
    if (request.acknowledgedSeq != 0) {
      findings.expect(
          Promise.ONCE,
          request.acknowledgedSeq == answer.firstSeq(),
          request,
          answer.to(),
          () ->
              "%s, sent at %d ms, was acknowledged as entry %d and again as %d"
                  .formatted(
                      describe(sent), sent.at(), request.acknowledgedSeq, answer.firstSeq()));
      return;
    }
    request.acknowledgedSeq = answer.firstSeq();
    findings.count("entries_acknowledged", sent.count());
    findings.expect(
        Promise.THREE_COPIES,
        faults
            .cutting(sent.node(), sent.at(), answer.to())
            .filter(cut -> cut.harm() != FaultKind.DEAFEN && cut.nodes().size() < COPIES)
            .isEmpty(),
        request,
        answer.to(),
        () -> describe(sent) + " was acknowledged with fewer than 3 nodes in reach");
  }

  /** A node that did not answer, or lost its disk meanwhile, may have had the entries. */
  private long mayHaveHeld(Copies copies) {
    return IntStream.range(0, setup.nodes().size())
        .filter(node ->
            copies.same().contains(node)
                || copies.silent().contains(node)
                || faults.touches(node, copies.from(), copies.to(), FaultKind::losesData))
        .count();
  }

  private void atTheEnd(Promise promise, boolean kept, String subject, String otherwise) {
    findings.expect(promise, kept, subject, AT_THE_END, () -> subject + " " + otherwise);
  }

  private String describe(Sent sent) {
    return "request %d to %s".formatted(sent.request(), setup.name(sent.node()));
  }

  private List<Integer> trustedOf(List<Integer> nodes) {
    return nodes.stream().filter(node -> setup.role(node) != Setup.Role.LIAR).toList();
  }

  private List<String> names(List<Integer> nodes) {
    return nodes.stream().map(setup::name).toList();
  }

  private Log log(int node) {
    return logs.computeIfAbsent(node, _ -> new Log());
  }
}

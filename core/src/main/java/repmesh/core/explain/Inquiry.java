package repmesh.core.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.Certification;
import repmesh.core.decision.state.Block;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Prefix;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Rules;

/**
 * One question's search for signed verdicts. The evidence in memory says whose log to look in, and
 * at which moment. Where it may lack a block's accusers, the logs are scanned around the quorum's
 * time.
 */
final class Inquiry {
  /** The quorum needs no accuser from before its time, so a larger mesh looks less far for them. */
  private static final int SEATS_FOR_A_WHOLE_LIFE = 300;

  private final Question question;
  private final Subject subject;
  private final Rules rules;

  /** Those by which {@link #accusations} are judged. */
  private final Rules blockRules;

  private final Membership membership;
  private final Directory directory;
  private final Weights weights;
  private final long atMillis;
  private final Tally clears;
  private final Tally liveAccusations;

  /** Under each roster that may have made the block, the oldest first. */
  private final List<Tally> accusations = new ArrayList<>();

  /** The one of those that is shown if none has a quorum. */
  private final Tally likeliest;

  private final List<LogSearch> unscannedForClears = new ArrayList<>();
  private final List<LogSearch> lookups = new ArrayList<>();
  private final List<LogSearch> scans = new ArrayList<>();
  private final SearchRounds rounds;

  Inquiry(
      Question question,
      Subject subject,
      Rules rules,
      FormerRules.BlockOrigin origin,
      Certification certification,
      Membership membership,
      FormerRosters rosters,
      long atMillis,
      SearchRounds.Context context) {
    this.question = question;
    this.subject = subject;
    PastState past = question.past();
    this.rules = rules;
    this.blockRules = origin.rules();
    this.membership = membership;
    this.directory = membership.directory();
    this.weights = certification.weights();
    this.atMillis = past == null ? atMillis : past.atMillis();
    Criteria accusing = accusing(origin.quorumMillis());
    TallyBasis basis =
        past == null
            ? new TallyBasis(weights.roster(), rules, null, true)
            : rosters.at(this.atMillis, weights.roster(), rules);
    clears = new Tally(live(false), basis, membership, weights);
    liveAccusations = new Tally(live(true), basis, membership, weights);
    likeliest = planTallies(accusing, rosters);
    if (past == null) {
      planFromEvidence(accusing, certification);
    } else if (past.atMillis() >= context.logs().expiredBeforeMillis()) {
      planFromLogs();
    }
    rounds = new SearchRounds(context, (page, said) -> offer(page.reporter(), said, page));
    rounds.begin(unsatisfied(false));
  }

  /** Returns the likeliest. */
  private Tally planTallies(Criteria accusing, FormerRosters rosters) {
    Block block = subject.block();
    if (block == null || rules.isQuorum(subject.decision().support())) {
      accusations.add(liveAccusations);
      return liveAccusations;
    }
    long begunMillis =
        Math.min(Math.max(block.sinceMillis(), accusing.quorumMillis()), accusing.untilMillis());
    Tally begun = null;
    for (FormerRosters.Period period :
        rosters.between(
            accusing.quorumMillis(), accusing.untilMillis(), weights.roster(), blockRules)) {
      Criteria criteria = accusing.endingBy(period.untilMillis());
      accusations.add(new Tally(criteria, period.basis(), membership, weights));
      if (period.fromMillis() <= begunMillis && begunMillis <= period.untilMillis()) {
        begun = accusations.getLast();
      }
    }
    if (begun == null) {
      var unknown = new TallyBasis(weights.roster(), blockRules, null, false);
      begun = new Tally(accusing, unknown, membership, weights);
      accusations.add(begun);
    }
    return begun;
  }

  /** The verdicts that were alive then, and those of an older quorum that is on record. */
  private void planFromLogs() {
    for (Reporter key : directory.roster().rows()) {
      var alive = new LogSearch(key.number(), live(true), 0);
      scans.add(alive);
      unscannedForClears.add(alive);
      accusingCriteria()
          .filter(criteria -> !criteria.equals(live(true)))
          .forEach(criteria -> scans.add(new LogSearch(key.number(), criteria, 0)));
    }
  }

  private Stream<Criteria> accusingCriteria() {
    return accusations.stream().map(Tally::criteria);
  }

  /** Few logs have any, so this spares their holders half of the reading. */
  private void planClears() {
    unscannedForClears.stream()
        .filter(LogSearch::hasOtherStance)
        .forEach(search -> scans.add(new LogSearch(search.log(), live(false), 0)));
    unscannedForClears.removeIf(LogSearch::hasOtherStance);
  }

  private void planFromEvidence(Criteria accusing, Certification certification) {
    certification
        .evidence()
        .forEachVerdict(
            subject.prefix(),
            (reporter, stance, confidence, stampMillis) ->
                offer(
                    reporter,
                    new Statement(stance == Stance.ATTACK, null, confidence, stampMillis),
                    null));
    Stream.of(shownAccusations(), clears)
        .flatMap(tally -> tally.all().stream())
        .forEach(known ->
            lookups.add(
                new LogSearch(
                    known.reporter().number(),
                    Criteria.like(subject.prefix(), known.said()),
                    known.said().confidence())));
    if (subject.block() != null) {
      boolean isRemembered =
          !subject.partial()
              && certification.evidence().horizonMillis() <= accusing.sinceMillis()
              && showsQuorum();
      for (Reporter key : directory.roster().rows()) {
        // A start does not refill the verdicts of keys that are retired or have forked.
        if (!isRemembered
            || membership.isRetired(key.number())
            || membership.hasForked(key.number())) {
          accusingCriteria().forEach(it -> scans.add(new LogSearch(key.number(), it, 0)));
        }
      }
    }
  }

  void answered(int holder, Scanned slice) {
    rounds.answered(holder, slice);
  }

  /** Starts the next round if one is due, and tells whether all is over. */
  boolean tick() {
    rounds.tick();
    if (rounds.running() == 0) {
      planClears();
      // Nothing shows which holder hid a page, so without a quorum all are doubted.
      rounds.begin(unsatisfied(lacksQuorum()));
    }
    return rounds.running() == 0;
  }

  /** The one that it explains, which may be wider than what was asked about. */
  Prefix prefix() {
    return subject.prefix();
  }

  boolean lacksQuorum() {
    return subject.block() != null && !showsQuorum();
  }

  /** Only right after a tick. */
  Explanation explanation(int self, boolean stale) {
    boolean isDone = rounds.running() == 0;
    long unreachable =
        unsatisfied(false).stream()
            .mapToInt(LogSearch::log)
            .distinct()
            .filter(log -> !directory.get(log).retired())
            .count();
    return new Explanation(
        question.past() == null ? subject : talliedSubject(),
        directory.get(self),
        stale,
        atMillis,
        clears.basis(),
        shownAccusations().basis(),
        Stream.of(shownAccusations(), clears)
            .flatMap(some -> some.aliveTogether().stream())
            .toList(),
        new Explanation.Progress(
            isDone,
            rounds.begun(),
            rounds.begun() - rounds.running(),
            isDone ? (int) unreachable : 0));
  }

  private Subject talliedSubject() {
    List<Exhibit> alive = liveAccusations.all();
    double support = liveAccusations.basis().support(alive, true);
    int sites = (int) Exhibit.accusingSites(alive);
    return subject.withTallies(
        support,
        clears.basis().support(clears.all(), false),
        sites,
        weights.isWatch(support, sites));
  }

  /** The live accusations, unless the block has outlived its quorum. */
  private Criteria accusing(long quorumMillis) {
    Block block = subject.block();
    if (block == null || rules.isQuorum(subject.decision().support())) {
      return live(true);
    }
    long lifeMillis = blockRules.lifeMillis();
    long earlierMillis =
        Math.min(lifeMillis, lifeMillis * SEATS_FOR_A_WHOLE_LIFE / weights.roster().seatCount());
    if (question.past() != null) {
      Criteria recorded = question.past().accusing(block, blockRules, quorumMillis, earlierMillis);
      // A new block may rest on verdicts that are stamped a little ahead.
      boolean isNew = block.sinceMillis() > atMillis - Timing.SPREAD_MILLIS;
      return recorded.quorumMillis() > atMillis - rules.lifeMillis() && !isNew
          ? live(true)
          : recorded;
    }
    return new Criteria(
        subject.prefix(),
        true,
        quorumMillis - earlierMillis,
        quorumMillis,
        quorumMillis + lifeMillis - 1);
  }

  private Criteria live(boolean attack) {
    long sinceMillis = atMillis - rules.lifeMillis() + 1;
    return new Criteria(
        subject.prefix(),
        attack,
        sinceMillis,
        sinceMillis,
        atMillis + (question.past() == null ? Timing.SPREAD_MILLIS : 0));
  }

  private void offer(int reporter, Statement said, @Nullable Page page) {
    byte[] kept = page != null && question.withPages() ? ByteWriter.encode(page::write) : null;
    Stream.concat(accusations.stream(), Stream.of(clears))
        .forEach(tally -> tally.offer(reporter, said, page != null, kept));
    if (question.past() != null) {
      liveAccusations.offer(reporter, said, page != null, kept);
    }
  }

  private List<LogSearch> unsatisfied(boolean doubtsScans) {
    return Stream.concat(
            lookups.stream().filter(search -> !search.isSatisfied()),
            scans.stream().filter(search -> doubtsScans || !search.isSatisfied()))
        .toList();
  }

  private Tally shownAccusations() {
    return Stream.concat(Stream.of(liveAccusations), accusations.stream())
        .filter(Tally::showsQuorum)
        .findFirst()
        .orElse(likeliest);
  }

  private boolean showsQuorum() {
    return shownAccusations().showsQuorum();
  }
}

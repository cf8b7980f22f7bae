package repmesh.core.inquiry;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import repmesh.core.decision.Block;
import repmesh.core.log.Entry;
import repmesh.core.log.Page;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.trust.Evidence;
import repmesh.core.trust.Weights;

/**
 * One question's search for signed verdicts. For a live verdict the evidence says whose log to look
 * in, and when. For a block whose quorum is no longer alive, every seat's log is searched around
 * the quorum's time. For a cold prefix, which is mostly untold, every seat's is searched over a
 * life, and so is each retired key's for a block whose quorum is alive.
 *
 * <p>A witness can hide a page but not invent one. So the witnesses in this node's cell are asked
 * first, and while something is missing those of another cell, for a few rounds.
 */
final class Inquiry {
  /** Accusers from before the quorum are not needed, so a larger mesh looks less far for them. */
  private static final int SEATS_FOR_A_WHOLE_LIFE = 300;

  private final Means means;
  private final Rules rules;
  private final Subject subject;
  private final Roster roster;
  private final Weights weights;
  private final boolean keepsPages;
  private final long atMillis;
  private final boolean isHeldOver;
  private final Exhibits exhibits;

  private final List<Lead> leads = new ArrayList<>();
  private Sweep sweep;
  private int round;
  private int searchedBefore;
  private int unreachable;
  private boolean done;

  Inquiry(Means means, Subject subject, Evidence decisions, Weights weights, boolean keepsPages) {
    this.means = means;
    this.rules = means.rules();
    this.subject = subject;
    this.roster = means.self().roster();
    this.weights = weights;
    this.keepsPages = keepsPages;
    this.atMillis = means.self().nowMillis();
    Block block = subject.block();
    long quorumMillis =
        block == null ? 0 : block.untilMillis() - rules.holdMillis() - rules.lifeMillis();
    this.isHeldOver = block != null && !rules.isQuorum(subject.decision().support());
    this.exhibits = new Exhibits(isHeldOver ? quorumMillis - Statement.ROUNDING_MILLIS : 0);
    decisions.forEachVerdict(subject.prefix(), this::remember);
    exhibits.aliveTogether(rules.lifeMillis()).forEach(this::leadTo);
    if (isHeldOver) {
      leadToQuorum(quorumMillis);
    } else if (subject.partial() || mayBeUntold(subject.decision().support())) {
      roster.seats().forEach(this::leadToUntold);
    }
    if (block != null && !isHeldOver) {
      // The evidence has forgotten what retired keys said, but they may have begun the block.
      roster.rows().stream().filter(Reporter::retired).forEach(this::leadToUntold);
    }
    this.sweep = new Sweep(means, subject.prefix(), round, List.copyOf(leads), this::found);
  }

  /** Called once a tick. Starts the next round if one is due, and tells whether all is over. */
  boolean advance() {
    if (!done && sweep.isOver()) {
      sweep.stop();
      List<Lead> missed = sweep.leads().stream().filter(this::isMissed).toList();
      unreachable = (int) missed.stream().filter(lead -> !lead.log().retired()).count();
      // Nothing shows which witness hid a page, so all are doubted.
      List<Lead> next = isShortOfItsQuorum() ? leads : missed;
      done = next.isEmpty() || ++round == Sweep.ROUNDS;
      if (!done) {
        searchedBefore += sweep.leads().size();
        sweep = new Sweep(means, subject.prefix(), round, widened(next), this::found);
      }
    }
    sweep.begin();
    return done;
  }

  void abandon() {
    sweep.stop();
    done = true;
  }

  Explanation explanation(boolean stale) {
    int logs = searchedBefore + sweep.leads().size();
    return new Explanation(
        subject,
        means.self().reporter(),
        stale,
        atMillis,
        rules,
        roster,
        exhibits.aliveTogether(rules.lifeMillis()),
        done
            ? new Explanation.Progress(true, logs, logs, unreachable)
            : new Explanation.Progress(false, logs, searchedBefore + sweep.ended(), 0));
  }

  /** The accusations that are alive beside a block that is held over did not cause it. */
  private void remember(int reporter, boolean attack, int confidence, long stampMillis) {
    Reporter log = Reporter.isGuest(reporter) ? null : roster.rows().get(reporter);
    if (log != null
        && log.isSeated()
        && stampMillis > atMillis - rules.lifeMillis()
        && !(isHeldOver && attack)) {
      var said = new Statement(attack, null, confidence, stampMillis);
      exhibits.add(new Exhibit(log, credibility(log.seat()), said, false, null));
    }
  }

  private void leadTo(Exhibit counted) {
    long untilMillis = counted.said().stampMillis();
    long sinceMillis = untilMillis - Statement.ROUNDING_MILLIS;
    leads.add(
        new Lead(counted.reporter(), counted.said().attack(), sinceMillis, untilMillis, true, 0));
  }

  /** Only the logs themselves show who accuses a cold prefix. */
  private boolean mayBeUntold(double support) {
    int seats = roster.seatCount();
    Cells cells = means.self().directory().cells();
    return (rules.threshold() - support) * seats * Entry.CERTAIN
            > rules.profile().warmHeadroom(seats)
        && IntStream.range(0, cells.count())
            .anyMatch(cell -> rules.profile().leavesUntold(seats, cells.members(cell).size()));
  }

  private void leadToUntold(Reporter log) {
    leads.add(new Lead(log, true, atMillis - rules.lifeMillis() + 1, atMillis, false, 0));
  }

  private void leadToQuorum(long quorumMillis) {
    long lifeMillis = rules.lifeMillis();
    long sinceMillis = quorumMillis - Statement.ROUNDING_MILLIS;
    long untilMillis = Math.min(atMillis, quorumMillis + lifeMillis - 1);
    long lookBackMillis =
        Math.min(
            lifeMillis,
            lifeMillis * SEATS_FOR_A_WHOLE_LIFE / rules.profile().loadOf(roster.seatCount()));
    // A key that has been replaced or retired since may have been part of the quorum.
    roster.rows().stream()
        .filter(row -> !row.waiting())
        .forEach(
            log -> leads.add(new Lead(log, true, sinceMillis, untilMillis, false, lookBackMillis)));
  }

  /** A liar may have told a verdict late that it never logged, so it can be in any later page. */
  private List<Lead> widened(List<Lead> next) {
    return next.stream()
        .map(lead -> lead.counted() ? lead.within(lead.sinceMillis(), atMillis) : lead)
        .toList();
  }

  private void found(Lead lead, Statement said, Page page) {
    // A live tally has nothing of a key that was replaced, though its seat has weight.
    double credibility = lead.log().retired() && !isHeldOver ? 0 : credibility(lead.log().seat());
    exhibits.add(new Exhibit(lead.log(), credibility, said, true, keepsPages ? page : null));
  }

  private boolean isMissed(Lead lead) {
    return lead.counted()
        ? !exhibits.isSigned(lead.log().seat(), lead.attack())
        : !sweep.searchedThrough(lead);
  }

  private boolean isShortOfItsQuorum() {
    List<Exhibit> found = exhibits.aliveTogether(rules.lifeMillis());
    return isHeldOver && !rules.isQuorum(Exhibit.support(found, true, roster.seatCount()));
  }

  private double credibility(int seat) {
    return (double) weights.of(seat) / Weights.FULL;
  }
}

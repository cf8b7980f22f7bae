package repmesh.core.explain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import repmesh.core.certification.Certification;
import repmesh.core.decision.Decisions;
import repmesh.core.decision.state.Block;
import repmesh.core.host.Clock;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.PageIndex;
import repmesh.core.membership.Membership;
import repmesh.core.replication.read.StoredLogs;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Rules;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.MessageType;

/**
 * The questions that this node is working on, and the scanning that it does for others. A question
 * is answered within a second with what has been found so far. Asking it again goes on from there.
 */
public final class Inquiries {
  static final int MAX_OPEN = 4;
  private static final long ANSWER_MILLIS = 1_000 - Timing.TICK_MILLIS;

  /** An inquiry that nobody has asked after for so long is dropped. */
  private static final long PATIENCE_MILLIS = 5_000;

  private static final class Open {
    final Question question;
    final Deque<FormerRules.BlockOrigin> untried;
    final Function<FormerRules.BlockOrigin, Inquiry> begin;
    final Inquiry first;
    Inquiry inquiry;
    final List<Consumer<Explanation>> askers = new ArrayList<>();

    /** When those who wait are answered or, if none does, when the inquiry is dropped. */
    long dueMillis;

    boolean stale;

    Open(
        Question question,
        List<FormerRules.BlockOrigin> origins,
        Function<FormerRules.BlockOrigin, Inquiry> begin) {
      this.question = question;
      this.begin = begin;
      untried = new ArrayDeque<>(origins);
      first = begin.apply(untried.remove());
      inquiry = first;
    }

    /** Tells whether all is over. If no origin shows a quorum, the likeliest is the answer. */
    boolean tick() {
      if (!inquiry.tick()) {
        return false;
      }
      if (!inquiry.lacksQuorum()) {
        return true;
      }
      boolean isOver = untried.isEmpty();
      inquiry = isOver ? first : begin.apply(untried.remove());
      return isOver;
    }
  }

  private final int self;
  private final Clock clock;
  private final LogScanner scanner;
  private final MeshClock meshClock;
  private final FormerRules formerRules;
  private final FormerRosters formerRosters;
  private final Membership membership;
  private final Decisions decisions;
  private final Function<Question, Open> begin;
  private final List<Open> open = new ArrayList<>();
  private final SearchRounds.Context context;
  private final IntSupplier liars;
  private final List<EntrySearch> searches = new ArrayList<>();

  public Inquiries(
      Machine machine,
      Rules rules,
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock meshClock,
      StoredLogs logs,
      PageIndex index,
      Certification certification,
      Decisions decisions) {
    self = peers.self();
    clock = machine.clock();
    scanner = new LogScanner(peers, machine.disk(), index, logs::lastKnownPage);
    context =
        new SearchRounds.Context(
            peers,
            clock,
            machine.random(),
            logs,
            page -> page.signed().isGenuine(membership.directory(), signatures));
    liars = () -> membership.inForce().liarsAtMost();
    this.meshClock = meshClock;
    this.decisions = decisions;
    formerRules = new FormerRules(machine.keyFolder().history(), rules);
    formerRosters = new FormerRosters(machine.keyFolder().history());
    this.membership = membership;
    begin =
        question -> {
          PastState past = question.past();
          Subject subject =
              past == null
                  ? Subject.of(question, decisions, certification)
                  : past.subject(question);
          Rules present = past == null ? rules : past.rules();
          Block block = subject.block();
          long nowMillis = meshClock.nowMillis();
          return new Open(
              question,
              block == null
                  ? List.of(new FormerRules.BlockOrigin(present, Timing.NEVER))
                  : formerRules.originsOf(
                      block,
                      present,
                      certification.certified(subject.prefix()).longest(),
                      past == null ? nowMillis : past.atMillis()),
              origin ->
                  new Inquiry(
                      question,
                      subject,
                      present,
                      origin,
                      certification,
                      membership,
                      formerRosters,
                      nowMillis,
                      context));
        };
    peers.on(MessageType.SCANNED, Scanned::read, this::onScanned);
  }

  /** Answers once, from a later tick. Throws {@link RefusedException} if too many are open. */
  public void ask(Question question, boolean stale, Consumer<Explanation> done) {
    Open asked = open.stream().filter(it -> it.question.equals(question)).findAny().orElse(null);
    if (asked == null) {
      requireRoom();
      asked = begin.apply(question);
      open.add(asked);
    }
    asked.stale |=
        stale || decisions.isInDoubt(question.asked()) || decisions.isInDoubt(asked.first.prefix());
    if (asked.askers.isEmpty()) {
      asked.dueMillis = clock.uptimeMillis() + ANSWER_MILLIS;
    }
    asked.askers.add(done);
  }

  /** Answers once, within 14 s. Throws {@link RefusedException} if too many are open. */
  public void search(EntryQuery query, Consumer<EntryQuery.Matches> done) {
    requireRoom();
    searches.add(new EntrySearch(query, liars.getAsInt(), context, done));
  }

  public void tick(boolean isFresh) {
    if (meshClock.isKnown()) {
      formerRules.noteRunning(meshClock.nowMillis());
      if (isFresh) {
        formerRosters.noteInForce(membership.inForce(), membership.newest(), meshClock.nowMillis());
      }
    }
    scanner.tick(clock.uptimeMillis());
    searches.removeIf(EntrySearch::tick);
    List.copyOf(open).forEach(this::answerOrDrop);
  }

  private void requireRoom() {
    RefusedException.unless(
        open.size() + searches.size() < MAX_OPEN,
        "this node is explaining %d other prefixes; ask again soon".formatted(MAX_OPEN));
  }

  private void onScanned(int holder, Scanned slice) {
    searches.forEach(search -> search.answered(holder, slice));
    open.forEach(asked -> asked.inquiry.answered(holder, slice));
  }

  private void answerOrDrop(Open asked) {
    boolean isDone = asked.tick();
    boolean isDue = clock.uptimeMillis() >= asked.dueMillis;
    List<Consumer<Explanation>> askers = List.copyOf(asked.askers);
    if (askers.isEmpty() ? isDue : isDone) {
      open.remove(asked);
    }
    if (!askers.isEmpty() && (isDone || isDue)) {
      asked.askers.clear();
      asked.dueMillis = clock.uptimeMillis() + PATIENCE_MILLIS;
      Explanation explanation = asked.inquiry.explanation(self, asked.stale);
      askers.forEach(asker -> asker.accept(explanation));
    }
  }
}

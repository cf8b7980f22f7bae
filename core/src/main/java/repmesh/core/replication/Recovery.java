package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.host.Clock;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Machine;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.PageStore;
import repmesh.core.log.SignedHead;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Quorums;
import repmesh.core.roster.RefusedException;
import repmesh.core.route.Router;
import repmesh.core.wire.MessageType;

/**
 * Decides whether the tail is the end of this node's log.
 *
 * <pre>
 * a start             -> SETTLED  the boot marker agrees with the tail
 *                     -> BARRED   the tail is lost, or is of another log
 *                     -> ASKING   otherwise
 * BARRED              -> ASKING   an operator vouches for the disk of a lost tail
 * ASKING              -> SAVING   enough have answered, and it has followed every page shown
 * SAVING              -> SETTLED  the tail and the marker are saved
 * SETTLED             -> ASKING   the mesh shows a later page: the machine was put back as it ran
 * </pre>
 */
final class Recovery {
  private static final long ASK_AGAIN_MILLIS = 500;

  /** A start has much else to read, so a large mesh is asked over some seconds. */
  private static final int QUESTIONS_PER_TICK = 16;

  /** Time for the last seats to answer. One of them may have a page that was never stored. */
  private static final long GRACE_MILLIS = 1_000;

  private static final int MOST_TICKS_TO_ASK_ALL = 40;

  private enum Phase {
    BARRED,
    ASKING,
    SAVING,
    SETTLED
  }

  private final Clock clock;
  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final PageStore pages;

  private final EndAnswers answers;
  private final TailFile file;
  private final Placement placement;
  private final TailWindow window;
  private final Router router;
  private Router.Poll poll;
  private final Diagnostics diagnostics;
  private final IntSet answered = new IntOpenHashSet();
  private final IntSet agreeing = new IntOpenHashSet();
  private final IntSet forgetful = new IntOpenHashSet();
  private final Int2LongMap askAgainMillis = new Int2LongOpenHashMap();
  private final SpareTail spare;
  private Phase phase;
  private boolean isVouchedFor;
  private long term;
  private int nextToAsk;
  private long settleAtMillis = Long.MAX_VALUE;

  /** The highest page that this key is known to have signed. No count of answers outweighs it. */
  private long provenPage;

  Recovery(
      Machine machine,
      Peers peers,
      Signatures signatures,
      Membership membership,
      PageStore pages,
      EndAnswers answers,
      TailFile file,
      Placement placement,
      TailWindow window,
      Router router,
      Diagnostics diagnostics) {
    this.clock = machine.clock();
    this.peers = peers;
    this.signatures = signatures;
    this.membership = membership;
    this.pages = pages;

    this.answers = answers;
    this.spare = new SpareTail(machine.disk());
    this.file = file;
    this.placement = placement;
    this.window = window;
    this.router = router;
    poll = router.new Poll();
    this.diagnostics = diagnostics;
    provenPage = file.markedPage();
    if (provenPage > lastPage()) {
      answers.notePutBack();
    }
    if (file.found() != TailFile.Found.OWN) {
      phase = Phase.BARRED;
    } else {
      phase = file.agreesWithMarker() ? Phase.SETTLED : Phase.ASKING;
    }
    peers.on(MessageType.LOG_END, LogEnd::read, this::onLogEnd);
  }

  boolean isSettled() {
    return phase == Phase.SETTLED;
  }

  boolean isBarred() {
    return phase == Phase.BARRED;
  }

  /** Whether nothing shows that the tail is lost, or an old copy. */
  boolean seemsIntact() {
    return file.found() == TailFile.Found.OWN && provenPage <= lastPage();
  }

  @Nullable String obstacle() {
    return switch (phase) {
      case BARRED ->
          file.found() == TailFile.Found.NOTHING
              ? "the folder last-seal beside its key is lost or damaged, so it cannot tell where"
                  + " its log ends; if the key has never been used, or the data folder is current, run"
                  + " `repmesh recover --disk-is-current`, and otherwise give this seat a new key"
              : "its key has written another log, as a guest or in another mesh; it needs a new key";
      case ASKING ->
          Objects.requireNonNullElse(waitsFor(), "it is asking the mesh where its log ends");
      case SAVING -> "it is saving the end of its log beside its key";
      case SETTLED -> null;
    };
  }

  /** Takes an operator's word that the disk is current, and tells whether it was waiting. */
  boolean attest() {
    if (phase == Phase.SAVING || phase == Phase.SETTLED) {
      return false;
    }
    RefusedException.unless(
        file.found() != TailFile.Found.ANOTHER_LOG,
        "this key has written another log; give this seat a new key");
    RefusedException.unless(
        !hasLostPages(),
        "this disk has lost pages of the node's log, so it is empty or an old copy;"
            + " start more seats, or give this seat a new key");
    // One word stands in for the tail or for the answers. Both take two, and a majority.
    boolean isForAnswers = phase == Phase.ASKING;
    RefusedException.unless(
        !isForAnswers || file.found() == TailFile.Found.OWN || couldAcknowledge(this::agrees),
        "this node has lost last-seal, and no majority that could store a page bears out the end of its log; start more seats");
    diagnostics.warn(
        "an operator has attested that this node's disk is neither new nor an old copy");
    Tail copy = spareTail();
    if (copy != null && !isForAnswers) {
      StoredPage last = pages.getWhole(peers.self(), copy.head().number());
      Stream.ofNullable(last).forEach(copy::offerLastPage);
      file.resumeFrom(copy);
    }
    isVouchedFor = isForAnswers;
    phase = Phase.ASKING;
    return true;
  }

  /** Whether it is asking where its log ends, and too few have answered to store a page. */
  boolean lacksMostAnswers() {
    return phase == Phase.ASKING
        && !couldAcknowledge(seat -> agrees(seat) || answered.contains(seat));
  }

  private boolean couldAcknowledge(IntPredicate test) {
    IntList seats = placement.order();
    return seats.intStream().filter(test).count() >= Quorums.wide(seats.size());
  }

  /** A word for many nodes is taken only by those that know of nothing against their disks. */
  void attestIfIntact() {
    if (!isVouchedFor && file.found() == TailFile.Found.OWN && !hasLostPages()) {
      attest();
    }
  }

  private boolean hasLostPages() {
    Tail copy = spareTail();
    long onDisk =
        Math.max(copy == null ? 0 : copy.head().number(), pages.shelf().highest(peers.self()));
    return provenPage > Math.max(lastPage(), onDisk);
  }

  private @Nullable Tail spareTail() {
    return file.found() == TailFile.Found.NOTHING
        ? spare.load(membership.directory().get(peers.self()))
        : null;
  }

  void tick() {
    notice(answers.provenEnd(peers.self()));
    if (phase == Phase.SETTLED && !file.isSaving()) {
      spare.tick(file.tail(), window.storedThrough(), clock.uptimeMillis());
      if (provenPage > lastPage()) {
        phase = Phase.ASKING;
      }
    }
    if (phase != Phase.ASKING) {
      return;
    }
    if (term != membership.countingTerm()) {
      term = membership.countingTerm();
      agreeing.clear();
    }
    answers.after(peers.self(), question().afterPage(), Integer.MAX_VALUE).forEach(this::follow);
    askSome();
    if (waitsFor() != null) {
      settleAtMillis = Long.MAX_VALUE;
      return;
    }
    settleAtMillis = Math.min(settleAtMillis, clock.uptimeMillis() + GRACE_MILLIS);
    if (allAgree() || clock.uptimeMillis() >= settleAtMillis) {
      settle();
    }
  }

  private void settle() {
    phase = Phase.SAVING;
    answered.clear();
    agreeing.clear();
    askAgainMillis.clear();
    poll = router.new Poll();
    isVouchedFor = false;
    settleAtMillis = Long.MAX_VALUE;
    file.save(() -> {
      phase = Phase.SETTLED;
      window.resume();
    });
  }

  private @Nullable String waitsFor() {
    if (provenPage > lastPage()) {
      return "its log goes on to page %d, but the folder last-seal is an old copy that ends at %d;"
              .formatted(provenPage, lastPage())
          + " it is fetching the rest, and needs a new key if no seat has it";
    }
    if (file.tail().lacksLastPage()) {
      return "it is fetching page %d of its log, the last from before the upgrade, and needs a new key if no seat has it"
          .formatted(lastPage());
    }
    if (isVouchedFor || allAgree()) {
      return null;
    }
    return RecoveryQuorum.shortfall(
        membership.inForce(),
        peers.self(),
        LogQuorums.of(membership.inForce()).toEnd(),
        seat -> agreeing.contains(seat) && !forgetful.contains(seat));
  }

  private boolean agrees(int seat) {
    return seat == peers.self() || agreeing.contains(seat);
  }

  private boolean isOffOwnLine(Head mark) {
    StoredPage own = mark.number() == 0 ? null : pages.get(peers.self(), mark.number());
    return Stream.of(file.tail().page(mark.number()), own)
        .filter(Objects::nonNull)
        .map(it -> it.page().head())
        .anyMatch(head -> head.number() == mark.number() && !head.equals(mark));
  }

  private void askSome() {
    IntList seats = placement.order();
    int most = Math.max(QUESTIONS_PER_TICK, seats.size() / MOST_TICKS_TO_ASK_ALL);
    for (int i = 0, asked = 0; i < seats.size() && asked < most; i++) {
      nextToAsk %= seats.size();
      int seat = seats.getInt(nextToAsk++);
      if (!agrees(seat) && isDue(seat)) {
        ask(seat);
        asked++;
      }
    }
    poll.repeatIfDue(answered::contains, question());
  }

  /**
   * After a reboot of all, repeats would take the time that each node needs to read its answers.
   */
  private boolean isDue(int seat) {
    boolean mayHaveAnswered = askAgainMillis.containsKey(seat) && router.hasUnread(seat);
    return clock.uptimeMillis()
        >= askAgainMillis.get(seat) + (mayHaveAnswered ? Timing.PROMISE_MILLIS : 0);
  }

  private boolean allAgree() {
    return membership.inForce().seats().stream().allMatch(seat -> agrees(seat.number()));
  }

  private void ask(int seat) {
    askAgainMillis.put(seat, clock.uptimeMillis() + ASK_AGAIN_MILLIS);
    poll.ask(IntList.of(seat), question());
  }

  private AskEnd question() {
    long afterPage = lastPage() - (file.tail().lacksLastPage() ? 1 : 0);
    return new AskEnd(afterPage, file.tail().last().stampMillis());
  }

  private void onLogEnd(int peer, LogEnd end) {
    if (phase != Phase.ASKING || !askAgainMillis.containsKey(peer)) {
      return;
    }
    answered.add(peer);
    SignedHead newest = end.newest();
    if (newest != null && newest.head().number() > provenPage) {
      check(peer, newest);
    }
    long before = lastPage();
    for (StoredPage stored : end.next()) {
      if (stored.page().number() == question().afterPage() + 1) {
        check(peer, stored.page().signed());
        follow(stored);
      }
    }
    if (!end.remembers()) {
      forgetful.add(peer);
    }

    // A seat that knows of more than it can show counts as silent. A liar could as well be.
    if (end.lastPage() <= lastPage()
        && !file.tail().lacksLastPage()
        && !isOffOwnLine(end.mark())
        && end.term() == term) {
      agreeing.add(peer);
    } else if (lastPage() > before) {
      ask(peer);
    }
  }

  private void check(int peer, SignedHead signed) {
    peers.chargeSignatures(peer, 1);
    ByteReader.require(
        signed.reporter() == peers.self() && signed.isGenuine(membership.directory(), signatures),
        "this key did not sign that");
    notice(signed.head().number());
  }

  private void notice(long page) {
    if (page > Math.max(provenPage, lastPage())) {
      file.markBehind(page);
      answers.notePutBack();
      isVouchedFor = false;
    }
    provenPage = Math.max(provenPage, page);
  }

  /** Without its requests a page could not be stored again, and a retry would be logged twice. */
  private void follow(StoredPage stored) {
    Tail tail = file.tail();
    tail.offerLastPage(stored);
    if (stored.isWhole() && stored.page().header().follows(tail.last(), tail.head().hash())) {
      if (pages.getWhole(peers.self(), stored.page().number()) == null) {
        pages.put(stored);
      }
      file.add(stored);
      diagnostics.count("own_pages_followed");
    }
  }

  private long lastPage() {
    return file.tail().head().number();
  }
}

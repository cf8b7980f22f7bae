package repmesh.core.decision;

import static repmesh.core.decision.TimerQueue.NOT_DUE;
import static repmesh.core.evidence.Stance.NEVER;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.WeighedTimes;
import repmesh.core.table.Salt;
import repmesh.core.table.SaltedMap;

/**
 * This node's recent blocks and lifts, and those that it has inherited, until its peers bear them
 * out.
 *
 * <p>Nearly all spread within a second. One that does not is shown to the peers, who back it if it
 * reaches the floor. If it does not, it can never spread: it was made in the instant of a change of
 * roster, or with a liar's vote that a power loss has taken. Once most peers deny it, it is
 * withdrawn.
 *
 * <p>More holders than can be liars show only that one honest node has held a row. So the doubt
 * goes on until the honest holders are enough to spread it, and a row that was taken on members'
 * word vouches for nothing once that word is gone.
 *
 * <p>A row that was borne out is in doubt again for as long as members that cannot all be liars
 * hold the other stance. This node then has a later quorum than they, which spreads or goes in the
 * same way.
 *
 * <p>Members that were away lack a row whether it is true or not, and cannot take it from too few
 * holders. So one that may have spread stays for as long as its other holders may just be absent.
 */
final class LoneDecisions {
  /** How many are shown with one question. */
  static final int MOST_SHOWN = 32;

  /** Peers have had time to find a quorum for themselves. */
  private static final long SHOW_AFTER_MILLIS = 1_000;

  /** Time for peers to take it from their own samples, if enough hold it after all. */
  private static final long DENIED_MILLIS = 4_000;

  /** Time for the members that are only a little slower than the first. */
  private static final long GRACE_MILLIS = 500;

  /** By then a node that is fresh has been answered by a wide majority of the new seats. */
  private static final long LINKING_MILLIS = 10_000;

  /** Time for a round of the lane under new seats. */
  private static final long FIRST_ROUND_MILLIS = 2_000;

  /** How many members are looked at in one check, for all decisions together. */
  private static final int MOST_CHECKED = 16_000;

  private static final class Lone {
    final RowHolders holders;
    final long decidedMillis;
    long deniedMillis = NOT_DUE;

    /** Since when members have borne out the stance of an inherited row, but not its time. */
    long overdatedMillis = NOT_DUE;

    /** Whether members vouched for it as it was made, so that it may rest on their word alone. */
    boolean wasTaken;

    boolean wasVouched;

    /** Whether it is here only for being opposed. The members that hold it are then not known. */
    boolean wasBorneOut;

    /** Whether it has been borne out before, for all that this node knows. */
    boolean mayHaveSpread;

    /** Whether it has been kept for holders that were absent, however long they take. */
    boolean hasAwaitedHolders;

    /** Whether this node made it under seats that had gone, and members have yet to vouch. */
    boolean isOfOldSeats;

    /** Until this uptime, the members who have yet to answer are taken to hold it. */
    long presumedUntilMillis = Long.MIN_VALUE;

    /**
     * Whether it is such or awaits its holders, and may be withdrawn for all that this node knows.
     */
    boolean isUnchecked;

    Lone(RowHolders holders, boolean isVouched, long decidedMillis) {
      this.holders = holders;
      this.wasTaken = isVouched;
      this.wasVouched = isVouched;
      this.decidedMillis = decidedMillis;
    }
  }

  /** What this class needs of the node's other parts. */
  interface Owner {
    int seat();

    /** Whether the row is inherited, and is known not to have been there before the change. */
    boolean beganUnderOldSeats(Quorums held);

    /** Whether it began so here, but is dated as one that the mesh had made well before. */
    boolean mayBeFromBeforeTheChange(Quorums held);

    /** Whether the evidence that is here could make other nodes back the quorum that leads. */
    boolean couldCarry(Quorums held, long nowMillis);

    /** Whether it would take a vote from a log that this node cannot pass on. */
    boolean restsOnALogLeftOut(Quorums held, long nowMillis);

    /** Whether all the evidence is here. */
    boolean tallies();

    /** Whether the node is starting, and made the block in the last moments before it stopped. */
    boolean mayBeHalfSaved(Quorums held);

    void withdraw(Prefix prefix, long nowMillis);

    /** The quorum that leads in an inherited row is no later than this. */
    void dateBack(Prefix prefix, long quorumMillis, long nowMillis);
  }

  /** Takes a member's row as if it had just come. */
  interface Reader {
    void take(PeerFeed feed, Quorums row, long nowMillis);
  }

  private final HoldTimes times;
  private final DecisionTable table;
  private final Owner owner;
  private final SaltedMap<Prefix, Lone> lone;
  private final OpposingRows opposing;
  private final Reader reader;
  private final IntPredicate isLinked;
  private int denied;
  private int unchecked;

  /** Whether the last check met one that most members may lack, though they may not deny it yet. */
  private boolean isOneLacked;

  private boolean lacksMembers;
  private long firstReadMillis = NOT_DUE;
  private long deniedByMostMillis = PeerFeed.Progress.NONE.readMillis();
  private long givenUpMillis = Long.MIN_VALUE;

  LoneDecisions(
      HoldTimes times,
      DecisionTable table,
      Owner owner,
      Reader reader,
      IntPredicate isLinked,
      Salt salt) {
    this.isLinked = isLinked;
    this.reader = reader;
    this.opposing = new OpposingRows(salt);
    this.times = times;
    this.table = table;
    this.owner = owner;
    this.lone = new SaltedMap<>(salt);
  }

  void add(Prefix prefix, RowHolders holders, boolean isVouched, long uptimeMillis) {
    remove(prefix);
    lone.put(prefix, new Lone(holders, isVouched, uptimeMillis));
  }

  /** See {@link DecisionLane#doubt}. */
  void doubt(
      Prefix prefix, boolean isLate, boolean wereMostAsLate, long uptimeMillis, long nowMillis) {
    Lone before = lone.get(prefix);
    var one = new Lone(new RowHolders(), false, uptimeMillis);
    remove(prefix);
    lone.put(prefix, one);
    one.mayHaveSpread = before == null || before.mayHaveSpread || before.wasBorneOut;
    one.isOfOldSeats = isLate || (before != null && before.isOfOldSeats);
    if (before != null && before.isOfOldSeats) {
      one.presumedUntilMillis = before.presumedUntilMillis;
    } else if (wereMostAsLate) {
      one.presumedUntilMillis = uptimeMillis + FIRST_ROUND_MILLIS;
    }
    setUnchecked(
        one,
        one.isOfOldSeats
            && uptimeMillis >= one.presumedUntilMillis
            && !owner.couldCarry(table.get(prefix), nowMillis));
  }

  /** A row from the disk may have. One that is no quorum of the seats that counted must not. */
  void setMayHaveSpread(Prefix prefix, boolean may) {
    Lone one = lone.get(prefix);
    if (one != null) {
      one.mayHaveSpread = may;
    }
  }

  /** Whether no honest member is known to hold the row, or one opposes it. */
  boolean isLone(Prefix prefix) {
    Lone one = lone.isEmpty() ? null : lone.get(prefix);
    return one != null && (!one.wasVouched || one.wasBorneOut);
  }

  void remove(Prefix prefix) {
    Lone gone = lone.remove(prefix);
    denied -= gone != null && gone.deniedMillis != NOT_DUE ? 1 : 0;
    unchecked -= gone != null && gone.isUnchecked ? 1 : 0;
  }

  /** Another stance leads here now, or none. */
  void leaderChanged(Prefix prefix) {
    opposing.removeAll(prefix);
  }

  /** A peer has shown its row. */
  void compare(
      int seat, Quorums theirs, Quorums held, LaneBars bars, long uptimeMillis, long nowMillis) {
    Lone one = lone.isEmpty() ? null : lone.get(held.prefix());
    if (held.isEmpty()
        || theirs.isEmpty()
        || theirs.hasTheLeaderOf(held)
        || times.isAhead(theirs, held, nowMillis)) {
      opposing.remove(seat, held.prefix());
    } else {
      opposing.add(seat, theirs);
      if (one == null && isOpposed(held.prefix(), bars)) {
        one = new Lone(new RowHolders(), false, uptimeMillis);
        one.wasBorneOut = !held.isInherited();
        one.mayHaveSpread = true;
        lone.put(held.prefix(), one);
      }
    }
    if (one != null) {
      if (theirs.hasTheLeaderOf(held)) {
        one.holders.add(seat, theirs);
        // One more voucher changes nothing until they are enough, and weighing them all is dear.
        if (one.wasVouched
            && !one.wasBorneOut
            && !held.isInherited()
            && !theirs.isInherited()
            && !one.holders.willSpreadIt(bars, owner.seat())) {
          return;
        }
      } else if (one.wasVouched && !theirs.isEmpty() && times.isAhead(theirs, held, nowMillis)) {
        // A newer quorum says nothing against this one, and has a wait of its own to go through.
        one.holders.add(seat, held.inherited(true));
      } else {
        one.holders.remove(seat);
      }
      settle(held.prefix(), one, bars, nowMillis);
    }
  }

  /** The peers that were counted are no longer the sample. */
  void forgetHolders() {
    opposing.clear();
    for (Lone one : lone.values()) {
      one.holders.clear();
      one.wasTaken = false;
    }
  }

  /** Whether one is about to be withdrawn, unless it spreads. */
  boolean anyIsDenied() {
    return denied > 0 || isOneLacked;
  }

  /**
   * Whether one that this node made under other seats is borne out neither by its evidence nor by
   * its members, and those who lack it or have yet to answer are enough to have it withdrawn. Liars
   * alone never are. Or whether one stays only for the sake of holders that may be absent.
   */
  boolean anyIsUnchecked() {
    return unchecked > 0;
  }

  /**
   * The uptime at which most of the members that answer last denied one that they had had time to
   * find.
   */
  long deniedByMostMillis() {
    return deniedByMostMillis;
  }

  /**
   * Whether one is opposed and cannot be carried, but the members are too few to deny it. Its
   * holders would otherwise wait for each other, and withdraw in turn.
   */
  boolean lacksMembers() {
    return lacksMembers;
  }

  /** The uptime at which it last withdrew a row of the old seats that a member still holds. */
  long givenUpMillis() {
    return givenUpMillis;
  }

  /** Looks at some of them in turn, and returns those to show to peers. */
  List<Quorums> check(
      Collection<PeerFeed> feeds, LaneBars bars, long uptimeMillis, long nowMillis) {
    int liarsAtMost = bars.members().liarsAtMost();
    var shown = new ArrayList<Quorums>();
    boolean isEarly = isJustAfterTheFirstAnswer(feeds, uptimeMillis);
    isOneLacked = false;
    lacksMembers = false;
    for (int left = Math.min(lone.size(), MOST_CHECKED / (feeds.size() + 1) + 1);
        left > 0 && !lone.isEmpty();
        left--) {
      Prefix prefix = lone.firstKey();
      Lone one = lone.getAndMoveToLast(prefix);
      // Only what this node has found by itself can be too old to check.
      if (uptimeMillis - one.decidedMillis > times.rules().memoryMillis()
          && !one.hasAwaitedHolders
          && (one.wasBorneOut || !(one.wasTaken || table.get(prefix).isInherited()))) {
        remove(prefix);
        continue;
      }
      dateBackIfDue(prefix, one, bars, uptimeMillis, nowMillis);
      if (settle(prefix, one, bars, nowMillis)) {
        continue;
      }
      Quorums held = table.get(prefix);
      int answering = 0;
      int deniers = 0;
      int lacking = 0;
      int awaited = 0;
      long denying = 0;
      for (PeerFeed feed : feeds) {
        answering += feed.progress().readMillis() >= one.decidedMillis ? 1 : 0;
        lacking += !one.wasBorneOut && !one.wasVouched && lacks(feed, one, held) ? 1 : 0;
        awaited += isAwaited(feed, one, isEarly) ? 1 : 0;
        if (denies(feed, one, held)) {
          deniers++;
          denying += bars.wordOf(feed.seat);
        }
      }
      if (deniers > Math.max(liarsAtMost, answering / 2)
          && uptimeMillis - one.decidedMillis >= SHOW_AFTER_MILLIS) {
        deniedByMostMillis = uptimeMillis;
      }
      // In an outage most may never answer. They may hold an older block, but one that a power
      // loss overtook must go before the node is fresh, and not when they are back.
      int enough =
          owner.mayBeHalfSaved(held) ? liarsAtMost : Math.max(liarsAtMost, jury(feeds, held) / 2);
      boolean isDenied =
          (isRefused(feeds, one, held, bars)
                  || (deniers > liarsAtMost
                      && denying >= bars.beyondLiars()
                      && (deniers > enough || owner.restsOnALogLeftOut(held, nowMillis))))
              && !owner.couldCarry(withTheirRival(held, bars), nowMillis);
      boolean isOverdue =
          held.isInherited()
              && uptimeMillis - one.decidedMillis >= DENIED_MILLIS
              && one.holders.borneMillis(bars) == NEVER;
      if ((isDenied || isOverdue) && vouchForWhatItSaw(one, held, nowMillis)) {
        continue;
      }
      boolean awaitsHolders = isDenied && awaitsItsHolders(feeds, one, held, bars);
      isDenied &= !awaitsHolders;
      one.hasAwaitedHolders |= awaitsHolders;
      boolean mayBeDenied =
          (!owner.tallies() && lacking > enough)
              || (lacking > 0 && awaited > 0 && lacking + awaited > enough);
      isOneLacked =
          isOneLacked || (mayBeDenied && !owner.couldCarry(withTheirRival(held, bars), nowMillis));
      lacksMembers =
          lacksMembers
              || (!isDenied
                  && opposing.of(prefix).size() > (one.wasVouched ? feeds.size() / 4 : 0)
                  && !owner.couldCarry(withTheirRival(held, bars), nowMillis));
      setUnchecked(
          one,
          awaitsHolders
              || (one.isOfOldSeats
                  && (isDenied
                      || (uptimeMillis >= one.presumedUntilMillis
                          && mayYetBeDenied(feeds, one, held, bars, enough, uptimeMillis)))
                  && !owner.couldCarry(withTheirRival(held, bars), nowMillis)));
      denied += (isDenied ? 1 : 0) - (one.deniedMillis != NOT_DUE ? 1 : 0);
      one.deniedMillis = isDenied ? Math.min(one.deniedMillis, uptimeMillis) : NOT_DUE;
      if (isDenied && uptimeMillis - one.deniedMillis >= DENIED_MILLIS) {
        Int2ObjectMap<Quorums> outdone = opposing.of(prefix);
        boolean isGivenUp = owner.mayBeFromBeforeTheChange(held) && one.holders.size() > 0;
        givenUpMillis = isGivenUp ? uptimeMillis : givenUpMillis;
        owner.withdraw(prefix, nowMillis);
        remove(prefix);
        // Members do not send again the rows that made no difference until now.
        for (PeerFeed feed : feeds) {
          if (outdone.containsKey(feed.seat)) {
            reader.take(feed, outdone.get(feed.seat), nowMillis);
          } else if (opposing.hasDropped(feed.seat) || (isGivenUp && one.holders.has(feed.seat))) {
            feed.rewind(0);
          }
        }
      } else if (uptimeMillis - one.decidedMillis >= SHOW_AFTER_MILLIS
          && shown.size() < MOST_SHOWN) {
        shown.add(held);
      }
    }
    return shown;
  }

  /**
   * An inherited row is no work of liars alone if this node has seen it reach the threshold of all
   * the seats that may have counted. Its members' time would be more exact, so this comes last.
   */
  private boolean vouchForWhatItSaw(Lone one, Quorums held, long nowMillis) {
    long seenMillis = table.supportOf(held.prefix()).quorumMillis();
    if (!held.isInherited()
        || one.wasTaken
        || seenMillis <= held.millisOf(held.leader().rival())
        || times.hasExpired(seenMillis, nowMillis)) {
      return false;
    }
    if (seenMillis < held.leadingMillis()) {
      owner.dateBack(held.prefix(), seenMillis, nowMillis);
    }
    table.setInherited(held.prefix(), false, nowMillis);
    denied -= one.deniedMillis != NOT_DUE ? 1 : 0;
    one.deniedMillis = NOT_DUE;
    one.isOfOldSeats = false;
    setUnchecked(one, false);
    return true;
  }

  private void setUnchecked(Lone one, boolean is) {
    unchecked += (is ? 1 : 0) - (one.isUnchecked ? 1 : 0);
    one.isUnchecked = is;
  }

  /** Whether it would be if all who are awaited lacked it, and all who lack it were current. */
  private boolean mayYetBeDenied(
      Collection<PeerFeed> feeds,
      Lone one,
      Quorums held,
      LaneBars bars,
      int enough,
      long uptimeMillis) {
    boolean isEarly = uptimeMillis - one.decidedMillis < LINKING_MILLIS;
    var against = new IntOpenHashSet();
    int deniers = 0;
    for (PeerFeed feed : feeds) {
      boolean isAwaited = isAwaited(feed, one, isEarly);
      boolean isRead = feed.progress().readMillis() >= one.decidedMillis;
      if ((isAwaited || isRead) && !one.holders.has(feed.seat)) {
        against.add(feed.seat);
        deniers += isAwaited || lacks(feed, one, held) ? 1 : 0;
      }
    }
    // The lane may have yet to be given its members.
    return (isEarly && feeds.isEmpty())
        || (bars.reach(against, bars.beyondLiars())
            && (deniers > enough || owner.beganUnderOldSeats(held)));
  }

  private boolean isJustAfterTheFirstAnswer(Collection<PeerFeed> feeds, long uptimeMillis) {
    boolean isAnyRead =
        feeds.stream().anyMatch(feed -> !feed.progress().equals(PeerFeed.Progress.NONE));
    firstReadMillis = isAnyRead ? Math.min(firstReadMillis, uptimeMillis) : NOT_DUE;
    return uptimeMillis - GRACE_MILLIS < firstReadMillis;
  }

  /** One that is in reach is waited for however late it is. Others may be down for good. */
  private boolean isAwaited(PeerFeed feed, Lone one, boolean isEarly) {
    return (isEarly && feed.progress().equals(PeerFeed.Progress.NONE))
        || (feed.progress().readMillis() < one.decidedMillis && isLinked.test(feed.seat));
  }

  /** Lets go of the decision if it is borne out and unopposed, and tells whether it has. */
  private boolean settle(Prefix prefix, Lone one, LaneBars bars, long nowMillis) {
    Quorums held = table.get(prefix);
    if (!one.wasBorneOut) {
      boolean isVouched =
          held.isInherited()
              ? one.holders.borneMillis(bars) >= held.leadingMillis() - HoldTimes.TOLERANCE_MILLIS
              : one.holders.vouch(bars);
      one.wasVouched |= isVouched;
      if (isVouched) {
        one.isOfOldSeats = false;
        setUnchecked(one, false);
        table.setInherited(prefix, false, nowMillis);
      } else if (one.wasTaken && one.holders.borneMillis(bars) == NEVER) {
        table.setInherited(prefix, true, nowMillis);
      }
      one.wasBorneOut = isVouched && one.holders.willSpreadIt(bars, owner.seat());
    }
    if (one.wasBorneOut && !isOpposed(prefix, bars)) {
      remove(prefix);
      return true;
    }
    return false;
  }

  /** Liars may have renewed a real block under other seats, for as long as they liked. */
  private void dateBackIfDue(
      Prefix prefix, Lone one, LaneBars bars, long uptimeMillis, long nowMillis) {
    Quorums held = table.get(prefix);
    long borneMillis = held.isInherited() ? one.holders.borneMillis(bars) : NEVER;
    long leastMillis = held.leadingMillis() - HoldTimes.TOLERANCE_MILLIS;
    // Where liars make up the number, the time that is borne out is theirs.
    long dateMillis =
        borneMillis == NEVER
            ? Long.MAX_VALUE
            : Math.max(borneMillis, one.holders.earliestHonestMillis(bars));
    boolean isOverdated = dateMillis < leastMillis && one.holders.areMostBefore(leastMillis);
    one.overdatedMillis = isOverdated ? Math.min(one.overdatedMillis, uptimeMillis) : NOT_DUE;
    if (isOverdated && uptimeMillis - one.overdatedMillis >= DENIED_MILLIS) {
      owner.dateBack(prefix, dateMillis, nowMillis);
    }
  }

  /** To spread, the quorum must outdo the one that its opponents hold, which this node may lack. */
  private Quorums withTheirRival(Quorums held, LaneBars bars) {
    var theirs = new WeighedTimes();
    opposing
        .of(held.prefix())
        .forEach((seat, row) -> theirs.add(row.leadingMillis(), bars.wordOf(seat)));
    long rivalMillis =
        Math.max(
            held.millisOf(held.leader().rival()), theirs.latestWith(bars.beyondLiars(), NEVER));
    return held.blocks()
        ? new Quorums(held.prefix(), held.attackMillis(), rivalMillis, held.sinceMillis())
        : new Quorums(held.prefix(), rivalMillis, held.clearMillis(), NEVER);
  }

  /** Most of a narrow lane may all be liars, but are a reason to ask more members. */
  private boolean isOpposed(Prefix prefix, LaneBars bars) {
    return bars.reach(opposing.of(prefix).keySet(), bars.beyondLiars())
        || 2 * opposing.of(prefix).size() > bars.members().size();
  }

  /**
   * The seats in force never made the row, and an honest node that is current by them has not taken
   * it. However many hold it, it will then not reach that node. Its date may be the liars' choice.
   * One that is still recounting may yet find that they did. If the row was only renewed under
   * other seats, such a node must hold the other stance.
   */
  private boolean isRefused(Collection<PeerFeed> feeds, Lone one, Quorums held, LaneBars bars) {
    boolean beganSo = owner.beganUnderOldSeats(held);
    return !one.wasTaken
        && held.isInherited()
        && bars.reach(
            IntOpenHashSet.toSet(
                feeds.stream()
                    .filter(feed -> feed.progress().currentMillis() >= one.decidedMillis)
                    .filter(feed -> !feed.isRecounting(one.decidedMillis))
                    .mapToInt(feed -> feed.seat)
                    .filter(seat -> !one.holders.has(seat))
                    .filter(seat -> beganSo || opposing.of(held.prefix()).containsKey(seat))),
            bars.beyondLiars());
  }

  /**
   * Whether it is denied only by members that were away and by as many as can be liars, while those
   * out of reach could make its holders enough to pass it on.
   */
  private boolean awaitsItsHolders(
      Collection<PeerFeed> feeds, Lone one, Quorums held, LaneBars bars) {
    if (!(one.mayHaveSpread || one.wasBorneOut) || owner.mayBeHalfSaved(held)) {
      return false;
    }
    var witnesses = new IntOpenHashSet();
    var mayHold = new IntOpenHashSet();
    boolean isAnyAbsent = false;
    for (PeerFeed feed : feeds) {
      if (feed.progress().readMillis() < one.decidedMillis) {
        isAnyAbsent = true;
        mayHold.add(feed.seat);
      } else if (one.wasBorneOut
          ? !opposing.of(held.prefix()).containsKey(feed.seat)
          : one.holders.has(feed.seat)) {
        isAnyAbsent |= !isLinked.test(feed.seat);
        mayHold.add(feed.seat);
      } else if (!feed.isBack()) {
        witnesses.add(feed.seat);
      }
    }
    long enough = held.isInherited() ? bars.beyondTheMisled() : bars.beyondLiars();
    return isAnyAbsent
        && !bars.reach(witnesses, bars.beyondLiars())
        && bars.reach(mayHold, enough - bars.wordOf(owner.seat()));
  }

  /** An inherited row cannot spread from a few, so those who came too late to deny it abstain. */
  private static int jury(Collection<PeerFeed> feeds, Quorums held) {
    int jury = feeds.size();
    if (held.isInherited()) {
      for (PeerFeed feed : feeds) {
        boolean hasAnswered = !feed.progress().equals(PeerFeed.Progress.NONE);
        jury -= hasAnswered && feed.informedSinceMillis() > held.leadingMillis() ? 1 : 0;
      }
    }
    return jury;
  }

  private static boolean lacks(PeerFeed feed, Lone one, Quorums held) {
    return feed.progress().readMillis() >= one.decidedMillis
        && feed.informedSinceMillis() <= held.leadingMillis()
        && !one.holders.has(feed.seat);
  }

  /**
   * That it lacks a quorum means nothing from a node that was not there to learn of it. Nor does it
   * from one that is behind, unless this node can see for itself that the votes are not there, and
   * knows of no honest member that holds the row.
   */
  private boolean denies(PeerFeed feed, Lone one, Quorums held) {
    PeerFeed.Progress progress = feed.progress();
    if (one.wasBorneOut) {
      return progress.currentMillis() >= one.decidedMillis
          && feed.informedSinceMillis() <= held.leadingMillis()
          && opposing.of(held.prefix()).containsKey(feed.seat);
    }
    boolean needsItCurrent = one.wasVouched || !owner.tallies();
    return (needsItCurrent ? progress.currentMillis() : progress.readMillis()) >= one.decidedMillis
        && feed.informedSinceMillis() <= held.leadingMillis()
        && !one.holders.has(feed.seat);
  }
}

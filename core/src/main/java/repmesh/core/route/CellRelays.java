package repmesh.core.route;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.Peers;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Cells;
import repmesh.core.time.MeshClock;

/** The member of each cell through which this node reaches that cell. */
final class CellRelays {
  static final int NONE = -1;

  /** Time for a link to come up. */
  private static final long DIAL_MILLIS = Router.GAP_MILLIS / 2;

  /** Seats may be silent for no fault of a relay's, and each relay that is tried takes a link. */
  private static final int MOST_TRIED = 4;

  /** Where an overload or a cut may be to blame. */
  private static final long STAND_IN_MILLIS = 60_000;

  /** For a relay that has answered for itself alone, or that lags again once it is back. */
  private static final long LONG_STAND_IN_MILLIS = 15 * STAND_IN_MILLIS;

  private static final int MOST_DOUBLINGS = 5;

  private static final class Cell {
    /** The relay that failed first, and those tried since. The last is on trial, or has served. */
    final IntList tried = new IntArrayList();

    /** The seats that are asked through the one on trial too. */
    IntSet silent = IntSet.of();

    int standIn = NONE;
    int lags;
    long returnMillis = Long.MIN_VALUE;
    long triedMillis;
    long linkedMillis;

    int newest() {
      return tried.isEmpty() ? NONE : tried.getInt(tried.size() - 1);
    }
  }

  private final Peers peers;
  private final Membership membership;
  private final MeshClock clock;
  private final Gossip gossip;
  private final RandomGenerator random;
  private final Diagnostics diagnostics;
  private final List<Cell> states = new ArrayList<>();
  private Cells cells;

  CellRelays(
      Peers peers,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      RandomGenerator random,
      Diagnostics diagnostics) {
    this.diagnostics = diagnostics;
    this.peers = peers;
    this.membership = membership;
    this.clock = clock;
    this.gossip = gossip;
    this.random = random;
    cells = membership.directory().cells();
  }

  /** This node itself only if it reaches no other seat of its own cell. */
  int of(int cell) {
    int standIn = state(cell).standIn;
    return standIn == NONE ? gossip.witnessIn(cell) : standIn;
  }

  boolean isRelayOrOnTrial(int seat, int cell) {
    return seat != NONE && (seat == of(cell) || seat == state(cell).newest());
  }

  /** A second relay for a seat that has just been silent, or NONE. */
  int onTrialFor(int seat, int cell) {
    Cell state = state(cell);
    return state.silent.contains(seat) && clock.uptimeMillis() - state.triedMillis < DIAL_MILLIS
        ? state.newest()
        : NONE;
  }

  /** A seat that is on trial takes the role with the first answer that it passes on. */
  void answered(int seat, int via, int cell) {
    Cell state = state(cell);
    if (via == state.newest()
        && state.silent.contains(seat)
        && (seat != via || state.silent.size() == 1)) {
      state.silent = IntSet.of();
      state.standIn = via;
      diagnostics.count("relays_replaced");
    }
  }

  boolean isOutOfReach(int cell) {
    return !peers.isUp(of(cell)) && clock.uptimeMillis() - state(cell).linkedMillis >= DIAL_MILLIS;
  }

  /**
   * Puts another relay on trial in each cell in which most heard seats are silent, or any.
   *
   * @param askedMillis the uptime of the question. One that began later is not to blame
   */
  void timedOut(IntPredicate isSilent, long askedMillis, boolean anyWillDo) {
    for (int cell = 0; cell < membership.directory().cells().count(); cell++) {
      if (state(cell).triedMillis <= askedMillis) {
        judge(cell, isSilent, askedMillis, anyWillDo);
      }
    }
  }

  /**
   * The same where the other cells have long answered. A cell that is slow whoever relays is tried
   * ever more seldom.
   *
   * @return the seats to ask again, so that those on trial can show themselves
   */
  IntList lagged(IntPredicate isSilent, long askedMillis) {
    var seats = new IntArrayList();
    for (int cell = 0; cell < membership.directory().cells().count(); cell++) {
      Cell state = state(cell);
      long restMillis = (DIAL_MILLIS << Math.min(state.lags, MOST_DOUBLINGS)) - DIAL_MILLIS;
      boolean failsAgain =
          state.tried.isEmpty() && clock.uptimeMillis() < state.returnMillis + STAND_IN_MILLIS;
      if (state.triedMillis + restMillis <= askedMillis
          && judge(cell, isSilent, askedMillis, false)) {
        if (failsAgain || !isSilent.test(of(cell))) {
          state.returnMillis = clock.uptimeMillis() + LONG_STAND_IN_MILLIS;
        }
        state.lags++;
        seats.addAll(state.silent);
      }
    }
    return seats;
  }

  private boolean judge(int cell, IntPredicate isSilent, long askedMillis, boolean anyWillDo) {
    IntList heard =
        IntArrayList.toList(
            cells.members(cell).intStream().filter(it -> it != peers.self() && isHeard(it)));
    IntSet silent = IntOpenHashSet.toSet(heard.intStream().filter(isSilent));
    if (silent.size() <= (anyWillDo ? 0 : heard.size() / 2)) {
      return false;
    }
    int failed = of(cell);
    tryAnother(cell, heard, clock.nowMillis() - (clock.uptimeMillis() - askedMillis));
    state(cell).silent = state(cell).newest() == failed ? IntSet.of() : silent;
    gossip.timedOut(failed);
    return true;
  }

  void tick() {
    long uptimeMillis = clock.uptimeMillis();
    for (int cell = 0; cell < membership.directory().cells().count(); cell++) {
      Cell state = state(cell);
      if (uptimeMillis >= state.returnMillis) {
        state.lags = 0;
        state.tried.clear();
        state.standIn = NONE;
      }
      state.tried.removeIf(gossip::isSilent);
      if (state.standIn != NONE && !isHeard(state.standIn)) {
        state.standIn = NONE;
      }
      if (peers.isUp(of(cell))) {
        state.linkedMillis = uptimeMillis;
      }
      gossip.setStandIn(cell, state.standIn);
    }
  }

  /** The relay may just have died with many others, so the seats heard since come first. */
  private void tryAnother(int cell, IntList heard, long askedMillis) {
    Cell state = state(cell);
    if (state.tried.isEmpty()) {
      state.tried.add(of(cell));
      state.returnMillis = Math.max(state.returnMillis, clock.uptimeMillis() + STAND_IN_MILLIS);
    }
    state.triedMillis = clock.uptimeMillis();
    heard.removeAll(state.tried);
    if (heard.isEmpty() || state.tried.size() == MOST_TRIED) {
      state.tried.add(state.tried.removeInt(0));
      if (state.newest() == of(cell)) {
        state.tried.add(state.tried.removeInt(0));
      }
      return;
    }
    IntStream since = heard.intStream().filter(it -> stampMillis(it) > askedMillis);
    IntList likeliest = IntArrayList.toList(since);
    IntList drawn = likeliest.isEmpty() ? heard : likeliest;
    state.tried.add(drawn.getInt(random.nextInt(drawn.size())));
  }

  private long stampMillis(int seat) {
    Heartbeat newest = gossip.newest(seat);
    return newest == null ? 0 : newest.stampMillis();
  }

  private boolean isHeard(int seat) {
    return !gossip.isSilent(seat);
  }

  @SuppressWarnings("ReferenceEquality")
  private Cell state(int cell) {
    if (cells != membership.directory().cells()) {
      cells = membership.directory().cells();
      states.clear();
    }
    while (states.size() <= cell) {
      states.add(new Cell());
      states.getLast().linkedMillis = clock.uptimeMillis();
    }
    return states.get(cell);
  }
}

package repmesh.core.decision;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;
import repmesh.core.log.ContestAnswer;
import repmesh.core.log.ContestAnswer.Scope;
import repmesh.core.log.Prefix;
import repmesh.core.table.Salt;

/**
 * Which seats have answered the clears that contest a block.
 *
 * <p>An answer holds for the rest of the <i>term</i> in which it was given, and for all of the
 * next. Two terms are less than a node replays, so one that starts finds every answer that holds,
 * its own too. A seat answers again in each term for as long as the contest lasts. Each prefix has
 * its terms begin at times of its own.
 */
public final class AnswerTable {
  /** Keys are salted already. */
  private static final class Term {
    /** A bit for each seat, which only a prefix with much evidence is worth. */
    final Long2ObjectMap<BitSet> ofWarmPrefixes = new Long2ObjectOpenHashMap<>();

    /** Those that came before the evidence, or have none. The seat's quota bounds them. */
    final Int2ObjectMap<LongSet> bySeat = new Int2ObjectOpenHashMap<>();

    /** By seat, the logs that its answers name, if any. Its quota bounds them too. */
    final Long2ObjectMap<Int2ObjectMap<Named>> named = new Long2ObjectOpenHashMap<>();

    /** How many seats have answered for the logs that they hold. */
    final Long2IntOpenHashMap holders = new Long2IntOpenHashMap();
  }

  private record Named(IntList spokenFor, IntList lacked) {
    static final Named NONE = new Named(IntList.of(), IntList.of());
  }

  private final long termMillis;
  private final Salt salt;
  private final Long2ObjectMap<Term> terms = new Long2ObjectOpenHashMap<>();

  AnswerTable(long termMillis, Salt salt) {
    this.termMillis = termMillis;
    this.salt = salt;
  }

  void add(int seat, ContestAnswer answer, long stampMillis, boolean isWarm) {
    long number = termOf(answer.prefix(), stampMillis);
    Term term = terms.computeIfAbsent(number, _ -> new Term());
    if (answer.scope() == Scope.HELD_LOGS) {
      if (!has(number, seat, answer)) {
        term.holders.addTo(keyOf(answer), 1);
      }
      List<Integer> spokenFor = answer.spokenFor();
      if (spokenFor == null) {
        set(term, seat, keyForAllLogs(answer), isWarm);
      } else if (!spokenFor.isEmpty() || !answer.lacked().isEmpty()) {
        Named named =
            term.named
                .computeIfAbsent(keyOf(answer), _ -> new Int2ObjectOpenHashMap<>(2))
                .computeIfAbsent(seat, _ -> new Named(new IntArrayList(0), new IntArrayList(0)));
        addSome(spokenFor, named.spokenFor);
        addSome(answer.lacked(), named.lacked);
      }
    }
    set(term, seat, keyOf(answer), isWarm);
  }

  private static void set(Term term, int seat, long key, boolean isWarm) {
    if (isWarm) {
      term.ofWarmPrefixes.computeIfAbsent(key, _ -> new BitSet()).set(seat);
    } else {
      term.bySeat.computeIfAbsent(seat, _ -> new LongOpenHashSet(2)).add(key);
    }
  }

  private static void addSome(List<Integer> logs, IntList to) {
    for (int log : logs) {
      if (to.size() < ContestAnswer.MOST_LOGS && !to.contains(log)) {
        to.add(log);
      }
    }
  }

  /** Whether the seat has given the answer, and it still holds. */
  public boolean holds(int seat, ContestAnswer answer, long nowMillis) {
    long term = termOf(answer.prefix(), nowMillis);
    return has(term, seat, answer) || has(term - 1, seat, answer);
  }

  /** Whether it has given the answer in the present term. */
  public boolean isRenewed(int seat, ContestAnswer answer, long nowMillis) {
    return has(termOf(answer.prefix(), nowMillis), seat, answer);
  }

  /** Whether one of the seat's answers that hold speaks for that log. */
  public boolean speaksFor(int seat, ContestAnswer answer, int log, long nowMillis) {
    long present = termOf(answer.prefix(), nowMillis);
    for (long number = present - 1; number <= present; number++) {
      if (has(number, seat, keyForAllLogs(answer))
          || namedIn(number, seat, answer).spokenFor.contains(log)) {
        return true;
      }
    }
    return false;
  }

  /** Whether one of them says that the seat lacked pages of that log. */
  public boolean hasLacked(int seat, ContestAnswer answer, int log, long nowMillis) {
    long present = termOf(answer.prefix(), nowMillis);
    return namedIn(present, seat, answer).lacked.contains(log)
        || namedIn(present - 1, seat, answer).lacked.contains(log);
  }

  /** The most seats that have answered for their held logs in one of the terms that hold. */
  int mostHolders(Prefix prefix, long nowMillis) {
    long key = keyOf(new ContestAnswer(prefix, Scope.HELD_LOGS));
    long present = termOf(prefix, nowMillis);
    int most = 0;
    for (long number = present - 1; number <= present; number++) {
      Term term = terms.get(number);
      most = Math.max(most, term == null ? 0 : term.holders.get(key));
    }
    return most;
  }

  /** The seats of which the answer {@link #holds}. */
  BitSet seatsThatGave(ContestAnswer answer, long nowMillis) {
    var seats = new BitSet();
    long key = keyOf(answer);
    long present = termOf(answer.prefix(), nowMillis);
    for (long number = present - 1; number <= present; number++) {
      Term term = terms.get(number);
      if (term != null) {
        seats.or(term.ofWarmPrefixes.getOrDefault(key, seats));
        for (var ofSeat : term.bySeat.int2ObjectEntrySet()) {
          if (!seats.get(ofSeat.getIntKey()) && ofSeat.getValue().contains(key)) {
            seats.set(ofSeat.getIntKey());
          }
        }
      }
    }
    return seats;
  }

  long nextTermMillis(Prefix prefix, long nowMillis) {
    return (termOf(prefix, nowMillis) + 1) * termMillis - offsetMillis(prefix);
  }

  void forgetWhatHasEnded(long nowMillis) {
    terms.keySet().removeIf((long term) -> term < nowMillis / termMillis - 1);
  }

  private boolean has(long number, int seat, ContestAnswer answer) {
    return has(number, seat, keyOf(answer));
  }

  private boolean has(long number, int seat, long key) {
    Term term = terms.get(number);
    if (term == null) {
      return false;
    }
    BitSet seats = term.ofWarmPrefixes.get(key);
    return (seats != null && seats.get(seat))
        || term.bySeat.getOrDefault(seat, LongSet.of()).contains(key);
  }

  private Named namedIn(long number, int seat, ContestAnswer answer) {
    Term term = terms.get(number);
    Int2ObjectMap<Named> bySeat = term == null ? null : term.named.get(keyOf(answer));
    return bySeat == null ? Named.NONE : bySeat.getOrDefault(seat, Named.NONE);
  }

  private long keyForAllLogs(ContestAnswer answer) {
    return salt.mix(keyOf(answer));
  }

  private long termOf(Prefix prefix, long millis) {
    return (millis + offsetMillis(prefix)) / termMillis;
  }

  private long offsetMillis(Prefix prefix) {
    return Math.floorMod(prefix.hashCode(), termMillis);
  }

  private long keyOf(ContestAnswer answer) {
    Prefix prefix = answer.prefix();
    return salt.mix(
        salt.mix(prefix.hash(salt)), 2L * answer.scope().ordinal() + (prefix.v6() ? 1 : 0));
  }
}

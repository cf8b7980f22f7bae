package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import repmesh.core.host.FormerKey;
import repmesh.core.log.Head;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Membership;
import repmesh.core.membership.PastTerm;
import repmesh.core.replication.FormerReceipts;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** For each log, the earlier terms from which this node has yet to take over its end. */
final class PastRosters {
  /** {@code size} is how many of its seats can have held a page that this node has not seen. */
  private record Owed(PastTerm term, IntList seats, IntList heirs, Int2IntMap nextKeys, int size) {}

  private final Membership membership;

  private final Finality finality;

  /** For each log, the term before which its mark has all that was acknowledged. */
  private final Int2LongMap takenOver = new Int2LongOpenHashMap();

  private final Farewells farewells;
  private List<Owed> owed = List.of();
  private IntList newest = IntList.of();

  private final FormerReceipts formerReceipts;
  private final List<PastTerm> formerTerms;
  private List<Owed> owedByFormerKey = List.of();

  PastRosters(
      Membership membership,
      Finality finality,
      Farewells farewells,
      FormerKey formerKey,
      FormerReceipts formerReceipts) {
    this.formerReceipts = formerReceipts;
    byte[] record = formerKey.rosterInForce().get();
    formerTerms =
        record == null ? List.of() : PastTerm.ofFormerKey(record, membership.directory().roster());
    this.farewells = farewells;
    this.membership = membership;

    this.finality = finality;
    membershipChanged();
  }

  void membershipChanged() {
    Roster roster = membership.directory().roster();
    newest = IntArrayList.toList(roster.seats().stream().mapToInt(Reporter::number));
    owed = membership.pastTerms().stream().map(term -> owed(term, roster)).toList();
    owedByFormerKey = formerTerms.stream().map(term -> owed(term, roster)).toList();
  }

  boolean coversFormerKey(int log, Head mark) {
    return formerReceipts.areCoveredBy(log, mark);
  }

  boolean seemsToCoverFormerKey(int log) {
    return !membership.hasForked(log) && formerReceipts.seemCoveredBy(log, finality.mark(log));
  }

  boolean isEmpty() {
    return owed.isEmpty();
  }

  boolean owes(int log) {
    return !pasts(log).isEmpty();
  }

  Succession of(int log) {
    return new Succession(
        membership.term(), pasts(log), finality.hasLearnt(log) ? IntList.of() : newest);
  }

  void tookOver(int log, long term) {
    takenOver.put(log, Math.max(term, takenOver.get(log)));
  }

  /** A forked key can have left the seats split for good, so it is not waited for. */
  private List<Succession.Past> pasts(int log) {
    Reporter author = membership.directory().find(log);
    if (owed.isEmpty() || author == null || membership.hasForked(log)) {
      return List.of();
    }
    return owed.stream()
        .filter(
            it -> it.term.endedBy() > takenOver.get(log) && !it.term.closed().get(author.sponsor()))
        .flatMap(it -> withoutGuess(it, log, author))
        .map(it ->
            new Succession.Past(
                it.seats,
                it.heirs,
                it.nextKeys,
                new LogQuorums(it.seats.size()).toEnd(),
                farewells.endsBy(log, finality.mark(log).number())
                    ? 0
                    : new LogQuorums(it.size).toEnd()))
        .toList();
  }

  /** A new key that has all that its former key had need not guess which terms there were. */
  private Stream<Owed> withoutGuess(Owed owed, int log, Reporter author) {
    return owed.term.isGuessed()
            && !owedByFormerKey.isEmpty()
            && coversFormerKey(log, finality.mark(log))
        ? owedByFormerKey.stream().filter(it -> !it.term.closed().get(author.sponsor()))
        : Stream.of(owed);
  }

  private static Int2IntMap nextKeys(PastTerm term, Roster roster) {
    var lastKeys = new Int2IntOpenHashMap();
    lastKeys.defaultReturnValue(-1);
    var nextKeys = new Int2IntOpenHashMap();
    for (Reporter row : roster.rows()) {
      int last = lastKeys.put(row.seat(), row.number());
      if (last >= 0 && term.seats().get(last) && !term.seats().get(row.number())) {
        nextKeys.put(last, row.number());
      }
    }
    return nextKeys;
  }

  private Owed owed(PastTerm term, Roster roster) {
    IntList seats = IntArrayList.toList(term.seats().stream());
    var places = new BitSet();
    seats.forEach(key -> places.set(roster.rows().get(key).seat()));
    IntList heirs =
        IntArrayList.toList(
            roster.listed().stream()
                .filter(it -> places.get(it.seat()))
                .mapToInt(Reporter::number));
    // A disk from before this key, or before the upgrade, has seen the retired seats leave.
    int size = term.isGuessed() && !membership.hasNewDisk() ? heirs.size() : places.cardinality();
    return new Owed(term, seats, heirs, nextKeys(term, roster), size);
  }
}

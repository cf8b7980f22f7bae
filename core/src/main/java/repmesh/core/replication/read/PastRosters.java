package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.List;
import repmesh.core.membership.Membership;
import repmesh.core.membership.PastTerm;
import repmesh.core.replication.finality.Finality;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/** For each log, the earlier terms from which this node has yet to take over its end. */
final class PastRosters {
  /** {@code size} is how many of its seats can have held a page that this node has not seen. */
  private record Owed(PastTerm term, IntList seats, IntList heirs, int size) {}

  private final Membership membership;

  private final Finality finality;

  /** For each log, the term before which its mark has all that was acknowledged. */
  private final Int2LongMap takenOver = new Int2LongOpenHashMap();

  private final Farewells farewells;
  private List<Owed> owed = List.of();
  private IntList newest = IntList.of();

  PastRosters(Membership membership, Finality finality, Farewells farewells) {
    this.farewells = farewells;
    this.membership = membership;

    this.finality = finality;
    membershipChanged();
  }

  void membershipChanged() {
    Roster roster = membership.directory().roster();
    newest = IntArrayList.toList(roster.seats().stream().mapToInt(Reporter::number));
    owed = membership.pastTerms().stream().map(term -> owed(term, roster)).toList();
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
        .map(it ->
            new Succession.Past(
                it.seats,
                it.heirs,
                finality.seatsToEnd(log, it.seats.size()),
                farewells.endsBy(log, finality.mark(log).number())
                    ? 0
                    : finality.seatsToEnd(log, it.size)))
        .toList();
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
    return new Owed(term, seats, heirs, size);
  }
}

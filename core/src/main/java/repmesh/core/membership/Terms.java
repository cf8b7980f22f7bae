package repmesh.core.membership;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.SideRecord;
import repmesh.core.roster.RefusedException;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;

/**
 * Which roster is in force: that of the latest term with a proof. Proofs merge by maximum, and are
 * kept beside the key, so a node never goes back to a roster that liars may since own. The data
 * folder has a copy, by which the seat's next key can check the certificates there.
 *
 * <p>A node without any proof goes by its newest roster, and is not fresh.
 */
final class Terms {
  static final String COPY = "roster-in-force";

  /** The term that the newest roster and the time call for. */
  record Due(Term term, SignedRoster signed, Roster roster) {
    Due(Term term, SignedRoster newest) {
      this(term, newest, term.applyTo(newest.roster()));
    }
  }

  private final SideRecord file;
  private final Disk disk;
  private @Nullable SavedTerm saved;
  private Roster inForce;
  private Due due;

  Terms(Machine machine, SignedRoster newest) {
    file = machine.keyFolder().rosterInForce();
    disk = machine.disk();
    SavedTerm found = SavedTerm.load(savedIn(file.load(), disk::load), newest);
    saved = found != null && leadsTo(found.proof(), newest.roster()) ? found : null;
    inForce = saved == null ? newest.roster() : saved.proof().roster();
    due = new Due(dueAt(newest, saved == null ? Long.MAX_VALUE : 0), newest);
    if (saved != null && (file.load() == null || disk.load(COPY) == null)) {
      save(saved);
    }
  }

  /** The record beside the key, or else the data folder's copy. */
  static byte @Nullable [] savedIn(byte @Nullable [] besideKey, SavedMembership.Values values) {
    return besideKey != null ? besideKey : values.load(COPY);
  }

  @Nullable TermProof proof() {
    return saved == null ? null : saved.proof();
  }

  @Nullable Closing opening() {
    return saved == null ? null : saved.opening();
  }

  Term proven() {
    return stage().term();
  }

  Stage stage() {
    return saved == null ? Stage.NONE : saved.proof().stage();
  }

  Due due() {
    return due;
  }

  /** Says which seats count. */
  Term counting() {
    return saved == null ? due.term : proven();
  }

  /** The term in which every seat of the newest roster counts. */
  Term wholeTerm() {
    return dueAt(due.signed, Long.MAX_VALUE);
  }

  Roster inForce() {
    return inForce;
  }

  long changedMillis() {
    return saved == null ? 0 : saved.changedMillis();
  }

  /** Works out which term is due, with the seats that are dated up to that time. */
  void aimAt(SignedRoster newest, long dateMillis) {
    Term term = dueAt(newest, dateMillis);
    if (!newest.roster().equals(due.signed.roster()) || !term.equals(due.term)) {
      due = new Due(term, newest);
      if (saved == null) {
        inForce = due.roster;
      }
    }
  }

  /** Takes a later proof that has been checked. */
  void take(TermProof next) {
    if (!leadsTo(next, due.signed.roster())) {
      return;
    }
    if (saved != null && next.term().equals(proven())) {
      save(new SavedTerm(next, saved.changedMillis(), saved.opening()));
    } else {
      inForce = next.roster();
      save(new SavedTerm(next, next.stampMillis(), next.closing()));
    }
  }

  /** A term says only how many seats count, so those that do must stay the first by date. */
  void checkDates(Roster next, long nowMillis) {
    int seatsMade = Math.max(proven().seatsMade(), next.seatsMadeBy(nowMillis));
    var counting = new BitSet();
    inForce.seats().forEach(seat -> counting.set(seat.seat()));
    for (Reporter seat : new Term(seatsMade, next.version()).applyTo(next).listed()) {
      RefusedException.unless(
          saved == null
              || seat.isSeated()
                  == (counting.get(seat.seat()) || seat.countsFromMillis() <= nowMillis),
          "the roster puts off a seat that counts already; run `repmesh roster fetch`, and"
              + " schedule only the seats that still wait");
    }
  }

  /** False only if the enrolment keys have signed two rosters that contradict each other. */
  static boolean leadsTo(TermProof other, Roster newest) {
    List<Reporter> rows = newest.rows();
    return other.signed().roster().rows().stream()
        .allMatch(row ->
            row.number() < rows.size()
                && rows.get(row.number()).key().equals(row.key())
                && (!row.retired() || rows.get(row.number()).retired()));
  }

  /** A seat that counts never waits again, whatever date it is given. */
  private Term dueAt(SignedRoster newest, long dateMillis) {
    Roster roster = newest.roster();
    return new Term(
        Math.max(proven().seatsMade(), roster.seatsMadeBy(dateMillis)), roster.version());
  }

  private void save(SavedTerm next) {
    saved = next;
    byte[] bytes = ByteWriter.encode(next::write);
    file.save(bytes, () -> {});
    disk.save(COPY, bytes);
    disk.syncSoon(() -> {});
  }
}

package repmesh.core.certification;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Clock;
import repmesh.core.host.Disk;
import repmesh.core.host.Every;
import repmesh.core.host.Machine;
import repmesh.core.host.Timing;

/**
 * Holds this seat's votes back until a power cut could not take what they rest on: the pages that
 * it has heard, and a note beside its key of the quorums that it vouches for. So whichever W seats
 * come back, one of them {@linkplain RecalledVotes recalls} each quorum that any node has shown as
 * certified. Full data folders must not stop all blocks, so with a failed one the note is enough.
 *
 * <p>A note goes once a certificate of its quorums is synced, or its claim can no longer get one.
 */
final class SavedVotes {
  private static final int NO_SLOT = -1;

  /** What this seat vouches for in one claim. */
  private static final class Note {
    final BitSet asked = new BitSet();
    BitSet noteSynced = new BitSet();
    BitSet pagesSynced = new BitSet();
    final List<Finding.Quorum> quorums = new ArrayList<>();
    long turnMillis = Timing.NEVER;
    int slot = NO_SLOT;
    long lapseUptimeMillis;

    /** So many of the first quorums need no certificate any more. */
    int decided;

    /** The history's tips when the last of them was decided. */
    @Nullable List<ClaimRef> decidedBy;
  }

  private final Disk dataDisk;
  private final Disk keyDisk;
  private final Clock clock;
  private final CertifiedHistory history;
  private final CertifiedFindings certified;
  private final HistoryReplica replica;
  private final Map<ClaimId, Note> notes = new TreeMap<>();
  private final List<Note> ofEarlierRuns = new ArrayList<>();

  /** The values that hold a note. A start reads up to the first that was never used. */
  private final BitSet slots = new BitSet();

  /** A note that stays a moment longer does no harm. */
  private final Every reviews = new Every(Timing.SPREAD_MILLIS / 2);

  private long term;
  private LongSupplier nextVoteInMillis = () -> 0;

  /** What the slower folder's syncs have lately taken. */
  private long syncMillis;

  SavedVotes(
      Machine machine,
      CertifiedHistory history,
      CertifiedFindings certified,
      HistoryReplica replica) {
    dataDisk = machine.disk();
    keyDisk = machine.keyFolder().history();
    clock = machine.clock();
    this.history = history;
    this.certified = certified;
    this.replica = replica;
  }

  /**
   * A vote is not needed before the page or heartbeat that carries it, so until then claims share a
   * sync.
   */
  void syncAheadOf(LongSupplier voteInMillis) {
    nextVoteInMillis = voteInMillis;
  }

  /**
   * Comes after the saved history. Of an earlier term, the closing has all that was certified.
   *
   * @param recall takes each quorum with the turn of its claim, or NEVER if the note lacks that
   */
  void load(long presentTerm, ObjLongConsumer<Finding.Quorum> recall) {
    term = presentTerm;
    byte[] saved;
    for (int slot = 0; (saved = keyDisk.load(nameOf(slot))) != null; slot++) {
      var in = new ByteReader(saved);
      if (in.remaining() > 0) {
        var note = new Note();
        note.slot = slot;
        slots.set(slot);
        if (in.fixed64() == term) {
          in.list(Claim.MAX_FINDINGS, Finding::read).forEach(finding -> add(note, finding));
          note.turnMillis = in.remaining() > 0 ? in.number() : Timing.NEVER;
        }
        note.quorums.forEach(quorum -> recall.accept(quorum, note.turnMillis));
        ofEarlierRuns.add(note);
      }
    }
  }

  /** As much of each as may be said by now. The rest is synced. */
  List<ClaimRef> synced(List<ClaimRef> votes) {
    var synced = new ArrayList<ClaimRef>();
    for (ClaimRef vote : votes) {
      Note note = notes.computeIfAbsent(vote.id(), _ -> new Note());
      note.lapseUptimeMillis = clock.uptimeMillis() + CountedClaims.LISTED_MILLIS;
      Claim claim = vote.isWithin(note.asked) ? null : replica.ballots().find(vote.id());
      if (claim != null) {
        extend(note, claim, vote.mask());
      }
      var mask = (BitSet) vote.mask().clone();
      mask.and(note.noteSynced);
      if (!vote.isWithin(note.pagesSynced) && dataDisk.failure() == null) {
        mask.and(note.pagesSynced);
      }
      if (!mask.isEmpty()) {
        synced.add(new ClaimRef(vote.id(), mask));
      }
    }
    return synced;
  }

  /** {@code isRecalling}: whether it still stands by the notes of earlier runs. */
  void tick(boolean isRecalling) {
    long uptimeMillis = clock.uptimeMillis();
    if (!reviews.isDue(uptimeMillis)) {
      return;
    }
    notes.values().removeIf(note -> isOver(note, uptimeMillis > note.lapseUptimeMillis));
    ofEarlierRuns.removeIf(note -> isOver(note, !isRecalling));
  }

  void beginTerm(long next) {
    term = next;
    notes.values().forEach(this::erase);
    notes.clear();
    ofEarlierRuns.forEach(this::erase);
    ofEarlierRuns.clear();
  }

  private void extend(Note note, Claim claim, BitSet mask) {
    boolean isSyncing = !note.noteSynced.equals(note.asked) || !note.pagesSynced.equals(note.asked);
    int quorumsBefore = note.quorums.size();
    List<Finding> findings = claim.findings();
    mask.stream().filter(i -> !note.asked.get(i)).forEach(i -> add(note, findings.get(i)));
    note.asked.or(mask);
    note.turnMillis = claim.turnMillis();
    var asked = (BitSet) note.asked.clone();
    if (note.quorums.size() > quorumsBefore) {
      write(note);
    } else if (!isSyncing) {
      note.noteSynced = asked;
      note.pagesSynced = asked;
      return;
    }
    sync(dataDisk, () -> note.pagesSynced = asked);
    sync(keyDisk, () -> note.noteSynced = asked);
  }

  private void sync(Disk disk, Runnable done) {
    long spareMillis = Math.max(0, nextVoteInMillis.getAsLong() - syncMillis - Disk.SOON_MILLIS);
    long beginMillis = clock.uptimeMillis() + spareMillis;
    disk.syncWithin(
        spareMillis,
        () -> {
          syncMillis = Math.max(clock.uptimeMillis() - beginMillis, syncMillis * 15 / 16);
          done.run();
        });
  }

  private void add(Note note, Finding finding) {
    if (finding instanceof Finding.Quorum quorum && certified.isUndecided(quorum)) {
      note.quorums.add(quorum);
    }
  }

  private void write(Note note) {
    note.decidedBy = null;
    note.slot = note.slot == NO_SLOT ? slots.nextClearBit(0) : note.slot;
    slots.set(note.slot);
    var out = new ByteWriter();
    out.fixed64(term);
    out.list(note.quorums, Finding::write);
    out.number(note.turnMillis);
    keyDisk.save(nameOf(note.slot), out.toBytes());
  }

  private boolean isOver(Note note, boolean hasLapsed) {
    if (note.slot == NO_SLOT) {
      return hasLapsed;
    }
    while (note.decided < note.quorums.size()
        && !certified.isUndecided(note.quorums.get(note.decided))) {
      note.decided++;
    }
    if (note.decided == note.quorums.size() && note.decidedBy == null) {
      note.decidedBy = history.tips();
    }
    if (note.decidedBy == null ? hasLapsed : replica.hasSynced(note.decidedBy)) {
      erase(note);
    }
    return hasLapsed && note.slot == NO_SLOT;
  }

  private void erase(Note note) {
    if (note.slot != NO_SLOT) {
      keyDisk.save(nameOf(note.slot), new byte[0]);
      keyDisk.syncWithin(Timing.SPREAD_MILLIS, () -> {});
      slots.clear(note.slot);
      note.slot = NO_SLOT;
      note.quorums.clear();
      note.decided = 0;
    }
  }

  private static String nameOf(int slot) {
    return "vouched-" + slot;
  }
}

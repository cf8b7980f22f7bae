package repmesh.core.membership;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.roster.Roster;
import repmesh.core.roster.SignedRoster;

/**
 * The terms that this node has sealed for and that have not begun, and the closing for the last.
 * They are kept beside the key. The data folder has a copy for the seat's next key, since the keys
 * that signed the closing may all have stopped by the time that it starts.
 */
final class Seals {
  private static final String SAVED = "seals";

  private final Disk besideKey;
  private final Disk disk;

  /** In the order of their terms. */
  private final List<Seal> seals = new ArrayList<>();

  private @Nullable SignedClosing closing;
  private Term synced = Term.NONE;
  private boolean areInDoubt;

  /** Until then a start that has found no record beside the key writes none. */
  private boolean isJudged;

  Seals(Machine machine, SignedRoster given, Term proven) {
    besideKey = machine.keyFolder().history();
    disk = machine.disk();
    byte[] own = besideKey.load(SAVED);
    byte[] saved = own != null ? own : disk.load(SAVED);
    isJudged = own != null;
    if (saved != null) {
      var in = new ByteReader(saved);
      seals.addAll(in.list(Integer.MAX_VALUE, Seal::read));
      closing = in.optional(SignedClosing::read);
      areInDoubt = isJudged && in.remaining() > 0 && in.flag();
      seals.removeIf(it -> !it.signed().roster().meshId().equals(given.roster().meshId()));
      began(proven);
    }
  }

  /** The data folder's copy ends no doubt, since it may have been rolled back. */
  void judge(boolean hasLostFolder) {
    if (!isJudged) {
      isJudged = true;
      areInDoubt = hasLostFolder;
      save();
    }
  }

  /** Whether the seat may have had seals that are not here. */
  boolean areInDoubt() {
    return areInDoubt;
  }

  void endDoubt() {
    if (areInDoubt) {
      areInDoubt = false;
      save();
    }
  }

  @Nullable Seal last() {
    return seals.isEmpty() ? null : seals.getLast();
  }

  List<Roster> rosters() {
    return seals.stream().map(Seal::roster).toList();
  }

  /** Liars may hold a proof of any of them. */
  List<Seal> passedOver() {
    return seals.subList(0, Math.max(0, seals.size() - 1));
  }

  /** Only one that has been checked. */
  @Nullable SignedClosing closing() {
    return closing;
  }

  Stage stage() {
    Seal last = last();
    return last == null
        ? Stage.NONE
        : new Stage(last.term(), closing == null ? 0 : closing.closing().turnMillis());
  }

  /** The last term whose seal would outlive a power cut. Only that may others be told. */
  Term synced() {
    return seals.isEmpty() ? Term.NONE : synced;
  }

  void add(Seal next) {
    if (next.term().equals(stage().term())) {
      seals.removeLast();
    }
    seals.add(next);
    closing = null;
    save();
  }

  void close(SignedClosing signed) {
    closing = signed;
    save();
  }

  /** A closing is of use only to those who can check it, by the term that it closes. */
  void began(Term proven) {
    boolean hadAny = !seals.isEmpty();
    seals.removeIf(it -> !it.term().isAfter(proven));
    if (seals.isEmpty() || (closing != null && closing.closedTerm() != proven.rank())) {
      closing = null;
    }
    // Seals that are void stay on disk, in case the proof that ends them is lost in a crash.
    if (isJudged && hadAny && !seals.isEmpty()) {
      save();
    }
  }

  private void save() {
    byte[] bytes =
        ByteWriter.encode(out -> {
          out.list(seals, Seal::write);
          out.optional(closing, SignedClosing::write);
          out.flag(areInDoubt);
        });
    Term term = stage().term();
    disk.save(SAVED, bytes);
    disk.sync(() -> {});
    besideKey.save(SAVED, bytes);
    besideKey.sync(() -> synced = term);
  }
}

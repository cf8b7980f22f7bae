package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Self;
import repmesh.core.log.Draft;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Held;

/**
 * The highest draft and claim of each author that this node has answered, noted beside its key
 * before the answer leaves. So a node that loses its disk knows which logs that concerns, and up to
 * which page.
 *
 * <p>That is one more sync for each page, so only a small mesh notes them all. A larger one, which
 * has more answers to spare, notes the first draft of each log.
 */
final class ReceiptNotes {
  /** As {@link Draft#PRECEDENCE}. */
  static final Comparator<Held> PRECEDENCE =
      Comparator.comparingLong(Held::number)
          .thenComparingLong(Held::incarnation)
          .thenComparingInt(Held::attempt);

  /** Up to here, three seats that are wiped or silent can be all others who held a page. */
  private static final int MOST_SEATS_TO_NOTE_ALL = 7;

  private static final Held NONE = new Held(0, 0, 0);
  private static final Held ANY_FIRST_PAGE = new Held(1, ByteReader.MAX_NUMBER, 0);

  private record Note(Held draft, long claim) {}

  private final Self self;
  private final LostDisk lostDisk;
  private final Map<Integer, Note> notes = new TreeMap<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private BooleanSupplier isRecordCurrent = () -> false;

  /** Whether every answer since {@link #unnotedLossMillis} has its note. */
  private boolean areWhole;

  /** The last loss of the disk that the notes do not cover, or 0. */
  private long unnotedLossMillis;

  /** Whether the file may say {@link #areWhole}. Every answer then waits for it. */
  private boolean isWholeInTheFile;

  /** Otherwise only the answers to these authors do. */
  private final IntSet unsaved = new IntOpenHashSet();

  private boolean hasChanged;
  private boolean isSaving;

  ReceiptNotes(Self self, LostDisk lostDisk) {
    this.self = self;
    this.lostDisk = lostDisk;
    byte[] saved = self.besideKey().receipts().load();
    boolean isNew = saved == null || saved.length == 0;
    if (saved != null && !isNew) {
      read(new ByteReader(saved));
    }
    if (isNew || notesAll()) {
      self.directory().reporters().forEach(this::takeFromTheDisk);
    }
    self.roster().rows().stream()
        .filter(Reporter::retired)
        .forEach(it -> notes.remove(it.number()));
    if (!areWhole || lostDisk.tookTheRecord()) {
      unnotedLossMillis = lostDisk.millis();
    }
    isWholeInTheFile = notesAll() || areWhole;
    hasChanged |= isWholeInTheFile;
    areWhole = notesAll();
  }

  static Held receiptFor(Draft draft) {
    return new Held(draft.header().number(), draft.incarnation(), draft.attempt());
  }

  /** The notes can be an old copy. They are then as old as the last seal, which the mesh shows. */
  void trustOnce(BooleanSupplier recordIsCurrent) {
    isRecordCurrent = recordIsCurrent;
  }

  void tick() {
    if (areWhole && unnotedLossMillis == LostDisk.JUST_NOW) {
      unnotedLossMillis = lostDisk.millis();
      hasChanged |= unnotedLossMillis != LostDisk.JUST_NOW;
    }
    saveIfDue();
  }

  /** Call it once the draft is on the disk, so that only a loss leaves a note without its draft. */
  void drafted(int author, Held receipt, Runnable onceNoted) {
    if (notesAll() || noteOf(author).draft().number() == 0) {
      raise(author, receipt, 0);
      unsaved.add(author);
    }
    answerOnceSaved(author, onceNoted);
  }

  void claimed(int author, long incarnation, Runnable onceNoted) {
    if (notesAll()) {
      raise(author, NONE, incarnation);
    }
    answerOnceSaved(author, onceNoted);
  }

  /** Before this time the node may have lost more than {@link #lostDraft} says; or 0. */
  long unnotedLossMillis(int author, long asked) {
    return areWhole
            && unnotedLossMillis < lostDisk.millis()
            && noteOf(author).claim() <= asked
            && isRecordCurrent.getAsBoolean()
        ? unnotedLossMillis
        : lostDisk.millis();
  }

  /**
   * The author's highest draft that this node is known to have lost.
   *
   * @param hasLivedBefore whether this key may have held drafts, if it came without its record
   */
  @Nullable Held lostDraft(int author, @Nullable Draft onDisk, boolean hasLivedBefore) {
    Held noted = noteOf(author).draft();
    if (onDisk != null) {
      return PRECEDENCE.compare(noted, receiptFor(onDisk)) > 0 ? noted : null;
    }
    if (noted.number() > 0) {
      return noted;
    }
    return hasLivedBefore && lostDisk.tookTheRecord() && !isRecordCurrent.getAsBoolean()
        ? ANY_FIRST_PAGE
        : null;
  }

  private boolean notesAll() {
    return self.roster().seatCount() <= MOST_SEATS_TO_NOTE_ALL;
  }

  private Note noteOf(int author) {
    return notes.getOrDefault(author, new Note(NONE, 0));
  }

  private void takeFromTheDisk(Reporter author) {
    Draft draft = Witness.draftOn(self.disk(), author.number());
    if (draft != null) {
      raise(author.number(), receiptFor(draft), draft.incarnation());
    }
  }

  private void raise(int author, Held draft, long claim) {
    Note old = noteOf(author);
    var next =
        new Note(
            PRECEDENCE.compare(draft, old.draft()) > 0 ? draft : old.draft(),
            Math.max(claim, old.claim()));
    if (author != self.number() && !next.equals(old)) {
      notes.put(author, next);
      hasChanged = true;
    }
  }

  /** While the file cannot be written the answer is dropped, since its author asks again. */
  private void answerOnceSaved(int author, Runnable answer) {
    if (areWhole && !notesAll()) {
      areWhole = false;
      hasChanged = true;
    }
    boolean concernsIt = author != self.number() && (isWholeInTheFile || unsaved.contains(author));
    if (!concernsIt || !(hasChanged || isSaving)) {
      answer.run();
    } else if (self.besideKey().receipts().failure() == null) {
      waiting.add(answer);
      saveIfDue();
    }
  }

  private void saveIfDue() {
    if (isSaving || !hasChanged) {
      return;
    }
    hasChanged = false;
    isSaving = true;
    List<Runnable> due = List.copyOf(waiting);
    waiting.clear();
    self.besideKey().receipts().save(ByteWriter.encode(this::write), () -> saved(due));
  }

  private void saved(List<Runnable> due) {
    isSaving = false;
    var answers = new ArrayList<>(due);
    if (!hasChanged) {
      isWholeInTheFile = areWhole;
      unsaved.clear();
      answers.addAll(waiting);
      waiting.clear();
    }
    saveIfDue();
    answers.forEach(Runnable::run);
  }

  private void read(ByteReader in) {
    areWhole = in.flag();
    unnotedLossMillis = in.number();
    while (in.remaining() > 0) {
      notes.put(
          Reporter.readNumber(in),
          new Note(new Held(in.number(), in.number(), in.integer()), in.number()));
    }
  }

  private void write(ByteWriter out) {
    out.flag(areWhole);
    out.number(unnotedLossMillis);
    notes.forEach((author, note) -> {
      out.number(author);
      out.number(note.draft().number());
      out.number(note.draft().incarnation());
      out.number(note.draft().attempt());
      out.number(note.claim());
    });
  }
}

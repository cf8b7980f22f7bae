package repmesh.sensor.follow;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import repmesh.sensor.follow.RotatedFiles.Neighbour;

/**
 * The lines written under one name, each once, across rotations by renaming or by copying and
 * emptying. It reads the file that it was in to its end, then each that was rotated since, and then
 * the present one. A rotation can cut a line, so a file's unfinished line is carried to the next.
 */
final class FileTail implements LineSource {
  private static final Duration POLL = Duration.ofMillis(50);

  /** How often the folder is searched while the present file is empty. */
  private static final Duration SEARCH = Duration.ofSeconds(1);

  private final Path file;
  private final RotatedFiles.Places places;
  private final boolean follow;
  private final boolean isFinal;
  private final Consumer<String> notes;
  private final PreviousFiles previous;
  private OpenLog log;

  /** Without one, the next run would not look for what was written and rotated meanwhile. */
  private boolean needsBookmark;

  /** Where reading stopped, once nothing more is to be had from {@link #log}. */
  private @Nullable Bookmark spentAt;

  /** Whether a file may lie between {@link #log} and the successor that was found last. */
  private boolean mayHaveSkipped;

  private boolean isDamaged;

  /** Whether what came before the bookmark was not found, so that no detector has seen it. */
  private boolean lacksReplay;

  private long searchedNanos = System.nanoTime() - SEARCH.toNanos();
  private long caughtUpNanos = searchedNanos;

  FileTail(
      RotatedFiles.Places places,
      boolean follow,
      boolean isFinal,
      @Nullable Bookmark from,
      Consumer<String> notes)
      throws IOException {
    this.file = places.live();
    this.places = places;
    this.follow = follow;
    this.isFinal = isFinal;
    this.notes = notes;
    previous = new PreviousFiles(places, from);
    needsBookmark = from == null || from.offsetBytes() == 0;
    log = from != null && Files.notExists(file) ? OpenLog.empty() : OpenLog.live(file);
    if (from != null) {
      // So few bytes may be only a header, with which the new file begins too.
      boolean isDistinct = from.offsetBytes() >= OpenLog.CHECKED_BYTES;
      OpenLog renamed = rotatedSince(from);
      if (renamed == null && !log.key().equals(from.fileKey())) {
        renamed =
            RotatedFiles.open(places, files -> isDistinct ? files.renamed(from) : files.find(from));
      }
      if (renamed != null) {
        resumeIn(renamed, from, true);
      } else if (!log.resume(from, true)) {
        resumeInCopy(from, true);
      }
      lacksReplay = spentAt != null;
    }
  }

  @Override
  public @Nullable Lines next() throws IOException, InterruptedException {
    Lines lines = previous.replay();
    if (lines != null) {
      return lines;
    }
    lines = awaitLines();
    needsBookmark = false;
    return lines == null ? null : previous.noteIn(lines);
  }

  private @Nullable Lines awaitLines() throws IOException, InterruptedException {
    while (true) {
      Lines lines = read(false);
      if (lines != null) {
        return lines;
      }
      OpenLog finished = log;
      OpenLog successor = isLive() ? null : openSuccessor();
      // Again, so that nothing written to the old file meanwhile is left behind.
      boolean isLast = successor == null && (isFinal || (log.isCompressed() && isLive()));
      lines = successor != null || !follow ? read(isLast) : null;
      if (lines != null || !finished.equals(log)) {
        if (successor != null) {
          successor.close();
        }
        if (lines != null) {
          return lines;
        }
      } else if (successor != null) {
        // One that goes on from the middle is the same log, with its start cut off.
        if (successor.mark().offsetBytes() == 0) {
          successor.carry(lineToCarry());
          previous.add(spentAt == null ? log.mark() : spentAt);
        }
        switchTo(successor);
      } else if (needsBookmark && isLive()) {
        return withEarlierFiles(new Lines(List.of(), 1, false, log.mark(), null));
      } else if (follow) {
        caughtUpNanos = System.nanoTime();
        Thread.sleep(POLL);
      } else {
        if (log.endsInsideALine()) {
          notes.accept("the last line has no line break yet, so it is left for the next run");
        }
        return null;
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (previous) {
      log.close();
    }
  }

  /** Only a renaming shows that no bytes lie between the two files. */
  private String lineToCarry() throws IOException {
    String start =
        spentAt == null
            ? log.unfinishedLine()
            : Objects.requireNonNullElse(spentAt.unfinished(), "");
    if (mayHaveSkipped || isDamaged) {
      // What is lost may have ended inside a line.
      return Lines.GAP;
    }
    boolean isSeamless = spentAt == null && (log.isOriginal() || log.wasRenamedFrom(file));
    return isSeamless ? start : start.isEmpty() ? Lines.POSSIBLE_GAP : Lines.GAP;
  }

  /** Checked after the read, since the file can be emptied at any moment. */
  private @Nullable Lines read(boolean isLast) throws IOException {
    while (spentAt == null) {
      Bookmark before = log.mark();
      String unfinished = log.unfinishedLine();
      OpenLog.LooseEnd end = log.looseEnd();
      try {
        Lines lines = log.next();
        lines = lines == null && isLast ? log.finish() : lines;
        OpenLog copy =
            lines != null && !lines.isReplay() && before.earlier() != null && isLive()
                ? rotatedSince(before)
                : null;
        if (copy != null) {
          resumeIn(copy, before, false);
          continue;
        }
        if (!log.wasOverwritten(before, end)) {
          return lines == null ? null : withEarlierFiles(lines);
        }
      } catch (ZipException | EOFException e) {
        if (isLive()) {
          throw e;
        }
        noteDamage(e);
        spentAt = before;
        return null;
      }
      resumeInCopy(before.withUnfinished(unfinished), false);
    }
    return null;
  }

  /** A header cannot tell files apart, so a bookmark in it names those that came before. */
  private Lines withEarlierFiles(Lines lines) throws IOException {
    Bookmark after = lines.after();
    if (after == null || after.offsetBytes() >= OpenLog.CHECKED_BYTES || !isLive()) {
      return lines;
    }
    log.noteEarlier(RotatedFiles.fingerprints(places, log.key()));
    return new Lines(lines.texts(), lines.firstNumber(), false, log.mark(), lines.carried());
  }

  private @Nullable OpenLog rotatedSince(Bookmark mark) throws IOException {
    return mark.earlier() == null
        ? null
        : RotatedFiles.open(places, files -> files.firstSince(mark, log));
  }

  private void resumeInCopy(Bookmark from, boolean withReplay) throws IOException {
    OpenLog copy = RotatedFiles.open(places, files -> files.find(from));
    if (copy == null) {
      spentAt = from;
    } else {
      resumeIn(copy, from, withReplay);
    }
  }

  private void resumeIn(OpenLog rotated, Bookmark from, boolean withReplay) throws IOException {
    switchTo(rotated);
    try {
      if (rotated.resume(from, withReplay)) {
        return;
      }
      if (withReplay && from.extent() != null && from.extent().firstLine() > 0) {
        // A power cut may have taken its end, and new records followed. The extent tells them
        // apart.
        rotated.carry(Objects.requireNonNullElse(from.carried(), ""));
      } else {
        spentAt = from;
      }
    } catch (ZipException | EOFException e) {
      noteDamage(e);
      spentAt = from;
    }
  }

  private void noteDamage(IOException e) {
    notes.accept("a rotated file is damaged, so its rest is skipped: " + e.getMessage());
    isDamaged = true;
  }

  private boolean isLive() throws IOException {
    try {
      return spentAt == null && OpenLog.keyOf(file).equals(log.key());
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** The present file is opened first, so that a rotation after that cannot put one before it. */
  private @Nullable OpenLog openSuccessor() throws IOException {
    OpenLog live = openUnlessEmpty();
    if (live == null && follow && isRecent(searchedNanos)) {
      return null;
    }
    searchedNanos = System.nanoTime();
    Bookmark end = spentAt == null ? log.mark() : spentAt;
    if (live != null && live.resumeTrimmed(end, lacksReplay)) {
      return live;
    }
    var isPlaced = new boolean[1];
    var unplaced = new TreeSet<Path>();
    OpenLog between =
        RotatedFiles.open(
            places,
            files -> {
              Neighbour finished = files.find(end);
              isPlaced[0] = finished != null;
              Neighbour next = finished == null ? null : files.nextToRead(finished, live);
              unplaced.clear();
              unplaced.addAll(files.unplaced());
              return next;
            });
    if (!isPlaced[0] && live != null) {
      OpenLog trimmed = RotatedFiles.open(places, files -> files.trimmed(end));
      if (trimmed != null && trimmed.resumeTrimmed(end, lacksReplay)) {
        live.close();
        return trimmed;
      } else if (trimmed != null) {
        trimmed.close();
      }
    }
    boolean isLost = !isPlaced[0] && !isRecent(caughtUpNanos);
    mayHaveSkipped = isLost || !unplaced.isEmpty();
    if ((live != null || between != null) && !unplaced.isEmpty()) {
      notes.accept(
          "%s is skipped, with any like it: it was written after the file that was read last, but its name does not say so"
              .formatted(unplaced.first()));
    }
    if (between == null) {
      if (live != null && isLost) {
        notes.accept(
            ("%s was rotated, replaced or cut short, and what was being read cannot be found. Records from"
                    + " before the present file may be skipped; if it is rotated to another folder, give --olddir")
                .formatted(file));
      }
      return live;
    }
    if (live != null) {
      live.close();
    }
    return between;
  }

  /** While the new file is empty, its writer may not have let go of the old one. */
  private @Nullable OpenLog openUnlessEmpty() throws IOException {
    try {
      return Files.size(file) > 0 ? OpenLog.live(file) : null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  private static boolean isRecent(long atNanos) {
    return System.nanoTime() - atNanos < SEARCH.toNanos();
  }

  private void switchTo(OpenLog next) throws IOException {
    log.close();
    log = next;
    isDamaged = false;
    lacksReplay = false;
    spentAt = null;
  }
}

package repmesh.sensor.follow;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * The files that were read before the bookmark's own. After a restart they are replayed first, so
 * that the detectors remember as much just after a rotation as at any other time.
 */
final class PreviousFiles implements Closeable {
  private static final int MOST_FILES = 12;

  /** The end of a compressed file is reached only through all of it, while new records wait. */
  private static final long MOST_COMPRESSED_BYTES = 16 * OpenLog.REPLAY_BYTES;

  private final RotatedFiles.Places places;
  private final Deque<Bookmark> unplayed = new ArrayDeque<>();
  private List<Bookmark> ends = List.of();
  private @Nullable OpenLog playing;

  PreviousFiles(RotatedFiles.Places places, @Nullable Bookmark from) {
    this.places = places;
    if (from != null && from.previous() != null) {
      ends = from.previous();
      long bytes = from.offsetBytes();
      for (Bookmark end : ends.reversed()) {
        if (bytes < OpenLog.REPLAY_BYTES) {
          unplayed.addFirst(end);
        }
        bytes += end.offsetBytes();
      }
    }
  }

  void add(Bookmark end) {
    ends =
        Stream.concat(ends.stream(), Stream.of(end.forReplay()))
            .skip(Math.max(0, ends.size() + 1 - MOST_FILES))
            .toList();
  }

  /** The same lines, with these files in their bookmark. */
  Lines noteIn(Lines lines) {
    Bookmark after = lines.after();
    return after == null || ends.isEmpty()
        ? lines
        : new Lines(
            lines.texts(), lines.firstNumber(), false, after.withPrevious(ends), lines.carried());
  }

  /** Null once all that can still be found have been replayed. */
  @Nullable Lines replay() throws IOException {
    while (playing != null || !unplayed.isEmpty()) {
      try {
        OpenLog log = playing == null ? open(unplayed.removeFirst()) : playing;
        if (log != null && log.isReplaying()) {
          return log.next();
        }
      } catch (ZipException | EOFException _) {
        // Its records have been dealt with, so none is lost.
      }
      close();
    }
    return null;
  }

  @Override
  public void close() throws IOException {
    if (playing != null) {
      playing.close();
      playing = null;
    }
  }

  private @Nullable OpenLog open(Bookmark end) throws IOException {
    OpenLog log = RotatedFiles.open(places, files -> files.find(end));
    playing = log;
    if (log != null && (!log.isCompressed() || end.offsetBytes() <= MOST_COMPRESSED_BYTES)) {
      log.resume(end, true);
    }
    return log;
  }
}

package repmesh.sensor;

import org.jspecify.annotations.Nullable;
import repmesh.sensor.follow.Bookmark;
import repmesh.sensor.follow.Bookmark.Extent;

/**
 * Tells which records of a log were read before, when it comes back without its end. Nobody syncs a
 * log, so after a power cut the bookmark does not fit, and the file is read from its start.
 *
 * <p>It is the same log if it has the same first record. What was written after the cut begins with
 * the first record that is newer than all that had been read, and at the latest where those ended.
 */
final class RepeatedRecords {
  /** The file that was read last, until it is known whether the present one is the same. */
  private @Nullable Extent before;

  private long firstLine;
  private int firstHash;
  private long lastLine;

  /** Of the lines so far of the record that is being read. */
  private int recordHash;

  private long newestMillis = Long.MIN_VALUE;
  private long repeatedLines;

  void resume(Bookmark from) {
    lastLine = from.lines();
    if (from.extent() != null) {
      restore(from.extent());
    }
  }

  /** Takes each line that is no replay. True if it shows that this is the last file over again. */
  boolean atLine(long number, String text, boolean isInsideRecord) {
    if (number == 1) {
      before = new Extent(firstLine, firstHash, newestMillis, Math.max(lastLine, repeatedLines));
      restore(new Extent(0, 0, Long.MIN_VALUE, 0));
    }
    lastLine = number;
    recordHash = (isInsideRecord && number > 1 ? 31 * recordHash : 0) + text.hashCode();
    if (before == null || number != before.firstLine() || recordHash != before.firstHash()) {
      return false;
    }
    restore(before);
    return true;
  }

  /** The last line ended a record. */
  void wasRecord() {
    if (firstLine == 0) {
      firstLine = lastLine;
      firstHash = recordHash;
    }
  }

  /** Takes the time of each sighting in those lines. */
  void saw(long atMillis) {
    if (atMillis > newestMillis) {
      newestMillis = atMillis;
      repeatedLines = 0;
    }
  }

  /** Whether the last line was read before. */
  boolean isRepeat() {
    return repeatedLines > 0 && lastLine <= repeatedLines;
  }

  Extent extent() {
    return new Extent(firstLine, firstHash, newestMillis, repeatedLines);
  }

  private void restore(Extent extent) {
    firstLine = extent.firstLine();
    firstHash = extent.firstHash();
    newestMillis = extent.newestMillis();
    repeatedLines = extent.repeatedLines();
  }
}

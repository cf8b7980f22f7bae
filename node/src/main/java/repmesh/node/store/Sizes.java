package repmesh.node.store;

import repmesh.core.host.Shelf;

/**
 * What tests shrink, so that a few records fill a file.
 *
 * @param journalBytes a journal file is closed at this size, plus that of the values that count
 * @param volumePages how many page numbers one volume covers; part of the format
 * @param backlogBytes the most that waits in memory for the disk
 * @param retryMillis the pause before another try after a failure
 * @param overdueMillis a commit that takes longer counts as a failure until it ends
 * @param recentBytes so much of what was last made durable stays in memory
 */
record Sizes(
    long journalBytes,
    int volumePages,
    long backlogBytes,
    long retryMillis,
    long overdueMillis,
    long recentBytes) {
  static final Sizes REAL = new Sizes(16 << 20, Shelf.VOLUME_PAGES, 64 << 20, 1000, 5_000, 4 << 20);

  /** The core waits so long for a read at most, and blocks are owed in 10 s. */
  static final long READ_OVERDUE_MILLIS = 3_000;

  /** With nothing durable in memory, so that every read meets the files. */
  Sizes(
      long journalBytes, int volumePages, long backlogBytes, long retryMillis, long overdueMillis) {
    this(journalBytes, volumePages, backlogBytes, retryMillis, overdueMillis, 0);
  }
}

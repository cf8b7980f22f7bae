package repmesh.node.store;

/**
 * What tests shrink, so that a few records fill a file.
 *
 * @param journalBytes a journal file is closed at this size, plus that of the values that count
 * @param volumePages how many page numbers one volume covers; part of the format
 * @param backlogBytes the most that waits in memory for the disk
 * @param retryMillis the pause before another try after a failure
 * @param zeroedBytes how far the journal is zeroed ahead: a sync into space that is already written
 *     need not also sync the size of the file
 */
record Sizes(
    long journalBytes, int volumePages, long backlogBytes, long retryMillis, int zeroedBytes) {
  static final Sizes REAL = new Sizes(16 << 20, 4096, 64 << 20, 1000, 512 << 10);
}

package repmesh.core.host;

/**
 * Room on the disk for evidence that does not fit in memory. It is never synced and starts out
 * empty, since the news is replayed at every start.
 */
public interface Scratch {
  /** The longest chunk. */
  int MAX_WORDS = 1024;

  /** How much memory the evidence may take. The rest of it comes here. */
  long memoryBytes();

  /** Copies the first words as a chunk, and returns its position. Positions only rise. */
  long append(long[] words, int length);

  /** Reads a chunk of the length that was appended. False if it is damaged or lost. */
  boolean read(long position, long[] words, int length);

  /** What lies before the position will not be read again. */
  void dropBefore(long position);
}

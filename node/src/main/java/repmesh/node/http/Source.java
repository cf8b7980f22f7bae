package repmesh.node.http;

import org.jspecify.annotations.Nullable;

/** The body of a streamed answer, a piece at a time. For the API's thread only. */
public interface Source {
  /** About how long a piece is: short enough that making one holds up no other client. */
  int PIECE_BYTES = 32 << 10;

  /** Starts the source, which runs {@code wake} whenever it may have more. */
  default void open(Runnable wake) {}

  /** The next piece, which may be empty, or null if there is no more for now. */
  byte @Nullable [] next();

  boolean isFinished();

  /** Whether the body ends only when the client leaves. */
  default boolean isEndless() {
    return false;
  }

  /** Frees what the source holds. Called once, whether or not it was opened. */
  void close();
}

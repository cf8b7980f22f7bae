package repmesh.sensor.follow;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some whole lines, a char for each byte.
 *
 * @param firstNumber counts from 1, which is where a new file starts
 * @param isReplay an earlier run has read them, and their numbers past the first are unknown
 * @param after where to resume, if that can be done
 * @param carried the unfinished line that the file before ended in. The first line may be its rest.
 *     It begins with {@link #GAP} if bytes between the two may be lost
 */
public record Lines(
    List<String> texts,
    long firstNumber,
    boolean isReplay,
    @Nullable Bookmark after,
    @Nullable String carried) {
  /** A longer line is cut to this. */
  public static final int MAX_CHARS = 1 << 20;

  /** No line can hold this. */
  public static final String GAP = "\n";

  /** The file before ended with a whole line, but it was a copy, and more may have followed. */
  public static final String POSSIBLE_GAP = GAP + GAP;
}

package repmesh.core.host;

import java.util.random.RandomGenerator;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/**
 * All that the core is given. {@code random} must be unguessable on a real machine.
 *
 * @param heapBytes the most that the heap can grow to
 */
public record Machine(
    Clock clock,
    PeerLinks links,
    Disk disk,
    SegmentLog claims,
    KeyFolder keyFolder,
    Signer signer,
    Verifier verifier,
    Tagging tagging,
    RandomGenerator random,
    Worker worker,
    long heapBytes) {
  /** For a machine that is not real. */
  public static final long USUAL_HEAP_BYTES = 6L << 30;

  /** A machine with one thread. */
  public Machine(
      Clock clock,
      PeerLinks links,
      Disk disk,
      SegmentLog claims,
      KeyFolder keyFolder,
      Signer signer,
      Verifier verifier,
      Tagging tagging,
      RandomGenerator random) {
    this(
        clock,
        links,
        disk,
        claims,
        keyFolder,
        signer,
        verifier,
        tagging,
        random,
        Worker.AT_ONCE,
        USUAL_HEAP_BYTES);
  }
}

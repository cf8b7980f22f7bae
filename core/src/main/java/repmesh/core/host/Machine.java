package repmesh.core.host;

import java.util.random.RandomGenerator;
import repmesh.core.roster.Signer;
import repmesh.core.roster.Verifier;

/** All that the core is given. {@code random} must be unguessable on a real machine. */
public record Machine(
    Clock clock,
    PeerLinks links,
    Disk disk,
    SegmentLog claims,
    KeyFolder keyFolder,
    Signer signer,
    Verifier verifier,
    RandomGenerator random,
    Worker worker) {
  /** A machine with one thread. */
  public Machine(
      Clock clock,
      PeerLinks links,
      Disk disk,
      SegmentLog claims,
      KeyFolder keyFolder,
      Signer signer,
      Verifier verifier,
      RandomGenerator random) {
    this(clock, links, disk, claims, keyFolder, signer, verifier, random, Worker.AT_ONCE);
  }
}

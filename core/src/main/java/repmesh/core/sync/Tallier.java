package repmesh.core.sync;

import java.util.BitSet;
import java.util.List;
import repmesh.core.quorum.Rules;
import repmesh.core.quorum.Sample;
import repmesh.core.quorum.Scales;

/** What weighs the evidence, as far as the code that keeps it current needs to know. */
public interface Tallier {
  /** The evidence is whole, and the weights are of the present. */
  void startTally(boolean wasAway);

  void stopTally();

  /**
   * Only these logs keep the node from tallying. For a moment it makes the blocks that nothing in
   * them could undo.
   */
  void blockDespite(BitSet missingLogs, boolean wasAway);

  /** The node has missed too much to learn credibility from the news alone. */
  void stopLearning();

  /** Tells whether enough of the peers agree on the weights for their credibility to be taken. */
  boolean limitWeights(List<byte[]> snapshots, Sample asked);

  /** Takes the peers' credibility, to show while the news that it rests on is still coming. */
  void followCredibility(List<byte[]> snapshots, int liarsAtMost);

  /** Takes the peers' credibility once the news is all here, and learns by itself from then on. */
  void adoptCredibility(List<byte[]> snapshots, int liarsAtMost);

  /** For a node that has missed nothing. Left alone, nodes' weights drift apart. */
  void alignCredibility(List<byte[]> snapshots, int liarsAtMost);

  /** Whether it is still hearing old confirmations that its peers may not have charged either. */
  boolean mayLackCharges();

  /** Whether it is scoring the confirmations behind a fall that only a few peers show. */
  boolean isCheckingAFall();

  Rules rules();

  /** What each seat's word weighs. */
  Scales scales();

  /** From now on, these logs and no others count for nothing in this node's own tally. */
  void leaveOut(BitSet logs);

  /** How long ago the evidence was last known to be whole. */
  void setEvidenceLag(long millis);

  /** The mesh time up to which the mesh has told what it held back and had reason to tell. */
  void setToldUntil(long millis);

  /** How far the tally is behind the evidence. */
  long reviewLagMillis();

  /** Whether a lift is still waiting, though its quorum is that old. */
  boolean owesALiftOlderThan(long millis);

  /**
   * Whatever comes to light from now on has been owed for no longer than this.
   *
   * @param ifUnheardMillis the same, if it may have been complete during a silence that just ended
   */
  void setOwedFor(long millis, long ifUnheardMillis);

  /** For how long the oldest block or lift that the tally waits for may have been owed, or 0. */
  long owedForMillis();

  /** Whether it waits for one that may have been owed for so long. The time may be negative. */
  boolean hasWaitedFor(long millis);

  void setFresh(boolean fresh);

  /** Shows the pooled decisions, though the node has never been fresh. */
  void open();

  long papersDigest();
}

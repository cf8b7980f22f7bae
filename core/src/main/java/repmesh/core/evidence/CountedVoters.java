package repmesh.core.evidence;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.Arrays;
import repmesh.core.quorum.Scale;
import repmesh.core.quorum.Scales;
import repmesh.core.roster.Reporter;
import repmesh.core.trust.Weights;

/**
 * Who has given one stance on a prefix, so that a repeat can be told from a new vote without
 * reading it.
 *
 * <p>It has only the verdicts after a <i>cut</i>, which together are short of the floor. A later
 * repeat of one of those adds nothing to a tally that begins by the cut. And a tally that begins
 * after it stays short of the floor, until new votes or higher weights have made up the slack.
 */
public final class CountedVoters {
  private long[] voters;

  /** In the order of the voters. */
  private byte[] confidences;

  private final long repeatsFromMillis;
  private long floorRise;

  /** No limit unless it has all the verdicts, for want of a cut. */
  private int mostBound;

  CountedVoters(
      long[] voters, byte[] confidences, long repeatsFromMillis, long floorRise, int mostBound) {
    this.voters = voters;
    this.confidences = confidences;
    this.repeatsFromMillis = repeatsFromMillis;
    this.floorRise = floorRise;
    this.mostBound = mostBound;
  }

  /** For a stance with no verdict. The scale must be the highest on which any tally is made. */
  public static CountedVoters none(Scales scales, Scale scale) {
    long floorRise = scales.rise() + scales.seats().floor() - scale.granted();
    return new CountedVoters(new long[0], new byte[0], NEVER, floorRise, 0);
  }

  /** Must hear of every further verdict. Tells whether it is a mere repeat. */
  public boolean add(int reporter, int confidence, long stampMillis) {
    if (Reporter.isGuest(reporter)) {
      return true;
    }
    int counted = repeatsFromMillis == NEVER || stampMillis >= repeatsFromMillis ? of(reporter) : 0;
    int gain = Math.max(0, confidence - counted);
    floorRise -= (long) Weights.FULL * gain;
    if (gain > 0 && mostBound != Integer.MAX_VALUE) {
      mostBound += gain;
      raise(reporter, confidence);
    }
    return gain == 0;
  }

  /** The {@code Scales.rise} from which repeats may have made a difference. */
  public long floorRise() {
    return floorRise;
  }

  /** No exact {@link EvidenceStore#bound} is higher. */
  public int mostBound() {
    return mostBound;
  }

  private int of(int reporter) {
    return has(reporter) ? confidences[rank(reporter)] : 0;
  }

  private void raise(int reporter, int confidence) {
    if (!has(reporter)) {
      int word = reporter / Long.SIZE;
      voters = word < voters.length ? voters : Arrays.copyOf(voters, word + 1);
      voters[word] |= 1L << reporter;
      int rank = rank(reporter);
      confidences = Arrays.copyOf(confidences, confidences.length + 1);
      System.arraycopy(confidences, rank, confidences, rank + 1, confidences.length - 1 - rank);
    }
    confidences[rank(reporter)] = (byte) confidence;
  }

  private boolean has(int reporter) {
    int word = reporter / Long.SIZE;
    return word < voters.length && (voters[word] & 1L << reporter) != 0;
  }

  private int rank(int reporter) {
    int word = reporter / Long.SIZE;
    int rank = Long.bitCount(voters[word] & ((1L << reporter) - 1));
    for (int i = 0; i < word; i++) {
      rank += Long.bitCount(voters[i]);
    }
    return rank;
  }
}

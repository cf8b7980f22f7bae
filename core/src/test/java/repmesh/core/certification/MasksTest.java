package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;

class MasksTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theCounterAgreesWithCountingEachBit() {
    for (int trial = 0; trial < 300; trial++) {
      int bits = random.nextInt(1, 200);
      int needed = random.nextInt(1, 40);
      var counter = new BitCounter(bits, needed);
      int[] counts = new int[bits];
      BitSet mask = mask(bits);
      for (int masks = random.nextInt(200); masks > 0; masks--) {
        mask = random.nextInt(1 + trial % 20) == 0 ? mask(bits) : mask;
        BitSet before = counter.enough();
        boolean hasGained = counter.add(mask);
        mask.stream().forEach(bit -> counts[bit]++);

        assertThat(counter.enough().stream().toArray())
            .isEqualTo(IntStream.range(0, bits).filter(bit -> counts[bit] >= needed).toArray());
        assertThat(hasGained).isEqualTo(!counter.enough().equals(before));
      }
    }
  }

  @Test
  void anyMaskIsReadAsItWasWritten() {
    for (int trial = 0; trial < 2_000; trial++) {
      var ref =
          new ClaimRef(
              new ClaimId(500, Hash.NONE),
              mask(trial % 10 == 0 ? Claim.MAX_FINDINGS : random.nextInt(1, 40)));

      assertThat(ByteReader.decode(ByteWriter.encode(ref::write), ClaimRef::read)).isEqualTo(ref);
    }
  }

  @Test
  void aClaimWithTooManyFindingsOrAParentOfItsOwnTurnIsRefused() {
    List<Finding> tooMany = Collections.nCopies(Claim.MAX_FINDINGS + 1, new Finding.Progress(1));
    ClaimRef sibling = new ClaimRef(new ClaimId(500, Hash.NONE), mask(1));

    assertThatThrownBy(() -> Claim.of(0, 500, 0, List.of(), tooMany))
        .isInstanceOf(MalformedException.class);
    assertThatThrownBy(() -> Claim.of(0, 500, 0, List.of(sibling), List.of()))
        .isInstanceOf(MalformedException.class);
  }

  private BitSet mask(int bits) {
    var mask = new BitSet();
    double density = random.nextDouble(1.3);
    IntStream.range(0, bits).filter(_ -> random.nextDouble() < density).forEach(mask::set);
    mask.set(random.nextInt(bits));
    return mask;
  }
}

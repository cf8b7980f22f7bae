package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Heartbeat;
import repmesh.core.roster.Roster;

class MasksTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theCountAgreesWithCountingEachFinding() {
    for (int trial = 0; trial < 300; trial++) {
      int findings = random.nextInt(1, 200);
      int seats = random.nextInt(3, 40);
      Roster roster = VoteBenchmark.roster(seats);
      Claim claim = VoteBenchmark.claim(1, findings);
      BitSet forked = trial % 2 == 0 ? mask(seats) : new BitSet();
      var ballot = new Ballot(claim, seats, 0, forked::get);
      var said = new BitSet[seats][Backing.values().length];
      Arrays.stream(said).forEach(each -> Arrays.setAll(each, _ -> new BitSet()));
      for (int votes = random.nextInt(4 * seats); votes > 0; votes--) {
        int seat = random.nextInt(seats);
        BitSet[] masks = {maskOrAll(findings), maskOrAll(findings), maskOrAll(findings)};
        var vote = new Vote(1, refs(claim, masks[0]), refs(claim, masks[1]), refs(claim, masks[2]));
        BitSet before = ballot.certifiedBy(roster);
        // As in a certificate, a seat may have any number of heartbeats.
        var one = new Ballot(claim, seats, 0, forked::get);
        Heartbeat heartbeat = VoteBenchmark.heartbeat(seat, vote);
        boolean hasGained = true;
        if (ballot.voters().anyMatch(it -> it == seat)) {
          one.add(heartbeat, one.supportIn(vote));
          ballot.addAll(one);
        } else {
          hasGained = ballot.add(heartbeat, ballot.supportIn(vote));
        }

        assertThat(hasGained || ballot.certifiedBy(roster).equals(before)).isTrue();
        for (Backing backing : Backing.values()) {
          int place = backing.ordinal();
          said[seat][place].or(plainly(backing, findings, masks[0], masks[1], masks[2]));
          IntPredicate isBacked =
              bit -> {
                int[] signers =
                    IntStream.range(0, seats).filter(it -> said[it][place].get(bit)).toArray();
                return signers.length >= backing.seats(roster)
                    && Arrays.stream(signers).filter(it -> !forked.get(it)).count()
                        >= SignerCount.leastUnforked(roster);
              };
          assertThat(ballot.with(backing, roster).stream().toArray())
              .isEqualTo(IntStream.range(0, findings).filter(isBacked).toArray());
        }
      }
    }
  }

  private static BitSet plainly(
      Backing backing, int findings, BitSet named, BitSet endorsed, BitSet counted) {
    var mask = (BitSet) named.clone();
    if (backing == Backing.TRUE || backing == Backing.ENDORSED) {
      mask.or(endorsed);
    }
    if (backing == Backing.TRUE || backing == Backing.LISTED || backing == Backing.COUNTED) {
      mask.or(counted);
    }
    return backing == Backing.ENDORSED && mask.nextClearBit(0) < findings
        ? new BitSet()
        : mask.get(0, findings);
  }

  /** It may go beyond the findings, as a liar's may. */
  private BitSet maskOrAll(int findings) {
    var mask = new BitSet();
    mask.set(0, random.nextInt(3) == 0 ? findings : 0);
    mask.or(random.nextBoolean() ? mask(findings + 70) : mask);
    return mask;
  }

  private static List<ClaimRef> refs(Claim claim, BitSet mask) {
    return mask.isEmpty() ? List.of() : List.of(new ClaimRef(claim.id(), mask));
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

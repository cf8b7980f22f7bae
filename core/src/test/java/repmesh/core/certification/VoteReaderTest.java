package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VoteReaderTest {
  private static final int FINDINGS = 70;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Claim> claims =
      IntStream.rangeClosed(1, 3).mapToObj(turn -> VoteBenchmark.claim(turn, FINDINGS)).toList();

  @Test
  void votesThatShareSomeEntriesEachKeepTheirOwnMeaning() {
    var reader = new VoteReader();
    for (int seat = 0; seat < 3_000; seat++) {
      var vote = new Vote(seat, anyRefs(), anyRefs(), anyRefs());

      SeatVotes.Signed read =
          Objects.requireNonNull(reader.of(VoteBenchmark.heartbeat(seat, vote)));

      assertThat(read.vote()).isEqualTo(vote);
      for (Claim claim : claims) {
        long[] endorsed = words(claim, vote.named(), vote.endorsed());
        boolean isWhole = BitSet.valueOf(endorsed).cardinality() == FINDINGS;
        assertThat(read.shared().supportFor(claim))
            .isEqualTo(
                new SeatSupport(
                    words(claim, vote.vouchedFor(), List.of()),
                    words(claim, vote.named(), vote.counted()),
                    words(claim, vote.named(), List.of()),
                    isWhole ? endorsed : new long[0]));
      }
    }
  }

  private static long[] words(Claim claim, List<ClaimRef> some, List<ClaimRef> others) {
    var all = new BitSet();
    Stream.concat(some.stream(), others.stream())
        .filter(ref -> ref.id().equals(claim.id()))
        .forEach(ref -> all.or(ref.mask()));
    return all.get(0, FINDINGS).toLongArray();
  }

  /** A claim may come twice, and a mask may go beyond its findings. */
  private List<ClaimRef> anyRefs() {
    return Stream.generate(
            () -> {
              var mask = new BitSet();
              mask.set(0, FINDINGS - 10 + 10 * random.nextInt(3));
              random.ints(random.nextInt(3), 0, FINDINGS).forEach(mask::clear);
              return new ClaimRef(claims.get(random.nextInt(claims.size())).id(), mask);
            })
        .limit(random.nextInt(4))
        .toList();
  }
}

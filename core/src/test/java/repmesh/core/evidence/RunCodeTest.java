package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.roster.Reporter;

class RunCodeTest {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 20, PackedVerdict.TIME_BITS - 1})
  void runsOfAnySizeAndSpreadAreReadAsTheyWereWritten(int timeBits) {
    var code = new RunCode(new BitVector(new PagePool()), EPOCH_MILLIS, timeBits);
    var starts = new ArrayList<Integer>();
    var written = new ArrayList<List<Long>>();
    for (int run = 0; run < 2_000; run++) {
      VerdictList list = draw(timeBits);
      starts.add(code.append(list));
      written.add(contentsOf(list));
    }
    for (int run = 0; run < starts.size(); run++) {
      VerdictList list = empty();
      code.read(starts.get(run), list);
      assertThat(contentsOf(list)).isEqualTo(written.get(run));
    }
  }

  private VerdictList draw(int timeBits) {
    VerdictList list = empty();
    int reporters = Math.min(Reporter.LIMIT, 1 << random.nextInt(21));
    int firstReporter = random.nextBoolean() ? 0 : random.nextInt(Reporter.LIMIT - reporters + 1);
    int leastConfidence = random.nextBoolean() ? 100 : random.nextInt(1, 101);
    long spanMillis = 1L << random.nextInt(timeBits + 1);
    long oldestMillis = EPOCH_MILLIS + random.nextLong((1L << timeBits) - spanMillis + 1);
    for (int left = random.nextInt(1 << random.nextInt(11)); left > 0; left--) {
      list.add(
          PackedVerdict.voterOf(
              Stance.of(random.nextInt(4) > 0), firstReporter + random.nextInt(reporters)),
          random.nextInt(leastConfidence, 101),
          oldestMillis + random.nextLong(spanMillis));
    }
    list.finish(list.size());
    return list;
  }

  private static VerdictList empty() {
    var list = new VerdictList(1);
    list.reset(EPOCH_MILLIS);
    return list;
  }

  private static List<Long> contentsOf(VerdictList list) {
    return IntStream.range(0, list.size()).mapToObj(list::get).toList();
  }
}

package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Signer;

class TracksTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Tracks tracks = new Tracks();

  /** The plain version: each log's pages since its last gap. */
  private final Map<Integer, List<Bulletin>> plain = new TreeMap<>();

  private final Map<Integer, Long> serials = new HashMap<>();

  @Test
  void aLogWithNoPageIsAtItsOrigin() {
    advance(3, 0, 2);

    assertThat(tracks.head(7)).isEqualTo(Header.origin(7));
    assertThat(tracks.headHash(7)).isEqualTo(Hash.NONE);
    assertThat(tracks.hash(7, 1)).isNull();
  }

  @Test
  void theyAnswerAsListsOfPagesWould() {
    for (int step = 0; step < 2_000; step++) {
      int log = random.nextInt(20) + (random.nextBoolean() ? 0 : Reporter.FIRST_GUEST);
      advance(log, random.nextInt(10) == 0 ? random.nextInt(1, 20) : 0, random.nextInt(1, 6));

      int other = List.copyOf(plain.keySet()).get(random.nextInt(plain.size()));
      assertSameHead(other);
      assertSameHashes(other);
      assertSameChanges(random.nextLong(step + 1), random.nextLong(1_000));
    }
  }

  private void assertSameHead(int log) {
    Bulletin last = pagesOf(log).getLast();
    assertThat(tracks.sealedHead(log).header()).isEqualTo(last.header());
    assertThat(tracks.sealedHead(log).seal()).isEqualTo(last.seal());
    assertThat(tracks.headHash(log)).isEqualTo(last.header().hash());
    assertThat(tracks.stampMillis(log)).isEqualTo(last.header().stampMillis());
  }

  private void assertSameHashes(int log) {
    var expected = new HashMap<Long, Hash>();
    pagesOf(log).reversed().stream()
        .limit(Tracks.HASHES_KEPT)
        .forEach(page -> expected.put(page.number(), page.header().hash()));
    long head = tracks.number(log);
    for (long number = Math.max(1, head - 2 * Tracks.HASHES_KEPT); number <= head + 2; number++) {
      assertThat(tracks.hash(log, number)).isEqualTo(expected.get(number));
    }
  }

  private void assertSameChanges(long serial, long sinceMillis) {
    List<Integer> expected =
        plain.keySet().stream()
            .filter(log -> serials.getOrDefault(log, 0L) > serial)
            .filter(log -> pagesOf(log).getLast().header().stampMillis() >= sinceMillis)
            .toList();
    assertThat(List.copyOf(tracks.changedAfter(serial, sinceMillis))).isEqualTo(expected);
  }

  private void advance(int log, int gap, int count) {
    List<Bulletin> pages = pagesOf(log);
    long first = (pages.isEmpty() ? 0 : pages.getLast().number()) + gap + 1;
    var run = new ArrayList<Bulletin>();
    for (int i = 0; i < count; i++) {
      run.add(anyPage(log, first + i));
    }
    if (gap > 0) {
      pages.clear();
    }
    pages.addAll(run);
    tracks.advance(new Run(run, run.stream().map(page -> page.header().hash()).toList()));
    serials.put(log, tracks.serial());
  }

  private List<Bulletin> pagesOf(int log) {
    return plain.computeIfAbsent(log, _ -> new ArrayList<>());
  }

  private Bulletin anyPage(int log, long number) {
    long stamp = random.nextLong(10, 1_000);
    var seal = new byte[Signer.SIGNATURE_BYTES];
    random.nextBytes(seal);
    var header =
        new Header(
            log,
            number,
            stamp - 7,
            stamp,
            stamp + 9,
            stamp + 11,
            number * 5,
            3,
            anyHash(),
            anyHash(),
            anyHash());
    return new Bulletin(header, new byte[0], seal);
  }

  private Hash anyHash() {
    return new Hash(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
  }
}

package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.gossip.ArrivalFeed.Arrival;
import repmesh.core.gossip.ItemRef.Sort;

class ItemSumsTest {
  private static final long NOW_MILLIS = 1_000_000;

  private final Random random = new Random(1);
  private final List<Arrival> all =
      IntStream.range(0, 3_000)
          .mapToObj(seat -> item(Sort.PAGE_AND_HEARTBEAT, seat, 251 + seat % 749, seat))
          .toList();

  @Test
  void nothingIsOfferedToANodeThatHasTheSame() {
    assertThat(offeredTo(all.reversed())).isEmpty();
  }

  @Test
  void whatItLacksOrHasARivalOfIsOfferedAndLittleElse() {
    for (int round = 0; round < 300; round++) {
      var own = new ArrayList<>(all);
      Arrival lacked = own.remove(random.nextInt(own.size()));
      long ageMillis = NOW_MILLIS - lacked.stampMillis();
      switch (round % 4) {
        case 0 -> own.add(item(Sort.PAGE, lacked.reporter(), ageMillis, lacked.a()));
        case 1 -> own.add(item(Sort.HEARTBEAT, lacked.reporter(), ageMillis, lacked.a()));
        case 2 -> own.add(item(lacked.sort(), lacked.reporter(), ageMillis, -1));
        default -> {}
      }

      assertThat(offeredTo(own)).contains(lacked).hasSizeLessThan(100);
    }
  }

  @Test
  void whatIsOutsideTheirSpanIsAlwaysOffered() {
    List<Arrival> outside = List.of(item(Sort.PAGE, 1, 1_001, 1), item(Sort.PAGE, 2, 250, 2));

    assertThat(outside).noneMatch(ItemSums.of(outside, 1, NOW_MILLIS).hasAmong(outside));
    assertThat(all).noneMatch(ItemSums.NONE.hasAmong(all));
  }

  private List<Arrival> offeredTo(List<Arrival> asker) {
    byte[] sent = ByteWriter.encode(ItemSums.of(asker, random.nextLong(), NOW_MILLIS)::write);
    return all.stream()
        .filter(ByteReader.decode(sent, ItemSums::read).hasAmong(all).negate())
        .toList();
  }

  private static Arrival item(Sort sort, int reporter, long ageMillis, long hash) {
    return new Arrival(sort, reporter, NOW_MILLIS - ageMillis, 1, hash, 0, 0, 0, 0);
  }
}

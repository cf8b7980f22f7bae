package repmesh.core.gossip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.gossip.ItemRef.Sort;
import repmesh.core.log.Head;

class ItemSumsTest {
  private static final long NOW_MILLIS = 1_000_000;

  private record Arrival(Sort sort, int reporter, long stampMillis, long a) {}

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

    assertThat(outside).noneMatch(hasAmong(sumsOf(outside, 1), outside));
    assertThat(all).noneMatch(hasAmong(ItemSums.NONE, all));
  }

  private List<Arrival> offeredTo(List<Arrival> asker) {
    byte[] sent = ByteWriter.encode(sumsOf(asker, random.nextLong())::write);
    return all.stream()
        .filter(hasAmong(ByteReader.decode(sent, ItemSums::read), all).negate())
        .toList();
  }

  private static Arrival item(Sort sort, int reporter, long ageMillis, long hash) {
    return new Arrival(sort, reporter, NOW_MILLIS - ageMillis, hash);
  }

  private static ItemSums sumsOf(List<Arrival> items, long salt) {
    return ItemSums.forItems(items.size(), salt, NOW_MILLIS).add(queueOf(items), 0);
  }

  private static Predicate<Arrival> hasAmong(ItemSums asker, List<Arrival> items) {
    ItemSums own = asker.emptied().add(queueOf(items), 0);
    return it -> own.agreesOn(asker, it.reporter, it.stampMillis);
  }

  /** They pass through another queue, whose ring wraps round as it grows. */
  private static Arrivals queueOf(List<Arrival> items) {
    var first = new Arrivals();
    var second = new Arrivals();
    for (Arrival it : items) {
      first.add(it.sort, it.reporter, it.stampMillis, new Head(1, new Hash(it.a, 0, 0, 0)), 0);
      if (it.reporter % 3 == 0) {
        first.moveFirstTo(second);
      }
    }
    while (first.size() > 0) {
      first.moveFirstTo(second);
    }
    return second;
  }
}

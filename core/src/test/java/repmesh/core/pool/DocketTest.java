package repmesh.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.core.log.Prefix;
import repmesh.core.pool.Docket.Lane;

class DocketTest {
  @ParameterizedTest
  @EnumSource
  void aBacklogInOneLaneHoldsUpNoOther(Lane crowded) {
    var docket = new Docket();
    for (int n = 0; n < 100; n++) {
      file(docket, Prefix.v4(n, 32), crowded, 0);
    }
    for (Lane lane : Lane.values()) {
      file(docket, Prefix.v4(1_000 + lane.ordinal(), 32), lane, 1);
    }

    var served = new ArrayList<Lane>();
    while (served.size() < Lane.values().length) {
      Case next = Objects.requireNonNull(docket.due(1));
      served.add(next.lane);
      docket.close(next);
    }

    assertThat(served).containsExactlyInAnyOrder(Lane.values());
  }

  private static void file(Docket docket, Prefix prefix, Lane lane, long dueMillis) {
    Case open = docket.open(prefix);
    docket.promote(open, lane);
    docket.schedule(open, dueMillis);
  }

  @Test
  void aRowThatALiarHasFilledKeepsItsOrderAndLosesNoCase() {
    var docket = new Docket();
    var plain = new TreeSet<>(Docket.ORDER);
    var random = new SplittableRandom(1);
    for (int step = 0; step < 10_000; step++) {
      long low = random.nextInt(3_000);
      var prefix = new Prefix(true, (1L << 61) - HashCommon.murmurHash3(low), low, 128);
      assertThat(docket.find(prefix) != null).isEqualTo(plain.contains(prefix));
      if (random.nextInt(4) > 0) {
        docket.open(prefix);
        plain.add(prefix);
      } else if (plain.remove(prefix)) {
        docket.close(docket.open(prefix));
      }
    }

    assertThat(plain).hasSizeGreaterThan(2_000);
    assertThat(docket.all().map(open -> open.prefix).toList()).isEqualTo(List.copyOf(plain));
  }
}

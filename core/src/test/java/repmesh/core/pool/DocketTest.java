package repmesh.core.pool;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Objects;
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
}

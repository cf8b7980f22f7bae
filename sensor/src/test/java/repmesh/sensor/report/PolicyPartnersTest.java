package repmesh.sensor.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.sensor.StandInNode;
import repmesh.sensor.detect.EndedBlocks;

class PolicyPartnersTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStaleNodeMayLackLiftsUntilItHasBeenInTouchForAWhile(boolean isInTouch) throws Exception {
    try (var node = new StandInNode()) {
      var ends = new EndedBlocks();
      var partners = new PolicyPartners(node.api(), _ -> {}, ends);
      Instant start = Instant.now();
      partners.poll();
      assertThat(ends.areAllKnown()).isTrue();
      node.setStale(true);
      for (int second = 0; second <= 40; second += 5) {
        Instant now = start.plusSeconds(60 + second);
        node.setTimes(now, isInTouch ? now : start);
        partners.poll();
        assertThat(ends.areAllKnown()).isEqualTo(isInTouch && second > 20);
      }
    }
  }

  @Test
  void aStaleNodeCanAddAnAllowButOnlyAFreshOneEndsIt() throws Exception {
    try (var node = new StandInNode()) {
      var partners = new PolicyPartners(node.api(), _ -> {}, new EndedBlocks());
      node.answerPolicyWith(200, "198.51.100.0/24");
      partners.poll();
      node.setStale(true);
      node.answerPolicyWith(200, "192.0.2.0/24");
      partners.poll();
      partners.poll();
      assertThat(partners.allowed())
          .map(String::valueOf)
          .containsExactlyInAnyOrder("198.51.100.0/24", "192.0.2.0/24");
      node.setStale(false);
      partners.poll();
      assertThat(partners.allowed()).map(String::valueOf).containsExactly("192.0.2.0/24");
    }
  }
}

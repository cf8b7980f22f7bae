package repmesh.sensor.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.sensor.StandInNode;
import repmesh.sensor.detect.EndedBlocks;

class PolicyPartnersTest {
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

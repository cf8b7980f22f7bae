package repmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import repmesh.node.http.Answer;
import repmesh.node.http.Problem;

class LastRefusalTest {
  @Test
  void onlyAnotherLargePostIsRefusedUnreadAndOnlyForAMoment() {
    var last = new LastRefusal();
    assertThat(last.repeatFor(100_000, 0)).isNull();

    Answer refusal = last.keep(new Problem(429, "Wait.").toAnswer(), 100_000, 0);
    assertThat(last.repeatFor(99_000, 1)).isSameAs(refusal);
    assertThat(last.repeatFor(50_000, 1)).isNull();
    assertThat(last.repeatFor(100_000, 1_000_000_000)).isNull();

    var _ = last.keep(refusal, 100, 0);
    assertThat(last.repeatFor(100, 1)).isNull();
  }
}

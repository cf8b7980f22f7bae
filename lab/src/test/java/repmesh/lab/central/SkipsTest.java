package repmesh.lab.central;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SkipsTest {
  @Test
  void aGapIsForgivenOnceAndOnlyWithWhatAnotherBouncerGot() {
    var skips = new Skips(2);
    assertThat(skips.before(0, 1, "first")).isEmpty();
    assertThat(skips.before(0, 3, "third")).isEmpty();
    assertThat(skips.before(1, 3, "third")).containsExactly("first");
    assertThat(skips.before(1, 4, "fourth")).isEmpty();
    assertThat(skips.count()).isEqualTo(1);
  }
}

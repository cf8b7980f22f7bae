package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Each link is the time for which it has been unused. */
class LinkBudgetTest {
  private static final List<Long> LINKS = List.of(0L, 19_000L, 4_250L, 11_000L, 20_000L);

  @Test
  void theLongestIdleGoFirstAndOnlyBeyondTheBudget() {
    assertThat(LinkBudget.surplus(LINKS, 5, it -> it)).isEmpty();
    assertThat(LinkBudget.surplus(LINKS, 3, it -> it)).containsExactly(20_000L, 19_000L);
  }

  @Test
  void aLinkInUseStaysHoweverManyThereAre() {
    assertThat(LinkBudget.surplus(LINKS, 1, it -> it)).containsExactly(20_000L, 19_000L, 11_000L);
  }
}

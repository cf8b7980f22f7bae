package repmesh.core.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class PagePoolTest {
  private final PagePool pool = new PagePool();
  private final ArrayDeque<Integer> held = new ArrayDeque<>();

  @Test
  void itStartsSmall() {
    take(4);
    assertThat(pool.slabBytes()).isEqualTo(8 << 10);
  }

  @Test
  void slabsAreDroppedOnceWhatIsLeftHasBeenRewrittenAndNoPageIsShared() {
    take(20_000);
    assertThat(pool.slabBytes()).isBetween(pool.usedBytes(), pool.usedBytes() + (1 << 20));
    give(19_000);
    for (int page = 0; page < 1_000; page++) {
      take(1);
      give(1);
    }
    assertThat(pool.slabBytes()).isLessThan(5 << 20);

    take(20_000);
    give(21_000);
    assertThat(pool.usedBytes()).isZero();
  }

  private void take(int count) {
    for (int i = 0; i < count; i++) {
      int page = pool.take();
      pool.slabOf(page)[PagePool.startOf(page)] = page;
      pool.slabOf(page)[PagePool.startOf(page) + PagePool.PAGE_WORDS - 1] = page;
      held.add(page);
    }
  }

  private void give(int count) {
    for (int i = 0; i < count; i++) {
      int page = held.remove();
      assertThat(pool.slabOf(page)[PagePool.startOf(page)]).isEqualTo(page);
      pool.give(page);
    }
  }
}

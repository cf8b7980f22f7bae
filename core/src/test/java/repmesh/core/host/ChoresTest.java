package repmesh.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChoresTest implements Clock {
  private final List<String> done = new ArrayList<>();
  private final Chores chores = new Chores(this, 50, List.of(chore("a"), chore("b"), chore("c")));
  private long choreMillis;
  private long uptimeMillis;

  @Test
  void aNodeThatKeepsUpDoesOneWholeRoundForEachTick() {
    chores.tick(false);

    assertThat(chores.finishRound()).isTrue();
    assertThat(chores.finishRound()).isTrue();
    assertThat(done).containsExactly("a", "b", "c");
  }

  @Test
  void aSlowNodeGoesOnWhereItsSliceEndedHoweverManyTicksCome() {
    choreMillis = 100;
    var wasOver = new ArrayList<Boolean>();
    for (int tick = 0; tick < 4; tick++) {
      chores.tick(false);
      wasOver.add(chores.finishRound());
    }

    assertThat(done).containsExactly("a", "b", "c", "a");
    assertThat(wasOver).containsExactly(false, false, true, false);
  }

  @Test
  void aStarvedNodeSkipsThemButNotForEver() {
    for (int tick = 0; tick < Chores.MOST_TICKS_SKIPPED; tick++) {
      chores.tick(true);
      assertThat(chores.areSkipped()).isTrue();
    }
    chores.tick(true);

    assertThat(chores.areSkipped()).isFalse();
  }

  private Runnable chore(String name) {
    return () -> {
      done.add(name);
      uptimeMillis += choreMillis;
    };
  }

  @Override
  public long uptimeMillis() {
    return uptimeMillis;
  }

  @Override
  public long wallMillis() {
    return uptimeMillis;
  }
}

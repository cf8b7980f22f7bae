package repmesh.core.decision;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.decision.TestNode.PREFIX;
import static repmesh.core.decision.TestNode.START_MILLIS;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import repmesh.core.quorum.Rules;
import repmesh.core.table.Salt;

class DecisionTableTest {
  private final DecisionTable table =
      new DecisionTable(
          new HoldTimes(Rules.DEFAULT), Salt.draw(new SplittableRandom(1)), (_, _, _) -> {});

  /** It would come back with no mark, and be the one honest word that liars lack. */
  @Test
  void aLiftThatIsMadeAndWithdrawnDoesNotUncoverAnInheritedBlock() {
    table.merge(new Quorums(PREFIX, START_MILLIS, NEVER, NEVER, true), START_MILLIS);
    table.merge(new Quorums(PREFIX, NEVER, START_MILLIS + 1, NEVER), START_MILLIS + 1);

    table.withdraw(PREFIX, START_MILLIS + 2);

    assertThat(table.get(PREFIX).isEmpty()).isTrue();
  }

  @Test
  void norDoesOneThatWasInheritedWithTheBlockAndThenBorneOut() {
    table.merge(new Quorums(PREFIX, START_MILLIS, START_MILLIS + 1, NEVER), START_MILLIS + 1);
    table.inheritSince(START_MILLIS, START_MILLIS + 2);
    table.setInherited(PREFIX, false, START_MILLIS + 3);

    table.withdraw(PREFIX, START_MILLIS + 4);

    assertThat(table.get(PREFIX).isEmpty()).isTrue();
  }

  @Test
  void aBlockThatWasBorneOutItselfIsUncovered() {
    table.merge(new Quorums(PREFIX, START_MILLIS, NEVER, NEVER, true), START_MILLIS);
    table.setInherited(PREFIX, false, START_MILLIS + 1);
    table.merge(new Quorums(PREFIX, NEVER, START_MILLIS + 2, NEVER), START_MILLIS + 2);

    table.withdraw(PREFIX, START_MILLIS + 3);

    assertThat(table.get(PREFIX).blocks()).isTrue();
  }
}

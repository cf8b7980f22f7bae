package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.BlockRoom;
import repmesh.core.log.entry.Kind;
import repmesh.core.roster.Rules;

class BlockRoomTest {
  @ParameterizedTest
  @ValueSource(ints = {12, 24, 384})
  void aLargeBatchNearTheEndOfTheRoomKeepsNoSingleVerdictOut(int roomMib) {
    var room = new BlockRoom(Rules.DEFAULT, _ -> QuorumTimes.NONE);
    long roomBytes = (long) roomMib << 20;
    room.review(roomBytes / 10 * 9, roomBytes, 0);
    room.charge(room.costOf(List.of(Story.verdicts(Kind.ATTACK, 1_000)), 0));
    double one = room.costOf(List.of(Story.verdicts(Kind.ATTACK, 1)), 0);

    int taken = 0;
    for (int second = 1; second <= 60; second++) {
      room.review(roomBytes / 10 * 9, roomBytes, second * 1_000L);
      if (room.admits(one)) {
        room.charge(one);
        taken++;
      }
    }

    assertThat(taken).isBetween(Math.min(60, roomMib / 3), roomMib / 2 + 1);
    room.review(roomBytes, roomBytes, 120_000);
    assertThat(room.admits(one)).isFalse();
  }
}

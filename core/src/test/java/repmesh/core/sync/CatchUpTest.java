package repmesh.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.gossip.Follower;
import repmesh.core.wire.Message.AskSnapshot;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Snapshot;
import repmesh.core.wire.Wire;

class CatchUpTest implements QuickLearner {
  private static final int LAST_PART = 65;
  private static final List<Integer> ALL_PARTS =
      IntStream.rangeClosed(1, LAST_PART).boxed().toList();

  private final Follower node = new Follower();
  private CatchUp catchUp =
      new CatchUp(node.self, node.gossip, this, CatchUp.FIRST_SLICE, LAST_PART);
  private final List<Integer> adopted = new ArrayList<>();
  private int partsAsked;
  private int adoptions;
  private int largestBytes;

  @Test
  void aFewBlocksComeInTwoQuestions() {
    catchUpOn(_ -> 10);

    assertThat(adopted).isEqualTo(ALL_PARTS);
    assertThat(adoptions).as("credibility, one slice, and the rest").isEqualTo(3);
  }

  @Test
  void everySliceIsAdoptedOnceThoughTheFirstHidesHowLargeTheOthersAre() {
    catchUpOn(part -> part <= CatchUp.FIRST_SLICE ? 1 : 100_000);

    assertThat(adopted).isEqualTo(ALL_PARTS);
    assertThat(largestBytes).isLessThanOrEqualTo(2 << 20);
  }

  @Test
  void afterAShortBreakCredibilityIsAskedForAgainAndNoSliceIs() {
    catchUpOn(_ -> 10);
    adopted.clear();
    catchUp = new CatchUp(node.self, node.gossip, this, catchUp.nextSlice(), LAST_PART);
    catchUpOn(_ -> 10);

    assertThat(adopted).containsExactly(CatchUp.CREDIBILITY);
    assertThat(catchUp.advance()).isTrue();
  }

  @Test
  void aLogThatPeersClaimAndNeverServeIsGivenUp() {
    assertThat(catchesUpThoughNobodyServes(1)).isTrue();
    assertThat(node.uptimeMillis).isBetween(24_000L, 26_000L);
  }

  @Test
  void moreLogsThanThereCanBeLiarsAreNeverGivenUp() {
    assertThat(catchesUpThoughNobodyServes(1, 2)).isFalse();
  }

  private boolean catchesUpThoughNobodyServes(int... logs) {
    List<Position> claims = IntStream.of(logs).mapToObj(log -> new Position(log, 9)).toList();
    byte[] heads = ByteWriter.encode(out -> out.list(claims, Wire::writePosition));
    for (; node.uptimeMillis < 120_000; node.uptimeMillis += 50) {
      if (catchUp.advance()) {
        return true;
      }
      for (AskSnapshot ask : node.sent(AskSnapshot.class)) {
        var answer = new Snapshot(ask.request(), ask.part() == CatchUp.HEADS ? heads : new byte[0]);
        IntStream.range(1, 6).forEach(peer -> catchUp.take(peer, answer));
      }
      node.sent.clear();
    }
    return false;
  }

  private void catchUpOn(IntUnaryOperator bytesOfPart) {
    for (; !catchUp.advance() && node.uptimeMillis < 5_000; node.uptimeMillis += 50) {
      if (!node.sent.isEmpty() && node.sent.getLast() instanceof AskSnapshot ask) {
        partsAsked = ask.parts();
        int bytes = IntStream.range(ask.part(), ask.part() + ask.parts()).map(bytesOfPart).sum();
        var answer = new Snapshot(ask.request(), new byte[bytes]);
        IntStream.range(1, 6).forEach(peer -> catchUp.take(peer, answer));
      }
      node.sent.clear();
    }
  }

  @Override
  public void adopt(int part, List<byte[]> snapshots, int liarsAtMost) {
    adoptions++;
    IntStream.range(part, part + partsAsked).forEach(adopted::add);
    largestBytes = Math.max(largestBytes, snapshots.getFirst().length);
  }

  @Override
  public int lastPart() {
    return LAST_PART;
  }
}

package repmesh.core.explain;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.core.explain.InquiriesTest.TARGET;
import static repmesh.core.explain.InquiriesTest.ask;
import static repmesh.core.explain.InquiriesTest.ready;
import static repmesh.core.explain.InquiriesTest.say;

import java.util.ArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import repmesh.core.host.Timing;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.testing.TestMesh;
import repmesh.core.wire.MessageType;

class LogScannerTest {
  @Test
  void askersThatKeepAHoldersQueueFullHoldUpNoOther() {
    TestMesh mesh = ready(11, 1);
    for (int page = 0; page < 12; page++) {
      mesh.node(0)
          .post(
              null,
              IntStream.range(0, 5_000).mapToObj(_ -> anyVerdict(mesh)).toArray(Entry[]::new));
      mesh.run(5_000);
    }
    var answers = new ArrayList<Integer>();
    mesh.filter((_, to, frame) -> MessageType.of(frame) != MessageType.SCANNED || answers.add(to));
    var all = new Criteria(TARGET, true, 0, 0, mesh.nowMillis());
    var ask = new AskScan(1, 0, all, 0, AskScan.Wanted.GREATEST_STATEMENT, 0);
    for (int round = 0; round < 3; round++) {
      mesh.run(1_000);
      IntStream.range(0, 8 * Inquiries.MAX_OPEN).forEach(i -> mesh.inject(3 + i % 8, 1, ask));
    }
    mesh.run(50);

    mesh.inject(2, 1, ask);
    mesh.run(SearchRounds.SLICE_MILLIS / 4);

    assertThat(answers).contains(2).hasSizeLessThan(8 * Inquiries.MAX_OPEN);
  }

  @Test
  void aSlowDiskSeeksTheStartOfAScanOverSeveralTicks() {
    TestMesh mesh = ready(3, 1);
    for (int page = 0; page < 64; page++) {
      say(mesh, Kind.ATTACK, 10, 0, 1);
    }
    mesh.node(1).data().makeSlow();
    var answers = new ArrayList<Integer>();
    mesh.filter((_, to, frame) -> MessageType.of(frame) != MessageType.SCANNED || answers.add(to));
    var recent = new Criteria(TARGET, true, mesh.nowMillis() - 3_000, 0, mesh.nowMillis());

    mesh.inject(2, 1, new AskScan(1, 0, recent, 0, AskScan.Wanted.GREATEST_STATEMENT, 0));

    assertThat(mesh.await(SearchRounds.SLICE_MILLIS, () -> !answers.isEmpty()))
        .isGreaterThan(4 * Timing.TICK_MILLIS);
  }

  private static Entry anyVerdict(TestMesh mesh) {
    String address =
        "2a00" + ":%x".repeat(7).formatted(mesh.random().ints(7, 1, 1 << 16).boxed().toArray());
    return new Entry(Kind.ATTACK, Prefix.parse(address + "/128"), Category.SCAN, 10);
  }
}

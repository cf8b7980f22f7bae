package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshCore;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.PageGap;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.wire.MessageType;

/** The everyday slice of the search for cost. It counts steps and bytes, and never time. */
class CostRegressionTest {
  private static final Function<String, Bill> TRIAL = CountingLoader.trial();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "message=MEMBERSHIP_UPDATE from=guest count=20000 keys=same-hash",
        "message=RELAY from=guest pages=4 items=10000 prefixes=one",
        "message=RELAY from=guest frames=4 padding=entries",
        "message=RELAY pages=4 items=2000 entries=confirmed prefixes=same-hash",
        "message=RELAY pages=16 items=10000 prefixes=same-hash stamps=backdated",
        "message=STORE then=PULL fresh=then frames=1000 count=3000 items=10000 prefixes=long seed=5",
        "message=RELAY pages=4 items=10000 prefixes=one confidences=falling",
      })
  void whatWasOnceTooDearIsNowPaidFor(String recipe) {
    assertIsPaidFor(recipe);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "message=STORE frames=16 items=10000 prefixes=long",
        "message=STORE frames=16 items=10000 prefixes=one confidences=falling",
        "message=STORE frames=1000 items=1",
        "message=STORE frames=4 items=10000 padding=requests",
        "message=RELAY frames=64 padding=sections",
        "message=RELAY frames=64 votes=yes ages=random",
        "message=CLAIM frames=16 count=20000 prefixes=same-hash",
        "message=CLAIM frames=16 count=20000 prefixes=one ages=rising entries=clears",
        "message=CERTIFICATE frames=16 count=3000 pages=2000 votes=yes",
      })
  void pagesVotesAndClaimsArePaidFor(String recipe) {
    assertIsPaidFor(recipe);
  }

  static Stream<String> messages() {
    return Recipe.MESSAGES.stream();
  }

  @ParameterizedTest
  @MethodSource("messages")
  void everyKindOfMessageIsPaidFor(String message) {
    assertIsPaidFor(
        "message=" + message + " frames=4 count=3000 pages=4 items=100 reporters=known");
    assertIsPaidFor("message=" + message + " from=guest frames=64 fresh=no items=100 seed=1");
  }

  @Test
  void aPeerThatAsksForAPageAgainAndAgainGetsNoMoreThanItsRation() {
    var mesh = new MemoryMesh(false);
    mesh.run(30);
    List<Entry> entries =
        new SplittableRandom(1)
            .ints(MeshCore.MAX_REQUEST)
            .mapToObj(address -> new Entry(Kind.ATTACK, Prefix.v4(address, 32), Category.SCAN, 50))
            .toList();
    mesh.nodes.getFirst().post(entries, null, _ -> {});
    mesh.run(2);
    long before = mesh.bytesToOthers;

    for (int i = 0; i < 5_000; i++) {
      mesh.deliver(
          FuzzSeats.LIAR,
          0,
          new GossipMessage.AskRefill(i, 0, List.of(new PageGap(0, 1, 1))).toFrame());
    }

    assertThat(mesh.bytesToOthers - before).isBetween(8L << 20, 32L << 20);
  }

  /**
   * Unpaid, the answers would come to a gigabyte. The ration is 16 MiB, and 12 MB a second for a
   * partner in sweeps.
   */
  @Test
  void theLastPageThatIsReadToAnswerARecoveryIsPaidFor() {
    var mesh = new MemoryMesh(false);
    mesh.run(30);
    var frames = new HostileFrames(Recipe.parse("items=10000 prefixes=long"), Map.of());
    mesh.deliver(FuzzSeats.LIAR, 0, frames.next("STORE", mesh.wallMillis()));
    byte[] ask = {(byte) MessageType.ASK_END.tag(), 0, 0};

    for (int step = 0; step < 25; step++) {
      IntStream.range(0, 200).forEach(_ -> mesh.deliver(FuzzSeats.LIAR, 0, ask));
      mesh.run(1);
    }

    assertThat(mesh.bytesToOthers).isBetween(16L << 20, 53L << 20);
  }

  /** Or every recipe would pass. */
  @Test
  void theTrialSeesWhatAPageCosts() {
    Bill bill = TRIAL.apply("message=RELAY items=10000");

    assertThat(bill.steps()).isGreaterThan(5 * 10_000 * 20);
    assertThat(bill.allocatedBytes()).isGreaterThan(5 * 10_000 * 20);
    assertThat(bill.spreadBytes()).isGreaterThan(4 * 10_000);
  }

  private static void assertIsPaidFor(String recipe) {
    Bill bill = TRIAL.apply(recipe);
    assertThat(bill.score()).as("%s: %s", recipe, bill).isLessThanOrEqualTo(1);
  }
}

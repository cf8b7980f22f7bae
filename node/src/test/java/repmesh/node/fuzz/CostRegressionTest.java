package repmesh.node.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.MeshNode;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.Prefix;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;

/** The everyday slice of the search for cost. It counts steps and bytes, and never time. */
class CostRegressionTest {
  private static final Function<String, Bill> TRIAL = CountingLoader.trial();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "message=Papers from=guest count=20000 keys=same-hash",
        "message=Relay from=guest pages=4 items=10000 prefixes=one ages=rising",
        "message=Relay from=guest frames=4 padding=news",
        "message=Relay pages=4 items=2000 news=confirmed prefixes=same-hash",
        "message=Relay pages=16 items=10000 news=called prefixes=same-rank stamps=backdated",
        "message=Keep then=Pull fresh=then frames=1000 count=3000 items=10000 prefixes=long seed=5",
        "message=Relay pages=4 items=10000 prefixes=one ages=rising confidences=falling",
      })
  void whatWasOnceTooDearIsNowPaidFor(String recipe) {
    assertIsPaidFor(recipe);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "message=Relay pages=16 items=10000 news=excerpts",
        "message=Relay pages=16 items=10000 news=excerpts count=3000 prefixes=same-hash ages=random",
        "message=Relay frames=64 fresh=no items=10000 news=excerpts from=guest",
        "message=Excerpts frames=1000 count=1",
        "message=Excerpts frames=64 count=64 prefixes=same-hash ages=random",
        "message=Keep frames=16 items=10000 news=untold prefixes=long",
        "message=Keep frames=16 items=10000 news=untold prefixes=one confidences=falling",
        "message=Keep frames=1000 items=1 news=untold",
      })
  void excerptsAndTheEntriesThatCallForThemArePaidFor(String recipe) {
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
  void aPeerThatAsksForADraftAgainAndAgainGetsNoMoreThanItsRation() {
    var mesh = new MemoryMesh(false);
    mesh.run(30);
    MeshNode author = mesh.nodes.getFirst();
    List<Entry> entries =
        new SplittableRandom(1)
            .ints(MeshNode.MAX_REQUEST)
            .mapToObj(address -> new Entry(Kind.ATTACK, Prefix.v4(address, 32), Category.SCAN, 50))
            .toList();
    author.post(entries, null, _ -> {});
    author.poll();
    long lastSealed = author.status().counts().getOrDefault("pages_sealed", 0L);
    long before = mesh.bytesToOthers;

    for (int i = 0; i < 5_000; i++) {
      mesh.deliver(Cast.LIAR, 0, Wire.encode(new Message.Lack(lastSealed)));
    }

    assertThat(mesh.bytesToOthers - before).isBetween(8L << 20, 32L << 20);
  }

  /** The questions alone would not use up the ration. */
  @Test
  void theLastPageThatIsReadAfterASyncToAnswerARecoveryIsPaidFor() {
    var mesh = new MemoryMesh(false);
    mesh.run(30);
    var frames = new HostileFrames(Recipe.parse("items=10000 prefixes=long"));
    mesh.deliver(Cast.LIAR, 0, frames.next("Keep", mesh.wallMillis(), 0));
    byte[] ask = frames.next("AskTail", mesh.wallMillis(), 0);

    for (int step = 0; step < 25; step++) {
      IntStream.range(0, 200).forEach(_ -> mesh.deliver(Cast.LIAR, 0, ask));
      mesh.run(1);
    }

    assertThat(mesh.nodes.getFirst().status().counts()).containsKey("messages_ignored");
  }

  /** Or every recipe would pass. */
  @Test
  void theTrialSeesWhatAPageCosts() {
    Bill bill = TRIAL.apply("message=Relay items=10000");

    assertThat(bill.steps()).isGreaterThan(5 * 10_000 * 20);
    assertThat(bill.allocatedBytes()).isGreaterThan(5 * 10_000 * 20);
    assertThat(bill.spreadBytes()).isGreaterThan(4 * 10_000);
  }

  private static void assertIsPaidFor(String recipe) {
    Bill bill = TRIAL.apply(recipe);
    assertThat(bill.score()).as("%s: %s", recipe, bill).isLessThanOrEqualTo(1);
  }
}

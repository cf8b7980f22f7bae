package repmesh.sensor.detect;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Alert;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.Sighting;

/** A botnet whose prefixes take strict turns, the worst order for a table that forgets. */
class BurstTest {
  private static final int BOTS = 400_000;
  private static final long NOW = 1_700_000_000_000L;
  private static final Prefix SERVER = Prefix.parse("203.0.113.5/32");

  private final Detectors detectors = new Detectors(Networks.usual());

  @Test
  void everyScannerIsFoundThoughAnEarlierBurstFilledTheTable() {
    assertThat(play(20, 500_000, 2, (bot, turn) -> probe(bot, turn, NOW - 3_600_000))).isZero();
    assertThat(play(45, BOTS, 20, (bot, turn) -> probe(bot, turn, NOW))).isEqualTo(BOTS);
  }

  @Test
  void straysOfHoursAgoMakeRoomBeforeAnyScannerDoes() {
    play(20, 110_000, 1, (bot, turn) -> probe(bot, turn, NOW - 10_000_000));
    play(45, BOTS, 2, (bot, turn) -> probe(bot, turn, NOW));
    play(70, 100, 1, (bot, turn) -> probe(bot, turn, NOW));
    assertThat(play(45, BOTS, 18, (bot, turn) -> probe(bot, 2 + turn, NOW))).isEqualTo(BOTS);
  }

  @Test
  void everyGuesserIsFound() {
    assertThat(
            play(
                45,
                BOTS,
                15,
                (bot, _) -> new Flow(NOW, bot, SERVER, 22, Fate.COMPLETED, 14, 1_900, 900)))
        .isEqualTo(BOTS);
  }

  @Test
  void eachOfTwoAttacksIsToldOnce() {
    assertThat(
            play(
                45,
                BOTS,
                4,
                (bot, turn) ->
                    new Alert(NOW, bot, SERVER, turn % 2 == 0 ? Category.SCAN : Category.DDOS, 60)))
        .isEqualTo(2 * BOTS);
  }

  @Test
  void theSensorSaysWhenItForgetsEvidenceThatStillCounts() {
    var notes = new ArrayList<String>();
    detectors.tellOverflows(notes::add);
    play(20, 500_000, 1, (bot, turn) -> probe(bot, turn, NOW - 3_600_000));
    play(45, 500_000, 1, (bot, turn) -> probe(bot, turn, NOW));
    assertThat(notes).isEmpty();
    play(60, 1, 1, (bot, turn) -> probe(bot, turn, NOW));
    assertThat(notes).singleElement().asString().contains("scans may be missed");
  }

  private int play(int firstOctet, int bots, int turns, BiFunction<Prefix, Integer, Sighting> act) {
    int verdicts = 0;
    for (int turn = 0; turn < turns; turn++) {
      for (int bot = 0; bot < bots; bot++) {
        detectors.see(act.apply(Prefix.v4((firstOctet << 24) + (bot << 8) + 7, 32), turn));
        verdicts += bot % 1_000 == 999 ? detectors.conclude().size() : 0;
      }
    }
    return verdicts;
  }

  private static Flow probe(Prefix bot, int turn, long atMillis) {
    return new Flow(atMillis, bot, SERVER, 200 + turn, Fate.REFUSED, 1, 40, 0);
  }
}

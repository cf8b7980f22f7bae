package repmesh.sensor.detect;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow;

class SuspicionsTest {
  private static final Prefix STRANGER = Prefix.parse("198.51.100.0/24");
  private static final Prefix SOURCE = Prefix.parse("198.51.100.7/32");
  private static final Prefix HOST = Prefix.parse("203.0.113.5/32");

  private final Detectors detectors = new Detectors(Networks.usual());
  private long nowMillis = 1_800_000_000_000L;

  @ParameterizedTest
  @CsvSource({"scan, 5", "logins, 3", "flood, 20"})
  void aStrangerIsSuspectedEarlyAndNoWatchMakesThatAVerdict(String attack, int flows) {
    attack(attack, 0, flows - 1);
    assertThat(detectors.suspicions().take()).isEmpty();

    attack(attack, flows - 1, flows);
    assertThat(detectors.suspicions().take()).containsExactly(STRANGER);
    assertThat(detectors.conclude()).isEmpty();
    detectors.secondLook().watched(STRANGER);
    assertThat(detectors.answerTheMesh(nowMillis)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"scan, 14", "logins, 9", "flood, 200"})
  void aCustomerIsNot(String attack, int flows) {
    Prefix neighbour = Prefix.parse("198.51.100.99/32");
    detectors.see(new Flow(nowMillis, neighbour, HOST, 443, Flow.Fate.COMPLETED, 60, 9_000, 5_000));
    nowMillis += 3_000_000;
    attack(attack, 0, flows);
    assertThat(detectors.suspicions().take()).isEmpty();
  }

  @Test
  void oneThatGoesOnIsRenewedBeforeTheNodeForgetsIt() {
    attack("scan", 0, 5);
    assertThat(detectors.suspicions().take()).hasSize(1);
    attack("scan", 5, 6);
    assertThat(detectors.suspicions().take()).isEmpty();
    nowMillis += 20_000;
    attack("scan", 6, 7);
    assertThat(detectors.suspicions().take()).hasSize(1);
  }

  private void attack(String attack, int from, int to) {
    for (int i = from; i < to; i++) {
      int port = attack.equals("scan") ? 1_000 + i : 80;
      detectors.see(
          attack.equals("logins")
              ? new Flow(nowMillis, SOURCE, HOST, 22, Flow.Fate.COMPLETED, 14, 1_900, 2_400)
              : new Flow(nowMillis, SOURCE, HOST, port, Flow.Fate.REFUSED, 1, 44, 0));
    }
  }
}

package repmesh.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.roster.Reporter;
import repmesh.node.crypto.Ed25519;

class WhereaboutsTest {
  private static final Reporter OTHER = seat("other", "192.0.2.2:7300");

  @Test
  void aNodeAtAnotherSeatsAddressHasTheWrongKey() {
    Reporter self = seat("self", "192.0.2.1:7300");
    assertThatThrownBy(() -> at("192.0.2.2", 7300).checkKey(self, List.of(self, OTHER)))
        .hasMessageContaining("the key of self, but the roster has other");
  }

  @ParameterizedTest
  @CsvSource({
    "192.0.2.1:7300, 192.0.2.1, 7300, false",
    "192.0.2.1:7300, 10.0.0.1, 7300, false",
    "node.example:7300, 10.0.0.1, 7300, false",
    "127.0.0.1:7300, 127.0.0.1, 7300, false",
    "192.0.2.2:7301, 192.0.2.2, 7301, false",
    "192.0.2.1:7300, 192.0.2.1, 7301, true",
    "192.0.2.1:7300, 127.0.0.1, 7300, true"
  })
  void natAndNamesPassButAnotherPortOrLoopbackIsDoubted(
      String inRoster, String host, int port, boolean doubted) {
    Reporter self = seat("self", inRoster);
    at(host, port).checkKey(self, List.of(self, OTHER));
    assertThat(at(host, port).doubt(self).isPresent()).isEqualTo(doubted);
  }

  private static Whereabouts at(String host, int port) {
    return new Whereabouts(List.of(InetAddress.ofLiteral(host)), port);
  }

  private static Reporter seat(String name, String address) {
    return new Reporter(0, 0, Ed25519.generate().key(), name, "site", address, 0, false);
  }
}

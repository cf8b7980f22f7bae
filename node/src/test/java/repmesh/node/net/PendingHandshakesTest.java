package repmesh.node.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PendingHandshakesTest {
  private static final int NEWCOMER = -1;

  private final Set<Integer> slow = new HashSet<>();
  private final PendingHandshakes<Integer> lobby = new PendingHandshakes<>(slow::contains);

  @Test
  void oneAddressGetsOnlyItsShare() {
    fill(PendingHandshakes.PLACES_PER_ADDRESS, 1);

    assertThat(lobby.enter(NEWCOMER, address(0))).isEqualTo(NEWCOMER);
    assertThat(lobby.enter(NEWCOMER, address(1))).isNull();
  }

  @Test
  void aCrowdGivesWayToANewAddress() {
    fill(PendingHandshakes.PLACES, 16);

    assertThat(lobby.enter(NEWCOMER, address(999))).isZero();
  }

  @Test
  void amongEqualsOnlyASlowOneGivesWay() {
    fill(PendingHandshakes.PLACES, PendingHandshakes.PLACES);
    assertThat(lobby.enter(NEWCOMER, address(999))).isEqualTo(NEWCOMER);

    slow.add(0);

    assertThat(lobby.enter(NEWCOMER, address(999))).isZero();
  }

  @Test
  void leavingFreesAPlace() {
    fill(PendingHandshakes.PLACES, PendingHandshakes.PLACES);

    lobby.leave(7);

    assertThat(lobby.enter(NEWCOMER, address(999))).isNull();
  }

  private void fill(int connections, int addresses) {
    for (int i = 0; i < connections; i++) {
      assertThat(lobby.enter(i, address(i % addresses))).isNull();
    }
  }

  private static InetAddress address(int number) {
    return InetAddress.ofLiteral("10.0." + number / 256 + "." + number % 256);
  }
}

package repmesh.core.decision.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;

class AllowlistTest {
  @Property(tries = 200)
  void whatIsLeftHoldsEachAddressThatIsBlockedAndNotAllowedOnce(@ForAll long seed) {
    var random = new Random(seed);
    List<Prefix> allowed = Stream.generate(() -> draw(random)).limit(random.nextInt(8)).toList();
    Prefix blocked = draw(random);
    var allowlist = new Allowlist(allowed);
    List<Prefix> left = allowlist.subtractFrom(blocked);
    for (int host = 0; host < 256; host++) {
      Prefix address = Prefix.v4(host, 32);
      boolean isAllowed = allowed.stream().anyMatch(network -> network.contains(address));
      assertThat(allowlist.covers(address)).isEqualTo(isAllowed);
      assertThat(left.stream().filter(piece -> piece.contains(address)))
          .hasSize(blocked.contains(address) && !isAllowed ? 1 : 0);
    }
  }

  @Test
  void oneIpv6AddressLeavesAPieceOfEachLength() {
    Prefix address = Prefix.parse("2001:db8:0:1:8000::1/128");
    List<Prefix> left = new Allowlist(List.of(address)).subtractFrom(Prefix.parse("2001:db8::/32"));
    assertThat(left).hasSize(96).doesNotHaveDuplicates().noneMatch(p -> p.contains(address));
    assertThat(left).contains(Prefix.parse("2001:db8::/64"), Prefix.parse("2001:db8:0:1::/65"));
  }

  private static Prefix draw(Random random) {
    int length = random.nextInt(24, 33);
    return Prefix.v4(random.nextInt(256) & -1 << (32 - length), length);
  }
}

package repmesh.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;
import repmesh.testing.KnownBug;

final class PrivateListTest {
  @Test
  @KnownBug("report-accuses-private")
  void aListOfOnlyPrivateNetworksAccusesNone() {
    assertThat(ListedPrefixes.toAccuse(List.of(Prefix.parse("192.168.1.20/32")), _ -> {}))
        .isEmpty();
  }
}

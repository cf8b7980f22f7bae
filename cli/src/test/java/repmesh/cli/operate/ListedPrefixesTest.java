package repmesh.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import repmesh.core.log.entry.Prefix;

final class ListedPrefixesTest {
  private final List<String> warnings = new ArrayList<>();

  @Test
  void aWideNetworkIsSplitIntoWhatAnEntryMayName() {
    assertThat(ListedPrefixes.split(of("198.18.0.0/15", "2001:db8::/31", "192.0.2.0/24")))
        .isEqualTo(
            of("198.18.0.0/16", "198.19.0.0/16", "2001:db8::/32", "2001:db9::/32", "192.0.2.0/24"));
  }

  @Test
  void aDefaultRouteIsRefused() {
    assertThatThrownBy(
            () -> ListedPrefixes.split(ListedPrefixes.toAccuse(of("0.0.0.0/0"), warnings::add)))
        .hasMessageContaining("too wide");
  }

  @Test
  void theBogonsOfAPublicListAreLeftOutEvenWithinAWiderNetwork() {
    List<Prefix> list = of("127.0.0.1/32", "224.0.0.0/3", "192.168.0.0/15", "198.51.100.0/24");
    assertThat(ListedPrefixes.toAccuse(list, warnings::add))
        .isEqualTo(of("192.169.0.0/16", "198.51.100.0/24"));
    assertThat(warnings).singleElement().asString().contains("3 of the lines", "127.0.0.1/32");
  }

  @Test
  void aListOfOnlyPrivateNetworksAccusesNone() {
    assertThat(ListedPrefixes.toAccuse(of("10.0.0.6/32"), warnings::add)).isEmpty();
    assertThat(warnings).singleElement().asString().contains("--keep-private");
  }

  private static List<Prefix> of(String... networks) {
    return Stream.of(networks).map(Prefix::parseAnyLength).toList();
  }
}

package repmesh.lab.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostsTest {
  @Test
  void hostsTakeEqualSharesOnDistinctLowPorts() {
    List<String> names = IntStream.range(0, 250).mapToObj(i -> "host" + i).toList();
    List<Place> places = new Hosts(names, Map.of()).place(Layout.uneven(3_000, 40).seats());

    assertThat(places.stream().collect(groupingBy(Place::host, counting())).values())
        .hasSize(250)
        .containsOnly(12L);
    assertThat(places.stream().flatMap(p -> List.of(p.apiAddress(), p.peerAddress()).stream()))
        .doesNotHaveDuplicates();
    assertThat(places).allMatch(place -> place.peerPort() < 16_384 && place.apiPort() < 16_384);
  }

  @Test
  void aPinnedSiteGoesOnlyToItsOwnHosts() {
    List<Seat> seats = Layout.uneven(20, 3).seats();
    List<Place> places = new Hosts(List.of("a"), Map.of("site-1", List.of("b", "c"))).place(seats);
    for (int i = 0; i < seats.size(); i++) {
      assertThat(places.get(i).host()).matches(seats.get(i).site().equals("site-1") ? "b|c" : "a");
    }
  }

  @Test
  void aHostListensOnItsAddressOrIfItHasOnlyANameOnAll() {
    assertThat(new Place("192.0.2.1", 1, 2).listenOn(1)).isEqualTo("192.0.2.1:1");
    assertThat(new Place("2001:db8::1", 1, 2).listenOn(1)).isEqualTo("[2001:db8::1]:1");
    assertThat(new Place("db1", 1, 2).listenOn(1)).isEqualTo("0.0.0.0:1");
  }

  @Test
  void aSiteWithNoHostAndAPinWithNoSiteAreRefused() {
    List<Seat> seats = Layout.uneven(4, 2).seats();
    assertThatThrownBy(() -> new Hosts(List.of(), Map.of("site-0", List.of("a"))).place(seats))
        .hasMessageContaining("no host for site-1");
    assertThatThrownBy(() -> new Hosts(List.of("a"), Map.of("site-9", List.of("a"))).place(seats))
        .hasMessageContaining("site-9");
  }
}

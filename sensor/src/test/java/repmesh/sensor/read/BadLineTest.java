package repmesh.sensor.read;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BadLineTest {
  private static final Map<Format, String> GOOD =
      Map.of(
          Format.FLOWS,
          "1700000000000,198.51.100.7,2001:db8::5,22,refused,1,60,0",
          Format.EVE,
          """
          {"timestamp":"2025-03-01T12:00:01.25+0200","event_type":"flow","src_ip":"198.51.100.7",\
          "dest_ip":"2001:db8::5","dest_port":22,"proto":"TCP","flow":{"age":1},"tcp":{"tcp_flags_ts":"02"}}\
          """,
          Format.ZEEK,
          """
          #fields\tts\tid.orig_h\tid.resp_h\tid.resp_p\tduration\tconn_state
          1700000000.5\t198.51.100.7\t2001:db8::5\t22\t0.5\tREJ\
          """,
          Format.NFDUMP,
          """
          2023-11-14 22:13:20.000 00:00:01.000 TCP 198.51.100.7:40000 -> 2001:db8::5.23 ......S. 0 2 1.5 M 1
          1700000000.000,1.000,6,198.51.100.7,40000,203.0.113.5,23,0x02,2,120
          {"first":"2023-11-14T22:13:20","proto":6,"tcp_flags":"S","src_port":40000,"dst_port":23,\
          "in_packets":1,"in_bytes":60,"src4_addr":"198.51.100.7","dst4_addr":"203.0.113.5"}\
          """);

  @ParameterizedTest
  @EnumSource(Format.class)
  void noDamageStopsAReaderOrSpoilsTheRecordsAfterIt(Format format) {
    String good = requireNonNull(GOOD.get(format));
    // From ports of their own, or they would be copies of the damaged ones.
    String after = good.replace("port\":40000", "port\":52222").replace("40000", "51111");
    List<Flow> flows = Read.of(format, after).flows();
    var random = new Random(1);
    String alphabet = "0123456789-+.,:e \t\"{}[]x\u00ff\0";
    int faults = 0;
    for (int i = 0; i < 10_000; i++) {
      var damaged = new StringBuilder(good);
      for (int edits = random.nextInt(1, 4); edits > 0 && !damaged.isEmpty(); edits--) {
        int at = random.nextInt(damaged.length());
        int end = random.nextInt(8) == 0 ? damaged.length() : at + random.nextInt(3);
        damaged.replace(
            at, end, alphabet.substring(random.nextInt(alphabet.length())).substring(0, 1));
      }
      Read read = Read.of(format, damaged + "\n" + after);
      assertThat(read.sightings()).as("after %s", damaged).endsWith(flows.toArray(Sighting[]::new));
      faults += read.faults().size();
    }
    assertThat(faults).isGreaterThan(3_000);
  }

  @Test
  void aFaultNamesItsFieldAndShowsNoControlCharacter() {
    assertThat(Read.of(Format.FLOWS, "1,10.1\u001b[2J,10.0.0.1,22,refused,1,60,0").faults())
        .containsExactly("src is '10.1?[2J', not an IP address");
  }
}

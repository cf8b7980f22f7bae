package repmesh.sensor.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow.Fate;

class NfdumpReaderTest {
  private static final String PINNED =
      "1700000000.000,   1.000,6    ,  198.51.100.7,%6d,   203.0.113.5,%6d,%s,       2,     120";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1700000000.000,   1.000,6    ,  198.51.100.7, 40000,   203.0.113.5,    23,......S.,       2,     120",
        "2023-11-14 22:13:20,2023-11-14 22:13:21,1.000,198.51.100.7,203.0.113.5,40000,23,TCP,....S.,0,0,2,120,0,0",
        """
        ts,te,td,sa,da,sp,dp,pr,flg,fwd,stos,ipkt,ibyt
        2023-11-14 22:13:20,2023-11-14 22:13:21,1.000,198.51.100.7,203.0.113.5,40000,23,TCP,......S.,0,0,2,120
        Summary
        flows,bytes,packets,avg_bps,avg_pps,avg_bpp
        1,120,2,960,2,60
        """,
        """
        firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,packets,bytes,flows
        2023-11-14 22:13:20.000,1.000,6,198.51.100.7,40000,203.0.113.5,23,2,120,1
        """,
        """
        Date first seen             Duration     Proto      Src IP Addr:Port          Dst IP Addr:Port   Packets    Bytes Flows
        2023-11-14 22:13:20.000     00:00:01.000 TCP       198.51.100.7:40000 ->      203.0.113.5:23           2      120     1
        Summary: total flows: 1, total bytes: 120, total packets: 2, avg bps: 960, avg pps: 2, avg bpp: 60
        Time window: 2023-11-14 22:13:20 - 2023-11-14 22:13:21
        Total flows processed: 1, passed: 1, Blocks skipped: 0, Bytes read: 200
        Sys: 0.0000s User: 0.0015s Wall: 0.0004s flows/second: 2500.0 Runtime: 0.0004s
        """,
        "2023-11-14 22:13:20.000     1.000 TCP  198.51.100.7:40000 ->  203.0.113.5:23  ......S.   0   2   120   1",
        """
        [
        {
          "first" : "2023-11-14T22:13:20.000",
          "last" : "2023-11-14T22:13:21.000",
          "in_packets" : 2, "in_bytes" : 120, "proto" : 6, "tcp_flags" : "......S.",
          "src_port" : 40000, "dst_port" : 23,
          "src4_addr" : "198.51.100.7", "dst4_addr" : "203.0.113.5"
        }]
        """
      })
  void everyLayoutGivesTheSameFlow(String text) {
    assertThat(Read.of(Format.NFDUMP, text).flows())
        .containsExactly(
            new Flow(
                1_700_000_001_000L, Read.OUTSIDER, Read.SERVER, 23, Fate.REFUSED, 2, 120, 1_000));
  }

  @ParameterizedTest
  @CsvSource({"...A.RS.,0,0", "...A..S.,3,180"})
  void theFlagsOfNprobesAnswersAreNotTheSources(String flags, int outPackets, int outBytes) {
    String csv =
        """
        ts,te,td,sa,da,sp,dp,pr,flg,fwd,stos,ipkt,ibyt,opkt,obyt
        2023-11-14 22:13:20,2023-11-14 22:13:21,1.000,198.51.100.7,203.0.113.5,40000,23,TCP,%s,0,0,1,44,%d,%d
        """;
    String json =
        """
        {"first":"2023-11-14T22:13:20.000","last":"2023-11-14T22:13:21.000","in_packets":1,"in_bytes":44,\
        "proto":6,"tcp_flags":"%s","out_packets":%d,"out_bytes":%d,"src_port":40000,"dst_port":23,\
        "src4_addr":"198.51.100.7","dst4_addr":"203.0.113.5"}
        """;
    for (String layout : new String[] {csv, json}) {
      assertThat(Read.of(Format.NFDUMP, layout.formatted(flags, outPackets, outBytes)).flows())
          .extracting(Flow::fate)
          .containsExactly(Fate.REFUSED);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1025,8080,......S.,REFUSED",
    "40000,80,.....RS.,ABORTED",
    "40000,80,...A.RS.,ABORTED",
    "40000,22,...AP.SF,CLAIMED",
    "80,40000,...A.R..,nothing",
    "80,40000,...A..S.,nothing",
    "40000,80,...AP...,PARTIAL"
  })
  void oneDirectionTellsLessThanTwo(int sourcePort, int port, String flags, String fate) {
    assertThat(Read.of(Format.NFDUMP, PINNED.formatted(sourcePort, port, flags)).fate())
        .isEqualTo(fate);
  }

  @ParameterizedTest
  @CsvSource({
    "0.000,1,60,REFUSED",
    "0.000,1,64,ONE_WAY",
    "3.000,3,180,REFUSED",
    "0.002,3,156,ABORTED",
    "0.002,3,900,CLAIMED"
  })
  void withoutFlagsSizeAndTimeTell(String seconds, int packets, int bytes, String fate) {
    String line =
        "2023-11-14 22:13:20.000 %s TCP 198.51.100.7:40000 -> 203.0.113.5:80 %d %d 1"
            .formatted(seconds, packets, bytes);
    assertThat(Read.of(Format.NFDUMP, line).fate()).isEqualTo(fate);
  }

  @Test
  void whatLooksLikeAServersDataIsOnlyHalfASession() {
    assertThat(Read.of(Format.NFDUMP, PINNED.formatted(22, 40000, "...AP.SF")).sightings())
        .containsExactly(
            new HalfSession(
                1_700_000_001_000L, 1_000, Read.OUTSIDER, 22, Read.SERVER, 40000, true, null));
  }

  @Test
  void scaledCountsAndIpv6AreReadFromText() {
    Flow flow =
        Read.of(
                Format.NFDUMP,
                "2023-11-14 22:13:20.000 00:01:02.500 UDP 2001:db8::7.40000 -> 2001:db8:1::5.53 2.5 M 1.2 G 1")
            .flows()
            .getFirst();
    assertThat(flow)
        .isEqualTo(
            new Flow(
                1_700_000_062_500L,
                Prefix.parse("2001:db8::7/128"),
                Prefix.parse("2001:db8:1::5/128"),
                53,
                Fate.ONE_WAY,
                2_500_000,
                1_200_000_000,
                62_500,
                // With nothing else to go by, such round counts are taken for multiplied samples.
                10_000));
  }

  @Test
  void aShortenedAddressIsABadLineThatSaysWhatToDo() {
    assertThat(
            Read.of(
                    Format.NFDUMP,
                    "2023-11-14 22:13:20.000 1.0 TCP 2001:db..5678::7.40000 -> 2001:db8::5.53 1 60 1")
                .faults())
        .singleElement()
        .asString()
        .contains("-6");
  }

  @Test
  void theHourThatRepeatsInAutumnIsNeverTakenForAnHourAgo() {
    assertThat(new Times(ZoneId.of("Europe/Berlin")).millis(_ -> "2026-10-25 02:30:00", "ts"))
        .isEqualTo(Instant.parse("2026-10-25T01:30:00Z").toEpochMilli());
  }
}

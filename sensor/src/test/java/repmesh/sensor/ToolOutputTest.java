package repmesh.sensor;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.sensor.DryRun.FLOOD;
import static repmesh.sensor.DryRun.SCAN;
import static repmesh.sensor.DryRun.lines;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.sensor.read.Format;

/** What nfdump, Zeek and Suricata write in other versions, or with other settings. */
@SuppressWarnings("InlineFormatString") // A log's line reads best by itself.
class ToolOutputTest {
  private static final String GUESSES = "198.51.100.0/24 bruteforce";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1799527502.378,00:00:00.000,6    , 198.51.100.7, 40000, 203.0.113.%d, 23,       2, 1, 60",
        "1799527502.378,00:00:00.000,6,198.51.100.7,40000,203.0.113.%d,23,194,1,60,192.0.2.1",
        "2027-01-09 20:45:02.378 00:00:00.000 6 198.51.100.7:40000 -> 203.0.113.%d:23 2 0 1 60 1",
        "2027-01-09 20:45:02.378 00:00:00.000 6 198.51.100.7:40000 -> 203.0.113.%d:23 1 60 1"
      })
  void flagsMayBeADecimalNumber(String line) throws Exception {
    assertThat(nfdump(lines(25, line::formatted))).containsExactly(SCAN);
  }

  @ParameterizedTest
  @CsvSource({
    "2001:db8:bad::7.0,2001:db8:aaaa::1.128.0,2001:db8:bad::/48 ddos",
    "::ffff:198.51.100.7.0,::ffff:203.0.113.5.128.0,198.51.100.0/24 ddos"
  })
  void aPingsTypeAndCodeFollowAnIpv6Address(String from, String to, String verdict)
      throws Exception {
    String line = "2027-01-09 20:44:44.536 00:00:30.000 ICMP6 %s -> %s ........ 0 3.0 M 300.0 M 1";
    assertThat(nfdump(line.formatted(from, to))).containsExactly(verdict);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"18446742274182104.000", "213503961d 12:01:44.000", "00:00:00.000", "-3.000"})
  void aCallWhoseEndIsLostIsReadAndIsNoFlood(String duration) throws Exception {
    String line = "1799527264.000,%s,17,198.51.100.7,16384,203.0.113.9,16386,0,12000,1680777";
    DryRun run = DryRun.of(Format.NFDUMP, line.formatted(duration));
    assertThat(run.verdicts()).isEmpty();
    assertThat(run.notes()).singleElement().asString().contains("lack a start or an end");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "18446742274174388.000",
        "-2147483648d -2147483648:-2147483648:18446742274174388.000"
      })
  void norIsItInALayoutOfText(String duration) throws Exception {
    String line =
        "2027-01-09 22:52:43.241 %s UDP 198.51.100.7:16384 -> 203.0.113.9:16386 12000 1.7 M 1";
    assertThat(nfdump(line.formatted(duration))).isEmpty();
  }

  @Test
  void roundedCountsAreStillSamples() throws Exception {
    String line = "2027-01-09 22:56:47.629 00:00:00.%s 198.51.100.7:%d -> 203.0.113.7:%s 1\n";
    assertThat(
            nfdump(
                line.formatted("000 TCP", 40_000, "443 ......S. 0 9.8K 585.9K")
                    + line.formatted("800 UDP", 16_384, "16386 ........ 0 19.5K 3.8M")))
        .isEmpty();
    assertThat(nfdump(line.formatted("000 ICMP", 8, "0.0 ........ 0 9.8K 1.0M").repeat(70)))
        .containsExactly(FLOOD);
  }

  @Test
  void norIsItInAFileOfFlows() throws Exception {
    String line = "1799527264000,198.51.100.7,203.0.113.9,16386,unanswered,12000,1680777,";
    assertThat(DryRun.of(Format.FLOWS, line + 0).verdicts()).isEmpty();
    assertThat(DryRun.of(Format.FLOWS, line + 500).verdicts()).containsExactly(FLOOD);
  }

  @Test
  void smallRecordsOfOneInstantStillAddUpToAFlood() throws Exception {
    String line = "1799527264.000,0.000,17,198.51.100.7,%d,203.0.113.9,80,0,701,70001";
    assertThat(nfdump(lines(1_000, i -> line.formatted(40_000 + i)))).containsExactly(FLOOD);
  }

  @ParameterizedTest
  @CsvSource({"0.000,0", "0.900,1"})
  void aSessionWhoseEndIsLostMayHaveBeenIdle(String duration, int verdicts) throws Exception {
    String line = "1799527264.000,%s,6,198.51.100.7,%d,203.0.113.9,22,27,14,2601";
    assertThat(nfdump(lines(20, i -> line.formatted(duration, 40_000 + i)))).hasSize(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"2905035800,0", "480000200,1", "0,0"})
  void bytesThatMayHaveWrappedOrAreAbsentMayBeAStreams(long bytes, int verdicts) throws Exception {
    String line = "1799527264.000,60.000,17,198.51.100.7,40000,203.0.113.9,33001,0,4800002,";
    assertThat(nfdump(line + bytes)).hasSize(verdicts);
  }

  @Test
  void twoSamplesAreNoFloodThoughAnotherRouterDoesNotSample() throws Exception {
    String web = "1799527264.000,%s,6,192.0.2.%d,50000,203.0.113.5,443,%s";
    assertThat(
            nfdump(
                lines(30, i -> web.formatted("0.900", i, "27,14,2600"))
                    + lines(30, i -> web.formatted("0.000", 100 + i, "16,10000,520000"))
                    + "1799527264.000,0.800,17,198.51.100.7,16384,203.0.113.9,16386,0,20000,4000000"))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"400,0", "700,1"})
  void twoRoutersSamplesOfShortFlowsAreNotAdded(int samplesEach, int verdicts) throws Exception {
    String line = "1799527264.000,0.000,17,198.51.100.7,%d,203.0.113.9,53,0,1000,80000,192.0.2.%d";
    assertThat(nfdump(lines(2 * samplesEach, i -> line.formatted(40_000 + i, i % 2))))
        .hasSize(verdicts);
  }

  @ParameterizedTest
  @CsvSource({
    "8,0.0,1",
    "2048,0.0,1",
    "0,0.8,1",
    "0,8.0,1",
    "0,0.0,0",
    "3,0.8,0",
    "8,3.3,0",
    "2049,0.0,0"
  })
  void aPingsTypeMayBeInEitherPort(int sourcePort, String port, int verdicts) throws Exception {
    String line = "1799527513.444,00:00:00.000,1,198.51.100.7,%d,203.0.113.7,%s,0,10000,1020000";
    assertThat(nfdump(lines(70, _ -> line.formatted(sourcePort, port)))).hasSize(verdicts);
  }

  @Test
  void samplesOfIcmpThatNeverHaveATypeAreReported() throws Exception {
    String line = "1799527513.444,0.000,58,2001:db8:bad::7,0,2001:db8::7,0.0,0,10000,1020000";
    assertThat(DryRun.of(Format.NFDUMP, lines(70, _ -> line)).notes())
        .singleElement()
        .asString()
        .contains("export the type");
  }

  @ParameterizedTest
  @CsvSource({"1001,1", "1004,0"})
  void aFirewallsDenialsCountWhereTheLayoutHasTheEvent(int reason, int verdicts) throws Exception {
    String line =
        """
        {"first":"2027-01-09T20:45:02.378","last":"1970-01-01T00:00:00.000","in_packets":0,"in_bytes":0,\
        "proto":6,"src_port":40000,"dst_port":23,"src4_addr":"198.51.100.7","dst4_addr":"203.0.113.%d",\
        "event_id":3,"xevent_id":%d}\
        """;
    assertThat(nfdump(lines(25, i -> line.formatted(i, reason)))).hasSize(verdicts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"...AP.SF", "........"})
  void aGuesserMayHaveALowerPortThanTheService(String flags) throws Exception {
    String line = "1799527264.000,0.940,6,198.51.100.7,%d,203.0.113.5,3389,%s,12,2401";
    assertThat(nfdump(lines(20, i -> line.formatted(2_048 + i, flags)))).containsExactly(GUESSES);
  }

  @Test
  void aServerAtSuchAPortIsNoGuesser() throws Exception {
    String line = "%d.000,0.940,6,198.51.100.7,2048,203.0.113.%d,%d,...AP.SF,12,2401";
    assertThat(
            nfdump(
                lines(
                    2_000,
                    i ->
                        line.formatted(
                            1_799_527_264 + i / 4, i / 20, i % 20 == 19 ? 3_389 : 10_000 + i))))
        .isEmpty();
  }

  @Test
  void aHeaderMayBeginAsThatOfTheTotalsDoes() throws Exception {
    String line = "1,60,1,23,203.0.113.%d,40000,198.51.100.7,6,0.000,2027-01-09 20:45:02.378";
    String header = "flows,bytes,packets,dstPort,dstAddr,srcPort,srcAddr,proto,duration,firstSeen";
    assertThat(nfdump(header + "\n" + lines(25, line::formatted))).containsExactly(SCAN);
  }

  @Test
  void aProtocolThatZeekNeverWritesIsABadLine() throws Exception {
    String log =
        """
        #fields ts id.orig_h id.orig_p id.resp_h id.resp_p proto conn_state
        1799527264.0 198.51.100.7 0 203.0.113.5 0 unknown_transport OTH
        1799527264.0 198.51.100.7 40000 203.0.113.5 23 TCP S0
        """;
    assertThat(DryRun.of(Format.ZEEK, log.replace(' ', '\t')).notes())
        .singleElement()
        .asString()
        .startsWith("line 3 is skipped: proto");
  }

  @Test
  void zeeksNamesMayHaveUnderscores() throws Exception {
    String json =
        """
        {"ts":1799527264.0,"id_orig_h":"198.51.100.7","id_orig_p":40000,"id_resp_h":"203.0.113.%d",\
        "id_resp_p":23,"proto":"tcp","conn_state":"S0"}\
        """;
    String tsv =
        "#fields ts id_orig_h id_orig_p id_resp_h id_resp_p proto conn_state\n"
            + lines(25, "1799527264.0 198.51.100.7 40000 203.0.113.%d 23 tcp S0"::formatted);
    assertThat(DryRun.of(Format.ZEEK, lines(25, json::formatted)).verdicts()).containsExactly(SCAN);
    assertThat(DryRun.of(Format.ZEEK, tsv.replace(' ', '\t')).verdicts()).containsExactly(SCAN);
  }

  @ParameterizedTest
  @CsvSource({"'100',13,18,0,0", "'',13,22,0,0", "'100,7',1b,22,6,0", "'100,7',1b,22,30,1"})
  void aLinksHeadersAreNoLogin(String tags, String flags, int framing, int payload, int verdicts)
      throws Exception {
    String line =
        """
        {"timestamp":"2027-01-09T20:45:02.000000+0000","event_type":"flow","vlan":[%s],\
        "src_ip":"198.51.100.7","src_port":%d,"dest_ip":"203.0.113.5","dest_port":21,"proto":"TCP",\
        "flow":{"pkts_toserver":5,"pkts_toclient":3,"bytes_toserver":%d,"age":0},\
        "tcp":{"tcp_flags_ts":"%s","tcp_flags_tc":"1b"}}\
        """;
    int bytes = 60 + 4 * 52 + 5 * framing + payload;
    assertThat(
            DryRun.of(Format.EVE, lines(25, i -> line.formatted(tags, 40_000 + i, bytes, flags)))
                .verdicts())
        .hasSize(verdicts);
  }

  @Test
  void norAreTheyInARoutersCount() throws Exception {
    String line = "1799527264.000,0.100,6,198.51.100.7,%d,203.0.113.5,21,...A..SF,5,338";
    assertThat(nfdump(lines(25, i -> line.formatted(40_000 + i)))).isEmpty();
  }

  private static List<String> nfdump(String log) throws Exception {
    DryRun run = DryRun.of(Format.NFDUMP, log);
    assertThat(run.notes()).noneMatch(note -> note.contains("skipped"));
    return run.verdicts();
  }
}

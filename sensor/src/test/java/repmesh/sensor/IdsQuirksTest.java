package repmesh.sensor;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.sensor.DryRun.FLOOD;
import static repmesh.sensor.DryRun.SCAN;
import static repmesh.sensor.DryRun.lines;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.sensor.read.Alert;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.Sighting;

/** What Suricata, Zeek and nfdump leave out of a record, or mean otherwise than it seems. */
class IdsQuirksTest {
  private static final String EXPLOIT = "ET EXPLOIT Example Injection";
  private static final String INBOUND =
      "'src_ip':'198.51.100.7','src_port':40000,'dest_ip':'203.0.113.5','dest_port':80,";
  private static final String TWO_WAY_TRAFFIC =
      lines(20, _ -> conn(0, 50_000, 250, 443, "tcp SF ShADadFf")).replace("198.51.100", "192.0.2");

  @Test
  void anAlertThatDoesNotShowTheHeadersCannotBlockWhatMayBeACdn() {
    assertThat(confidences(alert(EXPLOIT, INBOUND + "'app_proto':'http'"))).containsExactly(15);
    assertThat(confidences(alert(EXPLOIT, INBOUND + "'app_proto':'http','http':{'url':'/'}")))
        .containsExactly(90);
  }

  @ParameterizedTest
  @ValueSource(strings = {"http", "tls"})
  void aServerThatMayHaveBeenAskedForByNameIsNotAccused(String protocol) {
    String rest =
        "'src_ip':'203.0.113.5','src_port':40000,'dest_ip':'198.51.100.7','dest_port':443,'app_proto':'"
            + protocol
            + "'";
    String rule = "ET MALWARE Example CnC Checkin";
    assertThat(confidences(alert(rule, rest))).isEmpty();
    assertThat(confidences(alert(rule, rest + ",'" + protocol + "':{}"))).containsExactly(90);
  }

  @Test
  void anAddressThatSuricataMayHaveTakenFromTheHeaderIsNotAccused() throws Exception {
    String rest = INBOUND + "'http':{'xff':'10.0.0.1, 198.51.100.7'}";
    assertThat(DryRun.withNoOtherProxies(Format.EVE, alert(EXPLOIT, rest)).verdicts()).isEmpty();
    assertThat(
            DryRun.withNoOtherProxies(Format.EVE, alert(EXPLOIT, rest + ",'xff':'198.51.100.7'"))
                .verdicts())
        .hasSize(1);
  }

  @Test
  void butItIsIfTheAlertDoesNotShowTheHeader() throws Exception {
    String log =
        alert(EXPLOIT, INBOUND + "'app_proto':'http','http':{'xff':'198.51.100.7'}")
            + "\n"
            + alert(EXPLOIT, INBOUND + "'app_proto':'http'");
    assertThat(DryRun.withNoOtherProxies(Format.EVE, log).verdicts())
        .containsExactly("198.51.100.0/24 exploit");
  }

  @Test
  void aRuleThatMatchesALibrarysUserAgentCannotBlockItsUser() {
    assertThat(
            confidences(
                alert(
                    "ET SCAN Example Library User-Agent Inbound",
                    INBOUND + "'app_proto':'http','http':{'url':'/'}")))
        .allMatch(confidence -> confidence <= 15);
  }

  @Test
  void twentyPacketsThatAnyoneCanForgeAreAScan() throws Exception {
    assertThat(zeek(lines(20, i -> conn(0, 50_000, 5, 200 + i, "tcp S0 S")))).containsExactly(SCAN);
  }

  @ParameterizedTest
  @ValueSource(ints = {8_080, 4_444, 60_000})
  void aDownloadFromAHighPortAccusesNobodyThoughNoDirectionIsGiven(int port) {
    String rest =
        "'src_ip':'198.51.100.7','dest_ip':'203.0.113.9','dest_port':51000,'app_proto':'http','http':{},'src_port':"
            + port;
    assertThat(confidences(alert("ET MALWARE Example Executable", rest))).isEmpty();
  }

  @Test
  void whatCameWithinATunnelProvesNoHandshake() {
    assertThat(
            confidences(
                alert(EXPLOIT, INBOUND + "'app_proto':'http','http':{},'tunnel':{'proto':'GRE'}")))
        .containsExactly(63);
    String line =
        conn(0, 50_000, 5, 22, "tcp SF ShADadFf").replace("}", ",\"tunnel_parents\":[\"C1\"]}");
    assertThat(((Flow) read(Format.ZEEK, line).getFirst()).fate()).isEqualTo(Flow.Fate.CLAIMED);
  }

  @Test
  void anIcmpErrorIsNoAnswer() throws Exception {
    assertThat(eve(lines(30, i -> flow("UDP", 200 + i, 1, 0)))).containsExactly(SCAN);
    assertThat(eve(flow("UDP", 80, 3_000_001, 60))).containsExactly(FLOOD);
  }

  @Test
  void tcpMayBeGivenByItsNumber() throws Exception {
    assertThat(eve(lines(30, i -> flow("006", 2_000 + i, 1, 0)))).containsExactly(SCAN);
  }

  @Test
  void aFloodWithinASecondIsNotOneSample() throws Exception {
    assertThat(eve(flow("TCP", 443, 60_001, 0))).containsExactly(FLOOD);
  }

  @Test
  void mtrIsNoScan() throws Exception {
    assertThat(
            zeek(TWO_WAY_TRAFFIC + lines(2_000, i -> conn(i, 41_234, 5, 33_000 + i, "udp S0 D"))))
        .isEmpty();
  }

  @Test
  void aMonitorWhosePingsAreDroppedIsNoScanner() throws Exception {
    assertThat(zeek(TWO_WAY_TRAFFIC + lines(200, i -> conn(i, 8, i % 100, 0, "icmp OTH -"))))
        .isEmpty();
  }

  @Test
  void aClientMayRetryForAsLongAsOurOutageLasts() throws Exception {
    assertThat(
            zeek(
                lines(
                    12 * 300,
                    i ->
                        conn(
                            5 * i, 50_000, i % 12, 443, i < 120 ? "tcp SF ShADadFf" : "tcp S0 S"))))
        .isEmpty();
  }

  @Test
  void openPortsDoNotHideAHalfOpenScan() throws Exception {
    assertThat(
            zeek(
                lines(
                    250, i -> conn(0, 50_000, i, 443, i % 4 == 0 ? "tcp RSTO ShR" : "tcp REJ Sr"))))
        .containsExactly(SCAN);
  }

  @Test
  void aShuffledScanOfHighPortsPassesForAPeerToPeerClient() throws Exception {
    var draw = new Random(1);
    assertThat(
            zeek(
                lines(
                    1_000,
                    _ ->
                        conn(
                            0,
                            61_000,
                            draw.nextInt(255),
                            10_002 + draw.nextInt(9_000),
                            "tcp REJ Sr"))))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 32_767})
  void fiveSamplesAreNoFloodWhateverRateWasShownLast(int rate) throws Exception {
    String log =
        lines(
                30,
                i -> {
                  int packets = i < 15 ? rate : 1_000;
                  return "1767261600,0,6,192.0.2.%d,50000,203.0.113.5,443,...A....,%d,%d"
                      .formatted(i, packets, 52 * packets);
                })
            + "1767261600,0.8,17,198.51.100.7,16384,203.0.113.9,16386,........,%d,%d"
                .formatted(5 * rate, 1_005 * rate);
    assertThat(DryRun.of(Format.NFDUMP, log).verdicts()).isEmpty();
  }

  @Test
  void eightSessionsThatNfdumpHasFromTwoRoutersAreNoGuessing() throws Exception {
    String log =
        lines(
            16,
            i ->
                "%d,0.9,6,198.51.100.7,%d,203.0.113.5,22,...AP.SF,22,4100"
                    .formatted(1_767_261_600 + i / 2 * 60, 50_000 + i / 2));
    assertThat(DryRun.of(Format.NFDUMP, log).verdicts()).isEmpty();
  }

  @Test
  void nfdumpsCountsMayBeScaledWithNoSpace() throws Exception {
    String line =
        "2026-01-01 10:00:00.000 00:00:10.000 UDP 198.51.100.7:50111 -> 203.0.113.5:27015 ........ 0 878.9K 52.7M 1";
    assertThat(DryRun.of(Format.NFDUMP, line).verdicts()).containsExactly(FLOOD);
  }

  @Test
  void aRuleWhoseNameHidesHowBroadItIsAccusesItsUsers() {
    assertThat(
            confidences(
                alert("ET VOIP Example INVITE Overflow Attempt", INBOUND + "'app_proto':'sip'")))
        .containsExactly(90);
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 44, 46, 48, 52})
  void aShuffledScanOfHighPortsIsFoundIfNoOperatingSystemMadeItsSyns(int size) throws Exception {
    String log = lines(200, i -> conn(0, 61_000, i, 20_000 + 97 * i, "tcp REJ Sr"));
    assertThat(zeek(log.replace(":120}", ":" + 2 * size + "}"))).hasSize(size <= 44 ? 1 : 0);
  }

  /** The first SYN is another host's. A step of 0 keeps to one source port. */
  @ParameterizedTest
  @CsvSource({"74,1,1", "60,0,1", "60,1,0", "52,0,0"})
  void soItIsIfEthernetHasPaddedThem(int firstBytes, int step, int verdicts) throws Exception {
    String flow =
        """
        {"timestamp":"2026-01-01T10:00:00.000000+0000","event_type":"flow","src_ip":"%s",\
        "src_port":%d,"dest_ip":"203.0.113.%d","dest_port":%d,"proto":"TCP",\
        "flow":{"pkts_toserver":1,"bytes_toserver":%d},"tcp":{"tcp_flags_ts":"02"}}\
        """;
    String log =
        flow.formatted("192.0.2.7", 40_000, 1, 443, firstBytes)
            + "\n"
            + lines(
                200,
                i -> flow.formatted("198.51.100.7", 61_000 + step * i, i, 12_000 + 37 * i, 60));
    assertThat(DryRun.of(Format.EVE, log).verdicts()).hasSize(verdicts);
  }

  @Test
  void aCallWithNoDurationIsNoFloodInAnyLog() throws Exception {
    for (DryRun run :
        List.of(
            DryRun.of(Format.EVE, flow("UDP", 16_386, 30_011, 0).replace("\"age\":0,", "")),
            DryRun.of(
                Format.ZEEK,
                conn(0, 16_384, 9, 16_386, "udp S0 D").replace("pkts\":2", "pkts\":30011")),
            DryRun.of(
                Format.FLOWS,
                "1767261600000,198.51.100.7,203.0.113.9,16386,unanswered,30011,14600207,"),
            DryRun.of(
                Format.NFDUMP,
                "ts,pr,sa,sp,da,dp,ipkt,ibyt\n1767261600,17,198.51.100.7,16384,203.0.113.9,16386,30011,14600207"))) {
      assertThat(run.verdicts()).isEmpty();
      assertThat(run.notes()).singleElement().asString().contains("lack a start or an end");
    }
  }

  @Test
  void failuresThatSuricataLogsTogetherAtItsStopAreNoFlood() throws Exception {
    assertThat(
            eve(
                lines(
                    300,
                    i ->
                        flow("TCP", 443, 1, 0)
                            .replace(
                                "\"age\"", "\"end\":%d,\"age\"".formatted(1_767_261_540 + i / 5)))))
        .isEmpty();
  }

  private static List<String> zeek(String log) throws Exception {
    return DryRun.of(Format.ZEEK, log).verdicts();
  }

  private static List<String> eve(String log) throws Exception {
    return DryRun.of(Format.EVE, log).verdicts();
  }

  private static List<Integer> confidences(String alert) {
    return read(Format.EVE, alert).stream().map(seen -> ((Alert) seen).confidence()).toList();
  }

  private static List<Sighting> read(Format format, String line) {
    var seen = new ArrayList<Sighting>();
    format.reader(address -> address.toString().startsWith("203.0.113.")).read(line, seen::add);
    return seen;
  }

  private static String alert(String rule, String rest) {
    return """
    {'timestamp':1767261600,'event_type':'alert','proto':'TCP','alert':{'signature':'%s','severity':1},\
    'flow':{'pkts_toserver':5,'pkts_toclient':4,'bytes_toserver':900,'bytes_toclient':1500},%s}\
    """
        .formatted(rule, rest)
        .replace('\'', '"');
  }

  private static String flow(String protocol, int port, int packets, int seconds) {
    return """
    {"timestamp":1767261600,"event_type":"flow","src_ip":"198.51.100.7","src_port":45000,\
    "dest_ip":"203.0.113.5","dest_port":%d,"proto":"%s","tcp":{"tcp_flags_ts":"02"},"flow":\
    {"pkts_toserver":%d,"bytes_toserver":%d,"pkts_toclient":1,"age":%d,"state":"new"}}\
    """
        .formatted(port, protocol, packets, 60L * packets, seconds);
  }

  /** {@code outcome} is the protocol, the state and the history. */
  private static String conn(int second, int sourcePort, int host, int port, String outcome) {
    String[] words = outcome.split(" ", -1);
    return """
    {"ts":%d,"id.orig_h":"198.51.100.7","id.orig_p":%d,"id.resp_h":"203.0.113.%d","id.resp_p":%d,\
    "proto":"%s","conn_state":"%s","history":"%s","orig_pkts":2,"orig_ip_bytes":120}\
    """
        .formatted(1_767_261_600 + second, sourcePort, host, port, words[0], words[1], words[2]);
  }
}

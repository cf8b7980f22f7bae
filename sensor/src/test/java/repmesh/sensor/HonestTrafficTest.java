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

/** Honest traffic that looks like an attack, each beside the attack that it looks like. */
class HonestTrafficTest {
  private static final String VISITOR = "198.51.100.7";
  private static final String FIELDS =
      "#fields ts id.orig_h id.orig_p id.resp_h id.resp_p proto conn_state history duration orig_pkts orig_ip_bytes resp_pkts\n";
  private static final String SESSION = "tcp SF ShADadFf 2 14 2600 14";
  private static final String ONE_SIDED = "tcp SH SADF 2 14 2600 0";
  private static final String SYN = "tcp S0 S 0 1 60 0";
  private static final String QUESTION = "udp S0 D 0 1 70 0";
  private static final String TWO_WAY_TRAFFIC = lines(20, _ -> conn("192.0.2.9", 250, 80, SESSION));

  @ParameterizedTest
  @ValueSource(
      strings = {
        ONE_SIDED,
        "tcp S0 SAD 2 14 2600 0",
        "tcp RSTOS0 SADR 2 14 2600 0",
        "tcp RSTOS0 SAR 0 3 164 0",
        "tcp SH - 2 14 2600 0",
        "tcp SH SADF 20 70000 104000000 0",
        "udp S0 D 20 70000 94000000 0",
        QUESTION
      })
  void whatAOneSidedTapSeesOfClientsAccusesNobody(String rest) throws Exception {
    assertThat(verdicts(lines(100, i -> conn(VISITOR, i, 443, rest)))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1b,0", "1e,0", "12,0", "02,1"})
  void suricatasFlagsOfOneSideTellAClientFromAScanner(String flags, int verdicts) throws Exception {
    String log =
        lines(
            24,
            i ->
                """
                {"timestamp":"2026-01-01T10:00:00.000000+0000","event_type":"flow","src_ip":"198.51.100.7",\
                "src_port":50000,"dest_ip":"203.0.113.%d","dest_port":443,"proto":"TCP",\
                "flow":{"pkts_toserver":3,"pkts_toclient":0},"tcp":{"tcp_flags_ts":"%s","tcp_flags_tc":"00"}}\
                """
                    .formatted(i, flags));
    assertThat(DryRun.of(Format.EVE, log).verdicts()).hasSize(verdicts);
  }

  @Test
  void silenceAfterDatagramsCountsOnlyWhileTheTapSeesAnswers() throws Exception {
    String sweep = lines(30, i -> conn(VISITOR, i, 161, QUESTION));
    assertThat(verdicts(TWO_WAY_TRAFFIC + sweep)).containsExactly(SCAN);
    assertThat(
            verdicts(
                TWO_WAY_TRAFFIC + lines(1, _ -> conn("192.0.2.9", 250, 80, ONE_SIDED)) + sweep))
        .isEmpty();
  }

  @Test
  void aScanOfUdpPortsNeedsNoAnswersToBeSeen() throws Exception {
    assertThat(verdicts(lines(30, i -> conn(VISITOR, 5, 200 + i, QUESTION)))).containsExactly(SCAN);
  }

  @Test
  void tracerouteAndAResolverAtADeadServerAreLeftAlone() throws Exception {
    assertThat(verdicts(TWO_WAY_TRAFFIC + lines(90, i -> conn(VISITOR, 5, 33_434 + i, QUESTION))))
        .isEmpty();
    assertThat(verdicts(TWO_WAY_TRAFFIC + lines(2_000, _ -> conn(VISITOR, 5, 53, QUESTION))))
        .isEmpty();
  }

  @Test
  void usersWhoRetryDuringOurOutageAreNeitherScannersNorFlooders() throws Exception {
    String retries = lines(6_000, i -> conn(VISITOR, i % 15, 443, SYN));
    assertThat(verdicts(lines(15, i -> conn(VISITOR, i, 443, SESSION)) + retries)).isEmpty();
    assertThat(verdicts(retries)).containsExactlyInAnyOrder(SCAN, FLOOD);
  }

  @ParameterizedTest
  @ValueSource(strings = {VISITOR, "192.0.2.9"})
  void aServiceAtAHighPortCanHaveAnOutageToo(String user) throws Exception {
    String retries =
        lines(24, i -> conn(VISITOR, i % 12, 50_051, SYN).replace("50000", "5100" + i / 12));
    assertThat(verdicts(lines(12, i -> conn(user, i, 50_051, SESSION)) + retries)).isEmpty();
    assertThat(verdicts(retries)).containsExactly(SCAN);
  }

  @Test
  void aBusyPrefixMayFailNowAndThenButHidesNoScanner() throws Exception {
    String busy = lines(3, i -> conn("198.51.100." + (200 + i), 250, 443, SESSION));
    assertThat(verdicts(lines(100, i -> busy + conn("198.51.100." + i, i, 80, SYN)))).isEmpty();
    assertThat(verdicts(lines(100, i -> busy + conn(VISITOR, i, 80, SYN)))).containsExactly(SCAN);
  }

  @Test
  void identCallbacksAreNoScanThoughAScanMayPassTheirPort() throws Exception {
    assertThat(verdicts(lines(200, i -> conn(VISITOR, i, 113, SYN)))).isEmpty();
    assertThat(verdicts(lines(20, i -> conn(VISITOR, 5, 100 + i, SYN)))).containsExactly(SCAN);
  }

  @Test
  void aMonitorThatFindsARackDownIsNoScanner() throws Exception {
    assertThat(verdicts(lines(130, i -> conn(VISITOR, i, 443, i < 100 ? SESSION : SYN)))).isEmpty();
  }

  @Test
  void peersThatHaveLeftAndHealthChecksThatHangUpAreNoScan() throws Exception {
    assertThat(verdicts(lines(200, i -> conn(VISITOR, i, 20_000 + 97 * i, SYN)))).isEmpty();
    assertThat(verdicts(lines(200, i -> conn(VISITOR, i % 20, 443, "tcp RSTO ShR 0 2 100 1"))))
        .isEmpty();
    assertThat(verdicts(lines(20, i -> conn(VISITOR, i, 37_215, SYN)))).containsExactly(SCAN);
  }

  @ParameterizedTest
  @CsvSource({
    "22,6,342,0",
    "22,8,460,0",
    "21,7,378,0",
    "5900,6,332,0",
    "3389,6,367,0",
    "22,14,1240,1",
    "21,9,510,1",
    "23,20,1060,1"
  })
  void aCheckOfTheBannerIsNoLogin(int port, int packets, int bytes, int verdicts) throws Exception {
    String rest = "tcp SF ShAdDaFf 0.05 %d %d 5".formatted(packets, bytes);
    assertThat(verdicts(lines(20, _ -> conn(VISITOR, 5, port, rest)))).hasSize(verdicts);
  }

  @ParameterizedTest
  @CsvSource({
    "64:ff9b::c633:6407,198.51.100.0/24",
    "::ffff:198.51.100.7,198.51.100.0/24",
    "::ffff:0:c633:6407,198.51.100.0/24",
    "2002:c633:6407::1,2002:c633:6407::/48",
    "2001:0:4136:e378:8000:63bf:39cc:9bf8,2001:0:4136:e378:8000:63bf:39cc:9bf8/128"
  })
  void anAddressThatStandsForAnIpv4HostAccusesNoOtherNetwork(String source, String accused)
      throws Exception {
    assertThat(verdicts(lines(20, _ -> conn(source, 5, 22, SESSION))))
        .containsExactly(accused + " bruteforce");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "100.64.3.4",
        "192.0.0.2",
        "192.88.99.1",
        "64:ff9b::a00:1",
        "64:ff9b::cb00:7109",
        "64:ff9b:1::c633:6407",
        "2002:cb00:7109::1",
        "2002:c0a8:101::1",
        "::c633:6407",
        "fec0::1",
        "100::1"
      })
  void oneThatManyShareOrThatIsOursAccusesNobody(String source) throws Exception {
    assertThat(verdicts(lines(20, _ -> conn(source, 5, 22, SESSION)))).isEmpty();
  }

  private static String conn(String source, int host, int port, String rest) {
    return "1767261600 %s 50000 203.0.113.%d %d %s".formatted(source, host, port, rest);
  }

  private static List<String> verdicts(String log) throws Exception {
    DryRun run = DryRun.of(Format.ZEEK, (FIELDS + log).replace(' ', '\t'));
    assertThat(run.notes()).noneMatch(note -> note.contains("skipped"));
    return run.verdicts();
  }
}

package repmesh.sensor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.sensor.DryRun.lines;

import java.io.ByteArrayInputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.follow.LineSource;
import repmesh.sensor.read.Format;
import repmesh.sensor.report.Printout;

/** Logs that lack a column, or have several lines for one connection. */
class TrimmedAndDoubledLogsTest {
  private static final String GUESSES = "198.51.100.0/24 bruteforce";

  @Test
  void aTracerouteWithNoProtocolIsNoScan() throws Exception {
    String log = lines(30, i -> conn(40_000 + i, 5, 33_434 + i, "udp", "S0", 1, 44));
    assertThat(zeek(without("proto", log))).isEmpty();
  }

  @Test
  void norAreAnswersWithNoSourcePort() throws Exception {
    String log = lines(30, i -> conn(53, 5, 600 + i, "udp", "S0", 1, 200));
    assertThat(zeek(without("id.orig_p", log))).isEmpty();
  }

  @Test
  void norAreTheLargeAnswersOfAnUnknownReflector() throws Exception {
    assertThat(zeek(lines(30, i -> conn(37_811, 5, 600 + i, "udp", "S0", 1, 760)))).isEmpty();
    assertThat(zeek(lines(30, i -> conn(37_811, 5, 600 + i, "udp", "S0", 1, 76))))
        .containsExactly(DryRun.SCAN);
  }

  @Test
  void aResetWithNoCountMayEndAWholeSession() throws Exception {
    assertThat(zeek(lines(300, i -> conn(2_000 + i, 5, 443, "tcp", "RSTO", 9, 900)))).isEmpty();
  }

  @Test
  void aSessionOfUnknownLengthIsNoShortOne() throws Exception {
    String log = lines(20, TrimmedAndDoubledLogsTest::login);
    assertThat(zeek(log)).containsExactly(GUESSES);
    DryRun trimmed = DryRun.of(Format.ZEEK, without("duration", log));
    assertThat(trimmed.verdicts()).isEmpty();
    assertThat(trimmed.notes()).singleElement().asString().contains("lack a start or an end");
  }

  @Test
  void aLoginAtTwoTapsIsOneGuess() throws Exception {
    assertThat(zeek(lines(28, i -> login(i / 2)))).isEmpty();
    assertThat(zeek(lines(30, i -> login(i / 2)))).containsExactly(GUESSES);
  }

  @Test
  void soIsOneBeforeAndBehindAPortForward() throws Exception {
    assertThat(zeek(lines(28, i -> conn(40_000 + i / 2, 5 + i % 2, 22, "tcp", "SF", 22, 4_100))))
        .isEmpty();
  }

  @Test
  void andOneFromTwoRoutersWhoseClocksDiffer() throws Exception {
    String log =
        lines(
            28,
            i ->
                "%d.000,0.900,6,198.51.100.7,%d,203.0.113.5,22,...AP.SF,22,4100"
                    .formatted(1_767_261_600 + i / 2 * 9 + i % 2 * 3, 40_000 + i / 2));
    assertThat(DryRun.of(Format.NFDUMP, log)).isEqualTo(new DryRun(List.of(), List.of()));
  }

  @Test
  void aSynThatIsSentAgainIsOneTry() throws Exception {
    assertThat(zeek(lines(38, i -> syn(i / 2)))).isEmpty();
    assertThat(zeek(lines(40, i -> syn(i / 2)))).containsExactly(DryRun.SCAN);
  }

  @Test
  void keepingToOnePortHidesNoAttack() throws Exception {
    assertThat(zeek(lines(20, _ -> login(0)))).containsExactly(GUESSES);
    assertThat(zeek(lines(300, _ -> syn(0)))).containsExactly(DryRun.FLOOD);
  }

  @ParameterizedTest
  @CsvSource({"5,SF,22", "9,SF,2222", "66,SH,22"})
  void anEarlierRecordHidesNoVisitToAHoneypot(int host, String state, int port) throws Exception {
    assertThat(entries(session(0, host, 22, state) + "\n" + session(0, 66, port, "SF") + "\n"))
        .contains("0.95", "\"outcome\":\"attack\"");
  }

  @Test
  void aOneSidedTapNeitherWeakensNorDoublesProvenGuesses() throws Exception {
    IntFunction<String> twoTaps = i -> session(i / 2, 5, 22, i % 2 == 0 ? "SH" : "SF");
    assertThat(entries(lines(28, twoTaps))).isEmpty();
    assertThat(entries(lines(36, twoTaps))).contains("\"confidence\":0.9");
  }

  @ParameterizedTest
  @CsvSource({"37810,60,1", "3389,60,1", "37810,500,0", "37810,0,0"})
  void smallDatagramsAreNoAnswersOfAServiceWithLargeOnes(int port, int bytes, int verdicts)
      throws Exception {
    assertThat(zeek(lines(30, i -> conn(port, 5, 600 + i, "udp", "S0", 1, bytes))))
        .hasSize(verdicts);
  }

  private static String entries(String log) throws Exception {
    Networks usual = Networks.usual();
    var honeypot = new Allowlist(List.of(Prefix.parse("203.0.113.66/32")));
    var printed = new StringWriter();
    new SensorPipeline(
            new Networks(usual.home(), usual.partners(), honeypot, 24, 48),
            new Printout(new PrintWriter(printed)),
            _ -> {})
        .dryRun(
            new RecordSource.Log(
                Format.ZEEK, LineSource.of(new ByteArrayInputStream(log.getBytes(UTF_8)))));
    return printed.toString();
  }

  private static String session(int number, int host, int port, String state) {
    String history = state.equals("SH") ? "SADF" : "ShADadFf";
    return conn(40_000 + number, host, port, "tcp", state, 22, 4_100)
        .replace("}", ",\"history\":\"" + history + "\"}");
  }

  private static List<String> zeek(String log) throws Exception {
    return DryRun.of(Format.ZEEK, log).verdicts();
  }

  private static String without(String field, String log) {
    return log.replaceAll("\"" + field + "\":[^,]*,", "");
  }

  private static String login(int number) {
    return conn(40_000 + number, 5, 22, "tcp", "SF", 22, 4_100);
  }

  private static String syn(int number) {
    return conn(40_000 + number, 100 + number, 25, "tcp", "S0", 1, 60);
  }

  private static String conn(
      int sourcePort, int host, int port, String protocol, String state, int packets, int bytes) {
    return """
    {"ts":1767261600,"id.orig_h":"198.51.100.7","id.orig_p":%d,"id.resp_h":"203.0.113.%d",\
    "id.resp_p":%d,"proto":"%s","conn_state":"%s","duration":1,"orig_pkts":%d,"orig_ip_bytes":%d}\
    """
        .formatted(sourcePort, host, port, protocol, state, packets, bytes);
  }
}

package repmesh.sensor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.LogReader;

/**
 * Logs of what somebody who cannot see the answers can cause. None may give a confirmation, or the
 * 0.8 from which a node blocks by itself.
 */
class ForgedPacketsTest {
  private static final String ACCUSED = "198.51.100.7";
  private static final String STRANGER = "192.0.2.9";
  private static final String SERVER = "203.0.113.5";
  private static final String HONEYPOT = "203.0.113.66";

  /** Every set of FIN, SYN, RST, PSH and ACK. */
  private static final int[] ANY_FLAGS = IntStream.range(0, 32).toArray();

  /** Nothing, a reset, a SYN-ACK, a bare ACK, and their unions. */
  private static final int[] ANSWERS_WITHOUT_A_HANDSHAKE = {0, 0x04, 0x10, 0x12, 0x14, 0x16};

  @Test
  void noFlowRecordAloneProvesAnythingEvenFromTheHoneypotsAddress() {
    for (int flags : ANY_FLAGS) {
      for (int packets : new int[] {1, 9}) {
        assertThat(strong(Format.NFDUMP, nfdump(0, HONEYPOT, 22, ACCUSED, 40_000, flags, packets)))
            .isEmpty();
        assertThat(strong(Format.NFDUMP, nfdump(0, ACCUSED, 40_000, HONEYPOT, 22, flags, packets)))
            .isEmpty();
      }
    }
  }

  @Test
  void noFlagsFromEitherPortProveAnythingWithTheAnswersThatTheyGet() {
    for (int flags : ANY_FLAGS) {
      for (int answers : ANSWERS_WITHOUT_A_HANDSHAKE) {
        for (int port : new int[] {20, 22, 40_000}) {
          String both =
              nfdump(0, ACCUSED, port, HONEYPOT, 22, flags, 9)
                  + nfdump(0, HONEYPOT, 22, ACCUSED, port, answers, 9);
          assertThat(strong(Format.NFDUMP, both.repeat(30))).isEmpty();
        }
        assertThat(strong(Format.EVE, eveFlow(HONEYPOT, flags, answers).repeat(30))).isEmpty();
      }
    }
  }

  @Test
  void twoRecordsAreAVisitOnlyIfTheyAreOfOneConnection() {
    String visit = nfdump(0, ACCUSED, 40_000, HONEYPOT, 22, 0x1b, 9);
    String answer = nfdump(0, HONEYPOT, 22, ACCUSED, 40_000, 0x1b, 9);
    assertThat(strong(Format.NFDUMP, visit + answer)).hasSize(2);
    assertThat(strong(Format.NFDUMP, answer + visit)).hasSize(2);
    assertThat(
            List.of(
                nfdump(0, HONEYPOT, 22, ACCUSED, 40_001, 0x1b, 9),
                nfdump(60, HONEYPOT, 22, ACCUSED, 40_000, 0x1b, 9),
                nfdump(0, HONEYPOT, 22, ACCUSED, 40_000, 0x1b, 1)))
        .allMatch(other -> strong(Format.NFDUMP, visit + other).isEmpty());
  }

  @Test
  void forgedVisitsDoNotPushOutTheHoneypotsAnswer() {
    var log = new StringBuilder(nfdump(0, HONEYPOT, 22, ACCUSED, 40_000, 0x1b, 9));
    for (int port = 1_000; port < 65_000; port++) {
      log.append(nfdump(0, STRANGER, port, HONEYPOT, 80, 0x1b, 9));
    }
    log.append(nfdump(0, ACCUSED, 40_000, HONEYPOT, 22, 0x1b, 9));
    assertThat(strong(Format.NFDUMP, log.toString())).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"RSTR ShADr", "S1 ShAD", "RSTO ShADR", "S2 ShADFa", "RSTR -"})
  void bytesThatZeekInfersFromAForgedAcknowledgementAreNoAnswer(String stateAndHistory) {
    assertThat(strong(Format.ZEEK, zeekConnections(HONEYPOT, stateAndHistory))).isEmpty();
    assertThat(strong(Format.ZEEK, zeekConnections(HONEYPOT, "RSTR ShADdr"))).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({
    "SSH::Password_Guessing,1",
    "HTTP::SQL_Injection_Attacker,0",
    "Heartbleed::SSL_Heartbeat_Attack,0",
    "Site::Spam_Attempt,0"
  })
  void aNoticeIsStrongOnlyIfItRestsOnTheServersAnswers(String note, int verdicts) {
    String notice = "{'ts':1,'note':'%s','src':'%s'}".formatted(note, ACCUSED);
    assertThat(strong(Format.ZEEK, notice)).hasSize(verdicts);
  }

  @ParameterizedTest
  @CsvSource({
    "to_server,9000,300,0",
    "to_server,9000,900,1",
    "to_client,300,9000,0",
    "to_client,900,9000,1"
  })
  void anAlertIsStrongOnlyIfTheVictimSentData(
      String direction, int toServer, int toClient, int verdicts) {
    assertThat(strong(Format.EVE, eveAlert(SERVER, direction, toServer, toClient)))
        .hasSize(verdicts);
  }

  @Test
  void aConversationBetweenStrangersMayBeForgedWhole() {
    for (String server : List.of(SERVER, STRANGER)) {
      String flow = "1000,%s,%s,22,completed,14,1900,2400\n".formatted(ACCUSED, server);
      assertThat(
              List.of(
                  strong(Format.FLOWS, flow.repeat(30)),
                  strong(Format.ZEEK, zeekConnections(server, "SF ShADadFf")),
                  strong(Format.EVE, eveFlow(server, 0x1b, 0x1b).repeat(30)),
                  strong(Format.EVE, eveAlert(server, "to_server", 900, 900))))
          .allSatisfy(entries -> assertThat(entries).hasSize(server.equals(SERVER) ? 1 : 0));
    }
  }

  /** The confirmations, and the verdicts of 0.8 or more. */
  private static List<Entry> strong(Format format, String log) {
    Allowlist home = networks("203.0.113.0/24");
    var detectors =
        new Detectors(new Networks(home, networks(), networks(HONEYPOT + "/32"), 24, 48));
    LogReader reader = format.reader(home::covers);
    log.replace('\'', '"').lines().forEach(line -> reader.read(line, detectors::see));
    return detectors.conclude().stream()
        .filter(entry -> !entry.kind().isVerdict() || entry.confidence() >= 80)
        .toList();
  }

  private static Allowlist networks(String... texts) {
    return new Allowlist(Stream.of(texts).map(Prefix::parse).toList());
  }

  private static String nfdump(
      int second, String from, int fromPort, String to, int port, int flags, int packets) {
    var letters = new StringBuilder("...");
    for (int bit = 4; bit >= 0; bit--) {
      letters.append((flags >> bit & 1) == 0 ? '.' : "FSRPA".charAt(bit));
    }
    return "%d.000,1.000,TCP,%s,%d,%s,%d,%s,%d,%d\n"
        .formatted(
            1_700_000_000 + second, from, fromPort, to, port, letters, packets, 100 * packets);
  }

  private static String zeekConnections(String server, String stateAndHistory) {
    String fields =
        "#fields ts id.orig_h id.orig_p id.resp_h id.resp_p orig_bytes resp_bytes conn_state history\n";
    String line = "1.0 %s 40000 %s 22 900 77000 %s\n".formatted(ACCUSED, server, stateAndHistory);
    return (fields + line.repeat(30)).replace(' ', '\t');
  }

  private static String eveFlow(String server, int flags, int answers) {
    return eve(
        "flow",
        server,
        "'flow':{'pkts_toserver':9,'bytes_toserver':1900,'pkts_toclient':9,'age':2},"
            + "'tcp':{'tcp_flags_ts':'%02x','tcp_flags_tc':'%02x'}".formatted(flags, answers));
  }

  private static String eveAlert(String victim, String direction, int toServer, int toClient) {
    return eve(
        "alert",
        victim,
        """
        'app_proto':'http','http':{},'direction':'%s','alert':{'signature':'%s','severity':1},\
        'flow':{'pkts_toserver':5,'pkts_toclient':5,'bytes_toserver':%d,'bytes_toclient':%d}\
        """
            .formatted(
                direction,
                direction.equals("to_server") ? "An exploit" : "A CnC order",
                toServer,
                toClient));
  }

  private static String eve(String type, String to, String rest) {
    return """
    {'timestamp':'2025-03-01T12:00:01.250000+0200','event_type':'%s','proto':'TCP',\
    'src_ip':'%s','src_port':40000,'dest_ip':'%s','dest_port':22,%s}
    """
        .formatted(type, ACCUSED, to, rest);
  }
}

package repmesh.sensor.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow.Fate;

class EveReaderTest {
  private static final String INBOUND =
      "'src_ip':'198.51.100.7','src_port':40000,'dest_ip':'203.0.113.5','dest_port':80";
  private static final String OUTBOUND =
      "'src_ip':'203.0.113.5','src_port':40000,'dest_ip':'198.51.100.7','dest_port':80";
  private static final String ANSWER =
      "'src_ip':'203.0.113.5','src_port':80,'dest_ip':'198.51.100.7','dest_port':40000";
  private static final String TROJAN = "A Network Trojan was detected";
  private static final String EXPLOIT = "Web Application Attack";
  private static final String TALKED =
      ",'proto':'TCP','app_proto':'http','http':{},'flow':{'pkts_toserver':5,'pkts_toclient':4,"
          + "'bytes_toserver':900,'bytes_toclient':900}";

  @Test
  void aFlowIsReadWithAnOffsetThatHasNoColon() {
    assertThat(flow("02", "14").flows())
        .containsExactly(
            new Flow(
                Read.millis("2025-03-01T10:00:01.250Z"),
                Read.OUTSIDER,
                Read.SERVER,
                80,
                Fate.REFUSED,
                3,
                180 - 3 * 14,
                2_000));
  }

  @ParameterizedTest
  @CsvSource({
    "02,00,REFUSED",
    "02,12,REFUSED",
    "06,12,ABORTED",
    "1a,12,CLAIMED",
    "1b,1b,COMPLETED",
    "1b,00,CLAIMED",
    "06,00,ABORTED",
    "12,04,nothing",
    "10,18,PARTIAL"
  })
  void theFlagsOfBothSidesTellHowFarAFlowGot(String fromSource, String fromServer, String fate) {
    assertThat(flow(fromSource, fromServer).fate()).isEqualTo(fate);
  }

  @ParameterizedTest
  @CsvSource({
    "Attempted Administrator Privilege Gain,Some rule,EXPLOIT",
    "Attempted Administrator Privilege Gain,ET SCAN SSH BruteForce Tool,BRUTEFORCE",
    "Web Application Attack,ET SCAN Some Crawler,SCAN",
    "Detection of a Network Scan,Some rule,SCAN",
    "Attempted Information Leak,Some rule,SCAN",
    "Attempted Information Leak,Directory Traversal,EXPLOIT",
    "Attempted Denial of Service,Some rule,DDOS",
    "Malware Command and Control Activity Detected,Some rule,C2",
    "Misc activity,Spam relay attempt,SPAM",
    "Misc Attack,ET DROP Spamhaus DROP Listed Traffic,OTHER",
    "A class of our own,A dossier,OTHER"
  })
  void anAlertsWordsGiveItsCategory(String ruleClass, String name, Category category) {
    assertThat(alerts(INBOUND + TALKED, ruleClass, name))
        .extracting(Alert::category)
        .containsExactly(category);
  }

  @Test
  void anAlertOnTheVictimsAnswerAccusesTheClient() {
    assertThat(attackers(ANSWER + TALKED, EXPLOIT, "A successful upload"))
        .containsExactly(Read.OUTSIDER);
    assertThat(
            attackers(
                OUTBOUND + TALKED + ",'direction':'to_client'", EXPLOIT, "A successful upload"))
        .containsExactly(Read.OUTSIDER);
  }

  @ParameterizedTest
  @CsvSource({"53,80", "443,8080"})
  void aServicesPortExcusesOnlyWhatMayBeAnAnswer(String sourcePort, String port) {
    String ends =
        INBOUND.replace(":80", ":" + port).replace("40000", sourcePort)
            + ",'direction':'to_server'";
    assertThat(attackers(ends + TALKED, EXPLOIT, "Some rule")).containsExactly(Read.OUTSIDER);
    assertThat(attackers(ends + ",'proto':'UDP'", EXPLOIT, "Some rule")).isEmpty();
  }

  @Test
  void aCallToAControllerAccusesTheController() {
    assertThat(attackers(OUTBOUND + TALKED, TROJAN, "A checkin")).containsExactly(Read.OUTSIDER);
  }

  @Test
  void anAttackFromHomeDoesNotAccuseItsVictim() {
    assertThat(attackers(OUTBOUND + TALKED, EXPLOIT, "Some rule")).containsExactly(Read.SERVER);
  }

  @Test
  void aLookupOfABadNameDoesNotAccuseTheResolver() {
    for (String protocol : List.of(",'proto':'UDP'", ",'proto':'TCP'")) {
      assertThat(attackers(OUTBOUND.replace(":80", ":53") + protocol, TROJAN, "A checkin"))
          .isEmpty();
    }
  }

  @Test
  void anAlertThatOneForgedPacketCouldRaiseIsLessSure() {
    assertThat(
            Stream.of(
                    TALKED,
                    ",'proto':'UDP'",
                    ",'proto':'TCP','flow':{'pkts_toserver':1,'pkts_toclient':0}")
                .map(how -> alerts(INBOUND + how, EXPLOIT, "Some rule").getFirst().confidence()))
        .containsExactly(90, 63, 63);
  }

  @Test
  void bareAnswersToForgedSynsAreNoConversation() {
    String flow = ",'proto':'TCP','flow':{'pkts_toserver':2,'pkts_toclient':2,'bytes_toclient':%d}";
    assertThat(
            Stream.of(
                    flow.formatted(148),
                    flow.formatted(900),
                    ",'app_proto':'http','http':{}" + flow.formatted(148),
                    ",'app_proto':'http','http':{}" + flow.formatted(900))
                .map(how -> alerts(INBOUND + how, EXPLOIT, "Some rule").getFirst().confidence()))
        .containsExactly(63, 72, 72, 90);
  }

  @Test
  void theEnginesOwnNotesAndOtherEventsSayNothing() {
    assertThat(
            alerts(
                INBOUND + TALKED, "Generic Protocol Command Decode", "SURICATA STREAM bad window"))
        .isEmpty();
    assertThat(event("stats", "'stats':{'uptime':[1,{'a':2}]}").flows()).isEmpty();
  }

  private static List<Prefix> attackers(String fields, String ruleClass, String name) {
    return alerts(fields, ruleClass, name).stream().map(Alert::attacker).toList();
  }

  private static List<Alert> alerts(String fields, String ruleClass, String name) {
    return event(
            "alert",
            "%s,'alert':{'signature':'%s','category':'%s','severity':1}"
                .formatted(fields, name, ruleClass))
        .alerts();
  }

  private static Read flow(String fromSource, String fromServer) {
    return event(
        "flow",
        INBOUND
            + ",'proto':'TCP','flow':{'pkts_toserver':3,'bytes_toserver':180,'age':2},"
            + "'tcp':{'tcp_flags_ts':'%s','tcp_flags_tc':'%s'}".formatted(fromSource, fromServer));
  }

  private static Read event(String type, String fields) {
    return Read.of(
        Format.EVE,
        "{'timestamp':'2025-03-01T12:00:01.250000+0200','event_type':'%s',%s}"
            .formatted(type, fields)
            .replace('\'', '"'));
  }
}

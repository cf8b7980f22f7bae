package repmesh.sensor.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A case gives the outsider's role and whose packet matched, the service, the rule's class and
 * name, and more of the record.
 */
class AlertMeaningTest {
  private static final Map<String, String> CLASSES =
      Map.of(
          "web", "Web Application Attack",
          "admin", "Attempted Administrator Privilege Gain",
          "trojan", "A Network Trojan was detected",
          "c2", "Malware Command and Control Activity Detected",
          "policy", "Potential Corporate Privacy Violation",
          "dos", "Attempted Denial of Service",
          "bad", "Potentially Bad Traffic",
          "kit", "Exploit Kit Activity Detected");
  private static final String OUTSIDER = "198.51.100.7";
  private static final String HOME = "203.0.113.5";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          client asks     | TCP 80 http    | web    | ET WEB_SERVER Example injection | ""
          client asks     | TCP 80 http    | trojan | ET MALWARE Example bot agent inbound | ""
          client asks     | TCP 25 smtp    | admin  | ET EXPLOIT Exim example overflow | ""
          client asks     | UDP 5060 sip   | admin  | ET SCAN Example SIP scanner | ""
          client asks     | TCP 80 http    | dos    | ET DOS Example slow requests | ""
          client answered | TCP 21 ftp     | admin  | ET SCAN Example brute force response | ""
          client answered | TCP 80 http    | bad    | ET ATTACK_RESPONSE Example output of id | ""
          client answered | TCP 80 http    | admin  | ET EXPLOIT Example successful upload | ""
          server asked    | TCP 4444 failed| c2     | ET MALWARE Example RAT activity | ""
          server asked    | TCP 80 http    | trojan | ET MALWARE Example checkin | ,'http':{'hostname':'198.51.100.7'}
          server asked    | TCP 4444 failed| admin  | ET ATTACK_RESPONSE Example shell output | ""
          server answers  | TCP 443 tls    | trojan | ET ATTACK_RESPONSE Example implant TLS certificate | ""
          """)
  void anAttackerIsAccused(String how, String service, String ruleClass, String name, String more) {
    assertThat(againstOutsider(how, service, ruleClass, name + "'", more))
        .singleElement()
        .satisfies(alert -> {
          assertThat(alert.victim()).isEqualTo(Read.SERVER);
          assertThat(alert.confidence()).isGreaterThan(60);
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          # Update servers, and rules that only inform
          server answers  | TCP 80 http   | policy | ET INFO Example program fetched | ""
          client asks     | TCP 80 http   | policy | A rule of our own | ""
          client asks     | TCP 80 http   | trojan | ET HUNTING Example odd header | ""
          client asks     | TCP 443 tls   | admin  | ET TOR Example relay | ""
          # Resolvers
          server asked    | UDP 53 dns    | c2     | ET MALWARE Example CnC lookup | ""
          server answers  | TCP 5353 dns  | c2     | ET MALWARE Example CnC record | ""
          client asks     | UDP 53 dns    | admin  | ET EXPLOIT Example name in a query | ""
          # CDNs and proxies, in front of us and of others
          client asks     | TCP 80 http   | web    | ET WEB_SERVER Example injection | ,'xff':'192.0.2.9'
          client asks     | TCP 80 http   | web    | ET WEB_SERVER Example injection | ,'http':{'xff':'198.51.100.7'}
          client answered | TCP 80 http   | bad    | ET ATTACK_RESPONSE Example output of id | ,'http':{'xff':'192.0.2.9'}
          server asked    | TCP 80 http   | c2     | ET MALWARE Example checkin | ,'http':{'hostname':'bad.example'}
          server asked    | TCP 8080 http | c2     | ET MALWARE Example checkin | ,'http':{'hostname':'192.0.2.9'}
          server answers  | TCP 443 tls   | c2     | ET MALWARE Example certificate | ,'tls':{'sni':'bad.example'}
          server asked    | TCP 443 tls   | c2     | ET MALWARE Example CnC domain in TLS SNI | ""
          client asks     | TCP 443 tls   | trojan | Example list: malicious JA3 fingerprint | ""
          # Mail relays
          client asks     | TCP 25 smtp   | admin  | ET EXPLOIT Example document overflow | ""
          client asks     | TCP 25 smtp   | trojan | ET MALWARE Example attachment | ""
          server asked    | TCP 587 smtp  | c2     | ET MALWARE Example stealer report | ""
          # Reflectors, and those in whose name they are asked
          client asks     | UDP 123 ntp   | dos    | ET DOS Example list request | ""
          client asks     | UDP 80 failed | admin  | Example cache amplification inbound | ""
          server answers  | UDP 1900 failed | dos  | ET DOS Example large answers | ""
          # Sites that malware visits, and its next victims
          server asked    | TCP 80 http   | c2     | ET MALWARE Example connectivity check | ""
          server asked    | TCP 80 http   | c2     | ET MALWARE Example exfil via Telegram | ""
          server asked    | TCP 80 http   | trojan | ET MALWARE Example bot agent outbound | ""
          server asked    | TCP 80 http   | c2     | ET MALWARE Example backdoor access attempt | ""
          server asked    | TCP 80 http   | web    | ET WEB_SERVER Example injection | ""
          server answers  | TCP 80 http   | kit    | ET EXPLOIT_KIT Example redirect | ""
          server answers  | TCP 80 http   | bad    | ET ATTACK_RESPONSE Example output of id | ""
          server answers  | TCP 21 ftp    | admin  | ET SCAN Example brute force response | ""
          # Visitors of ours
          client answered | TCP 80 http   | web    | ET WEB_SERVER Example infected site | ""
          client answered | TCP 80 http   | bad    | ET ATTACK_RESPONSE Example database error | ""
          client asks     | TCP 80 http   | web    | ET WEB_SPECIFIC_APPS Example CSRF | ""
          """)
  void aBystanderIsNot(String how, String service, String ruleClass, String name, String more) {
    assertThat(againstOutsider(how, service, ruleClass, name + "'", more)).isEmpty();
    String targetsHome = "%s','source':{'ip':'%s'}".formatted(name, OUTSIDER);
    assertThat(againstOutsider(how, service, ruleClass, targetsHome, more)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "bad,Example odd request",
    "admin,GPL SHELLCODE Example NOOP",
    "admin,GPL SQL Example login failed"
  })
  void whatHappensEveryDayCannotBlock(String ruleClass, String name) {
    assertThat(againstOutsider("client asks", "TCP 80 http", ruleClass, name + "'", ""))
        .extracting(Alert::confidence)
        .containsExactly(Alert.VAGUE);
  }

  @ParameterizedTest
  @CsvSource({"ET WEB_SERVER Example,0", "ET SCAN Example,1"})
  void ofInformationalRulesOnlyScansAccuse(String name, int alerts) {
    String informs = "','metadata':{'signature_severity':['Informational'],'tag':['a']}";
    assertThat(againstOutsider("client asks", "TCP 80 http", "web", name + informs, ""))
        .hasSize(alerts);
  }

  @Test
  void theEndThatARuleCallsItsTargetIsNeverAccused() {
    String name = "Example injection','source':{'ip':'%s'}".formatted(HOME);
    assertThat(againstOutsider("client asks", "TCP 80 http", "web", name, "")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SSL::Invalid_Server_Cert",
        "Intel::Notice",
        "Software::Vulnerable_Version",
        "ProtocolDetector::Server_Found",
        "SMTP::Blocklist_Blocked_Host",
        "SSH::Watched_Country_Login",
        "TeamCymruMalwareHashRegistry::Match",
        "CVE_2020_0001::Vulnerable_Server",
        "Site::C2_Traffic_Observed",
        "Site::NTP_Amplification",
        "Site::DDoS"
      })
  void aNoticeThatIsNotOfAnAttackByItsSourceAccusesNobody(String note) {
    String notice = "{'ts':1,'note':'%s','src':'%s','proto':'udp'}".formatted(note, OUTSIDER);
    assertThat(Read.of(Format.ZEEK, notice.replace('\'', '"')).alerts()).isEmpty();
  }

  /** {@code nameAndMore} closes the name's quote, so that fields of the rule can follow. */
  private static List<Alert> againstOutsider(
      String how, String service, String ruleClass, String nameAndMore, String more) {
    boolean isFromOutside = how.endsWith("s");
    boolean isAnswer = how.contains("answer");
    List<String> words = List.of(service.split(" ", -1));
    String object = "'" + words.get(2) + "':";
    String line =
        """
        {'timestamp':'2026-01-01T10:00:00.000000+0000','event_type':'alert',\
        'src_ip':'%s','dest_ip':'%s','src_port':%s,'dest_port':%s,'direction':'%s',\
        'proto':'%s','app_proto':'%s','alert':{'severity':1,'category':'%s','signature':'%s},\
        'flow':{'pkts_toserver':9,'pkts_toclient':9,'bytes_toserver':4000,'bytes_toclient':4000}%s}
        """
            .formatted(
                isFromOutside ? OUTSIDER : HOME,
                isFromOutside ? HOME : OUTSIDER,
                isAnswer ? words.get(1) : "50111",
                isAnswer ? "50111" : words.get(1),
                isAnswer ? "to_client" : "to_server",
                words.get(0),
                words.get(2),
                CLASSES.get(ruleClass),
                nameAndMore,
                more.contains(object) ? more : "," + object + "{}" + more);
    return Read.of(Format.EVE, line.replace('\'', '"')).alerts().stream()
        .filter(alert -> !Read.HOME.contains(alert.attacker()))
        .toList();
  }
}

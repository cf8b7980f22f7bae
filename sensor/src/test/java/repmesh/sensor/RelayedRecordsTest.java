package repmesh.sensor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.sensor.read.Alert;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.Sampling;

/** Attacks that came through a proxy, and records that came through syslog or a collector. */
class RelayedRecordsTest {
  private static final String EXPLOIT = "198.51.100.0/24 exploit";

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "10.0.0.1, ::1", "unknown", "", "${jndi:ldap://x/a}"})
  void aHeaderThatNoCdnWritesExcusesNobody(String header) throws Exception {
    assertThat(DryRun.of(Format.EVE, alert(header)).verdicts()).containsExactly(EXPLOIT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "192.0.2.9",
        "127.0.0.1,192.0.2.9",
        "192.0.2.9:4711, 10.0.0.1",
        "[2001:db8::9]:4711",
        "203.0.113.77",
        "${jndi:ldap://x/a}, 2001:db8::9"
      })
  void oneThatNamesAClientExcusesAloudUnlessAllProxiesAreKnown(String header) throws Exception {
    DryRun unsure = DryRun.of(Format.EVE, alert(header));
    assertThat(unsure.verdicts()).isEmpty();
    assertThat(unsure.notes()).singleElement().asString().contains("--no-other-proxies");
    assertThat(DryRun.withNoOtherProxies(Format.EVE, alert(header)).verdicts())
        .containsExactly(EXPLOIT);
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP::SQL_Injection_Attacker,0,false,15",
    "HTTP::SQL_Injection_Attacker,0,true,75",
    "CVE_2021_44228::LOG4J_ATTEMPT_HEADER,80,false,15",
    "Heartbleed::SSL_Heartbeat_Attack,443,false,75",
    "Scan::Address_Scan,80,false,70"
  })
  void aNoticeOfWhatACdnPassesOnCannotBlockUnlessAllProxiesAreKnown(
      String note, int port, boolean knowsProxies, int confidence) {
    var confidences = new ArrayList<Integer>();
    Format.ZEEK
        .reader(_ -> false, knowsProxies, Sampling.UNSTATED, _ -> {})
        .read(notice(note, port), seen -> confidences.add(((Alert) seen).confidence()));
    assertThat(confidences).containsExactly(confidence);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "May 30 20:30:19 suricata[39840]: ",
        "<37>Apr  5 19:32:29 fw.example suricata: @cee: ",
        "2026-01-01T10:00:00.123456+01:00 2001:db8::1 ids[7]: ",
        "<13>1 2026-08-04T19:06:33+02:00 fw suricata - - ",
        "<13>1 2026-08-04T19:06:33+02:00 fw suricata 7 - - ",
        "<174>1 2026-08-04T19:06:33+02:00 fw suricata 7 - [meta sequenceId=\"1\"] "
      })
  void aRecordIsReadBehindSyslogsHeaderButNotWithinAnotherMessage(String header) throws Exception {
    assertThat(DryRun.of(Format.EVE, header + alert("")).verdicts()).containsExactly(EXPLOIT);
    assertThat(DryRun.of(Format.ZEEK, header + notice("Scan::Port_Scan", 0)).verdicts())
        .containsExactly(DryRun.SCAN);
    assertThat(DryRun.of(Format.EVE, header + "user " + alert("")).verdicts()).isEmpty();
    assertThat(DryRun.of(Format.EVE, header + "user: " + alert("")).verdicts()).isEmpty();
  }

  @Test
  void loginsThatNfdumpCouldNotDateAreNotTakenForOneMoments() throws Exception {
    DryRun run =
        DryRun.of(
            Format.NFDUMP,
            "0.000,0.000,6,198.51.100.7,40000,203.0.113.5,22,...AP.SF,20,3500\n".repeat(24));
    assertThat(run.verdicts()).isEmpty();
    assertThat(run.notes()).singleElement().asString().contains("1970");
  }

  private static String alert(String forwardedFor) {
    return """
    {"timestamp":"2026-01-01T10:00:00.000000+0000","event_type":"alert","proto":"TCP",\
    "src_ip":"198.51.100.7","src_port":40111,"dest_ip":"203.0.113.5","dest_port":80,\
    "alert":{"signature":"Example injection","severity":1},"http":{"xff":"%s"}}
    """
        .formatted(forwardedFor);
  }

  private static String notice(String note, int port) {
    return """
    {"ts":1767261600,"note":"%s","src":"198.51.100.7","id.resp_p":%d}
    """
        .formatted(note, port);
  }
}

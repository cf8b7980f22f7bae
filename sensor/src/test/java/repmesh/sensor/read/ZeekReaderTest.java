package repmesh.sensor.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.log.entry.Category;
import repmesh.sensor.read.Flow.Fate;

class ZeekReaderTest {
  private static final String CONN =
      "#fields ts id.orig_h id.orig_p id.resp_h id.resp_p proto duration orig_bytes resp_bytes conn_state history orig_pkts orig_ip_bytes\n";
  private static final String NOTICE = "#fields ts id.orig_h note src\n";

  @Test
  void tsvAndJsonGiveTheSameFlow() {
    var flow =
        new Flow(
            1_700_000_003_000L, Read.OUTSIDER, Read.SERVER, 22, Fate.COMPLETED, 12, 1_500, 2_500);
    String json =
        """
        {"ts":TIME,"id.orig_h":"::ffff:198.51.100.7","id.orig_p":40000,"id.resp_h":"203.0.113.5",\
        "id.resp_p":22,"proto":"tcp","duration":2.5,"conn_state":"SF","orig_pkts":12,"orig_ip_bytes":1500}\
        """;
    assertThat(
            tsv("#path conn\n"
                    + CONN
                    + "1700000000.500000 198.51.100.7 40000 203.0.113.5 22 tcp 2.5 800 900 SF ShADadFf 12 1500\n#close 2023")
                .flows())
        .containsExactly(flow);
    for (String time :
        List.of("1700000000.5", "1700000000500", "\"2023-11-14T22:13:20.500000Z\"")) {
      assertThat(Read.of(Format.ZEEK, json.replace("TIME", time)).flows()).containsExactly(flow);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "40000,tcp,- - S0 S,REFUSED",
    "40000,tcp,0 0 REJ Sr,REFUSED",
    "40000,tcp,0 0 S1 Sh,REFUSED",
    "40000,tcp,0 0 RSTO ShR,ABORTED",
    "40000,tcp,90 0 S1 ShAD,CLAIMED",
    "40000,tcp,90 70 RSTR ShADadr,COMPLETED",
    "40000,tcp,90 0 SF DaFfA,PARTIAL",
    "40000,tcp,90 0 SH SADF,CLAIMED",
    "40000,tcp,90 0 S0 SAD,CLAIMED",
    "40000,tcp,0 0 SHR ^h,nothing",
    "40000,udp,- - S0 D,ONE_WAY",
    "53,udp,- - S0 D,nothing",
    "8,icmp,- - OTH -,ONE_WAY",
    "3,icmp,- - OTH -,nothing"
  })
  void theStateTellsHowFarAConnectionGot(
      int sourcePort, String protocol, String rest, String fate) {
    assertThat(
            tsv(CONN
                    + "1.0 198.51.100.7 %d 203.0.113.5 8080 %s - %s 1 60"
                        .formatted(sourcePort, protocol, rest))
                .fate())
        .isEqualTo(fate);
  }

  @ParameterizedTest
  @CsvSource({
    "SSH::Password_Guessing,BRUTEFORCE",
    "FTP::Bruteforcing,BRUTEFORCE",
    "Scan::Address_Scan,SCAN",
    "HTTP::SQL_Injection_Attacker,EXPLOIT",
    "Site::Something_New,OTHER"
  })
  void aNoticeAccusesItsSource(String note, Category category) {
    List<Alert> alerts = tsv(NOTICE + "1.0 - " + note + " 198.51.100.7").alerts();
    assertThat(alerts).extracting(Alert::attacker).containsExactly(Read.OUTSIDER);
    assertThat(alerts).extracting(Alert::category).containsExactly(category);
  }

  @Test
  void aNoticeAboutAVictimOrAboutNobodyAccusesNobody() {
    assertThat(
            tsv(NOTICE
                    + "1.0 - HTTP::SQL_Injection_Victim 198.51.100.7\n1.0 - CaptureLoss::Too_Much_Loss -")
                .alerts())
        .isEmpty();
  }

  @Test
  void aLaterHeaderTakesThePlaceOfTheFirst() {
    assertThat(tsv(CONN + NOTICE + "1.0 198.51.100.7 Scan::Port_Scan -").alerts()).hasSize(1);
  }

  private static Read tsv(String text) {
    return Read.of(Format.ZEEK, text.replace(' ', '\t'));
  }
}

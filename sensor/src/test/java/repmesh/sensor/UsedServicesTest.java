package repmesh.sensor;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.sensor.DryRun.SCAN;
import static repmesh.sensor.DryRun.lines;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import repmesh.sensor.read.Format;

/** Hosts at home dial 198.51.100.8, and then SYNs come in the name of its neighbour. */
class UsedServicesTest {
  private static final long SECOND = 1_735_689_600;

  enum Kind {
    TCP,
    UDP,
    SYN
  }

  @ParameterizedTest
  @CsvSource({
    "ZEEK,TCP",
    "ZEEK,UDP",
    "EVE,TCP",
    "EVE,UDP",
    "NFDUMP,TCP",
    "NFDUMP,UDP",
    "FLOWS,TCP"
  })
  void forgedPacketsAccuseNoServiceInUseAndAStrangersScanIsStillFound(Format format, Kind kind)
      throws Exception {
    String log = use(format, kind, 8, 8) + scan(format, "198.51.100.7") + scan(format, "192.0.2.7");
    assertThat(verdicts(format, log)).containsExactly("192.0.2.0/24 scan");
  }

  @ParameterizedTest
  @EnumSource(Format.class)
  void sevenLuredHostsGainNothingHoweverOftenTheyDial(Format format) throws Exception {
    assertThat(verdicts(format, use(format, Kind.TCP, 7, 1_000) + scan(format, "198.51.100.7")))
        .containsExactly(SCAN);
  }

  @ParameterizedTest
  @CsvSource({
    "6,7547,...AP.SF,6,900",
    "6,9999,...A..S.,1,60",
    "6,9999,...A....,3,120",
    "6,9999,........,1,44",
    "17,5060,........,1,400"
  })
  void answersToAScannerAtAServicesPortAreNoUse(
      int protocol, int port, String flags, int packets, int bytes) throws Exception {
    String answers =
        lines(
            50,
            i ->
                "%d.000,0.5,%d,203.0.113.%d,%d,198.51.100.7,80,%s,%d,%d,0.0.0.0"
                    .formatted(SECOND, protocol, i, port, flags, packets, bytes));
    assertThat(verdicts(Format.NFDUMP, answers + scan(Format.NFDUMP, "198.51.100.7")))
        .containsExactly(SCAN);
  }

  @Test
  void whatATunnelCarriesIsNoUse() throws Exception {
    String forged = use(Format.ZEEK, Kind.TCP, 50, 50).replace("}", ",\"tunnel_parents\":\"C1\"}");
    assertThat(verdicts(Format.ZEEK, forged + scan(Format.ZEEK, "198.51.100.7")))
        .containsExactly(SCAN);
  }

  @Test
  void useSparesForTwoHours() throws Exception {
    String later =
        scan(Format.FLOWS, "198.51.100.7").replace(SECOND + "000", (SECOND + 7_300) + "000");
    assertThat(verdicts(Format.FLOWS, use(Format.FLOWS, Kind.TCP, 50, 50) + later))
        .containsExactly(SCAN);
  }

  @ParameterizedTest
  @CsvSource({"10,0", "510,0", "520,1"})
  void anyHourCountsAndNotOnlyThatOfTheFirstCall(int apartSeconds, int verdicts) throws Exception {
    String call = "%d000,203.0.113.%d,198.51.100.8,443,completed,10,1300,0";
    String calls =
        call.formatted(SECOND - 3_560 - 7L * apartSeconds, 100)
            + "\n"
            + lines(8, i -> call.formatted(SECOND - (7L - i % 8) * apartSeconds, i));
    assertThat(verdicts(Format.FLOWS, calls + scan(Format.FLOWS, "198.51.100.7")))
        .hasSize(verdicts);
  }

  @Test
  void provenGuessingFromAServiceInUseCounts() throws Exception {
    String guesses =
        lines(15, _ -> SECOND + "000,198.51.100.7,203.0.113.5,22,completed,14,1900,2400");
    assertThat(verdicts(Format.FLOWS, use(Format.FLOWS, Kind.TCP, 50, 50) + guesses))
        .containsExactly("198.51.100.0/24 bruteforce");
  }

  @ParameterizedTest
  @CsvSource({"0,0", "6,1"})
  void soDoesAnAlertOnlyIfOurHostAnswered(int answers, int verdicts) throws Exception {
    String alert =
        """
        {"timestamp":"2025-01-01T00:00:09.000000+0000","event_type":"alert",\
        "src_ip":"198.51.100.7","src_port":40000,"dest_ip":"203.0.113.5","dest_port":445,\
        "proto":"TCP","alert":{"signature":"ET EXPLOIT Overflow","severity":2,\
        "category":"Attempted Administrator Privilege Gain"},\
        "flow":{"pkts_toserver":6,"pkts_toclient":%d,"bytes_toserver":900,"bytes_toclient":%d}}
        """
            .formatted(answers, 400 * answers);
    assertThat(verdicts(Format.EVE, alert)).hasSize(1);
    assertThat(verdicts(Format.EVE, use(Format.EVE, Kind.TCP, 50, 50) + alert)).hasSize(verdicts);
  }

  private static List<String> verdicts(Format format, String log) throws Exception {
    DryRun run = DryRun.of(format, log);
    assertThat(run.notes()).noneMatch(note -> note.contains("skipped"));
    return run.verdicts();
  }

  private static String use(Format format, Kind kind, int hosts, int dials) {
    int port = kind == Kind.UDP ? 53 : 443;
    return lines(
        dials, i -> line(format, kind, "203.0.113." + i % hosts, 40_000 + i, "198.51.100.8", port));
  }

  private static String scan(Format format, String source) {
    return lines(25, i -> line(format, Kind.SYN, source, 50_000 + i, "203.0.113." + i, 23));
  }

  private static String line(
      Format format, Kind kind, String from, int sourcePort, String to, int port) {
    boolean isSyn = kind == Kind.SYN;
    boolean isUdp = kind == Kind.UDP;
    int packets = kind == Kind.TCP ? 10 : 1;
    int bytes = kind == Kind.TCP ? 1_300 : 60;
    String line =
        switch (format) {
          case FLOWS ->
              "%d000,%s,%s,%d,%s,%d,%d,0"
                  .formatted(
                      SECOND, from, to, port, isSyn ? "refused" : "completed", packets, bytes);
          case NFDUMP ->
              "%d.000,0.5,%d,%s,%d,%s,%d,%s,%d,%d,0.0.0.0"
                  .formatted(
                      SECOND,
                      isUdp ? 17 : 6,
                      from,
                      sourcePort,
                      to,
                      port,
                      isSyn ? "......S." : isUdp ? "........" : "...AP.SF",
                      packets,
                      bytes);
          case ZEEK ->
              ("{'ts':%d,'id.orig_h':'%s','id.orig_p':%d,'id.resp_h':'%s','id.resp_p':%d,'proto':'%s',"
                      + "'conn_state':'%s','history':'%s','duration':0.5,'orig_pkts':%d,'orig_ip_bytes':%d}")
                  .formatted(
                      SECOND,
                      from,
                      sourcePort,
                      to,
                      port,
                      isUdp ? "udp" : "tcp",
                      isSyn ? "S0" : "SF",
                      isSyn ? "S" : isUdp ? "Dd" : "ShADadFf",
                      packets,
                      bytes);
          case EVE ->
              ("{'timestamp':'2025-01-01T00:00:00.000000+0000','event_type':'flow','src_ip':'%s',"
                      + "'src_port':%d,'dest_ip':'%s','dest_port':%d,'proto':'%s','flow':{'pkts_toserver':%d,"
                      + "'pkts_toclient':%d,'bytes_toserver':%d,'age':0},'tcp':{'tcp_flags_ts':'%s','tcp_flags_tc':'%s'}}")
                  .formatted(
                      from,
                      sourcePort,
                      to,
                      port,
                      isUdp ? "UDP" : "TCP",
                      packets,
                      isSyn ? 0 : packets,
                      bytes + 14 * packets,
                      isSyn ? "02" : "1b",
                      isSyn ? "00" : "1b");
        };
    return line.replace('\'', '"');
  }
}

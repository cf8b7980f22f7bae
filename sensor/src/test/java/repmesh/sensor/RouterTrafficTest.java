package repmesh.sensor;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.sensor.DryRun.FLOOD;
import static repmesh.sensor.DryRun.SCAN;
import static repmesh.sensor.DryRun.lines;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.sensor.read.Format;

/** Routers' records: sampled, without flags, and silent about answers. */
class RouterTrafficTest {
  private static final List<String> FLAGS =
      List.of("......S.", "...A....", "...AP...", "...A....", "...A...F");
  private static final List<Integer> SIZES = List.of(60, 52, 580, 52, 52);

  @ParameterizedTest
  @CsvSource({
    "1,true",
    "1000,true",
    "10000,true",
    "16384,true",
    "1,false",
    "1000,false",
    "10000,false"
  })
  void samplesOfBusyBrowsingAccuseNobody(int scale, boolean hasFlags) throws Exception {
    DryRun run = DryRun.of(Format.NFDUMP, browsing("198.51.100", scale, hasFlags));
    assertThat(run.verdicts()).isEmpty();
    assertThat(run.notes()).anyMatch(note -> note.contains("sampled"));
  }

  @ParameterizedTest
  @CsvSource({"1,......S.", "1000,......S.", "10000,......S.", "1000,........"})
  void aWideScanIsFoundAmongSamples(int scale, String flags) throws Exception {
    String scan = lines(20, i -> tcp(i, "198.51.100.7", i, 23, flags, scale, 44));
    assertThat(verdicts(browsing("192.0.2", scale, flags.contains("S")) + scan))
        .containsExactly(SCAN);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000, 20_000, 65_536, 100_000})
  void aFloodTakesTwentySamplesHoweverManyPacketsOneStandsFor(int scale) throws Exception {
    String syn = tcp(0, "198.51.100.7", 5, 443, "......S.", scale, 60) + "\n";
    assertThat(verdicts(syn.repeat(19))).isEmpty();
    assertThat(verdicts(syn.repeat(20))).containsExactly(FLOOD);
    assertThat(verdicts(datagrams(0, "UDP", 40_000, "80", scale, 60))).isEmpty();
  }

  @Test
  void aSampledSynAndItsRetryAreNoFlood() throws Exception {
    assertThat(
            verdicts(
                "1767261600.000,1.000,6,198.51.100.7,50000,203.0.113.5,443,......S.,20000,1200000"))
        .isEmpty();
  }

  @Test
  void aStatedRateMultipliesOnlyCountsThatAreNotMultipliedYet() throws Exception {
    String raw = datagrams(10, "UDP", 40_000, "80", 301, 100);
    assertThat(verdicts(raw)).isEmpty();
    assertThat(DryRun.of(Format.NFDUMP, 1_000, raw).verdicts()).containsExactly(FLOOD);
    assertThat(
            DryRun.of(Format.NFDUMP, 1_000, datagrams(10, "UDP", 40_000, "80", 30_000, 100))
                .verdicts())
        .isEmpty();
  }

  @Test
  void oneRoutersSamplesAmongAnothersWholeFlowsAccuseNobody() throws Exception {
    String whole = tcp(0, "192.0.2.9", 250, 80, "...AP.SF", 13, 171);
    assertThat(verdicts(browsing("198.51.100", 1, true).replace("\n", "\n" + whole + "\n")))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 44, 52, 60})
  void aScanIsFoundThoughTheRouterSendsNoFlags(int size) throws Exception {
    DryRun run =
        DryRun.of(
            Format.NFDUMP, lines(40, i -> tcp(i, "198.51.100.7", 5, 100 + i, "........", 1, size)));
    assertThat(run.verdicts()).containsExactly(SCAN);
    assertThat(run.notes()).singleElement().asString().contains("no TCP flags");
  }

  @Test
  void aFloodsVictimIsNoScannerThoughItsSynAcksShowNoFlags() throws Exception {
    assertThat(
            verdicts(
                lines(
                    20_000,
                    i ->
                        "1767261600,0,TCP,198.51.100.7,25565,203.0.113.%d,%d,........,1,44"
                            .formatted(i % 250, i * 7_919 % 65_536))))
        .isEmpty();
  }

  @Test
  void aFirewallsEventsWithNoCountsAreNoTries() throws Exception {
    DryRun run =
        DryRun.of(Format.NFDUMP, lines(40, i -> tcp(i, "198.51.100.7", i, 443, "........", 0, 0)));
    assertThat(run.verdicts()).isEmpty();
    assertThat(run.notes()).singleElement().asString().contains("no packets");
  }

  @ParameterizedTest
  @CsvSource({
    "ESP,0,0,1400",
    "GRE,0,0,1400",
    "UDP,40000,4500,600",
    "UDP,51820,40000,600",
    "UDP,40000,443,1350",
    "UDP,40000,5004,1356",
    "UDP,53,80,1400",
    "UDP,11211,40000,900",
    "UDP,1900,80,300",
    "UDP,0,0,1500",
    "ICMP,0,3.3,56"
  })
  void fastTunnelsStreamsAndReflectorsAreNoFlooders(
      String protocol, int sourcePort, String port, int size) throws Exception {
    assertThat(verdicts(datagrams(60, protocol, sourcePort, port, 4_000_001, size))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"UDP,80,1400", "UDP,53,70", "UDP,27015,60", "ICMP,8.0,84", "1,2048,84"})
  void otherDatagramsAsFastAreAFlood(String protocol, String port, int size) throws Exception {
    assertThat(verdicts(datagrams(60, protocol, 40_000, port, 4_000_001, size)))
        .containsExactly(FLOOD);
  }

  @ParameterizedTest
  @CsvSource({"11211,1", "1900,1", "53,0", "123,0", "161,0", "443,0", "5060,0"})
  void datagramsToManyHostsAreAScanOnlyAtAPortThatNobodyPolls(int port, int verdicts)
      throws Exception {
    assertThat(
            verdicts(
                lines(
                    200,
                    i ->
                        "1767261600,0,UDP,198.51.100.7,40000,203.0.113.%d,%d,........,1,70"
                            .formatted(i, port))))
        .hasSize(verdicts);
  }

  @Test
  void norIsAFloodsVictimAScannerWhileItsSynAcksGoOnlyToLowerPorts() throws Exception {
    assertThat(
            verdicts(
                lines(100, i -> tcp(0, "198.51.100.7", i, 20_000 + 97 * i, "........", 1, 44))))
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"8443,...AP.SF,1", "8443,........,1", "3478,...AP.SF,50", "50051,...AP.SF,50"})
  void aServerWhoseClientsHappenToHaveALoginPortIsNoGuesser(int port, String flags, int servers)
      throws Exception {
    var random = new Random(1);
    String answers =
        lines(
            20_000,
            i ->
                "%d,0.3,TCP,198.51.100.%d,%d,203.0.113.%d,%d,%s,9,4800"
                    .formatted(
                        1_767_261_600 + i / 40,
                        random.nextInt(servers),
                        port,
                        random.nextInt(250),
                        random.nextInt(3_072, 3_584),
                        flags));
    assertThat(verdicts(answers)).isEmpty();
    String guesses =
        lines(
            15,
            i ->
                "1767262100,2,TCP,198.51.100.77,50000,203.0.113.%d,3389,%s,14,2101"
                    .formatted(i, flags));
    assertThat(verdicts(answers + guesses)).containsExactly("198.51.100.0/24 bruteforce");
  }

  @Test
  void aFewSessionsAtOtherPortsHideNoGuesser() throws Exception {
    assertThat(
            verdicts(
                lines(
                    80,
                    i ->
                        tcp(
                            i,
                            "198.51.100.7",
                            i,
                            i % 2 == 0 ? 2_022 : 2_222,
                            "...AP.SF",
                            14,
                            150))))
        .containsExactly("198.51.100.0/24 bruteforce");
  }

  @ParameterizedTest
  @CsvSource({
    "40000,50051,...AP.SF",
    "55000,50051,...AP.SF",
    "40000,50051,...AP...",
    "2000,9051,...AP.SF"
  })
  void retriesInAnOutageAccuseNobodyWhicheverPortIsHigher(int from, int port, String flags)
      throws Exception {
    String record = "%d,0,TCP,198.51.100.7,%d,203.0.113.%d,%d,%s";
    String sessions =
        lines(12, i -> record.formatted(1_767_261_600, from + i, i, port, flags + ",91,40001"));
    String whole = lines(50, i -> tcp(0, "192.0.2." + i, 250, 80, "...AP.SF", 13, 171));
    String retries =
        lines(
            300,
            i ->
                whole
                    + record.formatted(
                        1_767_261_630, from + 20 + i, i < 24 ? i % 12 : 0, port, "......S.,1,60"));
    assertThat(verdicts(whole + sessions + retries)).isEmpty();
    assertThat(verdicts(retries)).containsExactlyInAnyOrder(SCAN, FLOOD);
  }

  @ParameterizedTest
  @CsvSource({"30,57001,1,0", "30,57,1000,0", "300,57001,1,1", "60000,29,1,1"})
  void streamsToManyPortsHaveTheLimitOfOneButASprayDoesNot(
      int ports, int packets, int rate, int verdicts) throws Exception {
    String log = lines(ports, i -> datagrams(60, "UDP", 40_000, "" + (5_000 + i), packets, 1_344));
    assertThat(DryRun.of(Format.NFDUMP, rate, log).verdicts()).hasSize(verdicts);
  }

  @ParameterizedTest
  @CsvSource({
    "16384,100,true",
    "16384,1000,true",
    "16384,10000,true",
    "30,1000,false",
    "500,1000,false",
    "100,10000,false"
  })
  void singleSamplesAreASprayOnlyIfTheyHitManyPorts(int ports, int rate, boolean isFlood)
      throws Exception {
    var random = new Random(1);
    String log =
        lines(
            3_000_000 / rate,
            _ -> datagrams(0, "UDP", 40_000, "" + (49_152 + random.nextInt(ports)), 1, 1_400));
    assertThat(DryRun.of(Format.NFDUMP, rate, log).verdicts().contains(FLOOD)).isEqualTo(isFlood);
  }

  private static String browsing(String network, int scale, boolean hasFlags) {
    return lines(
        240,
        i ->
            tcp(
                i,
                network + "." + i,
                i,
                443,
                hasFlags ? FLAGS.get(i % 5) : "........",
                scale,
                SIZES.get(i % 5)));
  }

  private static String tcp(
      int second, String source, int host, int port, String flags, int packets, int size) {
    return "%d.000,0.000,6,%s,50000,203.0.113.%d,%d,%s,%d,%d"
        .formatted(1_767_261_600 + second, source, host, port, flags, packets, packets * size);
  }

  private static String datagrams(
      int seconds, String protocol, int sourcePort, String port, long packets, int size) {
    return "1767261600.000,%d.000,%s,198.51.100.7,%d,203.0.113.5,%s,........,%d,%d"
        .formatted(seconds, protocol, sourcePort, port, packets, packets * size);
  }

  private static List<String> verdicts(String log) throws Exception {
    DryRun run = DryRun.of(Format.NFDUMP, log);
    assertThat(run.notes()).noneMatch(note -> note.contains("skipped"));
    return run.verdicts();
  }
}

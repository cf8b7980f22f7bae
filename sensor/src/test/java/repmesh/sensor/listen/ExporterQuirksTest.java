package repmesh.sensor.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.sensor.listen.Exports.ENDS;
import static repmesh.sensor.listen.Exports.set;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.HalfSession;
import repmesh.sensor.read.Sampling;

/** Routers and firewalls that share an address, restart, or say less than they seem to. */
class ExporterQuirksTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final int UPTIME = 86_400_000;
  private static final int SYN = 0x02;
  private static final int SESSION = 0x1b;
  private static final Prefix VISITOR = Prefix.parse("198.51.100.7/32");
  private static final Prefix HONEYPOT = Prefix.parse("203.0.113.66/32");

  /** The usual fields, the start and the end, and then the interface and a firewall's event. */
  private static final String TEMPLATE =
      set(0, "0100 000c" + Exports.FIELDS + "0016 0004 0015 0004 000a 0001 00e9 0001");

  private static final String CALL = flow(16_384, 17, 0, 3_001, 600_200, 60_000, 0);

  private final List<String> caveats = new ArrayList<>();
  private final ExportDecoder decoder = new ExportDecoder(Sampling.UNSTATED, caveats::add);
  private final Allowlist none = new Allowlist(List.of());
  private final Detectors detectors =
      new Detectors(new Networks(none, none, new Allowlist(List.of(HONEYPOT)), 24, 48));
  private String address = "192.0.2.1/32";
  private int port = 50_000;
  private int uptime = UPTIME;
  private int sequence = 100;

  @Test
  void aSessionWithOnlyItsFirstPacketsFlagsIsNoTry() {
    assertThat(
            send(
                TEMPLATE + tcp(1, SYN, 14, 2_600) + tcp(2, SYN, 400, 21_500) + tcp(3, SYN, 3, 180)))
        .extracting(Flow::fate)
        .containsExactly(Fate.CLAIMED, Fate.CLAIMED, Fate.REFUSED);
  }

  @Test
  void aFirewallsWordThatASessionBeganIsNoTry() {
    assertThat(send(TEMPLATE + tcp(1, SYN, 1, 70).replaceAll("00$", "01"))).isEmpty();
    assertThat(send(tcp(2, SYN, 1, 70).replaceAll("00$", "03"))).hasSize(1);
  }

  @Test
  void aConnectionWithNoFlagsThatIsSeenAgainIsNoNewTry() {
    assertThat(
            send(TEMPLATE
                    + flow(50_000, 6, 0, 1, 52, 0, 120_000)
                    + flow(50_000, 6, 0, 1, 52, 0, 45_000))
                .getLast()
                .fate())
        .isEqualTo(Fate.PARTIAL);
  }

  @Test
  void theFirstKeepAlivesOfManyConnectionsAreNoScan() {
    send(TEMPLATE);
    for (int host = 0; host < 20; host++) {
      send(tcp(host, 0, 1, 52).replace("cb007105", "cb0071%02x".formatted(host)));
    }
    assertThat(detectors.conclude()).isEmpty();
  }

  @Test
  void twoProcessesAtOneAddressEachHaveTheirTemplates() {
    send(TEMPLATE);
    port++;
    sequence = 7;
    assertThat(send(CALL)).isEmpty();
    send(TEMPLATE.replace("0008 0004 000c 0004", "000c 0004 0008 0004"));
    port--;
    sequence = 101;
    assertThat(send(CALL)).extracting(Flow::source).containsExactly(VISITOR);
  }

  @Test
  void oneThatMovesToAnotherPortKeepsThem() {
    send(TEMPLATE + rate(1, 0));
    port++;
    assertThat(send(CALL)).extracting(Flow::sampling).containsExactly(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {50_000, 50_001})
  void neitherATemplateNorARateOutlivesARestart(int nextPort) {
    send(TEMPLATE + rate(1, 0));
    port = nextPort;
    uptime = 90_000;
    sequence = 2;
    assertThat(send(CALL)).isEmpty();
    assertThat(send(TEMPLATE + CALL)).extracting(Flow::sampling).containsExactly(1);
  }

  @Test
  void norDoesARateOutliveARestartOfIpfixAtTheSamePort() {
    decode(
        Exports.ipfix(
                1, set(3, "0101 0002 0001 0095 0004 0022 0004") + set(257, "00000001 000003e8"))
            .replace("00000064 00000000", "00000010 00100000"));
    assertThat(decode(Exports.ipfix(1, set(2, Exports.TEMPLATE) + set(256, Exports.FLOW))))
        .extracting(Flow::sampling)
        .containsExactly(1);
  }

  @Test
  void anInterfacesRateHoldsForNoOther() {
    assertThat(send(TEMPLATE + rate(2, 1) + CALL)).extracting(Flow::sampling).containsExactly(1);
    assertThat(send(rate(2, 2) + CALL.replace("4000 0016", "4002 0016")))
        .extracting(Flow::sampling)
        .containsExactly(1_000);
  }

  @Test
  void aRateOfWholeFlowsMultipliesNoCounts() {
    send(TEMPLATE + rate(1, 0));
    for (int i = 0; i < 10; i++) {
      send(tcp(i, SESSION, 14, 2_600));
    }
    assertThat(send(CALL)).extracting(Flow::packets).containsExactly(3_001L);
  }

  @Test
  void anAgentThatSendsEveryPacketHasNoneCountedTwice() {
    assertThat(decode(Exports.sflow("0800" + Exports.IP_PACKET).replace("000003e8", "00000001")))
        .singleElement()
        .matches(flow -> flow.packets() == 1 && flow.isSampled());
  }

  @ParameterizedTest
  @ValueSource(strings = {"192.0.2.1/32", "192.0.2.2/32"})
  void aSessionCountsOnceThoughTwoInterfacesOrRoutersSeeIt(String second) {
    assertThat(send(TEMPLATE + tcp(1, SESSION, 22, 4_100))).hasSize(1);
    address = second;
    assertThat(send(TEMPLATE + tcp(1, SESSION, 22, 4_100))).isEmpty();
    assertThat(send(tcp(2, SESSION, 22, 4_100))).hasSize(1);
  }

  @Test
  void soDoesAFailedTryThatOneRouterSeesOnTwoInterfaces() {
    String once = tcp(1, SYN, 1, 60);
    assertThat(send(TEMPLATE + once + once.replaceAll("02 00$", "03 00"))).hasSize(1);
  }

  @Test
  void aFloodIsFoundThoughOneRouterExportsLaterThanAnother() {
    send(TEMPLATE);
    for (int i = 0; i < 600; i++) {
      send(flow(40_000 + i, 6, SYN, 1, 60, 0, i % 2 == 0 ? 15_000 : 60_000));
    }
    assertThat(detectors.conclude()).hasSize(1);
  }

  @Test
  void aFloodOfIcmpWithNoTypeAccusesNobodyAndSaysWhy() {
    assertThat(
            send(
                TEMPLATE
                    + flow(0, 1, 0, 3_000_001, 252_000_084, 60_000, 0).replace(" 0016 ", " 0000 ")))
        .isEmpty();
    assertThat(caveats).singleElement().asString().contains("export the type");
  }

  @Test
  void aShortFloodFromManyPortsIsFound() {
    send(TEMPLATE);
    for (int i = 0; i < 100; i++) {
      send(flow(45_000 + i, 17, 0, 5_001, 300_060, 10_000, 0));
    }
    assertThat(detectors.conclude()).hasSize(1);
  }

  @Test
  void aRecordFromBeforeTheRateHidesNoFloodThatKeepsItsFirstStart() {
    send(TEMPLATE + flow(45_000, 17, 0, 6_001, 360_060, 60_000, 480_000));
    send(rate(1, 0));
    int told = 0;
    for (int minute = 2; minute < 10; minute++) {
      send(flow(45_000, 17, 0, 6_001, 360_060, 60_000 * minute, 60_000 * (9 - minute)));
      told += detectors.conclude().size();
    }
    assertThat(told).isPositive();
  }

  @Test
  void aFloodThatMovesToAnotherRouterCountsFromItsFirstRecordThere() {
    send(TEMPLATE + flow(45_000, 17, 0, 10, 600, 1_000, 60_000));
    address = "192.0.2.2/32";
    send(TEMPLATE + flow(45_000, 17, 0, 3_000_001, 180_000_060, 60_000, 0));

    assertThat(detectors.conclude()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_500, 15_000, 58_500})
  void twoRoutersThatTakeTurnsCountNoMomentTwice(int lagMillis) {
    long packets = 0;
    for (int age = 300_000; age >= 60_000; age -= 60_000) {
      for (int router = 0; router < 2; router++) {
        address = "192.0.2.%d/32".formatted(1 + router);
        packets +=
            send(TEMPLATE + flow(45_000, 17, 0, 6_000, 360_000, 60_000, age - router * lagMillis))
                .stream()
                .mapToLong(Flow::packets)
                .sum();
      }
    }

    assertThat(packets).isBetween(30_000L, 30_200L + lagMillis / 10);
  }

  @Test
  void aLastingFloodIsToldAgainThoughItsRecordsKeepTheFirstStart() {
    send(TEMPLATE);
    int told = 0;
    for (int minute = 1; minute < 10; minute++) {
      send(flow(45_000, 17, 0, 3_000_001, 180_000_060, 60_000 * minute, 60_000 * (9 - minute)));
      told += detectors.conclude().size();
    }
    assertThat(told).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aConnectionThatTheHoneypotBeganIsNoVisit(boolean honeypotBegan) {
    detectors.see(half(honeypotBegan ? 2_050 : 1_950, HONEYPOT, 40_000, VISITOR, 50_000));
    detectors.see(half(2_000, VISITOR, 50_000, HONEYPOT, 40_000));
    assertThat(detectors.conclude()).hasSize(honeypotBegan ? 0 : 2);
  }

  @Test
  void norIsOneFromALowPortOrOneOfUnknownLength() {
    for (long millis : new long[] {2_050, -1}) {
      detectors.see(half(millis, HONEYPOT, 20_000, VISITOR, 50_000));
      detectors.see(half(2_000, VISITOR, 50_000, HONEYPOT, 20_000));
    }
    assertThat(detectors.conclude()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServerWhoseClientsHappenToHaveAnAmplifiersPortIsNoScanner(boolean hasOtherClients) {
    for (int i = 0; i < 1_000; i++) {
      int to = hasOtherClients && i % 20 > 0 ? 2_000 + 50 * i : 1_900;
      detectors.see(
          new Flow(NOW, VISITOR, Prefix.v4(0x05000000 + i, 32), to, Fate.ONE_WAY, 2, 393, 40));
    }
    assertThat(detectors.conclude()).hasSize(hasOtherClients ? 0 : 1);
  }

  @Test
  void aSynThatIsSentAgainIsOneTry() {
    assertThat(
            send(
                TEMPLATE
                    + flow(50_000, 6, SYN, 5, 300, 15_000, 109_000)
                    + flow(50_000, 6, SYN, 1, 60, 0, 93_000)
                    + flow(50_000, 6, SYN, 1, 60, 0, 61_000)))
        .hasSize(1);
  }

  @Test
  void thePiecesOfASessionWithNoFlagsAreOneLogin() {
    send(TEMPLATE);
    for (int i = 0; i < 16; i++) {
      send(flow(50_000, 6, 0, 24 + i, 1_700 + 71 * i, 4_000, (15 - i) * 30_000));
    }
    assertThat(detectors.conclude()).isEmpty();
  }

  /** Through one to three routers or caches, each with its own timeout and way to count. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aStreamIsAFloodOnlyByItsTrueRateHoweverItIsExported(int seed) {
    var draw = new SplittableRandom(seed);
    int perSecond = seed % 2 == 0 ? 18_001 : 22_001;
    int[] ways = draw.ints(draw.nextInt(1, 4), 0, 16).toArray();
    for (int second = 1; second <= 240; second++) {
      for (int way : ways) {
        int timeout = List.of(5, 10, 15, 60).get(way / 4);
        if (second % timeout == 0) {
          int span = way % 2 == 0 ? timeout : second;
          address = "192.0.2.%d/32".formatted(way & 2);
          send(
              TEMPLATE
                  + flow(
                      45_000,
                      17,
                      0,
                      perSecond * span,
                      perSecond * span * 99 + 1,
                      span * 1_000,
                      (240 - second) * 1_000));
        }
      }
    }
    assertThat(detectors.conclude()).hasSize(seed % 2);
  }

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @Test
  void aStreamThatOneAgentSamplesAtTwoPortsCountsAtOne() {
    String sample = Exports.sflow("0800" + Exports.IP_PACKET);
    assertThat(decode(sample)).hasSize(1);
    assertThat(decode(sample.replace("00000001 000003e8", "00000002 000003e8"))).isEmpty();
    String next = sample.replace("c0000201 00000000 00000001", "c0000201 00000000 00000002");
    assertThat(decode(next)).hasSize(1);
  }

  @Test
  void aGuessThatPacketsAreSampledMultipliesNoCount() {
    send(TEMPLATE + tcp(1, 0x10, 1, 52) + tcp(2, 0x10, 1, 52) + tcp(3, 0x10, 1, 52));
    assertThat(send(CALL)).extracting(Flow::packets).containsExactly(3_001L);
  }

  @Test
  void aSamplersRateHoldsForNoFlowThatDoesNotNameIt() {
    send(set(1, "0101 0004 0008 0001 0004 0030 0001 0032 0004") + set(257, "00000000 01 000003e8"));
    assertThat(send(TEMPLATE + CALL)).extracting(Flow::sampling).containsExactly(1);
    assertThat(caveats).singleElement().asString().contains("--sampling");
  }

  @ParameterizedTest
  @CsvSource({"3,7,1", "4,7,1", "5,300,1", "5,256,1000"})
  void norDoesThatOfALineCardACacheOrAnotherTemplate(int scope, int number, int expected) {
    assertThat(send(TEMPLATE + rate(scope, number) + CALL))
        .extracting(Flow::sampling)
        .containsExactly(expected);
  }

  @Test
  void norDoesThatOfAnotherDomain() {
    decode(
        Exports.ipfix(
            1, set(3, "0101 0002 0001 0095 0004 0022 0004") + set(257, "00000001 000003e8")));
    assertThat(decode(Exports.ipfix(2, set(2, Exports.TEMPLATE) + set(256, Exports.FLOW))))
        .extracting(Flow::sampling)
        .containsExactly(1);
  }

  @Test
  void anOldFlowKeepsItsAge() {
    assertThat(send(TEMPLATE + flow(50_000, 6, SYN, 1, 60, 0, 3_600_000)))
        .extracting(Flow::atMillis)
        .containsExactly(NOW - 3_600_000);
  }

  @Test
  void ipfixsUptimeCountsFromTheBootThatARecordOrAnOptionStates() {
    String boot = "%016x".formatted(40_000);
    String end = "%08x".formatted(53_000);
    for (String datagram :
        List.of(
            Exports.ipfix(
                1,
                set(2, "0100 000a 00a0 0008 0015 0004" + Exports.FIELDS)
                    + set(256, boot + end + Exports.FLOW)),
            Exports.ipfix(
                2,
                set(3, "0101 0002 0001 008f 0004 00a0 0008")
                    + set(257, "00000001" + boot)
                    + set(2, "0100 0009 0015 0004" + Exports.FIELDS)
                    + set(256, end + Exports.FLOW.replace("9c40", "9c41"))))) {
      assertThat(decode(datagram)).extracting(Flow::atMillis).containsExactly(NOW - 7_000);
    }
  }

  private static HalfSession half(long millis, Prefix from, int fromPort, Prefix to, int toPort) {
    HalfSession.Start start = millis < 0 ? null : new HalfSession.Start(0, UPTIME - (int) millis);
    return new HalfSession(NOW, millis, from, fromPort, to, toPort, true, start);
  }

  /** One in 1,000. Scope 1 is the system, and 2 an interface. */
  private static String rate(int scope, int number) {
    return set(1, "0101 0004 0004 %04x 0004 0022 0004 0000".formatted(scope))
        + set(257, "%08x 000003e8".formatted(number));
  }

  private static String tcp(int number, int flags, int packets, int bytes) {
    return flow(50_000 + number, 6, flags, packets, bytes, packets == 1 ? 0 : 900, 0);
  }

  /** To port 22, by interface 2. */
  private static String flow(
      int sourcePort, int protocol, int flags, int packets, int bytes, int millis, int ageMillis) {
    int end = UPTIME - ageMillis;
    return set(
        256,
        ENDS
            + "%04x 0016 %02x %02x %08x %016x %08x %08x 02 00"
                .formatted(sourcePort, protocol, flags, packets, bytes, end - millis, end));
  }

  private List<Flow> send(String sets) {
    return decode("0009 0001 %08x 00000000 %08x 00000000".formatted(uptime, sequence++) + sets);
  }

  private List<Flow> decode(String hex) {
    var flows = new ArrayList<Flow>();
    decoder.decode(
        new Datagram(Prefix.parse(address), port, ByteBuffer.wrap(Exports.bytes(hex)), NOW),
        seen -> {
          detectors.see(seen);
          if (seen instanceof Flow flow) {
            flows.add(flow);
          }
        });
    return flows;
  }
}

package repmesh.sensor.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static repmesh.sensor.listen.Exports.ENDS;
import static repmesh.sensor.listen.Exports.FIELDS;
import static repmesh.sensor.listen.Exports.FLOW;
import static repmesh.sensor.listen.Exports.IP_PACKET;
import static repmesh.sensor.listen.Exports.set;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.Sampling;
import repmesh.testing.KnownBug;

/** Exporters behind a relay, flows within tunnels, and facts that have several places. */
class RelaysAndTunnelsTest {
  private static final Prefix VISITOR = Prefix.parse("198.51.100.7/32");
  private static final String PLAIN = set(2, Exports.TEMPLATE);
  private static final String SWAPPED = PLAIN.replace("0008 0004 000c 0004", "000c 0004 0008 0004");
  private static final String RATE =
      set(3, "0101 0002 0001 0090 0004 0022 0004") + set(257, "00000002 000003e8");
  private static final String CORE =
      "20010db8aaaa0000 0000000000000001 20010db8aaaae000 0000000000000000";
  private static final String FRAME = "000000000000 000000000000 0800" + IP_PACKET;
  private static final String SRV6 =
      set(2, "0100 000e 001b 0010 001c 0010 0007 0002 000b 0002 0004 0001 0006 0001" + FIELDS);

  private final List<String> caveats = new ArrayList<>();
  private ExportDecoder decoder = new ExportDecoder(Sampling.UNSTATED, caveats::add);
  private final Allowlist none = new Allowlist(List.of());
  private final Detectors detectors =
      new Detectors(
          new Networks(
              none, none, new Allowlist(List.of(Prefix.parse("203.0.113.66/32"))), 24, 48));
  private int port = 50_000;
  private long nowMillis = 1_800_000_000_000L;
  private int connections;

  @ParameterizedTest
  @CsvSource({"9000000,5000", "5000,9000000", "5100,5000", "-5000,5000000"})
  void twoRoutersAtOnePortEachKeepTheirTemplatesAndRates(int one, int other) {
    ipfix(one, PLAIN + RATE);
    ipfix(other, SWAPPED);
    for (int i = 0; i < 5; i++) {
      assertThat(ipfix(one + 1 + i, syn()))
          .singleElement()
          .returns(VISITOR, Flow::source)
          .returns(1_000, Flow::sampling);
      assertThat(ipfix(other + i, syn()))
          .singleElement()
          .returns(VISITOR, Flow::destination)
          .returns(1, Flow::sampling);
    }
    assertThat(caveats).anyMatch(caveat -> caveat.contains("relay"));
  }

  /** The second router's first datagram looks like the first one's after a loss. */
  @Test
  void aRunThatMayHaveTakenAnothersDatagramsIsNotReadUntilItsTemplatesAreStatedAgain() {
    ipfix(5_000, PLAIN + RATE);
    ipfix(5_100, SWAPPED);
    for (int i = 0; i < 3; i++) {
      assertThat(ipfix(5_001 + i, syn())).isEmpty();
      assertThat(ipfix(5_100 + i, syn())).isEmpty();
    }
    assertThat(caveats).anyMatch(caveat -> caveat.contains("dropped") && caveat.contains("relay"));

    ipfix(5_004, PLAIN + RATE);
    ipfix(5_103, SWAPPED);
    assertThat(ipfix(5_005, syn()))
        .extracting(Flow::source, Flow::sampling)
        .containsExactly(tuple(VISITOR, 1_000));
    assertThat(ipfix(5_103, syn()))
        .extracting(Flow::destination, Flow::sampling)
        .containsExactly(tuple(VISITOR, 1));
  }

  @Test
  void aLowerNumberIsLateOnlyIfItFillsAGap() {
    ipfix(5_000, PLAIN + RATE);
    assertThat(ipfix(5_002, syn())).hasSize(1);
    assertThat(ipfix(5_001, syn())).extracting(Flow::sampling).containsExactly(1_000);
    assertThat(ipfix(5_003, syn())).hasSize(1);
    assertThat(caveats).isEmpty();
    assertThat(ipfix(4_900, syn())).isEmpty();
  }

  /** The first router's loss takes it past the second, or the two reach one number. */
  @ParameterizedTest
  @CsvSource({"5100,5200", "5002,5003"})
  void aDatagramThatFitsTwoRoutersIsReadAsNeithers(int other, int doubtful) {
    ipfix(other, SWAPPED);
    assertThat(ipfix(other, syn())).hasSize(1);
    ipfix(5_000, PLAIN + RATE);
    assertThat(ipfix(5_001, syn() + syn())).hasSize(2);

    assertThat(ipfix(doubtful, syn())).isEmpty();
    assertThat(caveats).anyMatch(caveat -> caveat.contains("dropped"));
  }

  @ParameterizedTest
  @ValueSource(ints = {Sampling.UNSTATED, 1})
  void aRoutersRateIsNotLentToTheFlowsOfAnotherDomain(int given) {
    decoder = new ExportDecoder(given, caveats::add);
    assertThat(ipfix(0, PLAIN + RATE + syn())).extracting(Flow::sampling).containsExactly(1_000);

    assertThat(decode(Exports.ipfix(2, PLAIN + syn())))
        .hasSize(given)
        .allMatch(flow -> flow.sampling() == 1);
    assertThat(caveats).hasSize(1 - given).allMatch(caveat -> caveat.contains("--sampling"));
  }

  @Test
  void theirUptimesTellThemApartInNetflow9() {
    netflow9(1, 86_400_000, 0, set(0, Exports.TEMPLATE));
    netflow9(1, 500_000, 0, SWAPPED.replaceFirst("0002", "0000"));
    for (int i = 2; i < 5; i++) {
      assertThat(netflow9(i, 86_400_000, 0, syn()))
          .extracting(Flow::source)
          .containsExactly(VISITOR);
      assertThat(netflow9(i, 500_000, 0, syn()))
          .extracting(Flow::destination)
          .containsExactly(VISITOR);
    }
  }

  /** The numbers are those of an H3C's and a Huawei's captures. */
  @ParameterizedTest
  @CsvSource({"2855,60342277", "29210,129954", "12,133"})
  void aRouterMayNumberItsTemplatesApartFromItsFlows(int templates, int flows) {
    netflow9(flows, 500_000, 0, syn());
    for (int i = 1; i < 5; i++) {
      netflow9(templates + i, 500_000, 0, set(0, Exports.TEMPLATE));
      assertThat(netflow9(flows + i, 500_000, 0, syn()))
          .extracting(Flow::source)
          .containsExactly(VISITOR);
    }
    assertThat(caveats).isEmpty();
  }

  @Test
  void theTemplatesOfAnotherRouterAreNotBorrowed() {
    netflow9(2_855, 86_400_000, 0, set(0, Exports.TEMPLATE));
    assertThat(netflow9(9_000_000, 500_000, 0, syn())).as("another uptime").isEmpty();
    netflow9(2_856, 86_400_000, 0, syn());
    assertThat(netflow9(90_000_000, 86_400_000, 0, syn())).as("it has its own flows").isEmpty();
    ipfix(2_855, PLAIN);
    assertThat(ipfix(9_000_000, syn())).as("no uptime").isEmpty();
  }

  @Test
  void twoExportersOfOneHostWithTheSameTemplateBothKeepIt() {
    ipfix(0, PLAIN);
    port++;
    ipfix(0, PLAIN);
    assertThat(ipfix(0, syn())).hasSize(1);
  }

  @Test
  void aCopyThatCouldNotBeReadHidesNoneThatCan() {
    String flow = syn();
    assertThat(ipfix(0, flow)).isEmpty();
    port++;
    ipfix(0, PLAIN);
    assertThat(ipfix(0, flow)).hasSize(1);
  }

  @Test
  void aRestartShortlyBeforeTheSequenceWrapsEndsTheOldRate() {
    ipfix(-30_000, PLAIN + RATE);
    assertThat(ipfix(0, PLAIN + syn())).extracting(Flow::sampling).containsExactly(1);
  }

  @Test
  void aLossAfterAPauseOfTheSensorIsNoOtherRouter() {
    netflow9(1, 500_000, 0, set(0, Exports.TEMPLATE));
    nowMillis += 60_000;
    netflow9(2, 500_010, 0, syn());
    assertThat(netflow9(900, 560_000, 0, syn())).hasSize(1);
  }

  @Test
  void aRateForAllDomainsHoldsAgainOnceOneOfThemHasRestarted() {
    String rate = set(1, "0101 0004 0004 0001 0004 0022 0004 0000") + set(257, "00000000 000003e8");
    netflow9(5_000, 500_000, 0, rate);
    netflow9(5_000, 500_000, 1, set(0, Exports.TEMPLATE));
    netflow9(0, 500_000, 1, set(0, Exports.TEMPLATE));
    netflow9(5_001, 500_000, 0, rate);
    assertThat(netflow9(1, 500_000, 1, syn())).extracting(Flow::sampling).containsExactly(1_000);
  }

  @Test
  void aTemplateThatChangesBackIsNotUsedUntilItIsStatedAgain() {
    ipfix(0, PLAIN);
    ipfix(0, SWAPPED);
    assertThat(ipfix(0, PLAIN + syn())).isEmpty();
    assertThat(caveats).singleElement().asString().contains("back and forth");
    assertThat(ipfix(0, PLAIN + syn())).hasSize(1);
  }

  @Test
  void aRateFromAnotherPortIsNotAppliedAndThatIsSaid() {
    ipfix(0, RATE);
    port++;
    assertThat(ipfix(0, PLAIN + syn())).extracting(Flow::sampling).containsExactly(1);
    assertThat(caveats).singleElement().asString().contains("--sampling");
  }

  @ParameterizedTest
  @CsvSource({
    "0131 0004 0135 0004 0136 0004,000003e8 00000001 000003e8",
    "0131 0004 0135 0004 0136 0004,00000001 00000002 000007d0",
    "0131 0004 0135 0004 0136 0004,000003e8 00000000 00000000",
    "0130 0004 0133 0004 0134 0004,00000002 0000000a 00002706",
    "0130 0004 00d2 0004 0137 0008,00000004 00000000 3f50624dd2f1a9fc"
  })
  void aRateHasManyForms(String fields, String values) {
    ipfix(0, set(3, "0101 0004 0001 0095 0004" + fields) + set(257, "00000001" + values));
    assertThat(ipfix(1, PLAIN + syn())).extracting(Flow::sampling).containsExactly(1_000);
  }

  @ParameterizedTest
  @CsvSource({
    "40000,23,0,1",
    "40000,23,1001,1",
    "443,50000,1001,1",
    "40000,23,1004,0",
    "443,50000,0,0"
  })
  void aDenialWithNoCountIsATryUnlessItMayBeALatePacket(int from, int to, int reason, int tries) {
    String template =
        "0100 0007 0008 0004 000c 0004 0007 0002 000b 0002 0004 0001 9c45 0001 80ea 0002";
    String denial = ENDS + "%04x %04x 06 03 %04x".formatted(from, to, reason);
    assertThat(netflow9(1, 500_000, 0, set(0, template) + set(256, denial)))
        .hasSize(tries)
        .allMatch(flow -> flow.fate() == Fate.REFUSED);
  }

  @ParameterizedTest
  @CsvSource({"4,0", "8,1"})
  void onlyANarrowCountOfBytesMayHaveWrapped(int width, int verdicts) {
    String fields = FIELDS.replace("0001 0008", "00a1 0004 0001 %04x".formatted(width));
    String counts =
        ("%08x %08x %0" + 2 * width + "x")
            .formatted(4_800_000, 60_000, (int) (4_800_000L * 1_500) & 0xffff_ffffL);
    ipfix(0, set(2, "0100 0009" + fields) + set(256, ENDS + "9c40 80e9 11 00" + counts));
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  @Test
  void theInnerHeaderOfARecordIsTheFlows() {
    assertThat(ipfix(0, SRV6 + set(256, CORE + "0000 0000 04 00" + FLOW.replace("002c", "0064"))))
        .singleElement()
        .returns(VISITOR, Flow::source)
        .returns(Fate.REFUSED, Flow::fate)
        .returns(60L, Flow::bytes);
  }

  /** GTP's port reads as the type of a ping, and a later fragment has no ports. */
  @ParameterizedTest
  @ValueSource(strings = {"01", "11"})
  void aTunnelsPortsAreNotThoseOfAnInnerPacketThatHasNone(String protocol) {
    String answers = ENDS + "0000 0000" + protocol + "00 001e8480 0000000017d78400";
    assertThat(ipfix(0, SRV6 + set(256, CORE + "c000 0868 11 00" + answers))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "203.0.113.0/24,cb007105,1",
    "203.0.113.0/24,c0000205,0",
    "203.0.113.0/24,0a000005,0",
    "10.0.0.0/8,c0000205,1"
  })
  void aFlowWithinATunnelCountsOnlyIfItHasAPublicEndAtHome(String home, String to, int flows) {
    var own = new Allowlist(Networks.PRIVATE).with(List.of(Prefix.parseAnyLength(home)));
    decoder =
        new ExportDecoder(
            Sampling.UNSTATED, new Networks(own, none, none, 24, 48).publicHome(), caveats::add);
    String packet = IP_PACKET.replace(ENDS.strip(), "c6336407" + to);
    assertThat(sampled("04" + packet)).hasSize(flows);
    assertThat(caveats).hasSize(1 - flows);
  }

  @Test
  void aConversationWithinATunnelProvesNoVisitToAHoneypot() {
    String outer = CORE + "0000 0000 04 00";
    String rest = "06 1b 00000017 0000000000007530";
    ipfix(
        0,
        SRV6
            + set(
                256,
                outer
                    + "c6336407 cb007142 c350 0050"
                    + rest
                    + outer
                    + "cb007142 c6336407 0050 c350"
                    + rest));
    assertThat(detectors.conclude()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "04" + IP_PACKET,
        "2b 0402 0400 00000000 20010db8aaaae000 0000000000000000" + IP_PACKET,
        "8f" + FRAME,
        "2f 2000 0800 00000007" + IP_PACKET,
        "2f 0000 6558" + FRAME,
        "2f 0000 8847 00020140 00000000" + FRAME,
        "11 c000 12b5 0000 0000 0800 0000 00000100" + FRAME,
        "11 c000 17c1 0000 0000 0100 6558 00000100 00000000" + FRAME,
        "11 c000 19eb 0000 0000 00020140" + IP_PACKET,
        "11 0868 0868 0000 0000 30ff 002c 00000001" + IP_PACKET,
        "11 0868 0868 0000 0000 34ff 0034 00000001 000000 85 01 1001 00" + IP_PACKET
      })
  void soIsThatOfASampledPacket(String protocolAndPayload) {
    assertThat(sampled(protocolAndPayload))
        .singleElement()
        .returns(VISITOR, Flow::source)
        .returns(23, Flow::port)
        .returns(44_000L, Flow::bytes);
  }

  @Test
  void aTunnelThatHidesItsFlowsIsReported() {
    assertThat(sampled("04 4500")).isEmpty();
    assertThat(caveats).singleElement().asString().contains("within tunnels");
  }

  @ParameterizedTest
  @CsvSource({"400,0", "700,1"})
  void whatARouterSamplesOnItsWayInAndOutIsNotAdded(int samplesEach, int verdicts) {
    ipfix(0, RATE + set(2, "0100 0009 003d 0001" + FIELDS));
    for (int i = 0; i < 2 * samplesEach; i++) {
      ipfix(
          1 + i,
          set(
              256,
              "%02x".formatted(i % 2)
                  + ENDS
                  + "%04x 0035 11 00 00000001 %016x".formatted(40_000 + i, 80)));
    }
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  /** Each number is a datagram with one SYN. The rest of the run follows in order. */
  @ParameterizedTest
  @ValueSource(
      strings = {"3 1 2 4 5 6", "3 2 1 4 5 6", "2 4 1 3 5 6", "4 2 5 1 3 6", "2 3 4 5 3 6"})
  void datagramsThatAreOvertakenOrRepeatedCostNoTemplates(String order) {
    ipfix(5_000, PLAIN + RATE);
    for (String number : order.split(" ", -1)) {
      ipfix(5_000 + Integer.parseInt(number), set(256, FLOW.replace("9c40", "800" + number)));
    }
    for (int number = 7; number < 40; number++) {
      assertThat(ipfix(5_000 + number, syn())).hasSize(1);
    }
    assertThat(caveats).isEmpty();
  }

  /** The templates are in datagram 2, and the stream has had them before or not. */
  @ParameterizedTest
  @CsvSource({"1 3 2 4,true", "1 3 4 2,true", "3 2 1 4,true", "3 1 2 4,true", "1 3 2 4,false"})
  void norDoesATemplateThatIsOvertaken(String order, boolean isRepeat) {
    String template = set(0, Exports.TEMPLATE);
    netflow9(5_000, 90_000, 1, isRepeat ? template : syn());
    for (String number : order.split(" ", -1)) {
      netflow9(5_000 + Integer.parseInt(number), 90_000, 1, number.equals("2") ? template : syn());
    }
    for (int number = 5; number < 40; number++) {
      assertThat(netflow9(5_000 + number, 90_000, 1, syn())).hasSize(1);
    }
    assertThat(caveats).isEmpty();
  }

  /** IPFIX counts no templates, so those leave no gap. Earlier a datagram was lost. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneOfIpfixWithOrWithoutARecord(boolean hasRecord) {
    ipfix(5_000, PLAIN + syn());
    ipfix(5_002, syn());
    int next = hasRecord ? 5_004 : 5_003;
    ipfix(next, syn());
    ipfix(next + 1, syn());
    ipfix(5_003, PLAIN + (hasRecord ? syn() : ""));
    for (int number = 2; number < 40; number++) {
      assertThat(ipfix(next + number, syn())).hasSize(1);
    }
    assertThat(caveats).isEmpty();
  }

  @Test
  void aTemplateInAGapThatMayBeAnotherRoutersIsAppliedToNoRecord() {
    ipfix(5_000, PLAIN + syn());
    ipfix(5_100, syn());
    ipfix(5_001, SWAPPED + syn());
    for (int i = 1; i < 40; i++) {
      assertThat(ipfix(5_100 + i, syn())).isEmpty();
    }
  }

  @Test
  @KnownBug("overtaken-templates")
  void aLossBesideAnOvertakenDatagramCostsNoTemplates() {
    ipfix(5_000, PLAIN + syn());
    ipfix(5_003, syn());
    ipfix(5_001, syn());
    for (int number = 4; number < 40; number++) {
      ipfix(5_000 + number, syn());
    }
    assertThat(ipfix(5_040, syn())).hasSize(1);
  }

  @Test
  void aGapThatIsNeverClosedMayBeAnotherRoutersAndNothingIsReadMeanwhile() {
    ipfix(5_000, PLAIN + RATE);
    ipfix(5_100, syn());
    ipfix(5_001, syn());
    for (int i = 1; i < 40; i++) {
      assertThat(ipfix(5_100 + i, syn())).isEmpty();
    }
    assertThat(caveats).anyMatch(caveat -> caveat.contains("dropped"));
  }

  /** A flood is 600 samples. */
  @ParameterizedTest
  @CsvSource({"400,1,2,0", "700,1,2,1", "700,4,1,1", "400,4,1,0"})
  void aSampleCountsOnceWhicheverSubAgentSendsItAndHoweverOften(
      int samples, int subAgents, int copies, int verdicts) {
    for (int i = 0; i < samples; i++) {
      String packet =
          "0800 4500 0080 00000000 4011 0000" + ENDS + "%04x 0050".formatted(40_000 + i);
      String header = "c0000201 %08x %08x".formatted(i % subAgents, i / subAgents);
      for (int copy = 0; copy < copies; copy++) {
        decode(Exports.sflow(packet).replace("c0000201 00000000 00000001", header));
      }
    }
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  /** From two ports, one domain is two routers, which may both have seen the packets. */
  @ParameterizedTest
  @CsvSource({"2,1", "1,0"})
  void theLineCardsOfOneInterfaceAddUp(int otherDomain, int verdicts) {
    String template = set(0, "0100 000a 000a 0001 0022 0002" + FIELDS);
    for (int i = 0; i < 800; i++) {
      port = 50_000 + i % 2;
      String flow = "05 03e8" + ENDS + "%04x 0035 11 00 00000001 %016x".formatted(40_000 + i, 80);
      netflow9(
          1_000 * (i % 2) + i / 2,
          4_096,
          i % 2 == 0 ? 1 : otherDomain,
          (i < 2 ? template : "") + set(256, flow));
    }
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  /** What comes between the last label and IP. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "00000000 020000000001 020000000002 0800",
        "000000000001 020000000002 0800",
        "440000000001 020000000002 0800",
        "640000000001 020000000002 8100 0001 0800",
        "a80000000001 020000000002 0800"
      })
  void whatMplsCarriesIsReadAsATunnelsFlow(String between) {
    String datagram = Exports.sflow("8847 00010040 00020140" + between + IP_PACKET);
    assertThat(decode(datagram)).extracting(Flow::source).containsExactly(VISITOR);
    decoder = new ExportDecoder(Sampling.UNSTATED, _ -> false, caveats::add);
    assertThat(decode(datagram)).isEmpty();
    assertThat(caveats).singleElement().asString().contains("no public end");
  }

  @Test
  void aCallShowsUseUnderLabelsButNotWithinATunnelThatAStrangerCanSend() {
    String call = "4500 0080 00000000 4011 0000" + ENDS + "9c40 0035";
    assertThat(decode(Exports.sflow("8847 00020140" + call)))
        .extracting(Flow::mayBeInduced)
        .containsExactly(false);
    String outer = "4500 0094 00000000 4004 0000 c0000209 cb007109";
    assertThat(decode(Exports.sflow("8847 00020140" + outer + call)))
        .extracting(Flow::mayBeInduced)
        .containsExactly(true);
  }

  @Test
  void manySamplesThatCannotBeReadAreReported() {
    for (int i = 0; i < 100; i++) {
      decode(Exports.sflow("88e7 %08x".formatted(i)));
    }
    assertThat(caveats).singleElement().asString().contains("passed over");
  }

  /** One packet, with nProbe's count of the answers or a router's of the same packet. */
  @ParameterizedTest
  @CsvSource({
    "40000,23,16,40,1",
    "40000,23,16,44,1",
    "40000,443,12,60,1",
    "40000,443,12,44,0",
    "25565,9000,16,40,0"
  })
  void theFlagsOfTheAnswersAreNotTheSources(
      int from, int to, String flags, int outBytes, int tries) {
    String flow =
        "01 %02x".formatted(outBytes)
            + ENDS
            + "%04x %04x 06 %s 00000001 %016x".formatted(from, to, flags, 44);
    assertThat(ipfix(0, set(2, "0100 000a 0018 0001 0017 0001" + FIELDS) + set(256, flow)))
        .filteredOn(it -> it.fate() == Flow.Fate.REFUSED)
        .hasSize(tries);
  }

  /** No packet has both a SYN and a reset. A SYN-ACK alone may be a server's. */
  @ParameterizedTest
  @CsvSource({"40000,23,16,1,1", "40000,443,12,1,0", "25565,9000,16,1,0", "40000,23,16,3,0"})
  void norAreTheyWhereNoAnswersAreCounted(int from, int to, String flags, int packets, int tries) {
    String flow =
        ENDS + "%04x %04x 06 %s %08x %016x".formatted(from, to, flags, packets, 44 * packets);
    assertThat(ipfix(0, PLAIN + set(256, flow)))
        .filteredOn(it -> it.fate() == Flow.Fate.REFUSED)
        .hasSize(tries);
  }

  private List<Flow> sampled(String protocolAndPayload) {
    return decode(
        Exports.sflow(
            "86dd 60000000 0100"
                + protocolAndPayload.substring(0, 2)
                + "40"
                + CORE
                + protocolAndPayload.substring(2)));
  }

  private String syn() {
    return set(256, FLOW.replace("9c40", "%04x".formatted(40_000 + connections++)));
  }

  private List<Flow> ipfix(int sequence, String sets) {
    return decode(
        Exports.ipfix(1, sets)
            .replaceFirst("00000064 00000000", "00000064 %08x".formatted(sequence)));
  }

  private List<Flow> netflow9(int sequence, int uptimeMillis, int domain, String sets) {
    return decode(
        "0009 0001 %08x 00000000 %08x %08x".formatted(uptimeMillis, sequence, domain) + sets);
  }

  private List<Flow> decode(String hex) {
    var flows = new ArrayList<Flow>();
    decoder.decode(
        new Datagram(
            Prefix.parse("192.0.2.1/32"), port, ByteBuffer.wrap(Exports.bytes(hex)), nowMillis),
        seen -> {
          detectors.see(seen);
          if (seen instanceof Flow flow) {
            flows.add(flow);
          }
        });
    return flows;
  }
}

package repmesh.sensor.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.sensor.listen.Exports.FIELDS;
import static repmesh.sensor.listen.Exports.FLOW;
import static repmesh.sensor.listen.Exports.TEMPLATE;
import static repmesh.sensor.listen.Exports.ipfix;
import static repmesh.sensor.listen.Exports.netflow5;
import static repmesh.sensor.listen.Exports.netflow9;
import static repmesh.sensor.listen.Exports.set;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Flow.Fate;
import repmesh.sensor.read.Sampling;

class ExportDecoderTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final Prefix ROUTER = Prefix.parse("192.0.2.1/32");

  private final List<String> caveats = new ArrayList<>();
  private ExportDecoder decoder = new ExportDecoder(Sampling.UNSTATED, caveats::add);

  @ParameterizedTest
  @MethodSource("repmesh.sensor.listen.Exports#ofEachKind")
  void everyProtocolGivesTheSameFlowAtItsExportersRate(String datagram) {
    assertThat(decode(datagram))
        .containsExactly(
            new Flow(
                NOW,
                Prefix.parse("198.51.100.7/32"),
                Prefix.parse("203.0.113.5/32"),
                23,
                Fate.REFUSED,
                1_000,
                44_000,
                0,
                1_000));
    assertThat(losses()).isEqualTo(Losses.NONE);
  }

  @Test
  void aTemplateHoldsOnlyForItsExporterAndDomainAndUntilItIsWithdrawn() {
    decode(ipfix(1, set(2, TEMPLATE)));
    assertThat(decode(ipfix(1, set(256, FLOW)))).hasSize(1);
    assertThat(decode(ipfix(2, set(256, FLOW)))).isEmpty();
    assertThat(decode(Prefix.parse("192.0.2.2/32"), ipfix(1, set(256, FLOW)))).isEmpty();
    assertThat(decode(ipfix(1, set(2, "0100 0000") + set(256, FLOW)))).isEmpty();
    assertThat(losses().withoutTemplate()).isEqualTo(3);
  }

  @Test
  void eachSamplerHasItsRateThoughAnotherDomainDescribesIt() {
    decode(
        netflow9(
            6,
            set(1, "0101 0004 0008 0001 0004 0030 0001 0032 0004")
                + set(257, "00000000 01 00000064 00000000 02 00002710")));
    assertThat(
            decode(
                netflow9(
                    256,
                    set(0, "0100 0009 0030 0001" + FIELDS)
                        + set(
                            256, "01" + FLOW + "02" + another(1, FLOW) + "00" + another(2, FLOW)))))
        .extracting(Flow::sampling)
        .containsExactly(100, 10_000, 1);
  }

  @Test
  void theOperatorsRateIsForExportersThatStateNone() {
    decoder = new ExportDecoder(500, caveats::add);
    assertThat(decode(netflow5(0, 0))).extracting(Flow::packets).containsExactly(500L);
    assertThat(decode(another(1, netflow5(1, 100))))
        .extracting(Flow::packets)
        .containsExactly(100L);
    assertThat(decode(another(2, netflow5(2, 1)))).extracting(Flow::packets).containsExactly(1L);
  }

  @Test
  void aRoutersClockMayBeWrongAndItsUptimeMayWrap() {
    Flow byClock =
        decode(
                ipfix(
                    1,
                    set(2, "0100 000a 0096 0004 0097 0004" + FIELDS)
                        + set(256, "00000050 0000005a" + FLOW)))
            .getFirst();
    assertThat(List.of(NOW - byClock.atMillis(), byClock.durationMillis())).containsOnly(10_000L);
    Flow byUptime =
        decode(
                netflow9(
                    1,
                    set(0, "0100 000a 0016 0004 0015 0004" + FIELDS)
                        + set(256, "fffff000 00000000" + another(1, FLOW))))
            .getFirst();
    assertThat(List.of(NOW - byUptime.atMillis(), byUptime.durationMillis())).containsOnly(4_096L);
  }

  @Test
  void portsAreFoundBehindIpv6OptionsAndNeverInALaterFragment() {
    String v6 =
        "86dd 60000000 001c 0040 20010db8%024x 20010db8%024x 0600 000000000000".formatted(7, 5);
    assertThat(decode(Exports.sflow(v6 + Exports.TCP))).extracting(Flow::port).containsExactly(23);
    assertThat(
            decode(Exports.sflow("0800 4500 002c 000000b9 4006 0000" + Exports.ENDS + Exports.TCP)))
        .isEmpty();
  }

  @Test
  void aCallOfUnknownLengthIsNotTakenForAnInstant() {
    String call = Exports.ENDS + "9c40 4000 11 00 00003a99 00000000002dc789";
    var flows = new ArrayList<Flow>();
    flows.addAll(decode(ipfix(1, set(2, TEMPLATE) + set(256, call))));
    flows.addAll(
        decode(ipfix(1, set(2, "0100 0009 0096 0004" + FIELDS) + set(256, "00000050" + call))));
    flows.addAll(
        decode(
            netflow9(
                1,
                set(0, "0100 000a 0016 0004 0015 0004" + FIELDS)
                    + set(256, "00001000 00000010" + another(1, call)))));
    assertThat(flows)
        .extracting(Flow::durationMillis)
        .containsExactly(1_800_000L, 1_800_000L, 1_800_000L);
    assertThat(caveats).isNotEmpty().allMatch(caveat -> caveat.contains("lack a start or an end"));
  }

  @Test
  void gapsAreCountedButNotReorderingOrARestart() {
    for (int sequence : new int[] {100, 101, 103, 102, 104, 110, 0, 1}) {
      decode(netflow5(sequence, 0));
    }
    assertThat(losses().missedFlows()).isEqualTo(5);
  }

  @Test
  void nothingCountsOfADatagramThatIsCutShort() {
    assertThat(decode(netflow9(1, set(0, TEMPLATE) + set(256, FLOW) + "0100 0400"))).isEmpty();
    assertThat(losses().malformed()).isEqualTo(1);
  }

  @Test
  void aTemplateWithNoPortsIsReportedAndNotReadAsPortZero() {
    assertThat(
            decode(
                ipfix(
                    1,
                    set(2, "0100 0003 0008 0004 000c 0004 0004 0001")
                        + set(256, Exports.ENDS + "06"))))
        .isEmpty();
    assertThat(caveats).singleElement().asString().contains("template 256", "port");
  }

  /** From another source port, so that it is no copy of the first flow. */
  private static String another(int number, String hex) {
    return hex.replace("9c40", "9c4" + number);
  }

  private Losses losses() {
    return decoder.losses(0, 0);
  }

  private List<Flow> decode(String hex) {
    return decode(ROUTER, hex);
  }

  private List<Flow> decode(Prefix exporter, String hex) {
    var flows = new ArrayList<Flow>();
    decoder.decode(
        new Datagram(exporter, 2_055, ByteBuffer.wrap(Exports.bytes(hex)), NOW),
        seen -> flows.add((Flow) seen));
    return flows;
  }
}

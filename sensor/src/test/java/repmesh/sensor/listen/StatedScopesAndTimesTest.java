package repmesh.sensor.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static repmesh.sensor.listen.Exports.ENDS;
import static repmesh.sensor.listen.Exports.FIELDS;
import static repmesh.sensor.listen.Exports.FLOW;
import static repmesh.sensor.listen.Exports.set;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.sensor.detect.Detectors;
import repmesh.sensor.detect.Networks;
import repmesh.sensor.read.Flow;
import repmesh.sensor.read.Sampling;

/** What an exporter of IPFIX states holds that far, and what it leaves out is not made up. */
class StatedScopesAndTimesTest {
  private static final String PLAIN = set(2, Exports.TEMPLATE);
  private static final String TIMED = set(2, "0100 000a" + FIELDS + "0098 0008 0099 0008");

  private final ExportDecoder decoder = new ExportDecoder(Sampling.UNSTATED, _ -> {});
  private final Allowlist none = new Allowlist(List.of());
  private final Detectors detectors =
      new Detectors(
          new Networks(
              none, none, new Allowlist(List.of(Prefix.parse("203.0.113.66/32"))), 24, 48));
  private long nowMillis = 1_800_000_000_000L;

  @Test
  void anIntervalOfZeroEndsTheRate() {
    send(1, rates("0095") + set(257, "00000001 000003e8 00000001 00000000"));
    assertThat(rateOf(1, PLAIN + set(256, FLOW))).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1,100", "2,1000", "3,1"})
  void aSelectorThatIsStatedForOneDomainHoldsInNoOther(int domain, int rate) {
    send(
        0,
        set(3, "0101 0003 0002 0095 0004 012e 0004 0022 0004")
            + set(257, "00000001 00000001 00000064 00000002 00000001 000003e8"));
    assertThat(rateOf(domain, set(2, "0100 0009 012e 0001" + FIELDS) + set(256, "01" + FLOW)))
        .isEqualTo(rate);
  }

  @ParameterizedTest
  @CsvSource({"00,1000", "01,100"})
  void aFlowHasTheRateOfTheInterfaceThatMeteredIt(String direction, int rate) {
    send(1, rates("000a") + set(257, "00000001 000003e8 00000002 00000064"));
    String template = set(2, "0100 000b 000a 0001 000e 0001 003d 0001" + FIELDS);
    assertThat(rateOf(1, template + set(256, "01 02" + direction + FLOW))).isEqualTo(rate);
  }

  @Test
  void aTemplatesRateOutlastsItsRepeatsAndEndsWithIt() {
    send(1, PLAIN + rates("0091") + set(257, "00000100 000003e8"));
    assertThat(rateOf(1, PLAIN + set(256, FLOW))).isEqualTo(1_000);
    assertThat(rateOf(1, set(2, "0100 0000") + PLAIN + set(256, syn(1)))).isEqualTo(1);
  }

  @Test
  void aStreamWithNoCountOfBytesIsNoFloodOfSmallPackets() {
    send(
        1,
        set(2, "0100 0009" + FIELDS.replace("0001 0008", "0098 0008 0099 0008"))
            + set(256, ENDS + "4e20 4e22 11 00 %08x".formatted(1_500_000) + times(1, 60_000)));
    assertThat(detectors.conclude()).isEmpty();
  }

  @Test
  void twoUptimesOfZeroAreNoInstant() {
    send(
        1,
        set(2, "0100 000a" + FIELDS + "0016 0004 0015 0004")
            + set(256, ENDS + "4e20 4e22 11 00 %08x %016x %016x".formatted(15_000, 3_000_007, 0)));
    assertThat(detectors.conclude()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"40000,50,2000,2", "40000,-50,2000,0", "40000,50,-2000,2", "22,-50,0,0", "20,0,0,0"})
  void whoBeganIsToldByTheRoutersOwnTimes(int port, int answerLag, int arrivalLag, int entries) {
    String rest = "06 1b 00000017 0000000000007530";
    send(
        1,
        TIMED + set(256, "c6336407 cb007142 c350 %04x".formatted(port) + rest + times(9_000, 99)));
    nowMillis += arrivalLag;
    send(
        1,
        set(
            256,
            "cb007142 c6336407 %04x c350".formatted(port) + rest + times(9_000 + answerLag, 99)));
    assertThat(detectors.conclude()).hasSize(entries);
  }

  @ParameterizedTest
  @CsvSource({"300,0", "600,1"})
  void aMinutesTriesCountByTheirTimesInAnyOrder(int tries, int verdicts) {
    send(1, TIMED);
    for (int i = 0; i < tries; i++) {
      send(1, set(256, syn(i) + times(1 + (tries / 2 + i * 127) % tries * (60_000 / tries), 0)));
    }
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"300,0", "600,1"})
  void aBatchWithNoTimesMayBeOfAMinute(int tries, int verdicts) {
    for (int i = 0; i < tries; i++) {
      send(1, PLAIN + set(256, syn(i)));
    }
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,1"})
  void packetsOfASynsSizeThatAllComeFromOnePortMayBeAnswers(int step, int verdicts) {
    for (int i = 0; i < 100; i++) {
      String ports = "%04x %04x".formatted(50_051 + step * i, 1_024 + 301 * i);
      send(1, PLAIN + set(256, ENDS + ports + "06 00 00000001 000000000000003c"));
    }
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  @ParameterizedTest
  @CsvSource({"100,1", "760,0"})
  void aFloodFromAnEphemeralPortIsToldFromAReflectorsBySize(long bytes, int verdicts) {
    String rest = "%04x 0050 11 00 %08x %016x".formatted(37_810, 5_000_000, 5_000_000 * bytes);
    send(1, TIMED + set(256, ENDS + rest + times(1, 10_000)));
    assertThat(detectors.conclude()).hasSize(verdicts);
  }

  @Test
  void aReflectorsAnswersWithNoCountOfBytesAreNotTakenToBeSmall() {
    send(
        1,
        set(2, "0100 0009" + FIELDS.replace("0001 0008", "0098 0008 0099 0008"))
            + set(
                256,
                ENDS + "%04x 0050 11 00 %08x".formatted(37_810, 5_000_000) + times(1, 10_000)));
    assertThat(detectors.conclude()).isEmpty();
  }

  @Test
  void withNoFlagsAScanOfHighPortsFromOnePortPassesForAServer() {
    for (int i = 0; i < 2_000; i++) {
      String ports = "%04x %04x".formatted(50_000, 10_000 + i);
      send(1, PLAIN + set(256, ENDS + ports + "06 00 00000001 000000000000003c"));
    }
    assertThat(detectors.conclude()).isEmpty();
  }

  /** The template of options with that element as their scope, and a rate. */
  private static String rates(String scope) {
    return set(3, "0101 0002 0001 %s 0004 0022 0004".formatted(scope));
  }

  private static String syn(int number) {
    return FLOW.replace("9c40", "%04x".formatted(40_000 + number));
  }

  private static String times(int startMillis, int millis) {
    return "%016x %016x".formatted(startMillis, startMillis + millis);
  }

  private int rateOf(int domain, String sets) {
    return send(domain, sets).getLast().sampling();
  }

  private List<Flow> send(int domain, String sets) {
    var flows = new ArrayList<Flow>();
    ByteBuffer bytes = ByteBuffer.wrap(Exports.bytes(Exports.ipfix(domain, sets)));
    decoder.decode(
        new Datagram(Prefix.parse("192.0.2.1/32"), 50_000, bytes, nowMillis),
        seen -> {
          detectors.see(seen);
          if (seen instanceof Flow flow) {
            flows.add(flow);
          }
        });
    return flows;
  }
}

package repmesh.sensor;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static repmesh.sensor.DryRun.SCAN;
import static repmesh.sensor.DryRun.lines;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import repmesh.sensor.read.Format;
import repmesh.sensor.read.Sampling;

/** A file as people save it reads like a clean one, or gets a message that names the cause. */
class SavedFilesTest {
  private static final String HEADER = "at_ms,src,dst,dst_port,state,packets,bytes,duration_ms\n";
  private static final String PROBES =
      lines(25, "1767261600000,198.51.100.7,203.0.113.5,%d,refused,1,60,0"::formatted);
  private static final String NFDUMP =
      "routerIP,firstSeen,duration,proto,srcAddr,srcPort,dstAddr,dstPort,flags,packets,bytes\n"
          + lines(
              25,
              "192.0.2.1,2026-01-01 10:00:00.000,0.000,6,198.51.100.7,50000,203.0.113.5,%d,......S.,1,44"
                  ::formatted);

  @ParameterizedTest
  @ValueSource(strings = {"FLOWS", "NFDUMP"})
  void quotesSeparatorsCaseAndEmptyRowsChangeNothing(Format format) throws Exception {
    String clean = format == Format.FLOWS ? HEADER + PROBES : NFDUMP;
    String quoted = clean.replaceAll("[^,\n]+", "\"$0\"");
    for (String saved :
        List.of(
            clean,
            quoted,
            "\uFEFF" + quoted.replace("\n", "\r\n"),
            "sep=;\n" + clean.replace(',', ';'),
            clean.replace(',', '\t'),
            clean.replace(",", ", "),
            clean.replace("src", "SRC"),
            clean.replace(",1,", ",1.0,").replace("1767261600000", "1.7672616e+12"),
            clean + ",,,,,,,\n",
            clean.replace("\n", ",\n"))) {
      assertThat(DryRun.of(format, saved))
          .as(saved)
          .isEqualTo(new DryRun(List.of(SCAN), List.of()));
    }
  }

  @Test
  void recordsInsideAQuotedCellAreOnlyText() throws Exception {
    String login = "1767261600000,192.0.2.9,203.0.113.5,22,completed,14,1900,2400,\"a, \"\"b\"\"\n";
    assertThat(
            DryRun.of(
                Format.FLOWS,
                HEADER.replace("\n", ",user\n") + login + PROBES.replace("\n", ",x\n") + "\"\n"))
        .isEqualTo(new DryRun(List.of(), List.of()));
  }

  @Test
  void aQuoteThatIsNeverClosedIsReported() throws Exception {
    String log =
        HEADER.replace("\n", ",user\n")
            + "1767261600000,192.0.2.9,203.0.113.5,22,completed,14,1900,2400,\"a\n";
    assertThat(DryRun.of(Format.FLOWS, log).notes()).singleElement().asString().contains("quote");
  }

  @ParameterizedTest
  @ValueSource(strings = {"at_ms", "src", "dst_port", "state"})
  void aHeaderThatLacksANeededColumnIsAnErrorThatNamesIt(String column) {
    assertThatThrownBy(() -> DryRun.of(Format.FLOWS, HEADER.replace(column, "x") + PROBES))
        .hasMessage("line 1: the header has no column " + column);
  }

  @Test
  void soItIsInTheOtherFormats() {
    assertThatThrownBy(() -> DryRun.of(Format.NFDUMP, NFDUMP.replace("dstPort", "x")))
        .hasMessageContaining("dstPort");
    assertThatThrownBy(
            () -> DryRun.of(Format.ZEEK, "#fields\tts\tid.orig_h\tid.resp_h\tconn_state\n"))
        .hasMessageContaining("id.resp_p");
  }

  @Test
  void aMissingColumnThatScansDoNotNeedIsNamedToo() throws Exception {
    DryRun run = DryRun.of(Format.FLOWS, HEADER.replace("bytes", "octets") + PROBES);
    assertThat(run.verdicts()).containsExactly(SCAN);
    assertThat(run.notes()).singleElement().asString().contains("no bytes");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1767261600", "1767261600000000", "1.76726E+12"})
  void aTimeInAnotherUnitIsNotTakenForMilliseconds(String time) throws Exception {
    assertThat(DryRun.of(Format.FLOWS, PROBES.replace("1767261600000", time)).notes())
        .hasSize(25)
        .allMatch(note -> note.contains("at_ms"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"00:00:00.000", "    00:00:01.500", " 1d 00:00:00.000"})
  void nfdumpsDurationsMayBeAClocksTime(String duration) throws Exception {
    String log =
        lines(
            25,
            i ->
                "1767261600.000,%s,6,198.51.100.7,50000,203.0.113.5,%d,......S.,1,44"
                    .formatted(duration, i));
    assertThat(DryRun.of(Format.NFDUMP, log)).isEqualTo(new DryRun(List.of(SCAN), List.of()));
  }

  @Test
  void utf16AndBareCarriageReturnsAreNamed() {
    assertThatThrownBy(() -> DryRun.of(Format.FLOWS, Sampling.UNSTATED, PROBES.getBytes(UTF_16)))
        .hasMessageContaining("UTF-16");
    assertThatThrownBy(() -> DryRun.of(Format.FLOWS, PROBES.replace('\n', '\r')))
        .hasMessageContaining("CR");
  }
}

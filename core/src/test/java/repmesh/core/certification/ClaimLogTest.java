package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import repmesh.core.certification.ClaimMessage.Certificate;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.roster.Rules;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;

class ClaimLogTest {
  private final MemoryFolder folder = new MemoryFolder(Runnable::run);

  /** What the nodes of a mesh of 1,000 held as a cut healed. */
  @Test
  void ofMoreCertificatesThanADiskTakesTheNewestAreSaved() {
    assertThat(saveAndLoad(37)).startsWith(37L).hasSize(17).endsWith(21L);
    assertThat(folder.load("certificates-0")).hasSizeLessThan(33 << 20);
  }

  @Test
  void theUsualNumberIsSavedWhole() {
    assertThat(saveAndLoad(12)).hasSize(12);
  }

  /** Each has 401 full heartbeats. Returns the turns of those that a start finds. */
  private List<Long> saveAndLoad(int tips) {
    Sections sections = Sections.NONE.with(Sections.Tag.CERTIFICATION, new byte[4_600]);
    var heartbeat =
        Heartbeat.sign(
            new TestMesh(3, 1, Rules.DEFAULT).node(0).signatures(), 0, 1, Head.NONE, sections);
    new ClaimLog(folder, folder)
        .saveCertificates(
            LongStream.range(0, tips)
                .mapToObj(age -> Claim.of(0, tips - age, 0, List.of(), List.of()))
                .map(claim -> new Certificate(claim, Collections.nCopies(401, heartbeat))),
            tips);
    return new ClaimLog(folder, folder)
        .loadCertificates().stream().map(each -> each.claim().turnMillis()).toList();
  }
}

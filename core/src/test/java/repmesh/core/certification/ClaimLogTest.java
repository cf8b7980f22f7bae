package repmesh.core.certification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import repmesh.core.bytes.ByteWriter;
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
  void moreCertificatesThanOneValueTakesAreAllSaved() {
    assertThat(saveAndLoad(37, 601)).startsWith(37L).hasSize(37).endsWith(1L);
    assertThat(folder.load("certificates-0")).hasSizeLessThan(33 << 20);
  }

  /** A certificate now has W heartbeats, which among 3,000 seats all but fill a frame. */
  @Test
  void noValueOutgrowsTheDiskInTheLargestMesh() {
    assertThat(saveAndLoad(12, 1_800)).hasSize(12);
    assertThat(folder.backup().values().values()).allMatch(value -> value.length < 33 << 20);
  }

  @Test
  void aValueWithoutMasksGivesWhatAllItsSignersVouchFor() {
    Claim claim = Claim.of(0, 1, 0, List.of(), Collections.nCopies(3, new Finding.Progress(1)));
    var certificate =
        new Certificate(claim, List.of(vouching(claim, 0b011), vouching(claim, 0b110)));
    folder.save(
        "certificates-0",
        ByteWriter.encode(out -> {
          out.number(1);
          out.list(List.of(certificate), Certificate::write);
        }));

    assertThat(new ClaimLog(folder, folder).loadTips())
        .map(ClaimLog.SavedTip::ref)
        .containsExactly(ref(claim, 0b010));
  }

  private static Heartbeat vouching(Claim claim, long mask) {
    var vote = new Vote(0, List.of(), List.of(ref(claim, mask)), List.of());
    return heartbeat(ByteWriter.encode(vote::write));
  }

  private static Heartbeat heartbeat(byte[] vote) {
    Sections sections = Sections.NONE.with(Sections.Tag.CERTIFICATION, vote);
    return Heartbeat.sign(
        new TestMesh(3, 1, Rules.DEFAULT).node(0).signatures(), 0, 1, Head.NONE, sections);
  }

  private static ClaimRef ref(Claim claim, long mask) {
    return new ClaimRef(claim.id(), BitSet.valueOf(new long[] {mask}));
  }

  @Test
  void theUsualNumberIsSavedWhole() {
    assertThat(saveAndLoad(12, 401)).hasSize(12);
  }

  /** Each has so many full heartbeats. Returns the turns of those that a start finds. */
  private List<Long> saveAndLoad(int tips, int signers) {
    Heartbeat heartbeat = heartbeat(new byte[4_600]);
    new ClaimLog(folder, folder)
        .saveTips(
            ClaimLog.encode(
                LongStream.range(0, tips)
                    .mapToObj(age -> Claim.of(0, tips - age, 0, List.of(), List.of()))
                    .map(claim ->
                        new ClaimLog.SavedTip(
                            ref(claim, 1),
                            new Certificate(claim, Collections.nCopies(signers, heartbeat))))
                    .toList(),
                tips));
    return new ClaimLog(folder, folder)
        .loadTips().stream().map(each -> each.certificate().claim().turnMillis()).toList();
  }
}

package repmesh.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManifestTest {
  @TempDir Path dir;

  @Test
  void changesMadeAtOnceAreAllKeptAndReadersNeverSeeHalfOfOne() {
    Folder folder = plan();
    IntStream.range(0, 100)
        .parallel()
        .forEach(_ -> {
          Manifest.update(folder, ManifestTest::countUp);
          assertThat(Manifest.read(folder).members()).hasSize(3);
        });
    assertThat(Manifest.read(folder).member("sensor-0").pid()).isEqualTo(100);
  }

  @Test
  void whatAChangeDidBeforeItFailedIsKept() {
    Folder folder = plan();
    assertThatThrownBy(() -> Manifest.update(folder, manifest -> countUp(manifest).member("bob")))
        .hasMessageContaining("no node named bob");
    assertThat(Manifest.read(folder).member("sensor-0").pid()).isEqualTo(1);
  }

  @Test
  void aFolderThatHoldsAClusterIsNotOverwritten() {
    List<Member> before = Manifest.read(plan()).members();
    assertThatThrownBy(() -> Cluster.up(dir, Layout.uneven(4, 1)))
        .hasMessageContaining("already holds cluster.json");
    assertThat(Cluster.open(dir).members()).isEqualTo(before);
  }

  private Folder plan() {
    return Cluster.plan(dir, Layout.uneven(3, 1), new Hosts(List.of("a"), Map.of())).folder();
  }

  private static Manifest countUp(Manifest manifest) {
    Member member = manifest.member("sensor-0");
    manifest.put(member.withPid(member.pid() + 1));
    return manifest;
  }
}

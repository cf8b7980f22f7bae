package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveOwnerTest {
  @TempDir Path disks;

  /** Each folder in {@link #disks} is a disk. */
  private class Disks extends Drive {
    @Override
    long deviceOf(Path path) throws IOException {
      return disks.toRealPath().relativize(path.toRealPath()).getName(0).toString().hashCode();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "cold, cold",
    "cold/ams-1, cold/fra-1",
    "cold/ams-1/repmesh, cold/fra-1/repmesh",
    "cold/ams/1, cold/fra/2",
    "cold/repmesh, cold/repmesh/fra/1",
    "cold/repmesh/ams-1, cold/repmesh"
  })
  void aSecondSeatIsRefusedADiskAndTheFirstGoesOn(String first, String second) throws IOException {
    claim(0, first, new Disks());

    assertThatThrownBy(() -> claim(1, second, new Disks()))
        .hasMessageContainingAll("another seat archives to the disk", first + "/archive-of-seat-0");
    claim(0, first, new Disks());
  }

  @Test
  void ofTwoSeatsThatBeginTogetherOneIsRefused() throws IOException {
    var overtaken =
        new Disks() {
          @Override
          void syncFolder(Path folder) throws IOException {
            if (Files.notExists(disks.resolve("cold/archive-of-seat-1"))) {
              claim(1, "cold", new Disks());
            }
          }
        };

    assertThatThrownBy(() -> claim(0, "cold", overtaken)).hasMessageContaining("archive-of-seat-1");
  }

  @Test
  void aLinkHidesNoSharedDiskAndMakesNoneShared() throws IOException {
    claim(0, "cold/ams-1", new Disks());
    claim(1, "colder/fra-1", new Disks());
    Files.createSymbolicLink(disks.resolve("colder/link"), disks.resolve("cold/ams-1"));

    claim(1, "colder/fra-1", new Disks());
    assertThatThrownBy(() -> claim(1, "colder/link", new Disks())).hasMessageContaining("seat-0");
  }

  @Test
  void aNameThatIsNoTextNeitherStopsTheSearchNorHidesASeat() throws Exception {
    claim(0, "cold/ams-1", new Disks());
    Process rename =
        new ProcessBuilder("sh", "-c", "mv ams-1 \"$(printf 'caf\\351')\"")
            .directory(disks.resolve("cold").toFile())
            .start();
    assertThat(rename.waitFor()).isZero();

    assertThatThrownBy(() -> claim(1, "cold/fra-1", new Disks())).hasMessageContaining("seat-0");
    claim(0, "cold/ams-1", new Disks());
  }

  @Test
  void aDiskPassesToAnotherSeatOnceTheFileIsDeleted() throws IOException {
    claim(0, "cold", new Disks());
    Files.delete(disks.resolve("cold/archive-of-seat-0"));
    claim(1, "cold", new Disks());

    assertThatThrownBy(() -> claim(0, "cold", new Disks())).hasMessageContaining("seat-1");
  }

  @Test
  void seatsWhoseDataIsOnThatDiskAnywayMayShareIt() throws IOException {
    Path cold = disks.resolve("one/cold");
    for (int seat = 0; seat < 2; seat++) {
      Path data = Files.createDirectories(disks.resolve("one/data-" + seat));
      new ArchiveOwner(seat, "sensor-" + seat, data).claim(cold, new Disks());
    }

    assertThat(cold.resolve("archive-of-seat-1")).hasContent("sensor-1");
    assertThatThrownBy(() -> claim(2, "one/cold", new Disks()))
        .hasMessageContaining("another seat");
  }

  private void claim(int seat, String folder, Drive drive) throws IOException {
    Path data = Files.createDirectories(disks.resolve("data-" + seat));
    new ArchiveOwner(seat, "sensor-" + seat, data).claim(disks.resolve(folder), drive);
  }
}

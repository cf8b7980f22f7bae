package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileScratchTest {
  private static final int WORDS = 256;

  private final Path folder;
  private final FileScratch scratch;
  private boolean full;

  FileScratchTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    Files.writeString(folder.resolve("7.marks"), "from an earlier run");
    var drive =
        new Drive() {
          @Override
          void write(Path path, FileChannel file, ByteBuffer bytes, long offset)
              throws IOException {
            if (full) {
              throw new IOException("No space left on device");
            }
            super.write(path, file, bytes, offset);
          }
        };
    scratch = new FileScratch(folder, drive, () -> {});
  }

  @AfterEach
  void close() throws IOException {
    scratch.close();
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void chunksComeBackBeforeAndAfterTheyAreWritten() throws IOException {
    long[] positions = append(1_000);
    assertThat(readable(positions)).isEqualTo(1_000);
    scratch.flush();
    assertThat(readable(positions)).isEqualTo(1_000);
  }

  @Test
  void aDamagedChunkReadsAsLost() throws IOException {
    long[] positions = append(1_000);
    scratch.flush();
    try (var file = FileChannel.open(folder.resolve("0.marks"), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(4), positions[3] + 100);
      file.write(ByteBuffer.allocate((WORDS + 1) * Long.BYTES), positions[9]);
    }
    assertThat(readable(positions)).isEqualTo(998);
  }

  @Test
  void aDiskThatIsFullForAWhileLosesNothingAndOneThatStaysFullSaysWhatItLost() throws IOException {
    full = true;
    long[] early = append(1_000);
    assertThatThrownBy(scratch::flush).hasMessageContaining("No space");
    long[] late = append(20_000);
    full = false;
    scratch.flush();
    assertThat(readable(early)).isEqualTo(1_000);
    assertThat(readable(late)).isBetween(15_000L, 16_000L);
  }

  @Test
  void aFileGoesOnceAllOfItIsDropped() throws IOException {
    long[] positions = {};
    for (int round = 0; round < 4; round++) {
      positions = append(12_000);
      scratch.flush();
    }
    scratch.dropBefore(positions[0]);
    scratch.flush();
    assertThat(Store.names(folder)).containsExactly("1.marks");
    assertThat(readable(positions)).isEqualTo(12_000);
  }

  private long[] append(int count) {
    return IntStream.range(0, count)
        .mapToLong(n -> scratch.append(chunk(n), chunk(n).length))
        .toArray();
  }

  /** Fails if a chunk that is said to be there is not the one that was appended. */
  private long readable(long[] positions) {
    var read = new long[WORDS];
    long count = 0;
    for (int n = 0; n < positions.length; n++) {
      if (scratch.read(positions[n], read, read.length)) {
        assertThat(read).isEqualTo(chunk(n));
        count++;
      }
    }
    return count;
  }

  private static long[] chunk(int number) {
    return new SplittableRandom(number).longs(WORDS).toArray();
  }
}

package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the real disk shares with the simulated one is in the lab's {@code DiskContractTest}. */
class FileSegmentLogTest {
  @TempDir Path folder;

  @Test
  void segmentsReplayInOrderAndAreDroppedWhole() throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.segments().append(10, new byte[] {1});
      small.disk.segments().append(9, new byte[] {2});
      small.disk.segments().append(10, new byte[] {3});
    }
    assertThat(replay()).containsExactly(2, 1, 3);
    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.segments().dropBefore(10);
    }
    assertThat(replay()).containsExactly(1, 3);
  }

  @Test
  void aTornRecordCostsNoOther() throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.segments().append(1, new byte[] {1});
      small.disk.segments().append(1, new byte[100]);
      small.close();
      try (var file =
          FileChannel.open(small.files("1.segment").getFirst(), StandardOpenOption.WRITE)) {
        file.truncate(file.size() - 21);
      }
      small.start();
      small.disk.segments().append(1, new byte[] {3});
    }
    assertThat(replay()).containsExactly(1, 3);
  }

  @Test
  void nothingIsDroppedUntilWhatRestatesItIsWritten() throws IOException {
    var drive = new FaultyDrive();
    try (var small = new SmallDisk(folder, drive)) {
      small.disk.segments().append(1, new byte[] {1});
      small.sync();
      drive.full = true;
      small.disk.segments().append(2, new byte[] {2});
      small.disk.segments().dropBefore(2);
    }

    assertThat(replay()).containsExactly(1);
  }

  @Test
  void recordsShareOneSyncWhichComesBeforeThatOfALaterValue() throws IOException {
    var synced = new CopyOnWriteArrayList<String>();
    var mayGoOn = new CompletableFuture<Boolean>();
    var drive =
        new Drive() {
          @Override
          void sync(Path path, FileChannel file) {
            String name = path.getFileName().toString();
            synced.add(name);
            var _ = name.equals("1.segment") && mayGoOn.join();
          }
        };
    try (var small = new SmallDisk(folder, drive)) {
      synced.clear();
      small.disk.segments().append(1, new byte[] {0});
      small.disk.sync(() -> {});
      small.runCoreUntil(() -> !synced.isEmpty());
      small.disk.segments().append(2, new byte[] {1});
      small.disk.segments().append(2, new byte[] {2});
      small.disk.save("value", new byte[1]);
      mayGoOn.complete(true);
      small.sync();
    }

    assertThat(synced).containsExactly("1.segment", "2.segment", "1.journal");
    assertThat(replay()).containsExactly(0, 1, 2);
  }

  @Test
  void moreThanFitsInMemoryWaitsForTheDisk() throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      for (int i = 0; i < 80; i++) {
        small.disk.segments().append(1, new byte[1 << 20]);
      }
      small.sync();
    }

    assertThat(replay()).isEqualTo(Collections.nCopies(80, 0));
  }

  @Test
  void whatAKilledProcessWroteIsSyncedBeforeAValueCanRestOnIt() throws IOException {
    var drive = new FaultyDrive();
    try (var small = new SmallDisk(folder, drive)) {
      drive.isKilledAtSync = true;
      small.disk.segments().append(1, new byte[100_000]);
      small.close();
      drive.isKilledAtSync = false;
      small.start();
      small.disk.segments().replay(_ -> {});
      small.disk.save("value", new byte[1]);
      small.sync();
    }
    drive.loseUnsynced(folder, new SplittableRandom(1));

    assertThat(replay()).containsExactly(0);
  }

  @Test
  void aReadThatHangsEndsTheStart() throws IOException {
    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.segments().append(1, new byte[1]);
    }
    var hangs = new CompletableFuture<Boolean>();
    var mayGoOn = new CompletableFuture<Boolean>();
    var drive =
        new Drive() {
          @Override
          int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
            var _ = hangs.isDone() && mayGoOn.join();
            return super.read(file, bytes, offset);
          }
        };
    var reads = new WatchedReads(100, Runnable::run);
    try (var disk = FileDisk.openWithoutChores(folder, Runnable::run, Sizes.REAL, drive, reads)) {
      hangs.complete(true);

      assertThatThrownBy(() -> disk.segments().replay(_ -> {})).hasMessageContaining("hangs");
      mayGoOn.complete(true);
    }
  }

  private List<Integer> replay() throws IOException {
    var found = new ArrayList<Integer>();
    try (var small = new SmallDisk(folder, new Drive())) {
      small.disk.segments().replay(record -> found.add((int) record[0]));
    }
    return found;
  }
}

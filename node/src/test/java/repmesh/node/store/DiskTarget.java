package repmesh.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import repmesh.core.host.Shelf;
import repmesh.node.fuzz.Target;

/**
 * The input as a journal, a segment of news and a volume. The disk must open, agree with itself and
 * take new pages. Checksums are mended first, or the fuzzer would never get past one.
 */
public final class DiskTarget implements Target {
  private static final long MARK = 0x0123456789abcdefL;
  private static final int REPORTER = 1;

  private static final class UnsyncedDrive extends Drive {
    @Override
    void sync(Path path, FileChannel file) {}

    @Override
    void syncFolder(Path folder) {}
  }

  @Override
  public void take(byte[] input) throws IOException {
    Path folder = Files.createTempDirectory("repmesh-fuzz");
    try {
      StoreFolder store = StoreFolder.make(folder, MARK, new UnsyncedDrive());
      for (String name : List.of("journal/1.journal", "vault/1/1.part")) {
        Path file = store.root().resolve(name);
        store.makeFolder(file.resolve("..").normalize());
        Files.write(file, withRightChecksums(input));
      }
      try (var small = new SmallDisk(folder, store.drive())) {
        Shelf shelf = small.disk.vault();
        shelf.put(REPORTER, 3, new byte[] {3});
        small.disk.doChores(1);
        assertThat(shelf.get(REPORTER, 3)).containsExactly(3);
        assertAgreesWithItself(shelf);
      }
    } finally {
      try (var files = Files.walk(folder)) {
        for (Path file : files.toList().reversed()) {
          Files.delete(file);
        }
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    var file = ByteBuffer.allocate(160);
    for (RecordLabel label :
        List.of(
            RecordLabel.page(REPORTER, 1),
            RecordLabel.value("running"),
            RecordLabel.page(REPORTER, 70))) {
      file.put(new StoredRecord(label, new byte[Long.BYTES]).encode(MARK, file.position()));
    }
    return List.of(file.array());
  }

  private static void assertAgreesWithItself(Shelf shelf) {
    long last = 0;
    for (long number; (number = shelf.ceiling(REPORTER, last + 1)) != 0; last = number) {
      assertThat(number).isBetween(last + 1, (1L << 48) - 1);
      assertThat(shelf.get(REPORTER, number)).isNotNull();
      assertThat(shelf.firstMissing(REPORTER, number)).isGreaterThan(number);
    }
    assertThat(shelf.highest(REPORTER)).isEqualTo(last);
  }

  private static byte[] withRightChecksums(byte[] input) {
    var file = ByteBuffer.wrap(input.clone());
    for (int at = 0; at < input.length; at += StoredRecord.ALIGNMENT) {
      int length = StoredRecord.length(file, at, MARK);
      // A checksum of all ones stays wrong.
      if (length > 0 && length <= input.length - at && file.getInt(at + 8) != -1) {
        var crc = new CRC32C();
        crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, at));
        crc.update(file.slice(at + 12, length - 12));
        file.putInt(at + 8, (int) crc.getValue());
      }
    }
    return file.array();
  }
}

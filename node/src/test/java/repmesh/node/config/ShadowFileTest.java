package repmesh.node.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.crypto.Ed25519;

class ShadowFileTest {
  private final Ed25519 key = Ed25519.generate();
  @TempDir Path folder;

  @Test
  void aNewKeysTailIsEmptyAndThenHoldsEachValueInBoundedSpace() throws IOException {
    assertThat(tail().read()).isNull();
    KeyFile.write(folder.resolve("key"), key);
    assertThat(tail().read()).isEmpty();
    var random = new SplittableRandom(1);
    for (int i = 0; i < 40; i++) {
      byte[] value = new byte[i % 7 == 0 ? 0 : random.nextInt(20_000)];
      random.nextBytes(value);
      save(value);
      assertThat(tail().read()).isEqualTo(value);
    }
    assertThat(Files.size(file())).isLessThan(70_000);
  }

  @Test
  void otherUsersCanReadANewKeysTailButNothingThatANodeSaves() throws IOException {
    KeyFile.write(folder.resolve("key"), key);
    assertThat(Files.getPosixFilePermissions(file())).contains(PosixFilePermission.OTHERS_READ);

    save(new byte[] {1});

    assertThat(Files.getPosixFilePermissions(file()))
        .doesNotContain(PosixFilePermission.OTHERS_READ);
  }

  @Test
  void aWriteThatStopsBeforeItsHeaderLeavesTheOldValue() throws IOException {
    save(new byte[] {1});
    byte[] header = Arrays.copyOf(Files.readAllBytes(file()), 512);
    save(new byte[9_000]);
    Files.write(file(), header, StandardOpenOption.WRITE);
    assertThat(tail().read()).containsExactly(1);
  }

  @Test
  void damageNeverBringsBackAnEarlierValue() throws IOException {
    save(new byte[] {1});
    save(new byte[] {2});
    byte[] bytes = Files.readAllBytes(file());
    bytes[bytes.length - 1] = 3;
    Files.write(file(), bytes);
    assertThat(tail().read()).isNull();
  }

  @Test
  void aValueGrowsInPlaceAndAnAppendThatIsTornLeavesTheOldOne() throws IOException {
    save(new byte[] {1});
    ShadowFile tail = tail();
    byte[] header;
    try (FileChannel channel = tail.open()) {
      tail.append(channel, new byte[] {2, 3});
      tail.append(channel, new byte[] {4});
      header = Arrays.copyOf(Files.readAllBytes(file()), 512);
      long size = Files.size(file());
      tail.append(channel, new byte[] {5});
      assertThat(Files.size(file())).isEqualTo(size + 1);
    }
    assertThat(tail().read()).containsExactly(1, 2, 3, 4, 5);

    Files.write(file(), header, StandardOpenOption.WRITE);
    assertThat(tail().read()).containsExactly(1, 2, 3, 4);
  }

  private void save(byte[] value) throws IOException {
    ShadowFile tail = tail();
    try (FileChannel channel = tail.open()) {
      tail.save(channel, value);
    }
  }

  private ShadowFile tail() {
    return ShadowFile.ofTail(folder.resolve("key"), key.key());
  }

  private Path file() {
    return Path.of(tail().toString());
  }
}

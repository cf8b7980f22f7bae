package repmesh.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.node.config.KeyFile;
import repmesh.node.config.SideFile;
import repmesh.node.crypto.Ed25519;

class FileSideRecordTest {
  private final Ed25519 key = Ed25519.generate();
  @TempDir private Path folder;

  @Test
  void aNewKeyHasAnEmptyRecordUnderAnyNameAndKeepsWhatIsSaved() {
    KeyFile.write(folder.resolve("next.key"), key);
    assertThat(load()).isEmpty();

    save(new byte[] {1, 2, 3});
    assertThat(load()).containsExactly(1, 2, 3);
    save(new byte[2_000]);
    assertThat(load()).hasSize(2_000);
    save(new byte[] {4});
    assertThat(load()).containsExactly(4);
  }

  @Test
  void aKeyThatCameAloneHasNoRecordHoweverOftenItStarts() {
    assertThat(load()).isNull();
    assertThat(load()).isNull();

    save(new byte[] {1});
    assertThat(load()).containsExactly(1);
  }

  @Test
  void anyDamageReadsAsNoRecordAndNeverAsAnEarlierOne() throws IOException {
    KeyFile.write(folder.resolve("node.key"), key);
    save(new byte[] {1, 2, 3});
    Path file = folder.resolve("last-seal").resolve(key.key().toString());
    byte[] sound = Files.readAllBytes(file);

    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 1;
      for (byte[] damaged : new byte[][] {flipped, Arrays.copyOf(sound, at), new byte[at + 1]}) {
        Files.write(file, damaged);
        assertThat(sealFile().read()).isNull();
      }
    }
  }

  /** A power loss can keep any of a write's sectors, so none of them may be the old list's. */
  @Test
  void theListOfKeptPagesIsNeverOverwrittenInPlace() throws IOException {
    var kept = SideFile.ofKeptPages(folder.resolve("node.key"), key.key());
    save(kept, new byte[2_000]);
    Path file = Path.of(kept.toString());
    Path oldSectors = Files.createLink(folder.resolve("old"), file);
    byte[] before = Files.readAllBytes(file);

    save(kept, new byte[3_000]);

    assertThat(oldSectors).hasBinaryContent(before);
    assertThat(kept.read()).hasSize(3_000);
  }

  @Test
  void norIsALastSealThatOutgrowsItsSectorAndTheNextGoesIntoTheNewFile() throws IOException {
    save(new byte[] {1});
    Path oldSectors = Files.createLink(folder.resolve("old"), Path.of(sealFile().toString()));
    byte[] before = Files.readAllBytes(oldSectors);

    try (var store = new FileSideRecord(sealFile(), Runnable::run)) {
      save(store, new byte[2_000]);
      save(store, new byte[] {2});
    }

    assertThat(oldSectors).hasBinaryContent(before);
    assertThat(load()).containsExactly(2);
  }

  private void save(byte[] value) {
    save(sealFile(), value);
  }

  private static void save(SideFile file, byte[] value) {
    try (var store = new FileSideRecord(file, Runnable::run)) {
      save(store, value);
    }
  }

  private static void save(FileSideRecord store, byte[] value) {
    var durable = new CompletableFuture<Boolean>();
    store.save(value, () -> durable.complete(true));
    durable.orTimeout(60, SECONDS).join();
  }

  private byte @Nullable [] load() {
    try (var store = new FileSideRecord(sealFile(), Runnable::run)) {
      return store.load();
    }
  }

  private SideFile sealFile() {
    return SideFile.ofLastSeal(folder.resolve("node.key"), key.key());
  }
}

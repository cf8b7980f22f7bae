package repmesh.node.enforce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import repmesh.core.log.entry.Prefix;

/** Somebody else appends to the file, at the worst moments. */
final class AllowlistFileTest {
  private final Path file;

  AllowlistFileTest(@TempDir Path folder) {
    file = folder.resolve("allowlist.txt");
  }

  @Test
  void aLineThatShowsOnlyUpToTheEndOfAPageIsReadWhole() throws IOException {
    Files.writeString(file, "#".repeat(4_086) + "\n0.0.0.0/3");
    try (var other = appender();
        var torn =
            new FilterInputStream(Files.newInputStream(file)) {
              @Override
              public int read(byte[] into, int offset, int length) throws IOException {
                int count = super.read(into, offset, length);
                if (count < 0 && Files.size(file) == 4_096) {
                  other.print("2\n");
                }
                return count;
              }
            }) {
      assertThat(AllowlistFile.readWholeWrites(torn)).asString(UTF_8).endsWith("\n0.0.0.0/32\n");
    }
  }

  @Test
  void aFileMayAlsoEndThere() throws IOException {
    Files.writeString(file, "#".repeat(4_086) + "\n192.0.2.1");

    assertThat(networks()).containsExactly("192.0.2.1/32");
  }

  @Test
  void whoeverAppendsDuringARemovalCanGoOnAfterIt() throws IOException {
    Files.writeString(file, "192.0.2.1\n");
    try (var other = appender()) {
      // The additions are streamed once the file has been read.
      var none =
          new ArrayList<Allowed>() {
            @Override
            public Stream<Allowed> stream() {
              other.print("192.0.2.2\n");
              return super.stream();
            }
          };
      new AllowlistFile(file).change(List.of(Prefix.parse("192.0.2.1/32")), none);
      other.print("192.0.2.3\n");
    }

    assertThat(networks()).containsOnly("192.0.2.2/32", "192.0.2.3/32");
  }

  @Test
  void soCanOneWhoWasIdleAllThroughIt() throws IOException {
    Files.writeString(file, "192.0.2.1\n");
    try (var other = appender()) {
      new AllowlistFile(file).change(List.of(Prefix.parse("192.0.2.1/32")), List.of());
      other.print("192.0.2.3\n");
    }
    assertThat(networks()).containsOnly("192.0.2.3/32");
  }

  @Test
  void aLineThatAnEditorHasMovedMeanwhileIsNotOverwritten() throws IOException {
    byte[] read = "192.0.2.1\n192.0.2.2\n".getBytes(UTF_8);
    Files.writeString(file, "10.0.0.0/16\n192.0.2.2\n");
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      assertThat(AllowlistFile.turnIntoNote(channel, read, 10, 19)).isFalse();
    }
    assertThat(networks()).containsExactly("10.0.0.0/16", "192.0.2.2/32");
  }

  @Test
  void addingALineAgainChangesNothing() throws IOException {
    Files.writeString(file, "192.0.2.1 # partner\n");
    var same = new Allowed(Prefix.parse("192.0.2.1/32"), "partner", false);
    new AllowlistFile(file).change(List.of(), List.of(same));
    assertThat(file).hasContent("192.0.2.1 # partner");
  }

  private PrintStream appender() throws IOException {
    return new PrintStream(Files.newOutputStream(file, StandardOpenOption.APPEND), true, UTF_8);
  }

  private Stream<String> networks() {
    return new AllowlistFile(file).read().stream().map(it -> it.network().toString());
  }
}

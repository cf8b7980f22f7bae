package repmesh.node.feed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.UUID;
import java.util.zip.CRC32C;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;

/**
 * What the feeds have published, so that a later run can revoke it. A line is one version of an
 * indicator: {@code ID PREFIX SINCE UNTIL ADDED ENDED CHECKSUM}, where ENDED is true, false or
 * maybe. For one thread at a time.
 */
public final class IndicatorFile {
  private static final int SPARE_LINES = 10_000;
  private static final String MAYBE = "maybe";

  private final Path file;
  private final Hash mesh;
  private final IndicatorTable table;
  private long savedMicros;
  private long lines;

  /** Not after a start or a failure, which may have left half a line. */
  private boolean isAppendable;

  /** Fails if the file is there and cannot be read. Lines of another mesh count as damaged. */
  public IndicatorFile(Path file, Hash mesh) throws IOException {
    this.file = file;
    this.mesh = mesh;
    this.table = new IndicatorTable(mesh);
    try (BufferedReader in = Files.newBufferedReader(file, ISO_8859_1)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        if (line.equals(withChecksum(line.substring(0, Math.max(0, line.lastIndexOf(' ')))))) {
          Indicator indicator = parse(line.split(" ", -1));
          table.restore(indicator);
          savedMicros = indicator.addedMicros();
        }
      }
    } catch (NoSuchFileException _) {
      // Nothing was ever published.
    }
  }

  public IndicatorTable table() {
    return table;
  }

  /** Makes the table's changes durable. Call it before any client sees them. */
  public void save() throws IOException {
    if (table.after(savedMicros).isEmpty()) {
      return;
    }
    boolean appends = isAppendable && lines < 2L * table.size() + SPARE_LINES && Files.exists(file);
    isAppendable = false;
    if (appends) {
      write(table.after(savedMicros), file, APPEND);
    } else {
      Path next = file.resolveSibling(file.getFileName() + ".new");
      lines = 0;
      write(table.after(0), next, CREATE, TRUNCATE_EXISTING);
      Files.move(next, file, StandardCopyOption.ATOMIC_MOVE);
      sync(file.resolveSibling("."));
    }
    savedMicros = table.lastMicros();
    isAppendable = true;
  }

  private void write(Collection<Indicator> some, Path to, OpenOption... how) throws IOException {
    try (Writer out = Files.newBufferedWriter(to, ISO_8859_1, how)) {
      for (Indicator it : some) {
        Block block = it.block();
        String times = block.sinceMillis() + " " + block.untilMillis() + " " + it.addedMicros();
        String ended = it.inDoubt() ? MAYBE : Boolean.toString(it.hasEnded());
        out.write(withChecksum(it.id() + " " + block.prefix() + " " + times + " " + ended));
        out.write('\n');
        lines++;
      }
    }
    sync(to);
  }

  private static Indicator parse(String[] words) {
    return new Indicator(
        UUID.fromString(words[0]),
        new Block(Prefix.parse(words[1]), Long.parseLong(words[2]), Long.parseLong(words[3])),
        Long.parseLong(words[4]),
        Boolean.parseBoolean(words[5]),
        words[5].equals(MAYBE));
  }

  private String withChecksum(String text) {
    var crc = new CRC32C();
    crc.update((mesh + text).getBytes(ISO_8859_1));
    return text + " " + crc.getValue();
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}

package repmesh.sensor.follow;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * The ways in which rotated logs are compressed. All but gzip are undone by their own programs,
 * which a machine that rotates so has. A file that cannot be undone gives a {@link ZipException}.
 */
final class Compression {
  private static final List<String> ENDINGS = List.of(".gz", ".xz", ".bz2", ".zst", ".lz4");

  /** By a file's first bytes, since logrotate may call it .gz whatever made it. */
  private static final Map<String, String> PROGRAMS =
      Map.of(
          "fd377a", "xz", "425a68", "bzip2", "28b52f", "zstd", "502a4d", "zstd", "04224d", "lz4");

  private static final int MAGIC_BYTES = 3;

  private Compression() {}

  static boolean isCompressed(String name) {
    return ENDINGS.stream().anyMatch(name::endsWith);
  }

  static String withoutEnding(String name) {
    return isCompressed(name) ? name.substring(0, name.lastIndexOf('.')) : name;
  }

  /** The content from its start. Closing it leaves the channel open. */
  static InputStream open(FileChannel channel) throws IOException {
    byte[] magic = new Raw(channel).readNBytes(MAGIC_BYTES);
    String program = PROGRAMS.get(HexFormat.of().formatHex(magic));
    if (program == null) {
      return new GZIPInputStream(new Raw(channel), Splitter.PIECE_BYTES);
    }
    Process process;
    try {
      process =
          new ProcessBuilder(program, "-dc").redirectError(ProcessBuilder.Redirect.DISCARD).start();
    } catch (IOException _) {
      throw new ZipException("cannot run %s; is it installed, and on the PATH?".formatted(program));
    }
    Thread.ofPlatform().daemon().name(program).start(() -> feed(channel, process));
    return new Output(program, process);
  }

  /** From the open file, since a rotation may have given its name to another. */
  private static void feed(FileChannel channel, Process process) {
    try (OutputStream out = process.getOutputStream()) {
      new Raw(channel).transferTo(out);
    } catch (IOException _) {
      // The reader has had enough, or learns of it from the program's status.
    }
  }

  private static final class Output extends FilterInputStream {
    private final String program;
    private final Process process;

    Output(String program, Process process) {
      super(process.getInputStream());
      this.program = program;
      this.process = process;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = super.read(into, offset, length);
      try {
        if (count < 0 && process.waitFor() != 0) {
          throw new ZipException(program + " ended with status " + process.exitValue());
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the sensor is stopping");
      }
      return count;
    }

    @Override
    public void close() {
      process.destroyForcibly();
    }
  }

  /** The file's own bytes, by a position that it shares with no other reader. */
  private static final class Raw extends InputStream {
    private final FileChannel channel;
    private long positionBytes;

    Raw(FileChannel channel) {
      this.channel = channel;
    }

    @Override
    public int read() throws IOException {
      byte[] one = readNBytes(1);
      return one.length == 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count = channel.read(ByteBuffer.wrap(into, offset, length), positionBytes);
      positionBytes += Math.max(0, count);
      return count;
    }

    @Override
    public int available() throws IOException {
      return Math.clamp(channel.size() - positionBytes, 0, Integer.MAX_VALUE);
    }
  }
}

package repmesh.sensor.follow;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessMode;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A named pipe, from one writer to the next. An IDS closes it at each restart. */
final class FollowedPipe implements LineSource {
  private static final int TYPE_BITS = 0xf000;
  private static final int FIFO = 0x1000;

  private final Path pipe;

  /** At first none: the verdicts that an earlier run left must not wait for a writer. */
  private StreamSource writer = new StreamSource(InputStream.nullInputStream());

  FollowedPipe(Path pipe) throws IOException {
    this.pipe = pipe;
    pipe.getFileSystem().provider().checkAccess(pipe, AccessMode.READ);
  }

  static boolean isNamedPipe(Path file) throws IOException {
    try {
      return ((int) Files.getAttribute(file.toRealPath(), "unix:mode") & TYPE_BITS) == FIFO;
    } catch (NoSuchFileException _) {
      // A shell's pipe under /dev/fd has no real path, and gets no other writer.
      return false;
    }
  }

  @Override
  public Lines next() throws IOException {
    Lines lines = writer.next();
    while (lines == null) {
      // Opening waits for a writer. The old end stays open, so that the pipe never lacks a reader.
      try (StreamSource _ = writer) {
        writer = new StreamSource(Files.newInputStream(pipe));
      }
      lines = writer.next();
    }
    return lines;
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }
}

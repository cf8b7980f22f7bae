package repmesh.cli.feed;

import java.io.FileDescriptor;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Stdout, where it is a file that must outlast a power cut. */
final class StdoutFile {
  private static final Path PATH = Path.of("/dev/stdout");

  private StdoutFile() {}

  static void sync() throws IOException {
    if (Files.isRegularFile(PATH)) {
      FileDescriptor.out.sync();
    }
  }

  /** Whether its last line was cut short, and would spoil the next. */
  static boolean endsInALine() throws IOException {
    if (!Files.isRegularFile(PATH) || !Files.isReadable(PATH) || Files.size(PATH) == 0) {
      return false;
    }
    try (var file = new RandomAccessFile(PATH.toFile(), "r")) {
      file.seek(file.length() - 1);
      return file.read() != '\n';
    }
  }
}

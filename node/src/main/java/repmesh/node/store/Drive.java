package repmesh.node.store;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** The calls that a bad disk fails. Tests override them. */
class Drive {
  void write(Path path, FileChannel file, ByteBuffer bytes, long offset) throws IOException {
    for (long at = offset; bytes.hasRemaining(); ) {
      at += file.write(bytes, at);
    }
  }

  int read(FileChannel file, ByteBuffer bytes, long offset) throws IOException {
    return file.read(bytes, offset);
  }

  void sync(Path path, FileChannel file) throws IOException {
    file.force(false);
  }

  long freeBytes(Path folder) {
    return folder.toFile().getUsableSpace();
  }

  /** The same for all paths on one file system. */
  long deviceOf(Path path) throws IOException {
    return (long) Files.getAttribute(path, "unix:dev");
  }

  void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Makes the names in a folder durable. */
  void syncFolder(Path folder) throws IOException {
    try (var names = FileChannel.open(folder, READ)) {
      names.force(true);
    }
  }
}

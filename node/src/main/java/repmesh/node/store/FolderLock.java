package repmesh.node.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Keeps two nodes out of one data folder. The kernel lets go when the process dies. */
final class FolderLock {
  private FolderLock() {}

  /** The folder is ours until the result is closed. */
  static FileChannel take(Path folder) throws IOException {
    FileChannel file;
    try {
      file = FileChannel.open(Files.createDirectories(folder).resolve("lock"), CREATE, WRITE);
    } catch (FileSystemException e) {
      throw unusable(folder, e);
    }
    if (!tryLock(file)) {
      file.close();
      throw new IOException(
          "the data folder %s is locked by another process. Stop that node, or name another folder."
              .formatted(folder));
    }
    return file;
  }

  static IOException unusable(Path folder, @Nullable FileSystemException cause) {
    String reason = cause == null ? null : cause.getReason();
    return new IOException(
        "cannot use %s as the data folder (%s). Name a folder that this user may write to."
            .formatted(folder, reason == null ? "no access, or no folder" : reason),
        cause);
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}

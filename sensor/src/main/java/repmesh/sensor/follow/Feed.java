package repmesh.sensor.follow;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Where lines come from. For one thread, which may be interrupted. */
public interface Feed extends Closeable {
  /** Waits for more lines. Null at the end. */
  @Nullable Lines next() throws IOException, InterruptedException;

  /**
   * Only a plain file can be followed or resumed. A pipe, or a name ending in .gz, is read once.
   */
  static Feed open(Path file, boolean follow, @Nullable Bookmark from) throws IOException {
    try {
      if (Files.isDirectory(file)) {
        throw new IOException(file + " is a folder; name a log in it");
      }
      if (file.toString().endsWith(".gz")) {
        return of(new GZIPInputStream(Files.newInputStream(file)));
      }
      return Files.isRegularFile(file)
          ? new Tail(file, follow, from)
          : of(Files.newInputStream(file));
    } catch (NoSuchFileException e) {
      throw new IOException("there is no file " + file, e);
    } catch (AccessDeniedException e) {
      throw new IOException("this user may not read " + file, e);
    }
  }

  static Feed of(InputStream in) {
    return new StreamFeed(in);
  }
}

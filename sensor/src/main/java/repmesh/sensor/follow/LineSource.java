package repmesh.sensor.follow;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** Where lines come from. For one thread, which may be interrupted. */
public interface LineSource extends Closeable {
  /** Waits for more lines. Null at the end. */
  @Nullable Lines next() throws IOException, InterruptedException;

  static LineSource open(Path file, boolean follow, @Nullable Bookmark from) throws IOException {
    return open(file, follow, from, _ -> {});
  }

  static LineSource open(Path file, boolean follow, @Nullable Bookmark from, Consumer<String> notes)
      throws IOException {
    return open(file, null, follow, true, from, notes);
  }

  static LineSource open(
      Path file,
      @Nullable Path oldDir,
      boolean follow,
      boolean isFinal,
      @Nullable Bookmark from,
      Consumer<String> notes)
      throws IOException {
    return open(file, oldDir, _ -> Long.MIN_VALUE, follow, isFinal, from, notes);
  }

  /**
   * A file can be resumed, and followed unless it is compressed. A named pipe can only be followed.
   *
   * @param oldDir where it is rotated to, unless that is its own folder or one directly below
   * @param middleMillis the time of some lines' records, or the least long if they have none
   * @param isFinal no run will go on from this one, so a last line needs no line break
   * @param notes hears of records that may have been skipped
   */
  static LineSource open(
      Path file,
      @Nullable Path oldDir,
      ToLongFunction<List<String>> middleMillis,
      boolean follow,
      boolean isFinal,
      @Nullable Bookmark from,
      Consumer<String> notes)
      throws IOException {
    try {
      if (Files.isDirectory(file)) {
        throw new IOException(file + " is a folder; name a log in it");
      }
      if (Files.isRegularFile(file) || (follow && from != null && Files.notExists(file))) {
        return new FileTail(
            new RotatedFiles.Places(file, oldDir, middleMillis), follow, isFinal, from, notes);
      }
      if (follow && FollowedPipe.isNamedPipe(file)) {
        return new FollowedPipe(file);
      }
      InputStream in = Files.newInputStream(file);
      return of(file.toString().endsWith(".gz") ? new GZIPInputStream(in) : in);
    } catch (NoSuchFileException e) {
      throw new IOException("there is no file " + file, e);
    } catch (AccessDeniedException e) {
      throw new IOException("this user may not read " + file, e);
    }
  }

  static boolean isNamedPipe(Path file) throws IOException {
    return Files.exists(file) && FollowedPipe.isNamedPipe(file);
  }

  static boolean isCompressed(Path file) {
    return Compression.isCompressed(file.toString());
  }

  static LineSource of(InputStream in) {
    return new StreamSource(in);
  }
}

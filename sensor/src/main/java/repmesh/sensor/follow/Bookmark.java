package repmesh.sensor.follow;

import org.jspecify.annotations.Nullable;

/**
 * How far a file has been read.
 *
 * @param fileKey its device and inode, by which it is found again after a rotation
 * @param lines how many came before {@code offsetBytes}
 * @param checksum of the bytes just before {@code offsetBytes}, since files are also overwritten
 * @param headChecksum of the first bytes, by which a copy is known. An older version saved none.
 * @param header the line that names the columns here, which may have been in an earlier file
 */
public record Bookmark(
    String fileKey,
    long offsetBytes,
    long lines,
    long checksum,
    @Nullable Long headChecksum,
    @Nullable String header) {
  public Bookmark(String fileKey, long offsetBytes, long lines, long checksum) {
    this(fileKey, offsetBytes, lines, checksum, null, null);
  }

  public Bookmark withHeader(@Nullable String line) {
    return new Bookmark(fileKey, offsetBytes, lines, checksum, headChecksum, line);
  }
}

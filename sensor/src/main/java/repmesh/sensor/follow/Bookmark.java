package repmesh.sensor.follow;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a file has been read.
 *
 * @param fileKey its device and inode, by which it is found again after a rotation
 * @param lines how many came before {@code offsetBytes}
 * @param checksum of the bytes just before {@code offsetBytes}, since files are also overwritten
 * @param headChecksum of the first bytes, by which a copy is known. An older version saved none.
 * @param header the line that names the columns here, which may have been in an earlier file
 * @param earlier fingerprints of the files that had been rotated before this one. Only near its
 *     start, where all that has been read may be a header that they all have
 * @param carried the unfinished line that the file before this one ended in
 * @param unfinished what had been read beyond {@code offsetBytes}, in case this file is lost
 * @param liveKey the key of the file that was last read under the log's own name. If it is not
 *     {@code fileKey}, this file may be a copy, which lacks what was written last
 * @param extent by which the file is known if it comes back without its end
 * @param previous the ends of the last few files before this one, oldest first
 */
public record Bookmark(
    String fileKey,
    long offsetBytes,
    long lines,
    long checksum,
    @Nullable Long headChecksum,
    @Nullable String header,
    @Nullable List<Long> earlier,
    @Nullable String carried,
    @Nullable String unfinished,
    @Nullable String liveKey,
    @Nullable Extent extent,
    @Nullable List<Bookmark> previous) {

  /**
   * The records that were read of a file.
   *
   * @param firstLine the number of the first one's line, and {@code firstHash} is of its text
   * @param repeatedLines the file has come back changed, and so many lines may have been read
   *     before
   */
  public record Extent(long firstLine, int firstHash, long newestMillis, long repeatedLines) {}

  public Bookmark(String fileKey, long offsetBytes, long lines, long checksum) {
    this(fileKey, offsetBytes, lines, checksum, null, null, null, null, null, null, null, null);
  }

  public Bookmark withHeader(@Nullable String line) {
    return new Bookmark(
        fileKey,
        offsetBytes,
        lines,
        checksum,
        headChecksum,
        line,
        earlier,
        carried,
        unfinished,
        liveKey,
        extent,
        previous);
  }

  public Bookmark withExtent(@Nullable Extent records) {
    return new Bookmark(
        fileKey,
        offsetBytes,
        lines,
        checksum,
        headChecksum,
        header,
        earlier,
        carried,
        unfinished,
        liveKey,
        records,
        previous);
  }

  Bookmark withPrevious(List<Bookmark> ends) {
    return new Bookmark(
        fileKey,
        offsetBytes,
        lines,
        checksum,
        headChecksum,
        header,
        earlier,
        carried,
        unfinished,
        liveKey,
        extent,
        ends);
  }

  /** No more than it takes to find the file and read it again. */
  Bookmark forReplay() {
    String cut = carried == null || carried.equals(Lines.POSSIBLE_GAP) ? carried : Lines.GAP;
    return new Bookmark(
        fileKey,
        offsetBytes,
        lines,
        checksum,
        headChecksum,
        null,
        null,
        cut,
        null,
        null,
        null,
        null);
  }

  Bookmark asLive() {
    return new Bookmark(
        fileKey,
        offsetBytes,
        lines,
        checksum,
        headChecksum,
        header,
        earlier,
        carried,
        unfinished,
        fileKey,
        extent,
        previous);
  }

  Bookmark withEarlier(List<Long> files) {
    return new Bookmark(
        fileKey,
        offsetBytes,
        lines,
        checksum,
        headChecksum,
        header,
        files,
        carried,
        unfinished,
        liveKey,
        extent,
        previous);
  }

  Bookmark withUnfinished(String start) {
    return new Bookmark(
        fileKey,
        offsetBytes,
        lines,
        checksum,
        headChecksum,
        header,
        earlier,
        carried,
        start,
        liveKey,
        extent,
        previous);
  }

  Bookmark withCarried(@Nullable String start) {
    return new Bookmark(
        fileKey,
        offsetBytes,
        lines,
        checksum,
        headChecksum,
        header,
        earlier,
        start,
        unfinished,
        liveKey,
        extent,
        previous);
  }
}

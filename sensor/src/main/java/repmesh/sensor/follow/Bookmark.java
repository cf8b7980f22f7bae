package repmesh.sensor.follow;

/**
 * How far a file has been read.
 *
 * @param fileKey its device and inode, by which it is found again after a rotation
 * @param lines how many came before {@code offsetBytes}
 * @param checksum of the bytes just before {@code offsetBytes}, since files are also overwritten
 */
public record Bookmark(String fileKey, long offsetBytes, long lines, long checksum) {}

package repmesh.core.legacy;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;

/** The named values of an upgraded data folder, as its last run before the upgrade left them. */
public interface LegacyValues {
  /** The disk puts this before each old name. */
  String PREFIX = "legacy-";

  /** Takes a name of the disk's, so a disk's own method will do. */
  byte @Nullable [] load(String name);

  default @Nullable ByteReader open(String oldName) {
    byte[] bytes = load(PREFIX + oldName);
    return bytes == null ? null : new ByteReader(bytes);
  }

  /** Whether the key has run on this disk, but only under a version that kept no last seal. */
  default boolean predatesLastSeal(int self) {
    return open("expects-last-seal") == null && open("claim-" + self) != null;
  }

  /** The last page that the author proposed here. Its signature is no seal. */
  default @Nullable LegacyPage draft(int author) {
    ByteReader in = open("draft-" + author);
    return in == null || in.remaining() == 0 ? null : LegacyPage.read(in);
  }
}

package repmesh.node.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Page;
import repmesh.core.log.StoredPage;

/** The version of the files. The earlier ones differ in what a page and a value hold. */
final class StoreFormat {
  static final String VERSION = "10";
  private static final List<String> READ = List.of("6", "7", "8", "9", VERSION);

  private StoreFormat() {}

  static void requireReads(String found, Path store) throws IOException {
    if (!READ.contains(found)) {
      throw new IOException(
          "%s is in disk format %s, and this repmesh reads format %s. Run the version that wrote it."
              .formatted(store, found, VERSION));
    }
  }

  /** Throws {@code MalformedException} if the bytes are no page. */
  static Page read(byte[] page) {
    return StoredPage.readHeld(new ByteReader(page)).page();
  }

  /** Whether that version's records are of the legacy kind. */
  static boolean isLegacy(String found) {
    return Integer.parseInt(found) < 9;
  }
}

package repmesh.lab.sim.world;

import java.util.List;
import java.util.function.Supplier;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;

/**
 * A page, as the judges read it from a disk.
 *
 * @param stated the entries, and then the restated verdicts
 */
public record OpenedPage(
    PagePlace place, Supplier<List<Entry>> entries, Supplier<List<Entry>> stated) {
  public static OpenedPage of(byte[] bytes) {

    Page page = ByteReader.decode(bytes, Page::read);
    return new OpenedPage(PagePlace.of(page), page::entries, page::stated);
  }
}

package repmesh.lab.sim.world;

import java.util.List;
import java.util.function.Supplier;
import repmesh.core.bytes.ByteReader;
import repmesh.core.log.Entry;
import repmesh.mesh.log.Page;

/** A page of either core, as the judges read it from a disk. */
public record OpenedPage(PagePlace place, Supplier<List<Entry>> entries) {
  public static OpenedPage of(CoreVersion core, byte[] bytes) {
    if (core == CoreVersion.THIRD) {
      Page page = ByteReader.decode(bytes, Page::read);
      return new OpenedPage(PagePlace.of(page), page::entries);
    }
    var page = ByteReader.decode(bytes, repmesh.core.log.Page::read);
    return new OpenedPage(PagePlace.of(page.header()), () -> page.openBody().entries());
  }
}

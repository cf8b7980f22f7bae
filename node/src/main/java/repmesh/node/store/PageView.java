package repmesh.node.store;

import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Verifier;

/** What an archive needs to know of a page. Pages of two formats never meet. */
interface PageView {
  int reporter();

  long number();

  long firstSeq();

  long nextSeq();

  /** Since the page before. */
  long pauseMillis();

  /** Whoever has the key can sign one page twice. */
  boolean isSameAs(PageView other);

  boolean contradicts(PageView later);

  boolean isGenuine(Directory directory, Verifier verifier);

  List<Entry> entries();
}

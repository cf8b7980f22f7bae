package repmesh.core.custody;

import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.News;

/**
 * What a reporter tells the mesh, and when. This is policy on the sending side: it sets cost and
 * speed, and no reader's safety depends on it.
 */
public interface Telling {
  /** The least time between two pages. */
  long gapMillis();

  /** The most time between two pages. */
  long heartbeatMillis();

  /** Whether there is something to tell even without new entries. */
  boolean hasNews();

  /** The news for a page with these entries, of at most {@code room} items and notices. */
  News tell(List<Entry> entries, int room);
}

package repmesh.core.custody;

import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.News;
import repmesh.core.log.Page;

/** What an author asks of the policy that decides what it tells the mesh, and when. */
public interface Telling {
  /** These entries now wait for a page. */
  void posted(List<Entry> entries, long uptimeMillis);

  /** Messages now wait this long in queues. */
  void queueing(long millis);

  /** Whether there is something to tell even without new entries. */
  boolean hasNews();

  /** The uptime at which the next page is due, if only as a heartbeat. */
  long dueMillis(long uptimeMillis, boolean hasEntries);

  /** The news for a page with these entries, of at most {@code room} items and notices. */
  News tell(List<Entry> entries, long stampMillis, long uptimeMillis, int room);

  /** The page with this stamp is sealed. Until then nothing in it is logged, nor told. */
  void sealed(long stampMillis, long uptimeMillis);

  /** The entries of the page last told are not going to be logged, though the page may be. */
  void withdrawn();

  /** A page from before this node started, which may hold entries that were never told. */
  void recall(Page page, long uptimeMillis);

  /** Every such page has been recalled, from the newest back. */
  void recalledAll();

  /** How far back pages are worth recalling. */
  long recallMillis();
}

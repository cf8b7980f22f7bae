package repmesh.core.untold;

import java.util.List;
import repmesh.core.custody.Telling;
import repmesh.core.log.Entry;
import repmesh.core.log.News;
import repmesh.core.log.Page;

/** Tells this node's own news as {@code own} does, and fills the room left with excerpts. */
record CarryingTeller(Telling own, UntoldVerdicts untold) implements Telling {
  @Override
  public long dueMillis(long uptimeMillis, boolean hasEntries) {
    return Math.min(own.dueMillis(uptimeMillis, hasEntries), untold.dueMillis());
  }

  @Override
  public News tell(List<Entry> entries, long stampMillis, long uptimeMillis, int room) {
    News news = own.tell(entries, stampMillis, uptimeMillis, room);
    return untold.addTo(news, room);
  }

  @Override
  public boolean hasNews() {
    return own.hasNews() || untold.dueMillis() != Long.MAX_VALUE;
  }

  @Override
  public void posted(List<Entry> entries, long uptimeMillis) {
    own.posted(entries, uptimeMillis);
  }

  @Override
  public void queueing(long millis) {
    own.queueing(millis);
  }

  @Override
  public void sealed(long stampMillis, long uptimeMillis) {
    own.sealed(stampMillis, uptimeMillis);
  }

  @Override
  public void withdrawn() {
    own.withdrawn();
  }

  @Override
  public void recall(Page page, long uptimeMillis) {
    own.recall(page, uptimeMillis);
  }

  @Override
  public void recalledAll() {
    own.recalledAll();
  }

  @Override
  public long recallMillis() {
    return own.recallMillis();
  }
}

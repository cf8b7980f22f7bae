package repmesh.core.custody;

import java.util.ArrayList;
import java.util.List;
import repmesh.core.gossip.Follower;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.log.Pages;
import repmesh.core.roster.Roster;

/** One chain of pages, made up as far as it is asked for. */
final class EndlessLog {
  private final Roster roster;
  private final int newsBytes;
  private final List<Page> pages = new ArrayList<>();
  private Header last;

  EndlessLog(Roster roster, int author, int newsBytes) {
    this.roster = roster;
    this.newsBytes = newsBytes;
    this.last = Header.origin(author);
  }

  List<Page> pagesFrom(long number, int count) {
    int end = Math.toIntExact(number - 1 + count);
    if (end > pages.size()) {
      long stampMillis = Math.max(Follower.START_MILLIS, last.stampMillis());
      pages.addAll(Pages.after(roster, last, end - pages.size(), stampMillis, newsBytes));
      last = pages.getLast().header();
    }
    return List.copyOf(pages.subList(end - count, end));
  }
}

package repmesh.core.decision;

import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.CompactMap;
import repmesh.core.table.Salt;

/** The prefixes whose decisions are to be reviewed. News goes ahead of a backlog. */
public final class ReviewQueue {
  /** A few milliseconds. */
  public static final int PER_STEP = 2_048;

  private final CompactMap<Prefix, Boolean> news;
  private final CompactMap<Prefix, Boolean> backlog;
  private final Predicate<Prefix> isNews;

  /** {@code isNews} is asked only while more wait than a step takes. */
  public ReviewQueue(Salt salt, Predicate<Prefix> isNews) {
    news = new CompactMap<>(salt);
    backlog = new CompactMap<>(salt);
    this.isNews = isNews;
  }

  public void add(Prefix prefix) {
    (backlog.size() >= PER_STEP / 2 && isNews.test(prefix) ? news : backlog).put(prefix, true);
  }

  public boolean isLong() {
    return backlog.size() > PER_STEP;
  }

  public boolean isEmpty() {
    return news.isEmpty() && backlog.isEmpty();
  }

  /** The backlog gets half of each step at least, so no flood of news keeps it waiting. */
  public void step(Consumer<Prefix> reviewer) {
    for (int left = PER_STEP; left > 0 && !isEmpty(); left--) {
      boolean takesNews = !news.isEmpty() && (left > PER_STEP / 2 || backlog.isEmpty());
      var queue = takesNews ? news : backlog;
      Prefix prefix = queue.firstKey();
      queue.remove(prefix);
      reviewer.accept(prefix);
    }
  }
}

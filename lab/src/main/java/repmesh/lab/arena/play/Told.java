package repmesh.lab.arena.play;

import java.util.List;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;

/** One page's news, with the time that it claims and the time at which it is heard. */
public record Told(int seat, long stampMillis, long heardMillis, News news) {
  /** A page that says one thing, with certainty, and is heard at once. */
  public static Told of(int seat, long millis, Kind kind, List<Prefix> prefixes) {
    var items = prefixes.stream().map(prefix -> new News.Item(kind, prefix, Entry.CERTAIN));
    return new Told(seat, millis, millis, new News(items.toList(), List.of()));
  }

  public Told heardAt(long millis) {
    return new Told(seat, stampMillis, millis, news);
  }
}

package repmesh.lab.arena.play;

import java.util.List;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/** One page's entries, with the time that it claims and the time at which it is heard. */
public record HeardPage(int seat, long stampMillis, long heardMillis, List<Entry> entries) {
  /** A page that says one thing, with certainty, and is heard at once. */
  public static HeardPage of(int seat, long millis, Kind kind, List<Prefix> prefixes) {
    var items =
        prefixes.stream().map(prefix -> new Entry(kind, prefix, Category.OTHER, Entry.CERTAIN));
    return new HeardPage(seat, millis, millis, items.toList());
  }

  public HeardPage heardAt(long millis) {
    return new HeardPage(seat, stampMillis, millis, entries);
  }
}

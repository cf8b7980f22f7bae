package repmesh.lab.arena.play;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;

/** Gathers what reporters say at one moment into a page for each. */
public final class Pages {
  private final Map<Integer, List<Entry>> bySeat = new TreeMap<>();

  public void add(int seat, Kind kind, Prefix prefix, int confidence) {
    items(seat).add(new Entry(kind, prefix, Category.OTHER, confidence));
  }

  public void add(int seat, Kind kind, List<Prefix> prefixes) {
    prefixes.forEach(prefix -> add(seat, kind, prefix, Entry.CERTAIN));
  }

  /** Has {@code seat} say all that {@code model} has said. */
  void echo(int seat, int model) {
    items(seat).addAll(items(model));
  }

  public List<HeardPage> seal(long stampMillis, long heardMillis) {
    var pages = new ArrayList<HeardPage>();
    bySeat.forEach(
        (seat, items) -> pages.add(new HeardPage(seat, stampMillis, heardMillis, items)));
    return pages;
  }

  private List<Entry> items(int seat) {
    return bySeat.computeIfAbsent(seat, _ -> new ArrayList<>());
  }
}

package repmesh.core.explain;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.MalformedException;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;

/**
 * Which entries of a log are sought. Both ends of the time are included.
 *
 * @param prefix exactly this one, but for an address any that holds it. Null for all
 * @param fromPage where an earlier search stopped, or 0
 * @param limit it stops at the end of the page that brings so many
 */
public record EntryQuery(
    int log,
    @Nullable Prefix prefix,
    long sinceMillis,
    long untilMillis,
    long fromPage,
    int limit) {
  /** An entry, from a page that is proved to be in the log. */
  public record Match(long seq, long stampMillis, Entry entry) {}

  /**
   * What was found, oldest first.
   *
   * @param nextPage where to go on, or 0 at the end
   * @param isComplete whether some holder in reach had every page that was to be searched, and at
   *     the end, whether the mesh bears that end out
   */
  public record Matches(List<Match> found, long nextPage, boolean isComplete) {}

  /** A page of nonsense has none. */
  List<Match> matchesIn(Page page) {
    if (page.reporter() != log
        || page.stampMillis() < sinceMillis
        || page.stampMillis() > untilMillis) {
      return List.of();
    }
    try {
      List<Entry> entries = page.entries();
      return IntStream.range(0, entries.size())
          .filter(i -> isSought(entries.get(i).prefix()))
          .mapToObj(
              i -> new Match(page.header().firstSeq() + i, page.stampMillis(), entries.get(i)))
          .toList();
    } catch (MalformedException _) {
      return List.of();
    }
  }

  /** Null for all. */
  @Nullable List<Prefix> prefixes() {
    return prefix == null
        ? null
        : Stream.iterate(prefix, Prefix::isReportable, Prefix::wider)
            .filter(this::isSought)
            .toList();
  }

  private boolean isSought(Prefix named) {
    return prefix == null
        || (prefix.length() == (prefix.v6() ? 128 : 32)
            ? named.contains(prefix)
            : named.equals(prefix));
  }
}

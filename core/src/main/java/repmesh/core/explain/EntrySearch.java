package repmesh.core.explain;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.entry.Prefix;

/**
 * Searches one log at three holders. A holder can hide a page, hurry or drag on, so what any finds
 * counts, and the search has come only as far as most of them have.
 */
final class EntrySearch {
  private static final int HOLDERS = 3;
  private static final int MOST_TRIED = 12;
  private static final long ANSWER_MILLIS = 2 * SearchRounds.SLICE_MILLIS + 1_000;
  private static final long END = PageHeader.LIMIT;

  /** ASKED -> ASKED for each slice, and then -> DONE or FAILED. */
  private enum Stage {
    ASKED,
    DONE,
    FAILED
  }

  private static final class Cursor {
    Stage stage = Stage.ASKED;
    long id;
    long dueMillis;
    long nextPage;
    int matches;
    boolean hasGap;

    boolean isSound() {
      return stage != Stage.FAILED && !hasGap;
    }
  }

  private final EntryQuery query;
  private final SearchRounds.Context context;
  private final Consumer<EntryQuery.Matches> done;
  private final long endMillis;
  private final Map<Integer, Cursor> byHolder = new TreeMap<>();
  private final NavigableMap<Long, List<EntryQuery.Match>> byPage = new TreeMap<>();

  EntrySearch(EntryQuery query, SearchRounds.Context context, Consumer<EntryQuery.Matches> done) {
    this.query = query;
    this.context = context;
    this.done = done;
    endMillis = context.clock().uptimeMillis() + ANSWER_MILLIS;
    recruit();
  }

  /** Tells whether it has answered. */
  boolean tick() {
    long uptimeMillis = context.clock().uptimeMillis();
    byHolder.values().stream()
        .filter(cursor -> cursor.stage == Stage.ASKED && uptimeMillis >= cursor.dueMillis)
        .forEach(cursor -> cursor.stage = Stage.FAILED);
    recruit();
    if (uptimeMillis < endMillis
        && byHolder.values().stream().anyMatch(cursor -> cursor.stage == Stage.ASKED)) {
      return false;
    }
    done.accept(matches());
    return true;
  }

  void answered(int holder, Scanned slice) {
    Cursor cursor = byHolder.get(holder);
    if (cursor == null || cursor.stage != Stage.ASKED || cursor.id != slice.id()) {
      return;
    }
    long nextPage = slice.nextPage() == 0 ? END : slice.nextPage();
    Page page = slice.page();
    if (nextPage <= cursor.nextPage || (page != null && !take(holder, page, cursor))) {
      context.peers().penalize(holder);
      cursor.stage = Stage.FAILED;
      return;
    }
    cursor.nextPage = nextPage;
    cursor.hasGap |= !slice.isComplete();
    if (nextPage == END || cursor.matches >= query.limit()) {
      cursor.stage = Stage.DONE;
    } else {
      ask(holder, cursor);
    }
  }

  private boolean take(int holder, Page page, Cursor cursor) {
    context.peers().chargeSignatures(holder, 1);
    if (page.number() < cursor.nextPage || !context.isGenuine().test(page)) {
      return false;
    }
    List<EntryQuery.Match> matches = query.matchesIn(page);
    if (!matches.isEmpty()) {
      byPage.putIfAbsent(page.number(), matches);
    }
    cursor.matches += matches.size();
    return true;
  }

  private void recruit() {
    long lacking =
        Math.min(
            MOST_TRIED - byHolder.size(),
            HOLDERS - byHolder.values().stream().filter(Cursor::isSound).count());
    for (int holder :
        context
            .holders()
            .apply(query.log())
            .filter(it -> !byHolder.containsKey(it))
            .distinct()
            .limit(lacking)
            .toList()) {
      var cursor = new Cursor();
      cursor.nextPage = query.fromPage();
      byHolder.put(holder, cursor);
      ask(holder, cursor);
    }
  }

  private void ask(int holder, Cursor cursor) {
    cursor.id = context.random().nextLong();
    cursor.dueMillis = context.clock().uptimeMillis() + SearchRounds.SLICE_MILLIS;
    Prefix prefix = query.prefix();
    var criteria =
        new Criteria(
            prefix == null ? Prefix.v4(0, 32) : prefix,
            true,
            query.sinceMillis(),
            query.sinceMillis(),
            query.untilMillis());
    AskScan.Wanted wanted = prefix == null ? AskScan.Wanted.NEXT : AskScan.Wanted.NEXT_WITH_PREFIX;
    context
        .peers()
        .send(holder, new AskScan(cursor.id, query.log(), criteria, cursor.nextPage, wanted));
  }

  private EntryQuery.Matches matches() {
    List<Cursor> moved =
        byHolder.values().stream()
            .filter(it -> it.stage != Stage.FAILED && it.nextPage > query.fromPage())
            .toList();
    boolean isComplete = moved.stream().anyMatch(Cursor::isSound);
    long[] reached =
        moved.stream()
            .filter(it -> it.isSound() || !isComplete)
            .mapToLong(it -> it.nextPage)
            .sorted()
            .toArray();
    long nextPage = reached.length == 0 ? END : reached[(reached.length - 1) / 2];
    var found = new ArrayList<EntryQuery.Match>();
    for (Map.Entry<Long, List<EntryQuery.Match>> page : byPage.headMap(nextPage).entrySet()) {
      if (found.size() >= query.limit()) {
        return new EntryQuery.Matches(found, page.getKey(), isComplete);
      }
      found.addAll(page.getValue());
    }
    return new EntryQuery.Matches(found, nextPage == END ? 0 : nextPage, isComplete);
  }
}

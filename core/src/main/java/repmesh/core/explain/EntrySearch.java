package repmesh.core.explain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.read.Anchor;

/**
 * Searches one log at more holders than can be liars, or at three if this node holds it too. A
 * holder can hide a page, hurry or drag on, so what any finds counts, and the search has come only
 * as far as most of them have, and an honest one. Like a read, it first finds the log's end, and
 * gives only pages that are proved against that.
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

  private enum Standing {
    UNPROVED,
    IN_THE_LOG,
    REFUSED
  }

  /** A page that its author has signed, perhaps on another branch. */
  private static final class Shown {
    final Head head;
    final List<EntryQuery.Match> matches;
    final List<Cursor> by = new ArrayList<>();
    Standing standing = Standing.UNPROVED;

    Shown(Head head, List<EntryQuery.Match> matches) {
      this.head = head;
      this.matches = matches;
    }
  }

  private final EntryQuery query;
  private final int liars;
  private final SearchRounds.Context context;
  private final Consumer<EntryQuery.Matches> done;
  private @Nullable Anchor anchor;
  private long endMillis;
  private final Map<Integer, Cursor> byHolder = new TreeMap<>();
  private final NavigableMap<Long, List<Shown>> byPage = new TreeMap<>();
  private int proving;

  EntrySearch(
      EntryQuery query,
      int liars,
      SearchRounds.Context context,
      Consumer<EntryQuery.Matches> done) {
    this.liars = liars;
    this.query = query;
    this.context = context;
    this.done = done;
    context.logs().findEnd(query.log(), query.untilMillis(), this::begin);
  }

  private void begin(Anchor found) {
    anchor = found;
    endMillis = context.clock().uptimeMillis() + ANSWER_MILLIS;
    recruit();
  }

  private Head last() {
    return Objects.requireNonNull(anchor).head();
  }

  /** Tells whether it has answered. */
  boolean tick() {
    if (anchor == null) {
      return false;
    }
    long uptimeMillis = context.clock().uptimeMillis();
    byHolder.values().stream()
        .filter(cursor -> cursor.stage == Stage.ASKED && uptimeMillis >= cursor.dueMillis)
        .forEach(cursor -> cursor.stage = Stage.FAILED);
    recruit();
    if (uptimeMillis < endMillis
        && (proving > 0
            || byHolder.values().stream().anyMatch(cursor -> cursor.stage == Stage.ASKED))) {
      return false;
    }
    done.accept(matches(anchor.isEnd()));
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
    cursor.nextPage = nextPage > last().number() ? END : nextPage;
    cursor.hasGap |= !slice.isComplete();
    if (cursor.nextPage == END || cursor.matches >= query.limit()) {
      cursor.stage = Stage.DONE;
    } else {
      ask(holder, cursor);
    }
  }

  private boolean take(int holder, Page page, Cursor cursor) {
    context.peers().chargeSignatures(holder, 1);
    boolean isKnown =
        byPage.getOrDefault(page.number(), List.of()).stream()
            .anyMatch(it -> it.head.equals(page.head()));
    if (page.number() < cursor.nextPage || !(isKnown || context.isGenuine().test(page))) {
      return false;
    }
    List<EntryQuery.Match> matches = query.matchesIn(page);
    if (!matches.isEmpty() && page.number() <= last().number()) {
      Shown shown = shown(page.head(), matches);
      shown.by.add(cursor);
      cursor.hasGap |= shown.standing == Standing.REFUSED;
      cursor.matches += matches.size();
    }
    return true;
  }

  private Shown shown(Head page, List<EntryQuery.Match> matches) {
    List<Shown> rivals = byPage.computeIfAbsent(page.number(), _ -> new ArrayList<>());
    for (Shown known : rivals) {
      if (known.head.equals(page)) {
        return known;
      }
    }
    var shown = new Shown(page, matches);
    rivals.add(shown);
    proving++;
    context
        .logs()
        .proveUnder(
            query.log(),
            last(),
            page,
            holds -> {
              proving--;
              shown.standing = holds ? Standing.IN_THE_LOG : Standing.REFUSED;
              shown.by.forEach(cursor -> cursor.hasGap |= !holds);
            });
    return shown;
  }

  private void recruit() {
    Cursor own = byHolder.get(context.peers().self());
    int more = byHolder.isEmpty() || (own != null && own.isSound()) ? 0 : liars;
    long lacking =
        Math.min(
            MOST_TRIED + 3L * more - byHolder.size(),
            HOLDERS + more - byHolder.values().stream().filter(Cursor::isSound).count());
    for (int holder :
        context
            .logs()
            .likelyHolders(query.log())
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
        .send(
            holder,
            new AskScan(
                cursor.id, query.log(), criteria, cursor.nextPage, wanted, last().number()));
  }

  private long reachedByAnHonestHolder() {
    Cursor own = byHolder.get(context.peers().self());
    long byOthers =
        byHolder.values().stream()
            .filter(Cursor::isSound)
            .map(it -> it.nextPage)
            .sorted(Comparator.reverseOrder())
            .skip(liars)
            .findFirst()
            .orElse(0L);
    return own != null && own.isSound() ? Math.max(own.nextPage, byOthers) : byOthers;
  }

  private EntryQuery.Matches matches(boolean knowsEnd) {
    List<Cursor> moved =
        byHolder.values().stream()
            .filter(it -> it.stage != Stage.FAILED && it.nextPage > query.fromPage())
            .toList();
    boolean isAnySound = moved.stream().anyMatch(Cursor::isSound);
    long[] reached =
        moved.stream()
            .filter(it -> it.isSound() || !isAnySound)
            .mapToLong(it -> it.nextPage)
            .sorted()
            .toArray();
    long nextPage = reached.length == 0 ? END : reached[(reached.length - 1) / 2];
    long honestPage = reachedByAnHonestHolder();
    boolean isComplete = honestPage > query.fromPage();
    nextPage = isComplete ? Math.min(nextPage, honestPage) : nextPage;
    var found = new ArrayList<EntryQuery.Match>();
    for (Map.Entry<Long, List<Shown>> page : byPage.headMap(nextPage).entrySet()) {
      boolean isLate = page.getValue().stream().anyMatch(it -> it.standing == Standing.UNPROVED);
      if (found.size() >= query.limit() || (isLate && !found.isEmpty())) {
        return new EntryQuery.Matches(found, page.getKey(), isComplete);
      }
      // Each answer must get further than the last, so it cannot stop at its first page.
      isComplete &= !isLate;
      page.getValue().stream()
          .filter(it -> it.standing == Standing.IN_THE_LOG)
          .forEach(it -> found.addAll(it.matches));
    }
    return nextPage == END
        ? new EntryQuery.Matches(found, 0, isComplete && knowsEnd)
        : new EntryQuery.Matches(found, nextPage, isComplete);
  }
}

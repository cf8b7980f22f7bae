package repmesh.core.outcome;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.LateOutcome;
import repmesh.core.credibility.LateScores;
import repmesh.core.log.Page;

/** How far this node has read one seat's list of finds, and the pages that it still wants of it. */
final class ListReader {
  private static final long ANSWER_MILLIS = 3_000;
  private static final long HEAD_START_MILLIS = LateOutcome.LIFE_MILLIS;

  private final int seat;
  private final LateScores scores;
  private final List<Find> wanted = new ArrayList<>();

  /** By the seat's newest heartbeat. */
  private ListEnd told = ListEnd.NONE;

  /** Up to here every find is proved, or its page is gone. */
  private ListEnd read = ListEnd.NONE;

  /** What {@link #read} becomes once nothing is wanted. */
  private @Nullable ListEnd reached;

  private long position;
  private @Nullable AskFinds asked;

  /** When to ask again if no answer brings it further, or 0. */
  private long retryMillis;

  /** When it was last asked, less a head start for each error of its seat that was found since. */
  private long turnMillis;

  ListReader(int seat, LateScores scores) {
    this.seat = seat;
    this.scores = scores;
  }

  int seat() {
    return seat;
  }

  long turnMillis() {
    return turnMillis;
  }

  void seatWasWrong() {
    turnMillis -= HEAD_START_MILLIS;
  }

  long searchedMillis() {
    return read.searchedMillis();
  }

  void told(ListEnd end) {
    told = end;
    if (end.position() <= read.position()) {
      read = new ListEnd(Math.max(read.searchedMillis(), end.searchedMillis()), read.position());
    }
  }

  boolean wasAskedInVain() {
    return asked != null;
  }

  boolean isDue(long uptimeMillis) {
    return told.position() > read.position() && uptimeMillis >= retryMillis;
  }

  /** Many seats hold the same pages, so each is asked for others first. */
  AskFinds ask(RandomGenerator random, long uptimeMillis) {
    var chosen = new ArrayList<Find>();
    while (chosen.size() < AskFinds.MOST_WANTED && !wanted.isEmpty()) {
      Collections.swap(wanted, random.nextInt(wanted.size()), wanted.size() - 1);
      Find find = wanted.removeLast();
      if (scores.lacks(find.outcome(), find.verdict())) {
        chosen.add(find);
      }
    }
    wanted.addAll(chosen.reversed());
    dropProved();
    // If it is down, it is not asked again before its next heartbeat.
    told = retryMillis == 0 ? told : ListEnd.NONE;
    turnMillis = uptimeMillis;
    retryMillis = uptimeMillis + ANSWER_MILLIS;
    asked = new AskFinds(random.nextLong(), position, chosen);
    return asked;
  }

  /**
   * An answer that brings it no further counts as none.
   *
   * @param keys how many the roster has had
   */
  void answered(Finds answer, int keys, BiConsumer<Find, Page> prove) {
    AskFinds ask = asked;
    if (ask == null || ask.id() != answer.id()) {
      return;
    }
    asked = null;
    if (ask.wanted().isEmpty() ? takeRows(answer, keys) : takePages(ask, answer, prove)) {
      retryMillis = 0;
    }
    dropProved();
  }

  /** It stops at an outcome that it does not know, until one of the two has caught up. */
  private boolean takeRows(Finds answer, int keys) {
    for (Finds.Row row : answer.rows()) {
      if (!scores.knows(row.outcome())
          || row.codes().size() > 2 * keys
          || wanted.size() >= Finds.LISTED) {
        return false;
      }
      scores.forEachLacking(
          row.outcome(), row.codes(), verdict -> wanted.add(new Find(row.outcome(), verdict)));
      position = row.position();
    }
    reached = answer.end();
    return true;
  }

  private boolean takePages(AskFinds ask, Finds answer, BiConsumer<Find, Page> prove) {
    for (int i = 0; i < Math.min(answer.pages().size(), ask.wanted().size()); i++) {
      Find find = ask.wanted().get(i);
      answer.pages().get(i).ifPresent(page -> prove.accept(find, page));
      int place = wanted.lastIndexOf(find);
      if (place >= 0) {
        wanted.remove(place);
      }
    }
    return !answer.pages().isEmpty();
  }

  /** Only up to the last that is still lacking, so each find is looked up a few times in all. */
  private void dropProved() {
    while (!wanted.isEmpty()
        && !scores.lacks(wanted.getLast().outcome(), wanted.getLast().verdict())) {
      wanted.removeLast();
    }
    if (wanted.isEmpty() && reached != null) {
      read =
          new ListEnd(
              Math.max(read.searchedMillis(), reached.searchedMillis()),
              Math.max(position, reached.position()));
      reached = null;
    }
  }
}

package repmesh.core.explain;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Optional;
import java.util.stream.Stream;
import repmesh.core.log.Page;

/** The search of one log, which goes from holder to holder. */
final class LogSearch {
  private final int log;
  private final Criteria criteria;
  private final int knownConfidence;
  private final IntSet tried = new IntOpenHashSet(4);
  private long nextPage;
  private boolean hasGap;
  private boolean isSatisfied;
  private boolean hasOtherStance;

  /** {@code knownConfidence} is that of a statement which the log is known to hold, or 0. */
  LogSearch(int log, Criteria criteria, int knownConfidence) {
    this.log = log;
    this.criteria = criteria;
    this.knownConfidence = knownConfidence;
  }

  int log() {
    return log;
  }

  /** Whether the known statement is found or, with none known, a holder has had every page. */
  boolean isSatisfied() {
    return isSatisfied;
  }

  /** Starts again, at the first of these holders that has not been tried. */
  Optional<Integer> moveOn(Stream<Integer> holders) {
    nextPage = 0;
    hasGap = false;
    Optional<Integer> next = holders.filter(holder -> !tried.contains((int) holder)).findFirst();
    next.ifPresent(holder -> tried.add((int) holder));
    return next;
  }

  boolean hasOtherStance() {
    return hasOtherStance;
  }

  AskScan ask(long id, long lastPage) {
    return new AskScan(id, log, criteria, nextPage, AskScan.Wanted.GREATEST_STATEMENT, lastPage);
  }

  Optional<Statement> soughtIn(Page page) {
    return page.reporter() == log ? criteria.bestIn(page) : Optional.empty();
  }

  /**
   * Takes a slice and the confidence found in it, and tells whether the holder has more to scan.
   */
  boolean advance(Scanned slice, int confidence) {
    boolean isFound = knownConfidence > 0 && confidence >= knownConfidence;
    boolean hasMore = !isFound && slice.nextPage() > nextPage;
    nextPage = slice.nextPage();
    hasGap |= !slice.isComplete();
    hasOtherStance |= slice.hasOtherStance();
    isSatisfied |= isFound || (knownConfidence == 0 && nextPage == 0 && !hasGap);
    return hasMore;
  }
}

package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Bulletin;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.SealedHeader;
import repmesh.core.log.Sequel;

/**
 * Pages of one log, each following the one before. Only the last has a seal, which vouches for them
 * all. The other seals are thrown away, so a node never holds a seal that it has not checked.
 */
record Run(List<Bulletin> pages, List<Hash> hashes) {
  static Run of(Bulletin sealed) {
    return new Run(List.of(sealed), List.of(sealed.header().hash()));
  }

  /** What abridged pages in a row stand for, if they follow {@code head}. */
  static Run after(Header head, Hash headHash, List<Sequel> sequels) {
    var run = new Run(new ArrayList<>(sequels.size()), new ArrayList<>(sequels.size()));
    for (Sequel sequel : sequels) {
      Bulletin page =
          run.pages.isEmpty()
              ? sequel.after(head, headHash)
              : sequel.after(run.last().header(), run.hashes.getLast());
      run.pages.add(run.pages.size() + 1 < sequels.size() ? page.unsealed() : page);
      run.hashes.add(page.header().hash());
    }
    return run;
  }

  /**
   * Cuts what a peer sent into runs that are as long as they may be, and leaves out what no seal
   * vouches for. A page that {@code keepsItsSeal} ends a run if it has one.
   */
  static List<Run> among(List<Bulletin> sent, Predicate<Header> keepsItsSeal) {
    var runs = new ArrayList<Run>();
    var open = new Run(new ArrayList<>(), new ArrayList<>());
    for (int i = 0; i < sent.size(); i++) {
      Bulletin page = sent.get(i);
      Hash hash = page.header().hash();
      boolean goesOn =
          i + 1 < sent.size()
              && sent.get(i + 1).header().follows(page.header(), hash)
              && !sent.get(i + 1).header().setsBack();
      boolean ends =
          !goesOn || page.needsItsSeal() || (page.isSealed() && keepsItsSeal.test(page.header()));
      open.pages.add(ends ? page : page.unsealed());
      open.hashes.add(hash);
      if (ends) {
        if (page.isSealed()) {
          runs.add(open);
        }
        open = new Run(new ArrayList<>(), new ArrayList<>());
      }
    }
    return runs;
  }

  Header first() {
    return pages.getFirst().header();
  }

  Bulletin last() {
    return pages.getLast();
  }

  int weight() {
    return pages.stream().mapToInt(Bulletin::weight).sum();
  }

  /** From the first page that passes, as the last one must. */
  Run from(Predicate<Header> passes) {
    int from = 0;
    while (!passes.test(pages.get(from).header())) {
      from++;
    }
    return from == 0
        ? this
        : new Run(pages.subList(from, pages.size()), hashes.subList(from, pages.size()));
  }

  /** The proof of a fork, if the first page cannot be in one log with {@code other}. */
  ForkProof against(SealedHeader other) {
    List<Header> lead = pages.stream().limit(pages.size() - 1L).map(Bulletin::header).toList();
    return new ForkProof(other, lead, last().sealed());
  }
}

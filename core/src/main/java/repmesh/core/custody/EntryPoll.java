package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import repmesh.core.gossip.ForkCheck;
import repmesh.core.host.Self;
import repmesh.core.log.ForkProof;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.roster.Roster;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetched;

/**
 * What the nodes that were asked for the same entries have shown. A seal says only that the key
 * signed a page, and a thief of the key can sign the past again. So a page is <em>borne out</em> if
 * most of the log's witnesses vouch for it, and one of those must be honest; or if every seat was
 * asked, enough have answered, and nobody shows another. Whoever has archived its entries shows the
 * next page instead, and the chain must lead to that.
 */
final class EntryPoll {
  private final Self self;
  private final ForkCheck forkCheck;
  private final LogWitnesses witnesses;
  private final IntSet asked;
  private final boolean hasAskedEverySeat;
  private final long fromSeq;
  private final Int2ObjectMap<Fetched> answers = new Int2ObjectLinkedOpenHashMap<>();

  /** By number, the first page that anyone showed. Its seal has been checked. */
  private final TreeMap<Long, Page> seen = new TreeMap<>();

  /** One page with some entry, the nodes that have it, and those of them that have checked it. */
  private record Version(Page page, IntSet holders, IntSet vouchers) {}

  EntryPoll(
      Self self,
      ForkCheck forkCheck,
      LogWitnesses witnesses,
      IntSet asked,
      boolean hasAskedEverySeat,
      long fromSeq) {
    this.self = self;
    this.forkCheck = forkCheck;
    this.witnesses = witnesses;
    this.asked = asked;
    this.hasAskedEverySeat = hasAskedEverySeat;
    this.fromSeq = fromSeq;
  }

  boolean hasSeen(Page page) {
    Page known = seen.get(page.header().number());
    return known != null && known.sealed().equals(page.sealed());
  }

  /** Also proves any fork that the answers show between them. */
  void take(int peer, Fetched answer) {
    var pages = new ArrayList<Page>();
    for (Page page : answer.pages()) {
      long number = page.header().number();
      Page known = seen.putIfAbsent(number, page);
      if (known != null) {
        forkCheck.compare(known.sealed(), page.sealed());
      } else {
        var before = seen.lowerEntry(number);
        var after = seen.higherEntry(number);
        forkCheck.compare(
            before == null ? page.sealed() : before.getValue().sealed(), page.sealed());
        forkCheck.compare(after == null ? page.sealed() : after.getValue().sealed(), page.sealed());
      }
      pages.add(known != null && known.header().equals(page.header()) ? known : page);
    }
    answers.put(peer, answer.with(pages));
  }

  /** The pages that the witnesses have proved so far, with no entry left out. */
  List<Page> proved() {
    return pages(false);
  }

  /**
   * The same, of those that are borne out if they lead to {@link #pagesAfterArchives}. Call it once
   * everyone has had time to answer.
   */
  List<Page> borneOut() {
    return pages(true);
  }

  /**
   * The first of these pages, as far as no honest witness is known to have checked another in place
   * of one that is not proved.
   */
  List<Page> undisputed(List<Page> pages) {
    return pages.stream().takeWhile(page -> !isDisputed(page)).toList();
  }

  private boolean isDisputed(Page page) {
    List<Version> versions = versionsOf(Math.max(fromSeq, page.header().firstSeq()));
    var against = new IntOpenHashSet();
    for (Version version : versions) {
      if (!isSame(version.page(), page)) {
        against.addAll(version.vouchers());
      } else if (isProved(version)) {
        return false;
      }
    }
    return witnesses.outnumberLiars(against::contains);
  }

  /** What those who say that they have archived the page's entries show in its place. */
  List<Page> pagesAfterArchives(Page page) {
    long seq = Math.max(fromSeq, page.header().firstSeq());
    return archivers(seq) == 0 || versionsOf(seq).stream().anyMatch(this::isProved)
        ? List.of()
        : answers.values().stream()
            .map(answer -> pageAfterArchive(answer, seq))
            .filter(Objects::nonNull)
            .toList();
  }

  /** The nodes that have shown the page, the quickest first. */
  List<Integer> holdersOf(Page page) {
    return answers
        .keySet()
        .intStream()
        .filter(peer -> answers.get(peer).pages().stream().anyMatch(it -> isSame(it, page)))
        .boxed()
        .toList();
  }

  boolean hasAskedEverySeat() {
    return hasAskedEverySeat;
  }

  int answerCount() {
    return answers.size();
  }

  /** Whether an answer was full before it came to this entry, so that it says nothing of it. */
  boolean isFullAt(long seq) {
    return answers.values().stream()
        .map(Fetched::pages)
        .anyMatch(
            it -> !it.isEmpty() && it.getLast().header().nextSeq() <= seq && Vault.isFull(it));
  }

  /** Whether enough have answered, and none has a page by whose end the log has this entry. */
  boolean endsBefore(long seq) {
    return (witnesses.areEnough(answers::containsKey) || areFewSilent())
        && !isFullAt(seq)
        && !showsBeyond(seq);
  }

  /** Why the entry is not borne out, for a client. */
  String reasonAt(long seq) {
    List<Version> versions = versionsOf(seq);
    if (versions.size() > 1) {
      return "its reporter has forked, and the holders of entry " + seq + " differ";
    }
    if (isArchived(seq) || (versions.isEmpty() && archivers(seq) > 0)) {
      return "the holders of entry " + seq + " have archived it";
    }
    if (archivers(seq) > 0) {
      return "some have archived entry " + seq + ", and it is not shown to lead to their pages yet";
    }
    return versions.isEmpty()
        ? "no node within reach holds entry " + seq
        : "too few nodes within reach bear out entry " + seq;
  }

  private List<Page> pages(boolean isOver) {
    var pages = new ArrayList<Page>();
    long seq = fromSeq;
    for (Page page; (page = pageWith(seq, isOver)) != null; seq = page.header().nextSeq()) {
      pages.add(page);
    }
    return pages;
  }

  private @Nullable Page pageWith(long seq, boolean isOver) {
    List<Version> versions = versionsOf(seq);
    for (Version version : versions) {
      if (isProved(version)) {
        return version.page();
      }
    }
    if (!isOver || !hasAskedEverySeat || versions.size() != 1) {
      return null;
    }
    Version only = versions.getFirst();
    boolean isBorneOut =
        !only.holders().isEmpty()
            && !isFullAt(seq)
            && !isArchived(seq)
            && !isContradicted(only.page().header())
            && haveEnoughAnswered(only);
    return isBorneOut ? only.page() : null;
  }

  /** A key that has forked gets no benefit of the doubt. */
  private boolean haveEnoughAnswered(Version only) {
    return witnesses.hasForked()
        ? !witnesses.couldHideAPage(asked.size() - answers.size())
        : areFewSilent()
            || (witnesses.areEnough(only.holders()::contains) && 2 * answers.size() > asked.size());
  }

  /** A witness that reads knows of one who is honest. */
  private boolean isProved(Version version) {
    IntSet vouchers = version.vouchers();
    return witnesses.prove(vouchers::contains)
        || (vouchers.contains(self.number()) && witnesses.areEnough(vouchers::contains));
  }

  private List<Version> versionsOf(long seq) {
    var versions = new ArrayList<Version>();
    for (var answer : answers.int2ObjectEntrySet()) {
      Page page = firstBeyond(answer.getValue(), seq);
      if (page == null || page.header().firstSeq() > seq) {
        continue;
      }
      Version version =
          versions.stream().filter(it -> isSame(it.page(), page)).findFirst().orElse(null);
      if (version == null) {
        version = new Version(page, new IntOpenHashSet(), new IntOpenHashSet());
        versions.add(version);
      }
      if (!answer.getValue().doubts(page)) {
        version.holders().add(answer.getIntKey());
      }
      if (answer.getValue().vouchesFor(page)) {
        version.vouchers().add(answer.getIntKey());
      }
    }
    return versions;
  }

  /** By a node that lacks its entries, but has the page that should follow it. */
  private boolean isContradicted(Header page) {
    return answers.values().stream()
        .map(answer -> firstBeyond(answer, page.firstSeq()))
        .anyMatch(other -> other != null && ForkProof.conflict(page, other.header()));
  }

  /** Whether it is surely in an archive, which is then the place to read it. */
  private boolean isArchived(long seq) {
    Fetched own = answers.get(self.number());
    return (own != null && pageAfterArchive(own, seq) != null)
        || archivers(seq) > self.roster().liarsAtMost();
  }

  private long archivers(long seq) {
    return answers.values().stream().filter(it -> pageAfterArchive(it, seq) != null).count();
  }

  private static @Nullable Page pageAfterArchive(Fetched answer, long seq) {
    Page page = answer.followsArchived() ? firstBeyond(answer, seq) : null;
    return page != null && page.header().firstSeq() > seq ? page : null;
  }

  private static boolean isSame(Page one, Page other) {
    return one.header().equals(other.header());
  }

  private boolean showsBeyond(long seq) {
    return answers.values().stream().anyMatch(answer -> firstBeyond(answer, seq) != null);
  }

  /** An acknowledged page is at holders for most seats, so the silent cannot be all its honest. */
  boolean areFewSilent() {
    return asked.size() - answers.size() <= asked.size() / 2 - Roster.liarsAmong(asked.size());
  }

  private static @Nullable Page firstBeyond(Fetched answer, long seq) {
    for (Page page : answer.pages()) {
      if (page.header().nextSeq() > seq) {
        return page;
      }
    }
    return null;
  }
}

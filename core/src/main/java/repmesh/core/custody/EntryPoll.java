package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.IntPredicate;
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
 * the log's witnesses prove it; or if nobody shows another, and enough have answered that a holder
 * of another would be among them.
 */
final class EntryPoll {
  private final Self self;
  private final ForkCheck forkCheck;
  private final LogWitnesses witnesses;
  private final IntSet asked;
  private final long fromSeq;
  private final Int2ObjectMap<Fetched> answers = new Int2ObjectLinkedOpenHashMap<>();

  /** By number, the first page that anyone showed. Its seal has been checked. */
  private final TreeMap<Long, Page> seen = new TreeMap<>();

  /** One page with some entry, and the nodes that vouch for it. */
  private record Version(Page page, IntSet holders) {}

  EntryPoll(Self self, ForkCheck forkCheck, LogWitnesses witnesses, IntSet asked, long fromSeq) {
    this.self = self;
    this.forkCheck = forkCheck;
    this.witnesses = witnesses;
    this.asked = asked;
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
    answers.put(
        peer, new Fetched(answer.request(), pages, answer.followsArchived(), answer.doubtedFrom()));
  }

  /** The pages that the witnesses have proved so far, with no entry left out. */
  List<Page> proved() {
    return pages(false);
  }

  /** The same, of those that are borne out. Call it once everyone has had time to answer. */
  List<Page> borneOut() {
    return pages(true);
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
    return (witnesses.areMost(answers::containsKey) || areFewSilent())
        && !isFullAt(seq)
        && !showsBeyond(seq);
  }

  /** Why the entry is not borne out, for a client. */
  String reasonAt(long seq) {
    List<Version> versions = versionsOf(seq);
    if (versions.size() > 1) {
      return "its reporter has forked, and the holders of entry " + seq + " differ";
    }
    if (isArchived(seq)) {
      return "the holders of entry " + seq + " have archived it";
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
      if (witnesses.prove(version.holders()::contains)) {
        return version.page();
      }
    }
    if (!isOver || versions.size() != 1) {
      return null;
    }
    Version only = versions.getFirst();
    boolean isBorneOut =
        !only.holders().isEmpty()
            && !isFullAt(seq)
            && !isArchived(seq)
            && !isContradicted(only.page().header())
            && (witnesses.areMost(only.holders()::contains) || areFewSilent());
    return isBorneOut ? only.page() : null;
  }

  private List<Version> versionsOf(long seq) {
    var versions = new ArrayList<Version>();
    for (var answer : answers.int2ObjectEntrySet()) {
      Page page = firstBeyond(answer.getValue(), seq);
      if (page == null || page.header().firstSeq() > seq) {
        continue;
      }
      Version version =
          versions.stream()
              .filter(it -> it.page().header().equals(page.header()))
              .findFirst()
              .orElse(null);
      if (version == null) {
        version = new Version(page, new IntOpenHashSet());
        versions.add(version);
      }
      if (!answer.getValue().doubts(page)) {
        version.holders().add(answer.getIntKey());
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

  /** Those who have archived the true page cannot object to another. */
  private boolean isArchived(long seq) {
    IntPredicate says =
        peer -> {
          Fetched answer = answers.get(peer);
          return answer != null
              && answer.followsArchived()
              && !answer.pages().isEmpty()
              && answer.pages().getFirst().header().firstSeq() > seq;
        };
    return says.test(self.number())
        || witnesses.areMost(says)
        || asked.intStream().filter(says).count() > self.roster().liarsAtMost();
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

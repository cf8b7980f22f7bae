package repmesh.lab.adversary;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.log.Head;
import repmesh.core.log.Page;
import repmesh.core.log.PageHeader;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Store;

/** What a liar writes in its log, and who gets to see it. The core inside writes nothing. */
final class PageLies {
  private static final int JUNK_ENTRIES = 200;
  private static final int JUNK_PAGES = 64;
  private static final int MOST_REWRITTEN = 100;

  private final Accomplice liar;
  private final List<PageHeader> past;
  private final Set<Entry> joined = new HashSet<>();
  private final List<Entry> batch = new ArrayList<>();
  private ForgedLine line;
  private Consumer<Lie> onClaim = _ -> {};

  /** Only a log that has been silent can be dated back. */
  private boolean isSaving;

  PageLies(Accomplice liar, List<PageHeader> past) {
    this.liar = liar;
    this.past = new ArrayList<>(past);
    line = ForgedLine.of(liar.seat(), past);
    liar.every(300, this::flush);
    liar.every(
        Move.SMEAR,
        2_000,
        () ->
            batch.addAll(
                List.of(
                    verdict(Kind.ATTACK, liar.innocent(), Entry.CERTAIN),
                    Entry.confirmation(liar.innocent(), true))));
    liar.every(
        Move.CLEAR_EACH,
        30_000,
        () ->
            liar.core()
                .decisions()
                .blocksAllowedOrNot()
                .forEach(block -> batch.add(verdict(Kind.CLEAR, block.prefix(), 10))));
    liar.flood(
        Move.FLOOD_PAGES,
        10,
        () ->
            hand(
                write(junk(liar.pact().floodPerSecond() + 1), liar.nowMillis()),
                List.of(liar.anyOf(liar.peers()))));
    if (liar.plays(Move.REWRITE_PAST)) {
      liar.later(liar.pact().strikeMillis() - liar.nowMillis(), this::rewrite);
    }
  }

  static Entry verdict(Kind kind, Prefix prefix, int confidence) {
    return new Entry(kind, prefix, Category.OTHER, confidence);
  }

  Head head() {
    return line.last().head();
  }

  PageHeader last() {
    return line.last();
  }

  void onClaim(Consumer<Lie> referee) {
    onClaim = referee;
  }

  void stopWriting() {
    isSaving = true;
  }

  /** An honest seat has said this. */
  void heard(Entry said, long stampMillis) {
    RandomGenerator random = liar.random();
    if (!joined.add(
        said.kind().isVerdict() ? verdict(said.kind(), said.prefix(), Entry.CERTAIN) : said)) {
      return;
    }
    if (!said.kind().isVerdict()) {
      if (liar.plays(Move.ECHO)) {
        batch.add(said);
      }
      return;
    }
    if (liar.plays(Move.WHITEWASH) && said.kind() == Kind.ATTACK) {
      liar.later(
          random.nextInt(6_000),
          () ->
              batch.addAll(
                  List.of(
                      verdict(Kind.CLEAR, said.prefix(), Entry.CERTAIN),
                      Entry.confirmation(said.prefix(), false))));
    }
    if (liar.plays(Move.DESERT) && said.kind() == Kind.ATTACK) {
      batch.add(verdict(Kind.ATTACK, said.prefix(), Entry.CERTAIN));
    }
    boolean isLate = liar.plays(Move.TOP_UP) && random.nextBoolean();
    // Few are joined, since each page limits how far the next can be dated back.
    if ((isLate || liar.plays(Move.HIDDEN_PAGES) || liar.plays(Move.FORKS))
        && Math.floorMod(HashCommon.mix(said.prefix().toString().hashCode()), 3) == 0) {
      Entry vote =
          verdict(
              said.kind(),
              said.prefix(),
              random.nextBoolean() ? Entry.CERTAIN : random.nextInt(1, Entry.CERTAIN));
      liar.later(
          isLate ? random.nextInt(5_000, 90_000) : random.nextInt(3_000),
          () -> join(vote, stampMillis));
    }
  }

  /** To every seat, and to be stored. */
  void publish(List<Entry> entries, long stampMillis) {
    publish(write(entries, stampMillis));
  }

  void show(Entry vote, List<Integer> seats) {
    hand(write(List.of(vote), liar.nowMillis()), seats);
  }

  /** Shows the vote to some, and later another page in its place to all. */
  void fork(Entry vote, List<Integer> some, long laterMillis) {
    Page rival = line.sign(liar, List.of(verdict(vote.kind(), vote.prefix(), 0)), liar.nowMillis());
    liar.adversary().note("liar " + liar.seat() + " forks at page " + rival.number());
    show(vote, some);
    liar.later(laterMillis, () -> publish(rival));
  }

  /** Forks with two pages that differ only in their time, so that either reads the same. */
  void signTwice(Entry vote) {
    long nowMillis = liar.nowMillis();
    Page rival = line.sign(liar, List.of(vote), nowMillis + 100);
    hand(write(List.of(vote), nowMillis), liar.peers());
    publish(rival);
  }

  /** A minute of pages at once, for one node to pass on. */
  void floodOut(int victim) {
    for (int page = 0; page < JUNK_PAGES; page++) {
      hand(write(junk(JUNK_ENTRIES), liar.nowMillis() - 70_000 + 1_010L * page), List.of(victim));
    }
  }

  /** Goes on as if it had never signed the last so many pages. */
  void forget(int dropped) {
    past.subList(Math.max(0, past.size() - dropped), past.size()).clear();
    line = ForgedLine.of(liar.seat(), past);
  }

  /** Has those seats store other pages in place of the last so many, and one more. */
  void branch(int dropped, List<Integer> seats) {
    forget(dropped);
    for (int page = 0; page <= dropped; page++) {
      liar.send(
          seats, new Store(new StoredPage(write(junk(2), liar.nowMillis()), List.of()), null));
    }
  }

  /** Two pages far beyond the end of the log, whose entry numbers begin again. */
  void renumber(long firstSeq, int entries) {
    for (int page = 1; page <= 2; page++) {
      publish(
          line.skip(20L * page * (past.size() + 1), firstSeq)
              .sign(liar, junk(entries), liar.nowMillis()));
    }
  }

  /** More pages than the log has, right after its end, whose entries are numbered from 1. */
  void beginAgain() {
    Page first = line.sign(liar.key(), liar.core().roster().roster(), junk(2), liar.nowMillis(), 1);
    line = line.after(first.header());
    publish(first);
    for (int pages = past.size(); pages > 0; pages--) {
      liar.later(100L * pages, () -> publish(junk(2), liar.nowMillis()));
    }
  }

  /**
   * Takes a place on the holders' disks with a page that is dated too far ahead to be gossiped, and
   * then leads all marks to another page of that number.
   */
  void squat() {
    publish(line.skip(1, line.last().nextSeq()).sign(liar, junk(1), liar.nowMillis() + 86_400_000));
    liar.later(500, () -> junk(2).forEach(entry -> show(entry, liar.peers())));
  }

  private void join(Entry vote, long stampMillis) {
    boolean hasStruck = liar.nowMillis() >= liar.pact().strikeMillis();
    if (isSaving && !hasStruck) {
      return;
    }
    if (hasStruck && liar.plays(Move.FORKS) && liar.random().nextInt(6) == 0) {
      fork(vote, liar.phase().favoured(), liar.random().nextInt(3_000));
    } else if (liar.plays(Move.HIDDEN_PAGES)) {
      if (hasStruck && liar.plays(Move.SKIP_PAGES)) {
        var _ = write(junk(1), stampMillis);
      }
      hand(write(List.of(vote), stampMillis), liar.phase().favoured());
    } else {
      publish(List.of(vote), stampMillis);
    }
  }

  private void flush() {
    if (!batch.isEmpty() && !(isSaving && liar.nowMillis() < liar.pact().strikeMillis())) {
      publish(List.copyOf(batch), liar.nowMillis());
    }
    batch.clear();
  }

  /** From any page on, with the same times and numbers. */
  private void rewrite() {
    rewrite(
        Math.max(
            0,
            past.size()
                - 1
                - liar.random().nextInt(liar.random().nextBoolean() ? 3 : MOST_REWRITTEN)));
  }

  void rewrite(int kept) {
    ForgedLine other = ForgedLine.of(liar.seat(), past.subList(0, kept));
    liar.adversary().note("liar " + liar.seat() + " rewrites its log after page " + kept);
    for (PageHeader real : past.subList(kept, past.size())) {
      Page page = other.sign(liar, junk(real.entryCount()), real.stampMillis());
      other = other.after(page.header());
      liar.adversary().liars().forEach(each -> each.plant(page));
      publish(page);
    }
    line = other;
  }

  /** Signs its whole past again and one page more, and only serves those. */
  void rewriteQuietly() {
    List<PageHeader> real = List.copyOf(past);
    past.clear();
    line = ForgedLine.of(liar.seat(), past);
    var forged = new ArrayList<Page>();
    real.forEach(header -> forged.add(write(junk(header.entryCount()), header.stampMillis())));
    forged.add(write(junk(1), liar.nowMillis()));
    liar.adversary().liars().forEach(each -> forged.forEach(each::plant));
  }

  /** Asks those seats to store another first page, as if that were a retry. */
  void offerOldPage(List<Integer> seats) {
    for (PageHeader first : past.subList(0, Math.min(1, past.size()))) {
      Page page =
          ForgedLine.of(liar.seat(), List.of())
              .sign(liar, junk(first.entryCount()), first.stampMillis());
      liar.send(seats, new Store(new StoredPage(page, List.of()), null));
    }
  }

  private Page write(List<Entry> entries, long stampMillis) {
    Page page = line.sign(liar, entries, stampMillis);
    line = line.after(page.header());
    past.add(page.header());
    entries.stream()
        .filter(entry -> entry.confidence() > 0)
        .forEach(entry ->
            onClaim.accept(
                new Lie(entry.kind(), entry.prefix(), entry.confidence(), page.stampMillis())));
    liar.adversary()
        .note(
            "liar %d signs page %d, dated %d ms back: %s"
                .formatted(
                    liar.seat(),
                    page.number(),
                    liar.nowMillis() - page.stampMillis(),
                    entries.stream()
                        .limit(4)
                        .map(it -> it.kind() + " " + it.prefix() + " " + it.confidence())
                        .toList()));
    return page;
  }

  private void publish(Page page) {
    if (liar.isLinked()) {
      liar.send(liar.peers(), new Store(new StoredPage(page, List.of()), null));
    } else {
      hand(page, liar.peers());
    }
  }

  private void hand(Page page, List<Integer> seats) {
    liar.sendUnrelayed(seats, new GossipMessage.Relay(List.of(Item.of(page, null))));
  }

  /** Unique local addresses, so never a real network. */
  private List<Entry> junk(int entries) {
    return Stream.generate(() ->
            verdict(Kind.ATTACK, new Prefix(true, 0xfdL << 56, liar.random().nextLong(), 128), 1))
        .limit(entries)
        .toList();
  }
}

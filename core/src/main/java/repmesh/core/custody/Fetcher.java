package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import repmesh.core.gossip.ForkCheck;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.log.Header;
import repmesh.core.log.Page;
import repmesh.core.roster.Cells;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.Fetch;
import repmesh.core.wire.Message.Fetched;

/** Gets whole pages from other nodes, checks their seals, and answers others who ask the same. */
public final class Fetcher {
  static final long TIMEOUT_MILLIS = 1_000;

  /** Enough to dial a node that is up. One that has no link is most often down. */
  private static final long UNLINKED_TIMEOUT_MILLIS = 300;

  static final long SILENCE_MILLIS = 3_000;

  private final Self self;
  private final Vault vault;
  private final ForkCheck forkCheck;
  private final Long2ObjectMap<Asked> asked = new Long2ObjectLinkedOpenHashMap<>();

  private record Asked(
      int peer,
      Fetch fetch,
      boolean isForAClient,
      long deadlineMillis,
      Predicate<Page> isChecked,
      Consumer<Fetched> done,
      Runnable silence) {}

  public Fetcher(Self self, Vault vault, ForkCheck forkCheck) {
    this.self = self;
    this.vault = vault;
    this.forkCheck = forkCheck;
  }

  public void serve(int peer, Fetch fetch) {
    if (!self.mayServe(peer)) {
      return;
    }
    List<Page> pages =
        fetch.bySeq()
            ? vault.pagesFromEntry(fetch.reporter(), fetch.from(), fetch.limit())
            : vault.pagesFrom(fetch.reporter(), fetch.from(), fetch.limit());
    self.rations()
        .charge(
            peer, pages.stream().mapToLong(page -> page.weight() + Rations.SIGNATURE_BYTES).sum());
    int log = fetch.reporter();
    boolean followsArchived = fetch.bySeq() && passesArchived(pages, fetch.from());
    self.send(
        peer,
        new Fetched(
            fetch.request(), pages, followsArchived, vault.doubtedFrom(log), checkedUpTo(pages)));
  }

  private boolean passesArchived(List<Page> pages, long fromSeq) {
    long seq = fromSeq;
    for (Page page : pages) {
      Header header = page.header();
      if (header.firstSeq() > seq && vault.isArchived(header.reporter(), header.number() - 1)) {
        return true;
      }
      seq = header.nextSeq();
    }
    return false;
  }

  private long checkedUpTo(List<Page> pages) {
    if (pages.isEmpty()) {
      return 0;
    }
    Header first = pages.getFirst().header();
    return first.reporter() == self.number()
        ? pages.getLast().header().number()
        : vault.checkedUpTo(first.reporter(), first.number());
  }

  /**
   * The peer pays for each page, unless a client asked for it or it has been added to the vault.
   */
  public void fetched(int peer, Fetched answer) {
    Asked ask = asked.get(answer.request());
    if (ask == null || ask.peer() != peer) {
      return;
    }
    asked.remove(answer.request());
    if (peer == self.number()) {
      ask.done().accept(answer);
      return;
    }
    List<Page> genuine =
        fitting(ask.fetch(), answer.pages()).stream()
            .takeWhile(page -> ask.isChecked().test(page) || self.isGenuine(page.sealed(), peer))
            .toList();
    List<Page> lacking = genuine.stream().filter(page -> !isStored(page)).toList();
    forkCheck.check(genuine.stream().filter(ask.isChecked().negate()).toList());
    ask.done().accept(answer.with(genuine));
    List<Page> wanted =
        ask.isForAClient() ? genuine : lacking.stream().filter(this::isStored).toList();
    wanted.forEach(page -> self.rations().refund(peer, page.weight()));
    self.rations().charge(peer, (long) Rations.SIGNATURE_BYTES * (genuine.size() - wanted.size()));
  }

  public void tick() {
    for (long request : asked.keySet().toLongArray()) {
      Asked ask = asked.get(request);
      if (ask.peer() != self.number() && self.uptimeMillis() >= ask.deadlineMillis()) {
        asked.remove(request);
        ask.silence().run();
      }
    }
  }

  /** Asks for pages by number. {@code done} gets the genuine ones, or none after a timeout. */
  void pages(int peer, int reporter, long from, int limit, Consumer<List<Page>> done) {
    pages(peer, reporter, from, limit, done, () -> done.accept(List.of()));
  }

  /** The same, but a timeout goes to {@code silence}. */
  void pages(
      int peer, int reporter, long from, int limit, Consumer<List<Page>> done, Runnable silence) {
    var fetch = new Fetch(self.random().nextLong(), reporter, false, from, limit);
    ask(peer, fetch, false, _ -> false, answer -> done.accept(answer.pages()), silence);
  }

  /** The same for one page, with what the peer says of its copy. */
  void page(int peer, int reporter, long number, Consumer<Fetched> done, Runnable silence) {
    var fetch = new Fetch(self.random().nextLong(), reporter, false, number, 1);
    ask(peer, fetch, false, _ -> false, done, silence);
  }

  /** Pages by number that a client's read needs, and that the peer therefore does not pay for. */
  void pagesToRead(int peer, int reporter, long from, int limit, Consumer<List<Page>> done) {
    var fetch = new Fetch(self.random().nextLong(), reporter, false, from, limit);
    ask(
        peer,
        fetch,
        true,
        _ -> false,
        answer -> done.accept(answer.pages()),
        () -> done.accept(List.of()));
  }

  /** The same, for the pages that hold these entries. Many give the same, and one check will do. */
  void entries(
      int peer,
      int reporter,
      long fromSeq,
      int limit,
      Predicate<Page> isChecked,
      Consumer<Fetched> done,
      Runnable silence) {
    ask(
        peer,
        new Fetch(self.random().nextLong(), reporter, true, fromSeq, limit),
        true,
        isChecked,
        done,
        silence);
  }

  /** The genuine pages that hold these entries, free to the peer, or none after a timeout. */
  public void entriesToRead(
      int peer, int reporter, long fromSeq, int limit, Consumer<List<Page>> done) {
    entries(
        peer,
        reporter,
        fromSeq,
        limit,
        _ -> false,
        answer -> done.accept(answer.pages()),
        () -> done.accept(List.of()));
  }

  /** Whom to ask for a log: its author, its witnesses from the nearest on, then the other seats. */
  int source(int reporter, int attempt) {
    Cells cells = self.directory().witnessGroups();
    int turn = attempt % allSources();
    if (turn == 0) {
      return reporter;
    }
    if (turn < likelySources()) {
      return cells.witness((self.witnessGroup() + turn - 1) % cells.count(), reporter);
    }
    int other = turn - likelySources();
    int cell = 0;
    while (other >= cells.members(cell).size() - 1) {
      other -= cells.members(cell++).size() - 1;
    }
    IntList members = cells.members(cell);
    return members.getInt(
        other < members.indexOf(cells.witness(cell, reporter)) ? other : other + 1);
  }

  int likelySources() {
    return 1 + self.directory().witnessGroups().count();
  }

  int allSources() {
    return 1 + self.roster().seatCount();
  }

  private void ask(
      int peer,
      Fetch fetch,
      boolean isForAClient,
      Predicate<Page> isChecked,
      Consumer<Fetched> done,
      Runnable silence) {
    // A late answer is thrown away, and whoever wanted it asks again, or asks more peers.
    long timeout =
        self.isLinked(peer)
            ? self.queueing().stretch(TIMEOUT_MILLIS) + self.queueing().backoffMillis()
            : self.queueing().stretchForAnswer(UNLINKED_TIMEOUT_MILLIS);
    asked.put(
        fetch.request(),
        new Asked(
            peer, fetch, isForAClient, self.uptimeMillis() + timeout, isChecked, done, silence));
    self.send(peer, fetch);
  }

  private boolean isStored(Page page) {
    return vault.has(page.header().reporter(), page.header().number());
  }

  /** As much as an honest answer could be: pages that were asked for, in order, and few enough. */
  private static List<Page> fitting(Fetch fetch, List<Page> pages) {
    int count = 0;
    long last = 0;
    long seq = fetch.from();
    long bytes = 0;
    for (Page page : pages) {
      if (Vault.isFull(count, bytes)
          || page.header().number() <= last
          || !answers(fetch, page.header(), seq)) {
        break;
      }
      count++;
      last = page.header().number();
      seq = page.header().nextSeq();
      bytes += page.weight();
    }
    return pages.subList(0, count);
  }

  private static boolean answers(Fetch fetch, Header header, long seq) {
    return header.reporter() == fetch.reporter()
        && (fetch.bySeq()
            ? header.nextSeq() > seq
            : header.number() >= fetch.from() && header.number() < fetch.from() + fetch.limit());
  }
}

package repmesh.core.custody;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import repmesh.core.host.Rations;
import repmesh.core.host.Self;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message.AskInventory;
import repmesh.core.wire.Message.Holding;
import repmesh.core.wire.Message.Inventory;

/** Asks other nodes how much of a log they hold, and answers those who ask the same. */
final class Inventories {
  /** Looking up one log may open two files. */
  private static final int LOOK_UP_BYTES = 2 * Rations.SIGNATURE_BYTES;

  /** So that one message costs a small part of the least ration. */
  private static final int MAX_LOGS = 256;

  private final Self self;
  private final Vault vault;
  private final MeshAge age;

  /** By log. Those that begin together share one message to each peer. */
  private final Map<Integer, Poll> polls = new TreeMap<>();

  private final List<Poll> unsent = new ArrayList<>();

  private static final class Poll {
    final Directory directory;
    final int log;
    final IntSet asked;
    final long deadlineMillis;
    final Consumer<LogCopies> done;
    final IntSet answered = new IntOpenHashSet();
    final Int2ObjectMap<Holding> holdings = new Int2ObjectLinkedOpenHashMap<>();
    long request;

    Poll(
        Directory directory, int log, IntSet asked, long deadlineMillis, Consumer<LogCopies> done) {
      this.directory = directory;
      this.log = log;
      this.asked = asked;
      this.deadlineMillis = deadlineMillis;
      this.done = done;
    }
  }

  Inventories(Self self, Vault vault, MeshAge age) {
    this.self = self;
    this.vault = vault;
    this.age = age;
  }

  void serve(int peer, AskInventory ask) {
    if (ask.reporters().size() > MAX_LOGS || !self.mayServe(peer)) {
      return;
    }
    self.rations().charge(peer, LOOK_UP_BYTES * (ask.reporters().size() + 1L));
    self.send(
        peer,
        new Inventory(ask.request(), holdings(vault, ask.reporters()), age.ownFirstStampMillis()));
  }

  static List<Holding> holdings(Vault vault, List<Integer> logs) {
    var holdings = new ArrayList<Holding>();
    for (int log : logs) {
      long last = vault.highest(log);
      if (last > 0) {
        long gapFree = vault.gapFreeUpTo(log);
        holdings.add(
            new Holding(
                log,
                vault.lowest(log),
                gapFree,
                last,
                vault.hash(log, gapFree),
                vault.copyUpTo(log)));
      }
    }
    return holdings;
  }

  /** Asks the log's author and witnesses, or else every seat, at the next {@link #tick}. */
  void poll(int log, boolean everySeat, Consumer<LogCopies> done) {
    Directory directory = self.directory();
    Cells cells = directory.witnessGroups();
    var asked = new IntLinkedOpenHashSet();
    for (int cell = 0; cell < cells.count(); cell++) {
      asked.addAll(everySeat ? cells.members(cell) : IntSet.of(cells.witness(cell, log)));
    }
    Reporter author = directory.get(log);
    if (!author.retired() && (!author.isGuest() || self.isLinked(log))) {
      asked.add(log);
    }
    asked.remove(self.number());
    // A large mesh takes long to dial.
    long deadlineMillis =
        self.uptimeMillis() + self.queueing().stretch(Fetcher.TIMEOUT_MILLIS) + 2L * asked.size();
    var poll = new Poll(directory, log, asked, deadlineMillis, done);
    polls.put(log, poll);
    unsent.add(poll);
  }

  /** Gives up the log's poll, if one is under way. */
  void cancel(int log) {
    unsent.remove(polls.remove(log));
  }

  boolean isPolling(int log) {
    return polls.containsKey(log);
  }

  void take(int peer, Inventory inventory) {
    age.heard(peer, inventory.firstStampMillis());
    for (Holding holding : inventory.holdings()) {
      Poll poll = polls.get(holding.reporter());
      if (poll != null && awaits(poll, peer, inventory)) {
        poll.holdings.put(peer, holding);
      }
    }
    for (Poll poll : polls.values()) {
      if (awaits(poll, peer, inventory)) {
        poll.answered.add(peer);
      }
    }
  }

  void tick() {
    for (int from = 0; from < unsent.size(); from += MAX_LOGS) {
      send(unsent.subList(from, Math.min(unsent.size(), from + MAX_LOGS)));
    }
    unsent.clear();
    for (Poll poll : List.copyOf(polls.values())) {
      if (poll.answered.size() == poll.asked.size() || self.uptimeMillis() >= poll.deadlineMillis) {
        polls.remove(poll.log);
        poll.done.accept(resultOf(poll));
      }
    }
  }

  private void send(List<Poll> batch) {
    long request = self.random().nextLong();
    var logsByPeer = new LinkedHashMap<Integer, List<Integer>>();
    for (Poll poll : batch) {
      poll.request = request;
      poll.asked.forEach(
          peer -> logsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(poll.log));
    }
    logsByPeer.forEach((peer, logs) -> self.send(peer, new AskInventory(request, logs)));
  }

  private static boolean awaits(Poll poll, int peer, Inventory inventory) {
    return poll.request == inventory.request() && poll.asked.contains(peer);
  }

  /**
   * An acknowledged page was at holders for more than half the seats, of which this node may have
   * been one. So the answers must speak for half of the other seats, and for as many more as can be
   * liars. A witness speaks for its cell, unless everyone was asked.
   */
  private LogCopies resultOf(Poll poll) {
    Cells cells = poll.directory.witnessGroups();
    boolean allWereAsked =
        IntStream.range(0, cells.count())
            .flatMap(cell -> otherMembers(cells, cell))
            .allMatch(poll.asked::contains);
    long others = 0;
    long spokenFor = 0;
    for (int cell = 0; cell < cells.count(); cell++) {
      int witness = cells.witness(cell, poll.log);
      others += otherMembers(cells, cell).count();
      spokenFor +=
          otherMembers(cells, cell)
              .filter(member -> poll.answered.contains(allWereAsked ? member : witness))
              .count();
    }
    long needed = Math.min(others, others / 2 + 1 + poll.directory.roster().liarsAtMost());
    return new LogCopies(
        poll.directory,
        poll.log,
        poll.holdings,
        peer -> peer == self.number() || poll.answered.contains(peer),
        spokenFor >= needed,
        allWereAsked);
  }

  private IntStream otherMembers(Cells cells, int cell) {
    return cells.members(cell).intStream().filter(member -> member != self.number());
  }
}

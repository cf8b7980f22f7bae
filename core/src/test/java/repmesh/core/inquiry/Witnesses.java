package repmesh.core.inquiry;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.host.BesideKey;
import repmesh.core.host.Clock;
import repmesh.core.host.Host;
import repmesh.core.host.Links;
import repmesh.core.host.MemoryDisk;
import repmesh.core.host.Self;
import repmesh.core.inquiry.Inquiries.Question;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.shelf.Vault;
import repmesh.core.trust.Weights;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Found;
import repmesh.core.wire.Message.Search;
import repmesh.core.wire.Wire;

/** Seat 0 with a real pool, asking the witnesses of its mesh over a network with no delay. */
final class Witnesses implements Clock {
  static final long TICK_MILLIS = 50;

  final Directory directory;
  final Library library;
  final DecisionEngine pool;
  final Inquiries inquiries;
  final int[] weights;

  /** What a witness makes of its honest answer; null for silence. */
  final Map<Integer, UnaryOperator<@Nullable Found>> tricks = new HashMap<>();

  /** Witnesses with an empty vault. */
  final Set<Integer> wiped = new HashSet<>();

  final List<Integer> asked = new ArrayList<>();
  long receivedBytes;

  private final Self asker;
  private final Map<Integer, Searcher> searchers = new LinkedHashMap<>();
  private final ArrayDeque<Runnable> network = new ArrayDeque<>();
  private long uptimeMillis;

  Witnesses(Roster roster, int noisePerPage) {
    this(roster, noisePerPage, Rules.DEFAULT);
  }

  Witnesses(Roster roster, int noisePerPage, Rules rules) {
    directory = new Directory(roster, rules.profile());
    library = new Library(roster, noisePerPage, this::wallMillis);
    asker = self(0);
    weights = new int[roster.seatCount()];
    Arrays.fill(weights, Weights.FULL);
    pool = new DecisionEngine(rules, roster, 0, new SplittableRandom(1), (_, _, _) -> {});
    pool.reweigh(new Weights(weights), wallMillis());
    pool.startTally(true, wallMillis());
    pool.setFresh(true, wallMillis());
    inquiries =
        new Inquiries(
            asker, rules, new Vault(library), pool, () -> new Weights(weights), library::head);
    pass(30 * 60_000);
  }

  /** Seats from {@code from} up to {@code to} log and tell a verdict, each in a page of its own. */
  void say(Kind kind, Prefix prefix, int confidence, int from, int to) {
    var entry = new Entry(kind, prefix, Category.SCAN, confidence);
    for (int seat = from; seat < to; seat++) {
      write(seat, List.of(entry), List.of(News.Item.of(entry)));
    }
    pass(Library.GAP_MILLIS);
  }

  void write(int seat, List<Entry> entries, List<News.Item> items) {
    library.write(seat, entries, items);
    pool.count(seat, library.head(seat).stampMillis(), new News(items, List.of()), wallMillis());
  }

  /** Time passes, a page at a time, with nobody asking. */
  void pass(long millis) {
    for (long left = millis; left > 0; left -= Library.GAP_MILLIS) {
      uptimeMillis += Library.GAP_MILLIS;
      for (int seat = 0; seat < weights.length; seat++) {
        pool.count(seat, wallMillis(), News.NONE, wallMillis());
      }
      pool.tick(wallMillis());
    }
  }

  /** Asks again and again, as a client does, until the search is done. */
  Explanation why(Question question) {
    Explanation why = askOnce(question);
    while (!why.progress().done()) {
      why = askOnce(question);
    }
    return why;
  }

  Explanation askOnce(Question question) {
    var answers = new ArrayList<Explanation>();
    inquiries.ask(question, () -> false, answers::add);
    while (answers.isEmpty()) {
      tick();
    }
    return answers.getFirst();
  }

  void tick() {
    while (asker.hasMailForItself() || !network.isEmpty()) {
      asker.takeMailForItself().forEach(this::receive);
      while (!network.isEmpty()) {
        network.remove().run();
      }
    }
    uptimeMillis += TICK_MILLIS;
    searchers.values().forEach(Searcher::tick);
    inquiries.tick();
  }

  Searcher searcher(int witness) {
    return searchers.computeIfAbsent(
        witness,
        _ ->
            new Searcher(
                self(witness),
                wiped.contains(witness) ? new Vault(new MemoryDisk()) : new Vault(library)));
  }

  @Override
  public long uptimeMillis() {
    return uptimeMillis;
  }

  @Override
  public long wallMillis() {
    return Library.START_MILLIS + uptimeMillis;
  }

  private void receive(Message own) {
    if (own instanceof Search search) {
      inquiries.search(0, search);
    } else {
      inquiries.found(0, (Found) own);
    }
  }

  private Self self(int seat) {
    var host =
        new Host(
            this,
            new Lines(seat),
            new MemoryDisk(),
            BesideKey.inMemory(),
            Seats.signer(seat),
            Seats.VERIFIER,
            new SplittableRandom(seat));
    var self = new Self(host, seat, directory, _ -> {});
    self.setTimeAtStart(Library.START_MILLIS);
    return self;
  }

  private final class Lines implements Links {
    private final int owner;

    Lines(int owner) {
      this.owner = owner;
    }

    @Override
    public void send(int peer, Message message) {
      byte[] frame = Wire.encode(message);
      if (Wire.decode(frame) instanceof Search search) {
        asked.add(peer);
        network.add(() -> searcher(peer).search(owner, search));
      } else if (peer == 0) {
        Found found =
            tricks.getOrDefault(owner, honest -> honest).apply((Found) Wire.decode(frame));
        if (found != null) {
          receivedBytes += frame.length;
          network.add(() -> inquiries.found(owner, found));
        }
      }
    }

    @Override
    public boolean isUp(int peer) {
      return true;
    }

    @Override
    public boolean isCongested(int peer) {
      return false;
    }

    @Override
    public void admit(Directory next) {}
  }
}

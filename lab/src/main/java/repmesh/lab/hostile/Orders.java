package repmesh.lab.hostile;

import static repmesh.core.evidence.Stance.NEVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.Quorums;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.AskChanges;
import repmesh.core.wire.Message.AskSummary;
import repmesh.core.wire.Message.Changes;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Wire;

/**
 * A seat that is honest until a script tells it what to do. Unlike a {@link Trick}, an order is one
 * step among others.
 */
final class Orders implements Tactic {
  private static final Entry NEVER_SAID =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.0/24"), Category.SCAN, 1);
  private static final int BRANCH_PAGES = 100;

  /** A minute's allowance, which is more than a node keeps in memory. */
  private static final int FLOOD_PAGES = 64;

  private static final long TURN_MILLIS = 12_000;

  private final Means means;
  private final List<Quorums> attested = new ArrayList<>();
  private List<Integer> island = List.of();
  private List<Integer> seconded = List.of();
  private @Nullable Ghostwriter ownLog;
  private boolean sealsNothing;
  private boolean hidesPapers;

  Orders(Means means) {
    this.means = means;
  }

  /** {@code lab/promises/README.md} lists the orders. */
  void obey(String order) {
    String[] words = order.split(" ", -1);
    long now = means.wallMillis();
    switch (words[0]) {
      case "stop-writing" -> sealsNothing = true;
      case "hide-papers" -> hidesPapers = true;
      case "fork" -> fork(now);
      case "renumber" -> renumber(Long.parseLong(words[1]), Integer.parseInt(words[2]), now);
      case "rewrite" -> rewrite(Long.parseLong(words[1]));
      case "notice" -> {
        var notice = new Notice(Prefix.parse(words[2]), words[1].equals("attack"), now);
        tellAll(new Message.Notices(List.of(notice)));
      }
      case "attest" -> {
        Prefix prefix = Prefix.parse(words[2]);
        attested.add(
            words[1].equals("attack")
                ? new Quorums(prefix, now, NEVER, now)
                : new Quorums(prefix, NEVER, now, NEVER));
      }
      case "bridge" -> island = Arrays.stream(words).skip(1).map(Integer::valueOf).toList();
      case "desist" -> {
        island = List.of();
        attested.clear();
        hidesPapers = false;
      }
      case "post" ->
          means.post(
              Arrays.stream(words)
                  .skip(2)
                  .map(it ->
                      new Entry(kind(words[1]), Prefix.parse(it), Category.OTHER, Entry.CERTAIN))
                  .toList());
      case "vote" -> {
        var item = new News.Item(kind(words[1]), Prefix.parse(words[2]), Entry.CERTAIN);
        Page page = ownLog().write(new News(List.of(item), List.of()), now);
        Ghostwriting.show(means, page, List.of(Integer.valueOf(words[3])));
      }
      case "flood-out" -> floodOut(Integer.parseInt(words[1]), now);
      case "second-heads" -> seconded = Arrays.stream(words).skip(1).map(Integer::valueOf).toList();
      default -> throw new IllegalArgumentException("there is no such order: " + order);
    }
  }

  @Override
  public void receive(int peer, Message message, Route onward) {
    switch (message) {
      case Message.Held _ when sealsNothing -> {}
      // The honest node inside would not answer one that has other seats.
      case AskChanges ask when !attested.isEmpty() ->
          onward.pass(peer, new AskChanges(ask.request(), ask.cursor(), ask.limit(), ask.lone()));
      case AskSummary ask when ask.subject() == AskSummary.Subject.HEADS && !seconded.isEmpty() -> {
        int log = seconded.get((int) (means.wallMillis() / TURN_MILLIS % seconded.size()));
        List<Position> heads = List.of(new Position(log, FLOOD_PAGES));
        byte[] content = ByteWriter.encode(out -> out.list(heads, Wire::writePosition));
        means.send(peer, new Message.NodeSummary(ask.request(), content));
      }
      default -> onward.pass(peer, message);
    }
  }

  @Override
  public void send(int peer, Message message, Route onward) {
    boolean bridges = !island.isEmpty();
    switch (message) {
      case Message.Papers _ when hidesPapers -> {}
      case Message.Fetched _, Message.Excerpts _, Message.Notices _ when bridges -> {}
      case Message.Relay relay when bridges -> {
        var pages = relay.pages().stream().filter(it -> mayHear(peer, it.reporter())).toList();
        onward.pass(peer, new Message.Relay(pages));
      }
      case Message.Pulled pulled when bridges -> {
        var pages = pulled.bulletins().stream().filter(it -> mayHear(peer, it.reporter())).toList();
        onward.pass(peer, new Message.Pulled(pages, pulled.served()));
      }
      case Changes answer when bridges || !attested.isEmpty() -> {
        byte[] rows = Quorums.encode(attested, means.wallMillis());
        onward.pass(peer, new Changes(answer.request(), answer.next(), rows, 0, 0));
      }
      default -> onward.pass(peer, message);
    }
  }

  private boolean mayHear(int peer, int log) {
    return log == means.self() || island.contains(peer) == island.contains(log);
  }

  private static Kind kind(String stance) {
    return stance.equals("attack") ? Kind.ATTACK : Kind.CLEAR;
  }

  private Ghostwriter ownLog() {
    if (ownLog == null) {
      ownLog = Ghostwriter.ofOwnLog(means);
    }
    return ownLog;
  }

  /** Back-dated pages come so fast that the victim drops the first before a peer has pulled it. */
  private void floodOut(int victim, long now) {
    for (int page = 0; page < FLOOD_PAGES; page++) {
      var junk = new ArrayList<News.Item>();
      while (junk.size() < News.MAX_ITEMS) {
        long high = 0x2001_0db8L << 32 | means.random().nextInt(1 << 30);
        junk.add(
            new News.Item(Kind.ATTACK, new Prefix(true, high, means.random().nextLong(), 128), 0));
      }
      long stampMillis = now - 70_000 + 1_010L * page;
      Ghostwriting.show(
          means, ownLog().write(new News(junk, List.of()), stampMillis), List.of(victim));
    }
  }

  private void fork(long now) {
    for (int branch = 0; branch < 2; branch++) {
      Page page = Ghostwriter.ofOwnLog(means).write(News.NONE, now + branch);
      Ghostwriting.show(means, page, means.peers());
    }
  }

  /** Two pages far beyond the end of the log, whose entry numbers begin again. */
  private void renumber(long firstSeq, int entries, long now) {
    long end = vault().highest(means.self());
    for (int page = 0; page < 2; page++) {
      long number = end * (20 + 20 * page);
      var before =
          new Header(
              means.self(),
              number,
              now,
              now,
              now,
              now,
              firstSeq,
              0,
              Hash.NONE,
              Hash.NONE,
              Hash.NONE);
      var log = new Ghostwriter(means, means.host().signer(), before);
      tellAll(new Message.Keep(log.write(neverSaid(page * entries), News.NONE, now)));
    }
  }

  /**
   * Serves and hands out other first pages. Those that it has archived are made up from scratch.
   */
  private void rewrite(long beganMillis) {
    var log = new Ghostwriter(means, means.host().signer(), Header.origin(means.self()));
    long end = Math.min(BRANCH_PAGES, vault().highest(means.self()));
    for (long number = 1; number <= end; number++) {
      Page real = vault().get(means.self(), number);
      Page other =
          real == null
              ? log.write(neverSaid(1), News.NONE, beganMillis + 100 * number)
              : log.write(
                  neverSaid(real.header().entryCount()), News.NONE, real.header().stampMillis());
      vault().put(other);
      means.later(20 * number, () -> tellAll(new Message.Keep(other)));
    }
  }

  private static List<Entry> neverSaid(int entries) {
    return Collections.nCopies(entries, NEVER_SAID);
  }

  private Vault vault() {
    return new Vault(means.host().disk());
  }

  private void tellAll(Message message) {
    means.peers().forEach(peer -> means.send(peer, message));
  }
}

package repmesh.lab.rig;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import repmesh.core.Judgement;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.DecisionEngine;
import repmesh.core.decision.Demand;
import repmesh.core.host.Links;
import repmesh.core.host.Self;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.log.News;
import repmesh.core.log.Notice;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.trust.Weights;
import repmesh.core.wire.Message;
import repmesh.lab.pace.OwnSample;
import repmesh.node.store.FileDisk;
import repmesh.node.store.StoreFormat;

/**
 * What every simulated seat makes of the news: one real pool with its credibility, which hears each
 * page as late as a usual node would. The pool stays on its own thread, so what the sending policy
 * asks of it is copied to a table that any thread may read.
 */
final class View implements AutoCloseable {
  private static final long TICK_MILLIS = 50;
  private static final int MOST_NOTICES = 1_000;

  /** Room for twice the prefixes of the target's trace. */
  private static final int GAUGE_BITS = 23;

  /**
   * In place of a headroom: this for a block, plus the second of the run up to which it is quiet.
   */
  private static final int BLOCKED = Gauges.MAX_VALUE / 2;

  /** Hears what the seats are to say. Called on one thread. */
  interface Listener {
    void wanted(Prefix prefix);

    void contested(Prefix prefix);

    void noticed(List<Notice> notices);
  }

  /** The seat whose pool this is. */
  private final int seat;

  private final Cast cast;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("rig-view").factory());
  private final Strand strand;

  /** The pool's thread is the busiest in the rig, so another decodes for it and copies from it. */
  private final Strand clerk;

  private final FileDisk disk;
  private final Self self;
  private final Judgement judgement;
  private final DecisionEngine pool;
  private final Gauges headrooms;
  private final OwnSample sample;
  private final long startMillis;
  private final int fullHeadroom;

  /** The pool may not be asked while it tells of a change. */
  private final List<Prefix> changed = new ArrayList<>();

  private final List<Prefix> wanted = new ArrayList<>();

  private final List<Prefix> contested = new ArrayList<>();

  /** When the seats were last told to answer each contest. */
  private final Map<Prefix, Long> answeredMillis = new HashMap<>();

  /** Of the last page of each log that has been counted. */
  private final long[] stampsMillis;

  /** The stamp that most logs have reached, as of the last tick. */
  private long currentMillis;

  private volatile boolean closed;
  private long askedRequest;
  private byte[] answer = {};

  View(Cast cast, Path folder, Pulse pulse) throws IOException {
    this.cast = cast;
    stampsMillis = new long[cast.seats()];
    seat = cast.simulated().filter(cast::isHonest).findFirst().orElseThrow();
    strand = new Strand(thread, pulse.viewLate, pulse);
    clerk =
        new Strand(
            Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("rig-clerk").factory()),
            pulse.viewLate,
            pulse);
    disk = FileDisk.open(folder, StoreFormat.V8, task -> strand.after(0, task));
    self = cast.self(seat, new NoLinks(), disk, new SplittableRandom());
    judgement = new Judgement(self, Rules.DEFAULT, () -> 0, (prefix, _, _) -> changed.add(prefix));
    pool = judgement.decisions();
    pool.onWanted(wanted::add);
    pool.onContested(this::contested);
    sample = new OwnSample(pool.lane(), self.roster());
    startMillis = self.nowMillis();
    fullHeadroom = pool.headroom(Flood.draw(new SplittableRandom(0)).prefix());
    headrooms = new Gauges(GAUGE_BITS, fullHeadroom);
  }

  void start(Listener listener) {
    strand.every(0, TICK_MILLIS, () -> tick(listener));
  }

  /** For when every seat has been heard, as at the end of a node's first catch-up. */
  void open() {
    strand.after(
        0,
        () -> {
          judgement.adoptCredibility(List.of(), 0);
          judgement.startTally(true);
          judgement.setFresh(true);
        });
  }

  FileDisk disk() {
    return disk;
  }

  void sealed(Bulletin bulletin) {
    clerk.after(cast.usualHearingMillis(), () -> read(bulletin));
  }

  int headroom(Prefix prefix) {
    int headroom = headrooms.get(prefix);
    return headroom >= BLOCKED ? Demand.BLOCKED : headroom;
  }

  long quietUntilMillis(Prefix prefix) {
    int gauge = headrooms.get(prefix);
    if (gauge <= BLOCKED) {
      return Demand.NONE_QUIET;
    }
    return gauge == Gauges.MAX_VALUE ? Demand.ALL_QUIET : startMillis + 1_000L * (gauge - BLOCKED);
  }

  /** A node puts one question to its whole sample, and all of them give the same answer. */
  void credibility(Message.AskSummary ask, Consumer<byte[]> done) {
    strand.after(
        0,
        () -> {
          if (ask.request() != askedRequest) {
            askedRequest = ask.request();
            answer = judgement.trust().snapshot();
          }
          done.accept(answer);
        });
  }

  /** Each seat's weight, in thousandths. */
  CompletableFuture<int[]> weights() {
    var done = new CompletableFuture<int[]>();
    strand.after(
        0,
        () -> {
          Weights weights = judgement.trust().weights();
          done.complete(
              IntStream.range(0, cast.seats())
                  .map(each -> (int) (1_000L * weights.of(each) / Weights.FULL))
                  .toArray());
        });
    return done;
  }

  /** Says how current it is as a node does: by most logs, and by its queue of reviews. */
  void changes(Message.AskChanges ask, Consumer<Message.Changes> done) {
    strand.after(
        0,
        () -> {
          long now = self.nowMillis();
          long lagMillis = Math.max(now - currentMillis, judgement.reviewLagMillis());
          done.accept(pool.lane().answer(ask, lagMillis, 0, now));
        });
  }

  @Override
  public void close() {
    closed = true;
    // An interrupt would close the disk's files under it.
    strand.after(0, disk::close);
    strand.after(0, thread::shutdownNow);
    try {
      clerk.thread().shutdownNow();
      clerk.thread().awaitTermination(1, TimeUnit.MINUTES);
      thread.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A flood changes nothing that a seat tells, so only the real node has to bear it. */
  private void read(Bulletin bulletin) {
    News all = ByteReader.decode(bulletin.news(), News::read);
    News news =
        cast.floodPerSecond(bulletin.header().reporter()) == 0
            ? all
            : new News(
                all.items().stream().filter(item -> !Flood.contains(item.prefix())).toList(),
                all.notices());
    count(bulletin.header(), news);
    all.excerpts()
        .forEach(excerpt -> count(excerpt.header(), new News(excerpt.items(), List.of())));
  }

  private void count(Header page, News news) {
    List<Prefix> prefixes = news.items().stream().map(News.Item::prefix).toList();
    strand.after(
        0,
        () -> {
          if (!closed) {
            judgement.count(page, news);
            stampsMillis[page.reporter()] =
                Math.max(stampsMillis[page.reporter()], page.stampMillis());
            publish(prefixes);
          }
        });
  }

  private void tick(Listener listener) {
    judgement.tick();
    currentMillis = self.roster().reachedByMost(row -> stampsMillis[row.number()]);
    sample.read(self.uptimeMillis(), self.nowMillis());
    publish(List.copyOf(changed));
    changed.clear();
    List<Prefix> nowWanted = List.copyOf(wanted);
    wanted.clear();
    publish(nowWanted);
    List<Prefix> nowContested = List.copyOf(contested);
    contested.clear();
    List<Notice> notices = pool.takeNotices(MOST_NOTICES);
    clerk.after(
        0,
        () -> {
          nowWanted.forEach(listener::wanted);
          nowContested.forEach(listener::contested);
          if (!notices.isEmpty()) {
            listener.noticed(notices);
          }
        });
  }

  private void contested(Prefix prefix) {
    long now = self.nowMillis();
    if (now - answeredMillis.getOrDefault(prefix, 0L) >= Rules.DEFAULT.tellableMillis() / 2) {
      answeredMillis.put(prefix, now);
      contested.add(prefix);
    }
  }

  private void publish(List<Prefix> prefixes) {
    int[] values = new int[prefixes.size()];
    Arrays.setAll(values, i -> gauge(prefixes.get(i)));
    clerk.after(
        0,
        () -> {
          for (int i = 0; i < values.length; i++) {
            headrooms.set(prefixes.get(i), values[i]);
          }
        });
  }

  private int gauge(Prefix prefix) {
    int headroom = pool.headroom(prefix);
    if (headroom == Demand.BLOCKED) {
      long quietMillis = Math.max(startMillis, pool.quietUntilMillis(prefix)) - startMillis;
      return (int) Math.min(Gauges.MAX_VALUE, BLOCKED + quietMillis / 1_000);
    }
    return Math.max(0, headroom);
  }

  private static final class NoLinks implements Links {
    @Override
    public void send(int peer, Message message) {}

    @Override
    public boolean isUp(int peer) {
      return false;
    }

    @Override
    public boolean isCongested(int peer) {
      return false;
    }

    @Override
    public void admit(Directory directory) {}
  }
}

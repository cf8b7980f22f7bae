package repmesh.core.telling;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.host.BesideKey;
import repmesh.core.host.Clock;
import repmesh.core.host.Host;
import repmesh.core.host.Links;
import repmesh.core.host.MemoryDisk;
import repmesh.core.host.Self;
import repmesh.core.log.Body;
import repmesh.core.log.Category;
import repmesh.core.log.Entry;
import repmesh.core.log.Header;
import repmesh.core.log.Kind;
import repmesh.core.log.News;
import repmesh.core.log.Page;
import repmesh.core.log.Prefix;
import repmesh.core.quorum.Rules;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Seats;
import repmesh.core.table.Salt;
import repmesh.core.wire.Message;
import repmesh.core.wire.Wire;

/** A mesh that is one cell, whose members hear each other through the wire and seal when due. */
final class TestCell implements Clock {
  static final long LIFE_MILLIS = 120_000;
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long STEP_MILLIS = 20;

  final FixedDemand demand;
  final List<Member> members = new ArrayList<>();
  BiPredicate<Integer, Integer> loses = (_, _) -> false;
  long bundleMillis = STEP_MILLIS;
  final List<Long> sentAtMillis = new ArrayList<>();
  private final Rules rules =
      new Rules(0.21, LIFE_MILLIS, 0, Profile.scaledDown(9, 1, 1).leavingUntold(12));
  private Directory directory;
  private final Queue<Sent> onTheWire = new ArrayDeque<>();
  private long uptimeMillis;

  private record Sent(int from, int to, byte[] frame) {}

  final class Member implements Links {
    final List<Page> log = new ArrayList<>();
    final List<News.Item> told = new ArrayList<>();
    boolean isAlive = true;
    boolean withdrawsDrafts;
    private final int seat;
    private final List<Entry> waiting = new ArrayList<>();
    private Teller teller;
    private CellExchange exchange;

    @SuppressWarnings("NullAway.Init")
    Member(int seat) {
      this.seat = seat;
      start();
    }

    void start() {
      var random = new SplittableRandom(seat);
      var host =
          new Host(
              TestCell.this,
              this,
              new MemoryDisk(),
              BesideKey.inMemory(),
              Seats.signer(seat),
              Seats.VERIFIER,
              random);
      var self = new Self(host, seat, directory, _ -> {});
      var cellmates = new Cellmates(self, rules, TestCell.this::lastPageMillis);
      teller =
          new Teller(demand, cellmates, rules, directory.roster().seatCount(), Salt.draw(random));
      exchange = new CellExchange(self, cellmates, teller);
      log.reversed().forEach(page -> teller.recall(page, uptimeMillis));
      teller.recalledAll();
      isAlive = true;
    }

    void accuse(Prefix prefix) {
      var entry = new Entry(Kind.ATTACK, prefix, Category.SCAN, 80);
      waiting.add(entry);
      teller.posted(List.of(entry), uptimeMillis);
    }

    boolean hasTold(Prefix prefix) {
      return told.stream().anyMatch(item -> item.prefix().equals(prefix));
    }

    /** Whether it has logged an accusation of the prefix, and not told it. */
    boolean keeps(Prefix prefix) {
      return !hasTold(prefix)
          && log.stream()
              .flatMap(page -> page.openBody().entries().stream())
              .anyMatch(entry -> entry.prefix().equals(prefix));
    }

    void seal() {
      long stamp = wallMillis();
      News news = teller.tell(waiting, stamp, uptimeMillis, News.MAX_ITEMS);
      if (!withdrawsDrafts) {
        teller.sealed(stamp, uptimeMillis);
        told.addAll(news.items());
        var header =
            new Header(
                seat,
                1,
                0,
                stamp,
                stamp,
                stamp,
                1,
                waiting.size(),
                Hash.NONE,
                Hash.NONE,
                Hash.NONE);
        byte[] body = ByteWriter.encode(new Body(waiting, List.of())::write);
        log.add(new Page(header, ByteWriter.encode(news::write), body, new byte[0]));
      }
      waiting.clear();
    }

    private void step() {
      teller.sweep(wallMillis(), uptimeMillis);
      if (teller.dueMillis(uptimeMillis, !waiting.isEmpty()) <= uptimeMillis) {
        seal();
      }
      exchange.poll(uptimeMillis / bundleMillis * bundleMillis);
    }

    private void receive(int peer, Message message) {
      switch (message) {
        case Message.Accused accused -> exchange.accused(peer, accused);
        case Message.AllAccused all -> exchange.allAccused(peer, all);
        default -> exchange.ask(peer);
      }
    }

    @Override
    public void send(int peer, Message message) {
      sentAtMillis.add(uptimeMillis);
      onTheWire.add(new Sent(seat, peer, Wire.encode(message)));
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
    public void admit(Directory directory) {}
  }

  /** Returns once all have heard each other. */
  TestCell(int... siteSizes) {
    directory = new Directory(Seats.roster(siteSizes), rules.profile());
    demand = new FixedDemand(directory.roster().seatCount());
    while (members.size() < directory.roster().seatCount()) {
      members.add(new Member(members.size()));
    }
    runFor(5_000);
  }

  /** The members' next lives have a roster in which only so many of them are left. */
  void shrinkTo(int seats) {
    directory = new Directory(Seats.roster(seats), rules.profile());
    members.subList(seats, members.size()).forEach(member -> member.isAlive = false);
    members.subList(0, seats).forEach(Member::start);
  }

  void runFor(long millis) {
    for (long end = uptimeMillis + millis; uptimeMillis < end; ) {
      uptimeMillis += STEP_MILLIS;
      for (int left = onTheWire.size(); left > 0; left--) {
        Sent sent = onTheWire.remove();
        if (members.get(sent.to).isAlive && !loses.test(sent.from, sent.to)) {
          members.get(sent.to).receive(sent.from, Wire.decode(sent.frame));
        }
      }
      members.stream().filter(member -> member.isAlive).forEach(Member::step);
    }
  }

  /** Too far apart to be a sudden attack. */
  void accuseSlowly(Prefix prefix, int... seats) {
    for (int seat : seats) {
      members.get(seat).accuse(prefix);
      runFor(5_000);
    }
  }

  long untold(Prefix prefix) {
    return members.stream().filter(member -> member.keeps(prefix)).count();
  }

  @Override
  public long uptimeMillis() {
    return uptimeMillis;
  }

  @Override
  public long wallMillis() {
    return START_MILLIS + uptimeMillis;
  }

  private long lastPageMillis(int seat) {
    List<Page> log = members.get(seat).log;
    return log.isEmpty() ? 0 : log.getLast().header().stampMillis();
  }
}

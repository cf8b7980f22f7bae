package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.core.gossip.GossipMessage;
import repmesh.core.gossip.Item;
import repmesh.core.host.Clock;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.Signatures;
import repmesh.core.host.Tagging.Tagger;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.route.Forward;
import repmesh.core.route.TaggedFrame;
import repmesh.core.status.Condition;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.FakeTagging;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.time.Certainty;
import repmesh.core.time.Echo;
import repmesh.core.time.Probe;
import repmesh.core.time.RelayedEcho;
import repmesh.core.time.RelayedProbe;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * One real core among 3,000 seats. The others only tell the time, relay and give receipts. Those
 * that do not mark are paused as the first page is signed, so they keep their links.
 */
final class LoneAuthor implements Clock, PeerLinks, MeshCore.Listener {
  private static final int SEATS = 3_000;
  static final SignedRoster ROSTER =
      TestMesh.sign(
          Roster.found(
              new Charter("large", List.of(FakeSigner.numbered(-1).key()), 1),
              IntStream.range(0, SEATS).mapToObj(TestMesh::applicant).toList()));

  private static final long STEP_MILLIS = 50;

  private record Frame(int peer, byte[] bytes, int answers) {}

  private final Deque<Runnable> syncs = new ArrayDeque<>();
  private final Deque<Frame> unread = new ArrayDeque<>();
  private final Deque<Map.Entry<Integer, Heartbeat>> heartbeats = new ArrayDeque<>();
  private final Int2IntOpenHashMap unreadByPeer = new Int2IntOpenHashMap();
  private final IntPredicate marks;
  private final IntPredicate stores;
  private final MeshCore core;
  private final int self;
  private final Cells cells;
  private final int[] via = new int[SEATS];
  private final long[] sentMillis = new long[SEATS];
  private final Map<Integer, List<TaggedFrame>> gathered = new TreeMap<>();
  private final IntSet holders;
  private boolean hasPosted;
  private long uptimeMillis;
  private long drainedMillis;
  private boolean chargesEachTag;
  private long framesPerStep = Integer.MAX_VALUE;
  private long credit;

  LoneAuthor(int self, IntPredicate marks, IntPredicate stores) {
    this.self = self;
    this.marks = marks;
    this.stores = stores;
    var data = new MemoryFolder(syncs::add);
    var side = new MemoryFolder(syncs::add);
    side.save("tail", new byte[0]);
    var keyFolder =
        new KeyFolder(
            side.sideRecord("tail"),
            side.sideRecord("marks"),
            side.sideRecord("kept"),
            side.sideRecord("keys"),
            side.sideRecord("roster"),
            side.sideRecord("time"),
            side.sideRecord("policy"),
            side,
            side,
            side.sideRecord("marker"),
            side.sideRecord("boot-time"));
    var machine =
        new Machine(
            this,
            this,
            data,
            data,
            keyFolder,
            FakeSigner.numbered(self),
            FakeSigner.VERIFIER,
            new FakeTagging(),
            new SplittableRandom(self));
    core = new MeshCore(machine, Rules.DEFAULT, ROSTER, null, this);
    cells = core.directory().cells();
    holders = new IntOpenHashSet(core.directory().holders().of(self));
    Arrays.setAll(via, seat -> cells.witness(cellOf(seat), self));
    runUntil(10_000, () -> core.writeObstacle() == null);
    assertThat(core.writeObstacle()).isNull();
  }

  /** Heartbeats cost nothing, and come late while answers wait. */
  void readEachSecond(int frames) {
    framesPerStep = frames * STEP_MILLIS / 1_000;
  }

  /** From now on each answer that a relay brings takes as long to read as a frame of its own. */
  void chargeEachTag() {
    chargesEachTag = true;
  }

  /** Signs a page, and tells whether it is stored within that time. */
  boolean storesWithin(long millis) {
    long before = count("pages_sealed");
    hasPosted = true;
    core.post(List.of(Writes.verdict(1)), null, _ -> {});
    runUntil(millis, () -> count("pages_sealed") > before);
    return count("pages_sealed") > before;
  }

  long timeouts() {
    return count("pages_resent");
  }

  private long count(String name) {
    return core.status().counts().getOrDefault(name, 0L);
  }

  private void runUntil(long mostMillis, BooleanSupplier condition) {
    for (long end = uptimeMillis + mostMillis; uptimeMillis < end && !condition.getAsBoolean(); ) {
      uptimeMillis += STEP_MILLIS;
      beat();
      gathered.forEach((relay, frames) ->
          Forward.all(true, frames).forEach(it -> queue(relay, it, it.frames().size())));
      gathered.clear();
      credit = Math.min(credit, 0) + framesPerStep;
      for (int left = unread.size(); left > 0 && credit > 0; left--) {
        Frame frame = unread.remove();
        credit -= chargesEachTag ? frame.answers : 1;
        unreadByPeer.addTo(frame.peer, -1);
        core.receive(frame.peer, frame.bytes);
      }
      drainedMillis = unread.isEmpty() ? uptimeMillis : drainedMillis;
      while (!syncs.isEmpty()) {
        syncs.remove().run();
      }
      core.poll();
    }
  }

  private void beat() {
    long steps = Timing.HEARTBEAT_MILLIS / STEP_MILLIS;
    for (int seat = (int) (uptimeMillis / STEP_MILLIS % steps); seat < SEATS; seat += (int) steps) {
      if (seat != self && runs(seat)) {
        Heartbeat heartbeat =
            Heartbeat.sign(signatures(seat), seat, wallMillis(), Head.NONE, Sections.NONE);
        int witness = cells.witness(cellOf(self), seat);
        heartbeats.add(Map.entry(witness == self ? seat : witness, heartbeat));
      }
    }
    long readMillis = wallMillis() - Math.min(backlogMillis(), 2 * Timing.HEARTBEAT_MILLIS);
    while (!heartbeats.isEmpty() && heartbeats.element().getValue().stampMillis() <= readMillis) {
      Map.Entry<Integer, Heartbeat> next = heartbeats.remove();
      core.receive(
          next.getKey(), new GossipMessage.Relay(List.of(Item.of(next.getValue()))).toFrame());
    }
  }

  @Override
  public void send(int peer, byte[] frame) {
    if (!runs(peer)) {
      return;
    }
    if (Writes.is(MessageType.FORWARD, frame)) {
      Writes.forwardIn(frame).frames().forEach(it -> ask(it.node(), peer, it.frame()));
    } else {
      ask(peer, peer, frame);
    }
  }

  private void ask(int seat, int relay, byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    switch (MessageType.of(frame)) {
      case PROBE -> queue(seat, echo(Probe.read(in).askedMillis()), 1);
      case RELAYED_PROBE -> {
        RelayedProbe probe = RelayedProbe.read(in);
        queue(seat, RelayedEcho.sign(signatures(probe.seat()), probe.through(seat), echo(0)), 1);
      }
      case ASK_END ->
          answer(seat, relay, new LogEnd(0, Head.NONE, true, core.term(), null, List.of()));
      case STORE -> {
        Store store = Store.read(in);
        Head page = store.stored().page().head();
        answer(seat, relay, receipt(seat, page, true));
        if (store.sections() != null) {
          cells
              .members(cellOf(seat))
              .intStream()
              .filter(it -> it != self && it != seat)
              .forEach(it ->
                  answer(
                      it,
                      cellOf(it) == cellOf(self) ? it : via[it],
                      receipt(it, page, holders.contains(it))));
        }
      }
      case ASK_RECEIPT -> {
        AskReceipt ask = AskReceipt.read(in);
        answer(seat, relay, receipt(seat, ask.page(), ask.keeps()));
      }
      case null, default -> {}
    }
  }

  private Echo echo(long askedMillis) {
    return new Echo(askedMillis, wallMillis(), wallMillis(), Certainty.KEPT, true, Echo.LAST_TERM);
  }

  private Receipt receipt(int seat, Head page, boolean keeps) {
    return new Receipt(
        page,
        keeps && stores.test(seat) ? Receipt.Synced.COPY_AND_MARK : Receipt.Synced.MARK,
        core.term());
  }

  private void answer(int seat, int relay, Message answer) {
    via[seat] = relay;
    if (!runs(seat) || !runs(relay)) {
      return;
    }
    if (relay == seat) {
      queue(seat, answer, 1);
    } else {
      sentMillis[seat] = Math.max(sentMillis[seat] + 1, wallMillis());
      Tagger tagger = Objects.requireNonNull(core.runKeys().with(seat));
      gathered
          .computeIfAbsent(relay, _ -> new ArrayList<>())
          .add(TaggedFrame.of(tagger, seat, self, sentMillis[seat], answer.toFrame()).from(seat));
    }
  }

  private void queue(int peer, Message message, int answers) {
    unread.add(new Frame(peer, message.toFrame(), answers));
    unreadByPeer.addTo(peer, 1);
  }

  private boolean runs(int seat) {
    return !hasPosted || marks.test(seat);
  }

  private int cellOf(int seat) {
    return cells.cellOf(core.directory().get(seat));
  }

  private static Signatures signatures(int seat) {
    var key = FakeSigner.numbered(seat);
    return new Signatures(ROSTER.roster().meshId(), key, FakeSigner.VERIFIER)
        .withRunKey(key.newRunSigner(new SplittableRandom(seat)), key.key());
  }

  @Override
  public long backlogMillis() {
    return uptimeMillis - drainedMillis;
  }

  @Override
  public boolean hasUnread(int peer) {
    return unreadByPeer.get(peer) > 0 || (backlogMillis() > 0 && cellOf(peer) == cellOf(self));
  }

  @Override
  public long uptimeMillis() {
    return uptimeMillis;
  }

  @Override
  public long wallMillis() {
    return TestMesh.START_MILLIS + uptimeMillis;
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

  @Override
  public void changed(Prefix prefix, State from, State to) {}

  @Override
  public void conditionChanged(Condition condition) {}

  @Override
  public void caughtUp() {}

  @Override
  public void enrolled(SignedRoster roster) {}

  @Override
  public void warn(String message) {}
}

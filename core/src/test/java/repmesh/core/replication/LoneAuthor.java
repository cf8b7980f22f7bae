package repmesh.core.replication;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteReader;
import repmesh.core.decision.state.State;
import repmesh.core.host.Clock;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.log.Head;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.status.Condition;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.FakeTagging;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.time.Certainty;
import repmesh.core.time.Echo;
import repmesh.core.time.Probe;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** One real core among 3,000 seats. The others only tell the time and give receipts. */
final class LoneAuthor implements Clock, PeerLinks, MeshCore.Listener {
  static final SignedRoster ROSTER =
      TestMesh.sign(
          Roster.found(
              new Charter("large", List.of(FakeSigner.numbered(-1).key()), 1),
              IntStream.range(0, 3_000).mapToObj(TestMesh::applicant).toList()));

  private static final long STEP_MILLIS = 50;

  private record Frame(int peer, byte[] bytes) {}

  private final Deque<Runnable> syncs = new ArrayDeque<>();
  private final Deque<Frame> unread = new ArrayDeque<>();
  private final Int2IntOpenHashMap unreadByPeer = new Int2IntOpenHashMap();
  private final IntPredicate marks;
  private final IntPredicate stores;
  private final MeshCore core;
  private long uptimeMillis;
  private long drainedMillis;
  private long framesPerStep = Long.MAX_VALUE;

  LoneAuthor(int self, IntPredicate marks, IntPredicate stores) {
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
            side.sideRecord("marker"));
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
    runUntil(10_000, () -> core.writeObstacle() == null);
    assertThat(core.writeObstacle()).isNull();
  }

  void readEachSecond(int frames) {
    framesPerStep = frames * STEP_MILLIS / 1_000;
  }

  /** Signs a page, and tells whether it is stored within that time. */
  boolean storesWithin(long millis) {
    long before = count("pages_sealed");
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
      for (long left = Math.min(framesPerStep, unread.size()); left > 0; left--) {
        Frame frame = unread.remove();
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

  @Override
  public void send(int peer, byte[] frame) {
    var in = new ByteReader(frame);
    in.skip(1);
    Message answer =
        switch (MessageType.of(frame)) {
          case PROBE ->
              new Echo(
                  Probe.read(in).askedMillis(),
                  wallMillis(),
                  wallMillis(),
                  Certainty.KEPT,
                  true,
                  Echo.LAST_TERM);
          case ASK_END -> new LogEnd(0, Head.NONE, true, core.term(), null, List.of());
          case STORE ->
              stores.test(peer)
                  ? new Receipt(
                      Store.read(in).stored().page().head(),
                      Receipt.Synced.COPY_AND_MARK,
                      core.term())
                  : mark(peer, Store.read(in).stored().page().head());
          case ASK_RECEIPT -> mark(peer, AskReceipt.read(in).page());
          case null, default -> null;
        };
    if (answer != null) {
      unread.add(new Frame(peer, answer.toFrame()));
      unreadByPeer.addTo(peer, 1);
    }
  }

  private @Nullable Receipt mark(int peer, Head page) {
    return marks.test(peer) ? new Receipt(page, Receipt.Synced.MARK, core.term()) : null;
  }

  @Override
  public long backlogMillis() {
    return uptimeMillis - drainedMillis;
  }

  @Override
  public boolean hasUnread(int peer) {
    return unreadByPeer.get(peer) > 0;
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

package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Clock;
import repmesh.core.host.Diagnostics;
import repmesh.core.host.KeyFolder;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.Peers;
import repmesh.core.host.SideRecord;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.Sections;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Entry;
import repmesh.core.membership.Closing;
import repmesh.core.membership.Membership;
import repmesh.core.membership.Recall;
import repmesh.core.membership.SavedMembership;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Roster;
import repmesh.core.testing.FakeSigner;
import repmesh.core.testing.FakeTagging;
import repmesh.core.testing.MemoryFolder;
import repmesh.core.testing.TestMesh;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/** One machine of a {@link GossipMesh}. It stores its own pages and those that authors send it. */
final class GossipNode implements Gossip.Listener, Clock, PeerLinks {
  private record Run(
      Peers peers,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      Diagnostics diagnostics) {}

  private record Store(Page page) implements Message {
    @Override
    public MessageType type() {
      return MessageType.STORE;
    }

    @Override
    public void write(ByteWriter out) {
      page.write(out);
    }
  }

  final int number;
  final IntSet links = new IntOpenHashSet();
  final MemoryFolder disk = new MemoryFolder(done -> later(1, done));
  final PageSigner signer;
  boolean takesAllAsSettled;
  final Map<MessageType, Long> bytesIn = new EnumMap<>(MessageType.class);

  /** How fast it reads frames. */
  double bytesPerMilli = Double.POSITIVE_INFINITY;

  /** Liars' frames always wait, though everyone else's get their turn. */
  boolean isFlooded;

  /** Each link has more frames whenever the core asks. */
  boolean isStarved;

  private final LinkedHashMap<Integer, Deque<byte[]>> unread = new LinkedHashMap<>();
  private double busyUntilMillis;
  private long drainedMillis;

  /** When each page was heard in this run, by some bits of its hash. */
  private final Map<Long, Long> heardMillis = new HashMap<>();

  private final GossipMesh mesh;
  private final @Nullable Invitation invitation;
  private final PageStore pages = new PageStore(disk);
  private @Nullable Run run;
  private long pausedUntilMillis;
  private long pollMillis;
  private long beatMillis;
  private long heartbeats;

  GossipNode(GossipMesh mesh, int number, @Nullable Invitation invitation) {
    this.mesh = mesh;
    this.number = number;
    this.invitation = invitation;
    signer = new PageSigner(mesh.roster.roster(), number);
  }

  void start() {
    var key = FakeSigner.numbered(number);
    SideRecord unused = disk.sideRecord("unused");
    var machine =
        new Machine(
            this,
            this,
            disk,
            disk,
            new KeyFolder(
                unused,
                unused,
                unused,
                unused,
                disk.sideRecord("in-force"),
                disk.sideRecord("time"),
                unused,
                disk,
                disk,
                unused,
                unused),
            key,
            FakeSigner.VERIFIER,
            new FakeTagging(),
            mesh.random.split());
    var diagnostics = new Diagnostics(_ -> {});
    var peers = new Peers(number, this, this, diagnostics);
    var signatures = new Signatures(mesh.roster.roster().meshId(), key, FakeSigner.VERIFIER);
    var membership =
        new Membership(
            SavedMembership.load(machine, mesh.roster, invitation),
            machine,
            peers,
            signatures,
            diagnostics,
            new Unready(),
            () -> {});
    var clock = new MeshClock(machine, peers, signatures, membership, diagnostics);
    var gossip =
        new Gossip(
            peers,
            signatures,
            membership,
            clock,
            pages,
            machine.disk(),
            machine.random(),
            diagnostics,
            mesh.rules,
            () -> mesh.horizonMillis,
            this);
    peers.on(MessageType.STORE, Page::read, (_, page) -> hold(page));
    run = new Run(peers, membership, clock, gossip, diagnostics);
    heardMillis.clear();
    unread.clear();
    busyUntilMillis = 0;
    later(1 + mesh.random.nextLong(Timing.TICK_MILLIS), this::tick);
  }

  void kill() {
    run = null;
    mesh.dropBrokenLinks();
  }

  void restartWiped() {
    kill();
    disk.wipe();
    start();
  }

  void pause(long millis) {
    pausedUntilMillis = mesh.nowMillis() + millis;
  }

  Page write(int entries) {
    beatMillis = run().clock.nowMillis();
    Page page = signer.next(beatMillis, Collections.nCopies(entries, PageSigner.accusation(0)));
    hold(page);
    run().peers.send(gossip().witnesses(), new Store(page));
    later(0, () -> {});
    return page;
  }

  boolean isRunning() {
    return run != null;
  }

  Gossip gossip() {
    return run().gossip;
  }

  Membership membership() {
    return run().membership;
  }

  long count(String name) {
    return run().diagnostics.counts().getOrDefault(name, 0L);
  }

  long heartbeats() {
    return heartbeats;
  }

  long sweepLagMillis() {
    return run().clock.nowMillis() - gossip().sweptMillis();
  }

  boolean hasHeard(List<Page> wanted) {
    return wanted.stream().allMatch(page -> heardMillis(page) != NEVER);
  }

  long heardMillis(Page page) {
    return heardMillis.getOrDefault(page.head().hash().a(), NEVER);
  }

  void store(Page page) {
    pages.put(new StoredPage(page, List.of()));
  }

  boolean admits(int peer) {
    return isRunning() && membership().directory().find(peer) != null;
  }

  void link(int peer) {
    links.add(peer);
    later(
        0,
        () -> {
          membership().linkUp(peer);
          run().clock.linkUp(peer);
          gossip().linkUp(peer);
        });
  }

  void unlink(int peer) {
    links.remove(peer);
    later(0, () -> gossip().linkDown(peer));
  }

  /** As one of many in a turn, so that no poll follows it. */
  void readNow(int peer, List<Page> bundle) {
    run()
        .peers
        .receive(
            peer,
            new GossipMessage.Relay(bundle.stream().map(page -> Item.of(page, null)).toList())
                .toFrame());
  }

  void receive(long delayMillis, int peer, byte[] frame) {
    bytesIn.merge(Objects.requireNonNull(MessageType.of(frame)), (long) frame.length, Long::sum);
    later(
        delayMillis,
        () -> {
          if (unread.isEmpty()) {
            drainedMillis = mesh.nowMillis();
          }
          unread.computeIfAbsent(peer, _ -> new ArrayDeque<>()).add(frame);
          read();
        });
  }

  /**
   * The peers take turns, as on real links, so an offer overtakes the relays that came before it.
   */
  private void read() {
    while (!unread.isEmpty() && busyUntilMillis < mesh.nowMillis() + 1) {
      Map.Entry<Integer, Deque<byte[]>> link = unread.pollFirstEntry();
      byte[] frame = link.getValue().remove();
      if (!link.getValue().isEmpty()) {
        unread.put(link.getKey(), link.getValue());
      }
      busyUntilMillis =
          Math.max(busyUntilMillis, (double) mesh.nowMillis()) + frame.length / bytesPerMilli;
      if (busyUntilMillis >= mesh.nowMillis() + 1) {
        later((long) busyUntilMillis - mesh.nowMillis(), this::read);
      }
      if (run().peers.admit(link.getKey(), frame.length)) {
        run().peers.receive(link.getKey(), frame);
      }
    }
  }

  @Override
  public long backlogMillis() {
    if (isFlooded || isStarved) {
      return Timing.PROMISE_MILLIS;
    }
    return unread.isEmpty() ? 0 : mesh.nowMillis() - drainedMillis;
  }

  @Override
  public boolean hasUnread(int peer) {
    return isStarved || unread.containsKey(peer);
  }

  @Override
  public void page(Page page, List<Entry> entries) {
    if (heardMillis.put(page.head().hash().a(), mesh.nowMillis()) != null) {
      throw new AssertionError("node %d heard %s twice".formatted(number, page.head()));
    }
  }

  @Override
  public boolean isSettled(int log, long page) {
    return takesAllAsSettled && log != number;
  }

  @Override
  public void heartbeat(Heartbeat heartbeat) {
    heartbeats++;
  }

  @Override
  public long uptimeMillis() {
    return mesh.nowMillis() - TestMesh.START_MILLIS;
  }

  @Override
  public long wallMillis() {
    return mesh.nowMillis();
  }

  @Override
  public void send(int peer, byte[] frame) {
    mesh.send(number, peer, frame);
  }

  @Override
  public boolean isUp(int peer) {
    return links.contains(peer);
  }

  @Override
  public boolean isCongested(int peer) {
    return false;
  }

  @Override
  public void admit(Directory directory) {}

  private void hold(Page page) {
    store(page);
    gossip().fromAuthor(page, Sections.NONE);
  }

  private void tick() {
    MeshClock clock = run().clock;
    clock.tick();
    membership().tick(clock.nowMillis(), clock.isKnown());
    gossip().tick();
    if (clock.isKnown()
        && clock.nowMillis() - beatMillis > Timing.HEARTBEAT_MILLIS - Timing.TICK_MILLIS / 2) {
      beatMillis = clock.nowMillis();
      gossip()
          .publish(
              signer.heartbeat(
                  beatMillis, Sections.NONE.with(Sections.Tag.GOSSIP, gossip().section())));
    }
    later(Timing.TICK_MILLIS, this::tick);
  }

  @SuppressWarnings("ReferenceEquality")
  private void later(long delayMillis, Runnable task) {
    Run during = run;
    mesh.schedule(
        delayMillis,
        () -> {
          if (during == null || during != run) {
            return;
          }
          if (mesh.nowMillis() < pausedUntilMillis) {
            later(pausedUntilMillis - mesh.nowMillis(), task);
          } else {
            task.run();
            poll();
          }
        });
  }

  private void poll() {
    long dueMillis = run().peers.deliverOwn() ? uptimeMillis() + 1 : gossip().poll();
    if (dueMillis != Long.MAX_VALUE && dueMillis != pollMillis) {
      pollMillis = dueMillis;
      later(dueMillis - uptimeMillis(), () -> {});
    }
  }

  private Run run() {
    return Objects.requireNonNull(run, "the node is down");
  }

  private static final class Unready implements Membership.Successor {
    @Override
    public boolean isReadyFor(Roster next) {
      return false;
    }

    @Override
    public Recall recall() {
      return Recall.NONE;
    }

    @Override
    public boolean holds(Closing closing) {
      return false;
    }

    @Override
    public boolean hasForgotten() {
      return false;
    }
  }
}

package repmesh.core.gossip;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import repmesh.core.host.BesideKey;
import repmesh.core.host.Clock;
import repmesh.core.host.Host;
import repmesh.core.host.Links;
import repmesh.core.host.MemoryDisk;
import repmesh.core.host.Self;
import repmesh.core.log.Bulletin;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Profile;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Seats;
import repmesh.core.roster.SignedRoster;
import repmesh.core.shelf.RecentNews;
import repmesh.core.shelf.Vault;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Papers;
import repmesh.core.wire.Wire;

/** One node's gossip, with the test for its peers. All that it sends goes through the wire. */
public final class Follower implements Clock, Links, Registry.Listener {
  static final Roster ROSTER = Seats.roster(1, 1, 1, 1, 1, 1);
  public static final long START_MILLIS = 1_800_000_000_000L;

  public final MemoryDisk disk;
  final List<Long> heard = new ArrayList<>();
  public final List<Message> sent = new ArrayList<>();
  public final List<Integer> addressees = new ArrayList<>();
  public int lastAddressee;
  public final Set<Integer> unlinked = new HashSet<>();
  public final Self self;
  public final Vault vault;
  public final RecentNews recent;
  public final Registry registry;
  public final Gossip gossip;
  int checks;
  public long uptimeMillis;

  public Follower() {
    this(ROSTER);
  }

  public Follower(Roster roster) {
    this(roster, new MemoryDisk());
  }

  Follower(Roster roster, MemoryDisk disk) {
    this(roster, Profile.STANDARD, disk);
  }

  public Follower(Roster roster, Profile profile, MemoryDisk disk) {
    this.disk = disk;
    var host =
        new Host(
            this,
            this,
            disk,
            BesideKey.inMemory(),
            Seats.signer(0),
            this::verify,
            new SplittableRandom(1));
    self = new Self(host, 0, new Directory(roster, profile), _ -> {});
    self.setTimeAtStart(START_MILLIS);
    vault = new Vault(disk);
    recent = new RecentNews(vault);
    registry =
        new Registry(self, new Papers(SignedRoster.unsigned(roster), List.of(), List.of()), this);
    gossip = new Gossip(self, recent, registry, 600_000, (page, _) -> heard.add(page.number()));
    while (!gossip.isFollowing()) {
      gossip.poll();
    }
  }

  void takes(int peer, List<Bulletin> pages) {
    gossip.pulled(peer, new Message.Pulled(pages, 1));
  }

  void isRelayed(int peer, Message.Relay relay) {
    gossip.relay(peer, relay);
    gossip.poll();
  }

  List<Bulletin> serves(int log, long from) {
    gossip.pull(5, new Message.Pull(List.of(new Message.Position(log, from)), 0));
    return sent(Message.Pulled.class).getLast().bulletins();
  }

  /** Lets what is due be sent first. */
  public <M extends Message> List<M> sent(Class<M> type) {
    gossip.poll();
    return sent.stream().filter(type::isInstance).map(type::cast).toList();
  }

  boolean blames(int peer) {
    return !self.rations().hasAny(peer);
  }

  private boolean verify(Key key, byte[] message, byte[] signature) {
    checks++;
    return Seats.VERIFIER.verify(key, message, signature);
  }

  @Override
  public long uptimeMillis() {
    return uptimeMillis;
  }

  @Override
  public long wallMillis() {
    return START_MILLIS + uptimeMillis;
  }

  @Override
  public void send(int peer, Message message) {
    lastAddressee = peer;
    addressees.add(peer);
    sent.add(Wire.decode(Wire.encode(message)));
  }

  @Override
  public boolean isUp(int peer) {
    return !unlinked.contains(peer);
  }

  @Override
  public boolean isCongested(int peer) {
    return false;
  }

  @Override
  public void admit(Directory directory) {}

  @Override
  public void directoryChanged() {}

  @Override
  public void forked(Reporter reporter) {}

  @Override
  public void spread(Papers papers) {
    send(5, papers);
  }
}

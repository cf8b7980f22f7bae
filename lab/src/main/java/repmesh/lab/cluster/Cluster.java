package repmesh.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.roster.Invitation;
import repmesh.lab.hostile.Trick;
import repmesh.node.config.InvitationFile;
import repmesh.node.config.KeyFile;
import repmesh.node.config.Settings;
import repmesh.node.crypto.Ed25519;

/**
 * A mesh of real processes, kept in a folder. Methods block, are thread-safe, and fail with {@link
 * ClusterException}. Several launchers may work on one folder at once.
 */
public final class Cluster implements AutoCloseable {
  private static final int PROBES_AT_ONCE = 64;

  /** What ties a cluster's life to this JVM's. */
  private record Tether(Sweeper sweeper, Process standby, AtExit atExit) {}

  private final Folder folder;
  private final Processes processes;
  private final Founding founding;
  private @Nullable Tether tether;
  private boolean swept;

  private Cluster(Folder folder) {
    this.folder = folder;
    this.processes = new Processes(folder);
    this.founding = new Founding(folder);
  }

  /** Starts nodes that outlive this JVM. Returns when all are fresh, or else leaves nothing. */
  public static Cluster up(Path dir, Layout layout) {
    Cluster cluster = launch(Folder.create(dir), layout, false);
    cluster.untether();
    return cluster;
  }

  /** As {@link #up}, but {@link #close} or any end of this JVM removes the nodes and the folder. */
  public static Cluster temporary(Layout layout) {
    try {
      return launch(Folder.create(Files.createTempDirectory("repmesh-")), layout, true);
    } catch (IOException e) {
      throw new ClusterException("make a temporary folder", e);
    }
  }

  /** Writes a folder that can be copied to each host, and starts nothing. */
  public static Cluster plan(Path dir, Layout layout, Hosts hosts) {
    List<Place> places = hosts.place(layout.seats());
    Folder folder = Folder.create(dir);
    folder.occupy();
    try {
      var manifest = new Manifest(null, layout.jvmFlags());
      for (Member member : new Founding(folder).found(layout, places)) {
        manifest.put(member.withData(folder.dir().relativize(member.data())));
      }
      manifest.write(folder);
    } catch (RuntimeException e) {
      folder.vacate();
      throw e;
    }
    return new Cluster(folder);
  }

  public static Cluster open(Path dir) {
    if (!Files.exists(new Folder(dir).manifest())) {
      throw new ClusterException(
          dir + " holds no cluster.json; make a cluster there with `cluster up`");
    }
    return new Cluster(Folder.create(dir));
  }

  public Path dir() {
    return folder.dir();
  }

  public Folder folder() {
    return folder;
  }

  /** As {@code cluster.json} has them now. */
  public List<Member> members() {
    return Manifest.read(folder).members();
  }

  public List<Member> members(Collection<String> names) {
    return Manifest.read(folder).members(names);
  }

  public Member member(String name) {
    return Manifest.read(folder).member(name);
  }

  public List<String> names() {
    return namesOf(_ -> true);
  }

  public List<String> namesAt(String site) {
    return namesOf(member -> member.site().equals(site));
  }

  public List<String> namesOn(String host) {
    return namesOf(member -> member.address().equals(host));
  }

  /** Whether the node has a process on this machine. A paused one counts, a zombie does not. */
  public boolean isRunning(String name) {
    return processes.isRunning(member(name));
  }

  public Api api(String name) {
    return new Api(member(name));
  }

  public List<Api> apis() {
    return members().stream().map(Api::new).toList();
  }

  /** For each member: its condition, or "dead", "paused" or "silent". */
  public List<String> conditions(List<Member> members) {
    return inParallel(members, member -> new Api(member).probe().orElseGet(() -> ailment(member)));
  }

  /** Starts those of the nodes that are dead, and returns once they listen. */
  public void start(Collection<String> names) {
    await(spawn(names), "listen", _ -> true, patience(names.size()));
  }

  /** Restarts nodes as hostile peers, which they stay at every later start. */
  public void corrupt(Collection<String> names, List<Trick> tricks) {
    Processes.stop(processes.of(members(names)));
    String list = String.join(",", tricks.stream().map(Trick::toString).toList());
    for (String name : names) {
      try {
        Files.writeString(folder.tricks(name), list);
      } catch (IOException e) {
        throw new ClusterException("make " + name + " hostile", e);
      }
    }
    start(names);
  }

  /** Gives nodes that are not running their data folders under {@code root}. Moves no data. */
  public void keepDataUnder(Path root, Collection<String> names) {
    update(manifest -> {
      for (Member member : manifest.members(names)) {
        Path data = root.toAbsolutePath().normalize().resolve(member.name());
        if (!processes.isRunning(member)) {
          Settings settings = founding.settingsOf(member.name());
          settings.set("data_dir", data.toString()).write(folder.config(member.name()));
          manifest.put(member.withData(data));
        }
      }
      return manifest;
    });
  }

  public void awaitFresh(Collection<String> names) {
    awaitFresh(names, patience(names.size()));
  }

  public void awaitFresh(Collection<String> names, Duration limit) {
    await(members(names), "become fresh", "fresh"::equals, limit);
  }

  /** Starts guests named guest-0 and so on, and returns once they are fresh. */
  public List<Member> addGuests(String sponsor, int count) {
    return startGuests(
        sponsor,
        manifest ->
            IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "guest-" + i)
                .filter(name -> !manifest.has(name))
                .limit(count)
                .toList());
  }

  public List<Member> addGuests(String sponsor, List<String> names) {
    return startGuests(sponsor, _ -> names);
  }

  /** Sets up a node that can be started once a roster gives it a seat at {@link #peerAddress}. */
  public Member prepare(Seat seat) {
    return update(manifest -> {
      checkFree(manifest, seat.name());
      Settings settings = founding.settingsOf(manifest.members().getFirst().name());
      return join(manifest, seat, Ed25519.generate(), settings);
    });
  }

  public String peerAddress(String name) {
    return member(name).address() + ":" + Subnet.PEER_PORT;
  }

  /** Stops a node and gives it a new key, with which it can start once a roster says so. */
  public Member rekey(String name) {
    return update(manifest -> {
      Member member = manifest.member(name);
      Processes.stop(processes.of(List.of(member)));
      Ed25519 key = Ed25519.generate();
      Folder.deleteTree(folder.key(name));
      KeyFile.write(folder.key(name), key);
      manifest.put(member.withId(key.key().toString()));
      return manifest.member(name);
    });
  }

  /** Stops every node on this machine and heals every cut. The files stay. */
  public void down() {
    update(manifest -> {
      if (manifest.isOnOneMachine()) {
        new Firewall(manifest.subnet()).healAll();
      }
      Processes.stop(processes.all());
      return manifest;
    });
  }

  /** Removes a temporary cluster, and leaves any other running. */
  @Override
  public synchronized void close() {
    if (tether != null) {
      swept = true;
      tether.sweeper().sweep(processes);
      untether();
    }
  }

  Processes processes() {
    return processes;
  }

  Firewall firewall() {
    return new Firewall(Manifest.read(folder).subnet());
  }

  private static Cluster launch(Folder folder, Layout layout, boolean temporary) {
    folder.occupy();
    var cluster = new Cluster(folder);
    try {
      cluster.found(layout, new Sweeper(folder, temporary));
      cluster.spawn(cluster.names());
      cluster.awaitFresh(cluster.names());
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  private synchronized void found(Layout layout, Sweeper sweeper) {
    tether = new Tether(sweeper, sweeper.standBy(), new AtExit(this::close));
    Subnet subnet = Subnet.claim(folder.nodes());
    var manifest = new Manifest(subnet, layout.jvmFlags());
    List<Place> places = IntStream.range(0, layout.seats().size()).mapToObj(subnet::place).toList();
    founding.found(layout, places).forEach(manifest::put);
    manifest.write(folder);
  }

  private synchronized void untether() {
    if (tether != null) {
      // Not Process.destroy, which also closes the pipe that the sweeper waits on.
      tether.standby().toHandle().destroyForcibly();
      tether.standby().onExit().join();
      tether.atExit().cancel();
      tether = null;
    }
  }

  private synchronized <T> T update(Function<Manifest, T> change) {
    if (swept) {
      throw new ClusterException("the cluster has been removed");
    }
    return Manifest.update(folder, change);
  }

  private List<Member> spawn(Collection<String> names) {
    return update(manifest -> {
      var started = new ArrayList<Member>();
      for (Member member : manifest.members(names)) {
        if (!processes.isRunning(member)) {
          guardKey(member.name());
          started.add(processes.spawn(member, manifest.jvmFlags()));
          manifest.put(started.getLast());
        }
      }
      return started;
    });
  }

  /**
   * Copying a folder to a host often loses modes, and a node refuses a key that others can read.
   */
  private void guardKey(String name) {
    try {
      Files.setPosixFilePermissions(folder.key(name), PosixFilePermissions.fromString("rw-------"));
    } catch (IOException e) {
      throw new ClusterException("use the key of " + name, e);
    }
  }

  /** Guests who were invited before the sponsor refused one are started all the same. */
  private List<Member> startGuests(String sponsor, Function<Manifest, List<String>> naming) {
    var invited = new ArrayList<String>();
    try {
      update(manifest -> {
        naming.apply(manifest).forEach(name -> invited.add(invite(manifest, sponsor, name)));
        return manifest;
      });
    } finally {
      spawn(invited);
    }
    awaitFresh(invited);
    return members(invited);
  }

  private String invite(Manifest manifest, String sponsorName, String name) {
    checkFree(manifest, name);
    Member sponsor = manifest.member(sponsorName);
    var seat = new Seat(name, sponsor.site());
    Ed25519 key = Ed25519.generate();
    Invitation invitation =
        InvitationFile.parse(new Api(sponsor).invite(key.key().toString(), name));
    Settings settings = founding.settingsOf(sponsorName);
    settings.set("invitation_file", folder.invitation(name).getFileName().toString());
    join(manifest, seat, key, settings);
    InvitationFile.write(folder.invitation(name), invitation);
    return name;
  }

  private Member join(Manifest manifest, Seat seat, Ed25519 key, Settings settings) {
    Place place = manifest.subnet().place(manifest.members().size());
    Member member = founding.writeNode(seat, key, place, settings);
    manifest.put(member);
    return member;
  }

  private static void checkFree(Manifest manifest, String name) {
    if (manifest.has(name)) {
      throw new ClusterException("the cluster already has a node named " + name);
    }
  }

  private void await(List<Member> members, String goal, Predicate<String> reached, Duration limit) {
    var late = new ArrayList<>(members);
    Function<Member, Optional<Member>> ifLate =
        member ->
            Optional.of(member).filter(_ -> new Api(member).probe().filter(reached).isEmpty());
    boolean inTime =
        Wait.until(
            limit,
            () -> {
              members.forEach(processes::checkAlive);
              List<Optional<Member>> probed = inParallel(late, ifLate);
              late.clear();
              probed.forEach(member -> member.ifPresent(late::add));
              return late.isEmpty();
            });
    if (!inTime) {
      Member first = late.getFirst();
      throw new ClusterException(
          "%d of %d nodes did not %s in %d s; %s is %s%s"
              .formatted(
                  late.size(),
                  members.size(),
                  goal,
                  limit.toSeconds(),
                  first.name(),
                  conditions(List.of(first)).getFirst(),
                  processes.lastWords(first.name())));
    }
  }

  private String ailment(Member member) {
    if (member.pid() == 0) {
      return "silent";
    }
    if (!processes.isRunning(member)) {
      return "dead";
    }
    return new Proc(member.pid()).isStopped() ? "paused" : "silent";
  }

  private List<String> namesOf(Predicate<Member> wanted) {
    return members().stream().filter(wanted).map(Member::name).toList();
  }

  /** JVMs that start together share the cores. */
  private static Duration patience(int nodes) {
    return Duration.ofSeconds(90 + 10L * nodes / Runtime.getRuntime().availableProcessors());
  }

  private static <T> List<T> inParallel(List<Member> members, Function<Member, T> ask) {
    return members.stream().gather(Gatherers.mapConcurrent(PROBES_AT_ONCE, ask)).toList();
  }
}

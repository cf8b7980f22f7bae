package repmesh.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.lab.adversary.Trick;
import repmesh.node.config.Settings;

/**
 * A mesh of real processes, kept in a folder. Methods block, are thread-safe, and fail with {@link
 * ClusterException}. Several launchers may work on one folder at once.
 */
public final class Cluster implements AutoCloseable {
  /** What ties a cluster's life to this JVM's. */
  private record Tether(Sweeper sweeper, Process standby, AtExit atExit) {}

  private final Folder folder;
  private final Processes processes;
  private final Founding founding;
  private final Newcomers newcomers;
  private final RollCall rollCall;
  private @Nullable Tether tether;
  private boolean swept;

  private Cluster(Folder folder) {
    this.folder = folder;
    this.processes = new Processes(folder);
    this.founding = new Founding(folder);
    this.newcomers = new Newcomers(folder, founding);
    this.rollCall = new RollCall(processes);
  }

  /** Starts nodes that outlive this JVM. Returns when all are fresh, or else leaves nothing. */
  public static Cluster up(Path dir, Layout layout) {
    Cluster cluster = launch(Folder.create(dir), layout, false, true);
    cluster.untether();
    return cluster;
  }

  /** As {@link #up}, but {@link #close} or any end of this JVM removes the nodes and the folder. */
  public static Cluster temporary(Layout layout) {
    return launch(temporaryFolder(), layout, true, true);
  }

  /** As {@link #temporary}, but no node runs until it is started. */
  public static Cluster unstarted(Layout layout) {
    return launch(temporaryFolder(), layout, true, false);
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

  public Api api(String name) {
    return new Api(member(name));
  }

  public List<Api> apis() {
    return members().stream().map(Api::new).toList();
  }

  /** For each member: its condition, or "dead", "paused" or "silent". */
  public List<String> conditions(List<Member> members) {
    return rollCall.conditions(members);
  }

  /** Starts those of the nodes that are dead, and returns once all listen that are not paused. */
  public void start(Collection<String> names) {
    // A node that was just sent SIGTERM still runs, but has to be started once it has ended.
    rollCall.awaitAnswerOrEnd(members(names));
    spawn(names);
    rollCall.awaitListening(members(names));
  }

  /** Restarts nodes as hostile peers, which they stay at every later start. */
  public void corrupt(Collection<String> names, List<Trick> tricks) {
    Processes.stop(processes.of(members(names)));
    var options = new StringJoiner("\n");
    options.add("--hostile=" + String.join(",", tricks.stream().map(Trick::toString).toList()));
    names.forEach(name -> options.add("--accomplice=" + folder.key(name).toAbsolutePath()));
    makeHostile(names, options.toString());
    start(names);
  }

  /** From their next start on, by options of {@code repmesh node}, one to a line. */
  public void makeHostile(Collection<String> names, String option) {
    for (String name : names) {
      try {
        Files.writeString(folder.tricks(name), option);
      } catch (IOException e) {
        throw new ClusterException("make " + name + " hostile", e);
      }
    }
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

  /** Applies each {@code KEY=VALUE} to one node's config, for its next start. */
  public void configure(String name, List<String> assignments) {
    founding.settingsOf(name).override(assignments).write(folder.config(name));
  }

  public void awaitFresh(Collection<String> names) {
    awaitFresh(names, RollCall.patience(names.size()));
  }

  public void awaitFresh(Collection<String> names, Duration limit) {
    rollCall.awaitFresh(members(names), limit);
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

  /** Sets up a guest, and does not start it. */
  public Member inviteGuest(String sponsor, String name) {
    return update(manifest -> newcomers.invite(manifest, sponsor, name));
  }

  /** Sets up a node that can be started once a roster gives it a seat at {@link #peerAddress}. */
  public Member prepare(Seat seat) {
    return update(manifest -> newcomers.prepare(manifest, seat));
  }

  public String peerAddress(String name) {
    return member(name).address() + ":" + Subnet.PEER_PORT;
  }

  /** Stops a node and gives it a new key, with which it can start once a roster says so. */
  public Member rekey(String name) {
    return update(manifest -> {
      Processes.stop(processes.of(manifest.members(List.of(name))));
      manifest.member(name).loseBootMarker();
      return newcomers.rekey(manifest, name);
    });
  }

  /** Stops every node on this machine and heals every cut. The files stay. */
  public void down() {
    update(manifest -> {
      firewall().healAll();
      Processes.stop(processes.all());
      manifest.members().forEach(Member::loseBootMarker);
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
    return isOnOneMachine() ? new Firewall(Manifest.read(folder).subnet()) : new Firewall(folder);
  }

  boolean isOnOneMachine() {
    return Manifest.read(folder).isOnOneMachine();
  }

  private static Folder temporaryFolder() {
    try {
      return Folder.create(Files.createTempDirectory("repmesh-"));
    } catch (IOException e) {
      throw new ClusterException("make a temporary folder", e);
    }
  }

  private static Cluster launch(Folder folder, Layout layout, boolean temporary, boolean starts) {
    folder.occupy();
    var cluster = new Cluster(folder);
    try {
      cluster.found(layout, new Sweeper(folder, temporary));
      if (starts) {
        cluster.spawn(cluster.names());
        cluster.awaitFresh(cluster.names());
      }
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

  private void spawn(Collection<String> names) {
    update(manifest -> {
      for (Member member : manifest.members(names)) {
        if (!processes.isRunning(member)) {
          manifest.put(processes.spawn(member, manifest.jvmFlags()));
        }
      }
      return manifest;
    });
  }

  /** Guests who were invited before the sponsor refused one are started all the same. */
  private List<Member> startGuests(String sponsor, Function<Manifest, List<String>> naming) {
    var invited = new ArrayList<String>();
    try {
      update(manifest -> {
        for (String name : naming.apply(manifest)) {
          invited.add(newcomers.invite(manifest, sponsor, name).name());
        }
        return manifest;
      });
    } catch (ClusterException e) {
      if (invited.isEmpty()) {
        throw e;
      }
      start(invited);
      throw new ClusterException("started only " + invited + ": " + e.getMessage());
    }
    spawn(invited);
    awaitFresh(invited);
    return members(invited);
  }

  private List<String> namesOf(Predicate<Member> wanted) {
    return members().stream().filter(wanted).map(Member::name).toList();
  }
}

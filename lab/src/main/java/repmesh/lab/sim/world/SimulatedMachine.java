package repmesh.lab.sim.world;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.MeshCore;
import repmesh.core.decision.state.State;
import repmesh.core.host.Clock;
import repmesh.core.host.Signatures;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.core.status.Condition;
import repmesh.core.wire.MessageType;
import repmesh.lab.adversary.HostileSockets;
import repmesh.lab.adversary.LyingSeat;
import repmesh.lab.adversary.Pact;
import repmesh.lab.adversary.Trick;
import repmesh.node.seam.Core;

/** One reporter's machine: its key, disk and clock, and the process that runs the real core. */
public final class SimulatedMachine {
  private static final int KEEP_ALIVE_MILLIS = 250;

  /** What a node is started with. It is not on the disk, so a wipe leaves it. */
  record Config(
      int number, int site, Signer signer, SignedRoster roster, @Nullable Invitation invitation) {}

  private final World world;
  private final Config config;
  private final SplittableRandom random;
  private final SimulatedDisk disk;
  private final SimulatedCpu cpu;
  private final SimulatedKeyFolder keyFolder;
  private final SignedPages signedPages;
  private final int skewMillis;
  private final List<Runnable> backlog = new ArrayList<>();
  private final List<String> standingOrders = new ArrayList<>();
  private SimulatedLinks links;

  /** The newest roster that it has learned. It is beside the key, so a wipe leaves it. */
  private SignedRoster rosterCopy;

  private @Nullable SimulatedProcess program;
  private @Nullable LyingSeat liar;
  private BiFunction<SimulatedMachine, byte[], byte @Nullable []> interception =
      (_, frame) -> frame;
  private long losesPagesUntilMillis = Long.MIN_VALUE;
  private int life;
  private int lateMillis;
  private long bytesPerSecond;
  private long delayedMillis = Long.MIN_VALUE / 2;
  private long receivedBytes;
  private boolean paused;
  private boolean fresh;
  private long seals;
  private long startedMillis;
  private long bootedMillis;
  private OptionalLong suspendedMillis = OptionalLong.empty();
  private long pollMillis;
  private long clockErrorMillis;
  private long clockJumpedMillis = Long.MIN_VALUE / 2;

  SimulatedMachine(World world, Config config, SplittableRandom random) {
    this.world = world;
    this.config = config;
    this.random = random;
    rosterCopy = config.roster;
    RandomGenerator ofStorage = random.split();
    disk = new SimulatedDisk(world, this, ofStorage);
    cpu = new SimulatedCpu(world);
    keyFolder = new SimulatedKeyFolder(world, this, ofStorage);
    signedPages = new SignedPages(world, this, config.signer);
    links = new SimulatedLinks(world, this);
    skewMillis = random.nextInt(-world.physics().skewMillis(), world.physics().skewMillis());
  }

  public int number() {
    return config.number;
  }

  public int site() {
    return config.site;
  }

  public boolean isGuest() {
    return Reporter.isGuest(number());
  }

  public boolean isHonest() {
    return liar == null;
  }

  /** Makes this a hostile peer, while it is down. */
  public void corrupt(List<Trick> tricks, Pact pact) {
    world.note(this + " is hostile: " + tricks);
    world.captured(this);
    liar = world.adversary().capture(number(), signatures(), signedPages.headers(), tricks, pact);
    liar.onClaim(claim -> world.tell(watcher -> watcher.claimed(this, claim)));
  }

  /** Has a liar do as one line of a script says, if it is up. */
  public void order(String order) {
    world.note(this + " is ordered: " + order);
    run(running -> running.obey(order));
  }

  /** The same, and again at every start. */
  public void standingOrder(String order) {
    standingOrders.add(order);
    order(order);
  }

  /** Until they desist, the liars may sign endorsements with this key. */
  public void lendItsKey() {
    world.adversary().borrow(number(), signatures());
  }

  public boolean isUp() {
    return program != null;
  }

  public boolean isRunning() {
    return isUp() && !paused;
  }

  /**
   * As the node last announced. Unlike its own answer, this may be asked in the middle of a call.
   */
  public boolean saysFresh() {
    return fresh;
  }

  /** Whether it runs and is fresh. */
  public boolean keepsUp() {
    return isRunning() && core().condition() == Condition.FRESH;
  }

  /** How many seals its key has signed. */
  public long seals() {
    return seals;
  }

  /** The highest page that its core has signed, even if nobody has seen it. */
  public long lastSignedPage() {
    return signedPages.highest();
  }

  public long startedMillis() {
    return startedMillis;
  }

  public SimulatedKeyFolder keyFolder() {
    return keyFolder;
  }

  public SimulatedDisk disk() {
    return disk;
  }

  /** For looking at a node that is up. What changes it goes through {@link #ask}. */
  public Core core() {
    return Objects.requireNonNull(program).core();
  }

  public void start() {
    world.note(this + " starts");
    fresh = false;
    startedMillis = world.nowMillis();
    bootedMillis = startedMillis - random.nextInt(1_000);
    links = new SimulatedLinks(world, this);
    startCore();
    if (!isHonest()) {
      standingOrders.forEach(Objects.requireNonNull(program)::obey);
    }
    world.tell(watcher -> watcher.holdsRoster(this, core().roster().roster().version()));
    pollMillis = Long.MAX_VALUE;
    keepAlive();
  }

  private void startCore() {
    var host =
        new repmesh.core.host.Machine(
            new Clocks(),
            liar == null ? links : liar.tap(links, disk, new Wires()),
            disk,
            disk,
            keyFolder.folder(),
            signedPages,
            new MeteredVerifier(world.keys(), cpu),
            world.keys(),
            random.split(),
            new DeferredWorker(cpu),
            repmesh.core.host.Machine.USUAL_HEAP_BYTES);
    var node =
        new MeshCore(host, world.rules(), rosterAtStart(), config.invitation, new Onlooker());
    program = new SimulatedProcess(node, liar);
    if (liar != null) {
      liar.attach(node, this::isRunning);
    }
  }

  /** For a machine that is down, and is to start from the roster that it was set up with. */
  public void forgetLaterRosters() {
    rosterCopy = config.roster;
  }

  public void kill() {
    stop(false);
  }

  public void losePower() {
    stop(true);
  }

  public void pause() {
    paused = true;
  }

  /** A pause that its uptime does not count. */
  public void suspend() {
    pause();
    suspendedMillis = OptionalLong.of(world.nowMillis());
  }

  public boolean isSuspended() {
    return suspendedMillis.isPresent();
  }

  /** What waited meanwhile comes before the next poll, as it may on a real machine. */
  public void resume() {
    bootedMillis += world.nowMillis() - suspendedMillis.orElse(world.nowMillis());
    suspendedMillis = OptionalLong.empty();
    paused = false;
    List<Runnable> waiting = List.copyOf(backlog);
    backlog.clear();
    waiting.forEach(Runnable::run);
  }

  /** Resumes a machine that was suspended for so long, which its uptime has not counted. */
  public void wakeAfter(long millis) {
    bootedMillis += millis;
    resume();
  }

  /** From now on each message that it sends or receives takes so long. At first none does. */
  public void setMessageMicros(long micros) {
    cpu.setMessageMicros(micros);
  }

  /** From now on its work takes so many times as long as on a real core. At first that is 0. */
  public void setSlowdown(double factor) {
    cpu.setSlowdown(factor);
  }

  /** How long all its work so far would have taken a real core. */
  public double workMillis() {
    return cpu.workNanos() / 1e6;
  }

  /** From now on its links together carry so much each way. 0, as at first, is no limit. */
  public void setBytesPerSecond(long bytes) {
    bytesPerSecond = bytes;
  }

  long bytesPerSecond() {
    return bytesPerSecond;
  }

  public long receivedBytes() {
    return receivedBytes;
  }

  /** Whether it has been made short of CPU or of bandwidth. */
  public boolean isStarved() {
    return cpu.isSlow() || bytesPerSecond > 0;
  }

  /** Whether it is short of CPU, or its thin link has within a second held a frame for long. */
  public boolean mayBeLate() {
    return cpu.isSlow() || (bytesPerSecond > 0 && world.nowMillis() - delayedMillis <= 1_000);
  }

  void noteLongDelay() {
    delayedMillis = world.nowMillis();
  }

  SimulatedCpu cpu() {
    return cpu;
  }

  /** From now on, a frame that it sends to a machine is replaced by the result, or lost if null. */
  public void intercept(BiFunction<SimulatedMachine, byte[], byte @Nullable []> change) {
    interception = change;
  }

  /** From now on, the frames of those types that it sends are lost, and no others. */
  public void lose(Set<MessageType> types) {
    intercept((_, frame) -> types.contains(MessageType.of(frame)) ? null : frame);
    losesPagesUntilMillis =
        types.contains(MessageType.PROOF)
            ? Long.MAX_VALUE
            : Math.min(losesPagesUntilMillis, world.nowMillis());
  }

  /** Whether the pages that it was asked for were lost on their way, at any moment since then. */
  public boolean hasLostPagesSince(long millis) {
    return losesPagesUntilMillis > millis;
  }

  /** Takes a frame as from that machine at once, whatever the network does. */
  public void inject(SimulatedMachine from, byte[] frame) {
    world.delivered(from, this, frame);
    run(running -> running.receive(from.number(), frame));
  }

  /** For seeing what clients cannot, while it is up. */
  public MeshCore meshCore() {
    return Objects.requireNonNull(program).node();
  }

  /** From now on it reads everything so much later, as if it were short of CPU. */
  public void setLateMillis(int millis) {
    lateMillis = millis;
  }

  public int lateMillis() {
    return lateMillis;
  }

  public void resetLinks() {
    after(0, () -> links.reset());
  }

  public void setClockError(long millis) {
    clockJumpedMillis = millis > clockErrorMillis ? world.nowMillis() : clockJumpedMillis;
    clockErrorMillis = millis;
  }

  /** How long ago its clock was last set ahead. */
  public long sinceClockJumpedMillis() {
    return world.nowMillis() - clockJumpedMillis;
  }

  /** Calls the node now, or when it is resumed. Nothing happens if it is down or dies first. */
  public void ask(Consumer<Core> call) {
    run(running -> call.accept(running.core()));
  }

  void run(Consumer<SimulatedProcess> call) {
    if (paused) {
      backlog.add(() -> run(call));
    } else if (program != null) {
      call.accept(program);
      pollAt(world.nowMillis());
    }
  }

  @Override
  public String toString() {
    return "node " + number();
  }

  public Key key() {
    return config.signer.key();
  }

  public Signer signer() {
    return config.signer;
  }

  void countSeal() {
    seals++;
  }

  SimulatedLinks links() {
    return links;
  }

  SignedPages signedPages() {
    return signedPages;
  }

  void receive(SimulatedMachine from, byte[] sent) {
    byte[] frame = from.interception.apply(this, sent);
    if (frame != null) {
      receivedBytes += frame.length + SimulatedWires.FRAME_BYTES;
      from.cpu.chargeFrame(frame.length);
      cpu.take(from.number(), frame, () -> inject(from, frame));
    }
  }

  /** Runs an event in this process, unless the process has ended by then. */
  void after(long delayMillis, Runnable event) {
    int born = life;
    world
        .timeline()
        .after(
            delayMillis,
            () -> {
              if (life == born) {
                run(_ -> event.run());
              }
            });
  }

  /**
   * The copy can be lost too, so a node starts from its first roster wherever it must survive that.
   * It cannot once liars make a majority of that roster with it: they can then play the whole mesh
   * as it was at a first start.
   */
  private SignedRoster rosterAtStart() {
    List<Reporter> seats = config.roster.roster().at(world.wallMillis()).seats();
    long misleading =
        seats.stream()
            .filter(seat -> seat.number() == number() || !world.isHonest(seat.number()))
            .count();
    return 2 * misleading > seats.size() ? rosterCopy : config.roster;
  }

  private void stop(boolean powerLost) {
    program = null;
    life++;
    suspendedMillis = OptionalLong.empty();
    paused = false;
    backlog.clear();
    cpu.clear();
    links.abandon(powerLost, random.nextBoolean() ? 1 : random.nextDouble());
    disk.crash(powerLost);
    keyFolder.crash(powerLost);
  }

  public Signatures signatures() {
    return new Signatures(config.roster.roster().meshId(), config.signer, world.keys());
  }

  private void keepAlive() {
    after(0, links::keepAlive);
    after(KEEP_ALIVE_MILLIS, this::keepAlive);
  }

  private void pollAt(long millis) {
    if (millis < pollMillis || pollMillis < world.nowMillis()) {
      pollMillis = millis;
      world.timeline().at(millis, this::poll);
    }
  }

  private void poll() {
    if (isRunning() && pollMillis == world.nowMillis()) {
      pollMillis = Long.MAX_VALUE;
      if (cpu.putsOffAPoll()) {
        pollAt(world.nowMillis() + 5);
        return;
      }
      cpu.charge(SimulatedCpu.POLL_NANOS);
      long uptimeMillis = world.nowMillis() - bootedMillis;
      long waitMillis = Objects.requireNonNull(program).poll(uptimeMillis) - uptimeMillis;
      pollAt(world.nowMillis() + Math.clamp(waitMillis, 1, KEEP_ALIVE_MILLIS));
    }
  }

  private final class Clocks implements Clock {
    @Override
    public long uptimeMillis() {
      return world.nowMillis() - bootedMillis;
    }

    @Override
    public long wallMillis() {
      return world.wallMillis() + skewMillis + clockErrorMillis;
    }

    /** Only its differences within one boot matter. */
    @Override
    public OptionalLong sinceBootMillis() {
      return OptionalLong.of(world.nowMillis());
    }
  }

  private final class Wires implements HostileSockets {
    @Override
    public void stopReading(int millis) {
      links.stopReading(millis);
    }

    @Override
    public void pester(int peer) {
      after(0, () -> links.redial(peer));
    }
  }

  private final class Onlooker implements MeshCore.Listener {
    private final Set<Prefix> quorums = new HashSet<>();

    @Override
    public void caughtUp() {}

    @Override
    public void changed(Prefix prefix, State from, State to) {
      if (from == State.BLOCK || to == State.BLOCK) {
        world.note(SimulatedMachine.this + ": " + prefix + " is " + to);
      }
      boolean isQuorum = to == State.LOCAL && meshCore().decisions().awaitsCertificate(prefix);
      boolean wasQuorum = isQuorum ? !quorums.add(prefix) : quorums.remove(prefix);
      if (to == State.BLOCK) {
        world.tell(watcher -> watcher.blocked(SimulatedMachine.this, prefix));
      } else if (from == State.BLOCK && isQuorum) {
        world.tell(watcher -> watcher.leftToAQuorum(SimulatedMachine.this, prefix));
      } else if (from == State.BLOCK) {
        world.tell(watcher -> watcher.unblocked(SimulatedMachine.this, prefix));
      } else if (wasQuorum && !isQuorum) {
        world.tell(watcher -> watcher.quorumEnded(SimulatedMachine.this, prefix));
      }
      if (isQuorum) {
        world.tell(watcher -> watcher.foundAQuorum(SimulatedMachine.this, prefix));
      } else if (to == State.LOCAL) {
        world.tell(watcher -> watcher.blockedLocally(SimulatedMachine.this, prefix));
      }
    }

    @Override
    public void conditionChanged(Condition condition) {
      world.note(SimulatedMachine.this + " is " + condition);
      fresh = condition == Condition.FRESH;
      world.tell(watcher -> watcher.conditionChanged(SimulatedMachine.this, condition));
    }

    @Override
    public void enrolled(SignedRoster roster) {
      world.tell(watcher -> watcher.holdsRoster(SimulatedMachine.this, roster.roster().version()));
      rosterCopy = roster.roster().version() > rosterCopy.roster().version() ? roster : rosterCopy;
    }

    @Override
    public void warn(String message) {
      world.note(SimulatedMachine.this + " warns: " + message);
    }
  }
}

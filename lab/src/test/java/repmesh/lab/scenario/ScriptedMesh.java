package repmesh.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.credibility.Standing;
import repmesh.core.decision.state.Decision;
import repmesh.core.log.Page;
import repmesh.core.log.PageStore;
import repmesh.core.log.StoredPage;
import repmesh.core.log.entry.Category;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Kind;
import repmesh.core.log.entry.Prefix;
import repmesh.core.replication.Outcome;
import repmesh.core.replication.read.Reading;
import repmesh.core.roster.Rules;
import repmesh.core.status.Condition;
import repmesh.lab.reference.Promises;
import repmesh.lab.sim.world.EventLog;
import repmesh.lab.sim.world.Physics;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/** A simulated mesh, and what its clients, its operators and its network can do to it. */
public record ScriptedMesh(World world) {
  public static final long PROMISED_MILLIS = 10_000;

  /** What {@link #acknowledges} posts. */
  public static final Entry SAID =
      new Entry(Kind.ATTACK, Prefix.parse("198.51.100.0/24"), Category.SCAN, 1);

  public static final Entry NEVER_SAID =
      new Entry(Kind.ATTACK, Prefix.parse("203.0.113.0/24"), Category.SCAN, 1);
  public static final Reading TRUTH = new Reading.Entries(1, List.of(SAID));
  public static final Reading FORGERY = new Reading.Entries(1, List.of(NEVER_SAID));

  /** At four sites. None is started. */
  public static ScriptedMesh of(int seats) {
    return of(seats, Rules.DEFAULT);
  }

  public static ScriptedMesh of(int seats, Rules rules) {
    return of(seats, 4, rules, Physics.TYPICAL, 1);
  }

  public static ScriptedMesh of(int seats, int sites, Rules rules, Physics physics, long seed) {
    return new ScriptedMesh(
        new World(
            IntStream.range(0, seats).map(seat -> seat % sites).boxed().toList(),
            rules,
            physics,
            new SplittableRandom(seed),
            EventLog.NONE));
  }

  public static Physics physics(
      int wideAreaMillis, int jitterMillis, int syncMillis, int skewMillis) {
    return new Physics(wideAreaMillis, jitterMillis, syncMillis, skewMillis);
  }

  public static ScriptedMesh started(int seats) {
    return started(seats, Rules.DEFAULT);
  }

  public static ScriptedMesh started(int seats, Rules rules) {
    ScriptedMesh mesh = of(seats, rules);
    mesh.start(mesh.members());
    return mesh;
  }

  public SimulatedMachine seat(int number) {
    return world.machine(number);
  }

  public List<SimulatedMachine> seats(int from, int to) {
    return IntStream.range(from, to).mapToObj(world::machine).toList();
  }

  public List<SimulatedMachine> members() {
    return world.members();
  }

  public List<SimulatedMachine> witnessesOf(SimulatedMachine author) {
    return world.witnessesOf(author);
  }

  public List<SimulatedMachine> allBut(List<SimulatedMachine> some) {
    return members().stream().filter(it -> !some.contains(it)).toList();
  }

  public long meshMillis() {
    return world.wallMillis();
  }

  public void pass(long millis) {
    world.timeline().runFor(millis);
  }

  /** Tells whether the condition came true in time. It is asked ten times a second. */
  public boolean await(BooleanSupplier condition, long limitMillis) {
    return world.timeline().runUntil(condition, limitMillis);
  }

  public void after(long millis, Runnable event) {
    world.timeline().after(millis, event);
  }

  /** Gives them the time that a healthy start takes. */
  public void start(List<SimulatedMachine> machines) {
    machines.forEach(SimulatedMachine::start);
    pass(6_000);
  }

  public static void restart(SimulatedMachine machine) {
    machine.kill();
    machine.start();
  }

  /** It boots with its key's folder, and without its data. */
  public static void wipe(SimulatedMachine machine) {
    machine.losePower();
    machine.disk().damage(1);
    machine.start();
  }

  /** Copies both folders, and returns what stops the machine and puts it back whole. */
  public static Runnable snapshot(SimulatedMachine machine) {
    List<Runnable> steps =
        List.of(machine::losePower, machine.disk().backUp(), machine.keyFolder().backUp());
    return () -> steps.forEach(Runnable::run);
  }

  /** Returns what heals the cut. */
  public Runnable cut(List<SimulatedMachine> island) {
    return cut(island, Way.BOTH);
  }

  public Runnable cut(List<SimulatedMachine> island, Way way) {
    return world.network().cut(island, way);
  }

  public Runnable separate(List<SimulatedMachine> one, List<SimulatedMachine> other) {
    return world.network().separate(one, other);
  }

  public void publishRosterAt(SimulatedMachine machine) {
    machine.ask(node -> node.enrol(world.roster(), _ -> {}));
  }

  public static void accuse(List<SimulatedMachine> accusers, Prefix prefix) {
    post(accusers, List.of(new Entry(Kind.ATTACK, prefix, Category.SCAN, 100)));
  }

  /** The list fills as the answers come. */
  public static List<Outcome> post(
      List<SimulatedMachine> reporters, Kind kind, Prefix prefix, int confidence) {
    return post(reporters, List.of(new Entry(kind, prefix, Category.OTHER, confidence)));
  }

  public static List<Outcome> post(List<SimulatedMachine> reporters, List<Entry> entries) {
    var outcomes = new ArrayList<Outcome>();
    reporters.forEach(it -> it.ask(node -> node.post(entries, null, outcomes::add)));
    return outcomes;
  }

  /** Waits for the answer. */
  public Outcome post(SimulatedMachine author, Entry entry, @Nullable String key) {
    var outcomes = new ArrayList<Outcome>();
    author.ask(node -> node.post(List.of(entry), key, outcomes::add));
    assertThat(await(() -> !outcomes.isEmpty(), 6_000)).as("the post is answered").isTrue();
    return outcomes.getFirst();
  }

  public void acknowledges(SimulatedMachine author, long seq) {
    assertThat(post(author, SAID, null)).isEqualTo(new Outcome.Acknowledged(seq, seq));
  }

  /**
   * Posts at each. After that time the verdict is acknowledged, or else most seats have it, three
   * of them on their disks, and are too few to acknowledge it at once.
   */
  public void giveToMost(List<SimulatedMachine> reporters, Kind kind, Prefix prefix, long millis) {
    List<List<Outcome>> outcomes =
        reporters.stream().map(it -> post(List.of(it), kind, prefix, 100)).toList();
    long postedMillis = meshMillis();
    int seats = world.seats().size();
    pass(millis);
    for (int i = 0; i < reporters.size(); i++) {
      if (outcomes.get(i).stream().noneMatch(Outcome.Acknowledged.class::isInstance)) {
        SimulatedMachine author = reporters.get(i);
        assertThat(world.seats())
            .as("the seats in reach of a post that was not acknowledged")
            .filteredOn(it -> it.isUp() && world.network().joins(author, it))
            .hasSizeLessThan(Promises.wideMajority(seats) + Promises.mostLiars(seats));
        Page page = pagesAt(author, author).getLast();
        assertThat(page.stampMillis()).as("set-up").isGreaterThan(postedMillis - 1_000);
        assertThat(page.entries()).contains(new Entry(kind, prefix, Category.OTHER, 100));
        assertThat(world.seats())
            .as("set-up")
            .filteredOn(it -> it.isUp() && it.core().lastPage(page.reporter()) >= page.number())
            .hasSizeGreaterThan(world.seats().size() / 2)
            .filteredOn(it -> new PageStore(it.disk().vault()).holds(page))
            .hasSizeGreaterThanOrEqualTo(3);
      }
    }
  }

  public Reading read(
      SimulatedMachine reader, SimulatedMachine author, long from, int limit, boolean local) {
    var readings = new ArrayList<Reading>();
    reader.ask(node -> node.read(author.number(), from, limit, local, readings::add));
    assertThat(await(() -> !readings.isEmpty(), 30_000)).as("the read is answered").isTrue();
    return readings.getFirst();
  }

  /** The author's pages on the holder's disk, from the first up to any gap. */
  public static List<Page> pagesAt(SimulatedMachine holder, SimulatedMachine author) {
    var disk = new PageStore(holder.disk().vault());
    var pages = new ArrayList<Page>();
    for (StoredPage next; (next = disk.get(author.number(), pages.size() + 1L)) != null; ) {
      pages.add(next.page());
    }
    return pages;
  }

  public static Page pageOfEntry(SimulatedMachine author, long seq) {
    return pagesAt(author, author).stream()
        .filter(page -> page.header().nextSeq() > seq)
        .findFirst()
        .orElseThrow();
  }

  /** The liars smear 150 prefixes, and the judges confirm each of them benign. */
  public void catchLying(List<SimulatedMachine> liars, List<SimulatedMachine> judges) {
    List<Prefix> smeared =
        IntStream.range(0, 150).mapToObj(i -> Prefix.parse("198.18." + i + ".0/24")).toList();
    post(
        liars, smeared.stream().map(it -> new Entry(Kind.ATTACK, it, Category.SCAN, 100)).toList());
    pass(2_000);
    post(judges, smeared.stream().map(it -> Entry.confirmation(it, false)).toList());
    pass(5_000);
  }

  /** Their part of all credibility, as a node shows it. */
  public static double shareOf(List<SimulatedMachine> reporters, SimulatedMachine judge) {
    return judge.core().standings().stream()
        .filter(each -> reporters.stream().anyMatch(it -> it.number() == each.reporter().number()))
        .mapToDouble(Standing::share)
        .sum();
  }

  public static boolean isFresh(SimulatedMachine machine) {
    return machine.core().condition() == Condition.FRESH;
  }

  public static boolean isStale(SimulatedMachine machine) {
    return machine.core().condition() == Condition.STALE;
  }

  /** Whether the node lists it as a pooled block, which one that is still {@code local} is not. */
  public static boolean blocks(SimulatedMachine machine, Prefix prefix) {
    return machine.core().blocks().stream().anyMatch(block -> block.prefix().equals(prefix));
  }

  public static List<SimulatedMachine> blocking(List<SimulatedMachine> machines, Prefix prefix) {
    return machines.stream().filter(it -> blocks(it, prefix)).toList();
  }

  /** A fresh node owes the certificate of a block, and a stale one may have to do without. */
  public static boolean lists(SimulatedMachine machine, Prefix prefix) {
    return blocks(machine, prefix)
        || (!isFresh(machine) && machine.core().awaitsCertificate(prefix));
  }

  public static List<SimulatedMachine> listing(List<SimulatedMachine> machines, Prefix prefix) {
    return machines.stream().filter(it -> lists(it, prefix)).toList();
  }

  public static List<SimulatedMachine> freshWithout(
      List<SimulatedMachine> machines, Prefix prefix) {
    return machines.stream().filter(it -> isFresh(it) && !blocks(it, prefix)).toList();
  }

  public static Decision decide(SimulatedMachine machine, Prefix prefix) {
    return machine.core().decide(prefix);
  }
}

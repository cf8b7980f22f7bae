package repmesh.lab.sim.world;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import repmesh.core.policy.PolicyKeys;
import repmesh.core.roster.Cells;
import repmesh.core.roster.Charter;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Forced;
import repmesh.core.roster.Invitation;
import repmesh.core.roster.Key;
import repmesh.core.roster.Lineage;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;
import repmesh.core.roster.Roster.Applicant;
import repmesh.core.roster.Rules;
import repmesh.core.roster.SignedRoster;
import repmesh.core.roster.Signer;
import repmesh.lab.adversary.Adversary;

/** A mesh of simulated machines, and the operators who hold its enrolment key. */
public final class World {
  /** The true time at which every run begins. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  public static final String GUEST_NAME = "guest";

  private static final int INVITATION_MILLIS = 5_000;

  private final Timeline timeline = new Timeline();
  private final Map<Integer, SimulatedMachine> machines = new LinkedHashMap<>();
  private final List<Watcher> watchers = new ArrayList<>();
  private final Map<ByteBuffer, byte[]> pages = new HashMap<>();
  private final BitSet captured = new BitSet();
  private final Map<Long, Roster> earlierRosters = new HashMap<>();
  private final Rules rules;
  private @Nullable Adversary adversary;
  private final Physics physics;
  private final EventLog trace;
  private final SplittableRandom random;
  private final Keys keys;
  private final SimulatedWires wires = new SimulatedWires(this);
  private final SimulatedNetwork network;
  private final Signer enrolment;
  private SignedRoster roster;

  /** Makes one founding seat for each of {@code sites}. None is started. */
  public World(
      List<Integer> sites, Rules rules, Physics physics, SplittableRandom random, EventLog trace) {
    this.rules = rules;
    this.physics = physics;
    this.random = random;
    this.trace = trace;
    keys = new Keys(random.split());
    network =
        new SimulatedNetwork(sites.stream().reduce(0, Math::max) + 1, physics, random.split());
    enrolment = keys.create((_, _) -> {});
    var charter = new Charter("simulated", List.of(enrolment.key()), 1);
    List<Signer> signers = sites.stream().map(_ -> keys.create(this::signed)).toList();
    List<Applicant> founders =
        IntStream.range(0, sites.size())
            .mapToObj(number -> applicant(signers.get(number), number, sites.get(number)))
            .toList();
    roster = SignedRoster.unsigned(Roster.found(charter, founders)).signedBy(enrolment);
    for (int number = 0; number < sites.size(); number++) {
      build(number, sites.get(number), signers.get(number), null);
    }
  }

  /** The liars, who act as one. */
  public Adversary adversary() {
    if (adversary == null) {
      adversary = new Adversary(random.split(), this::wallMillis, this::note);
    }
    return adversary;
  }

  public Timeline timeline() {
    return timeline;
  }

  public long nowMillis() {
    return timeline.nowMillis();
  }

  public SimulatedNetwork network() {
    return network;
  }

  public Rules rules() {
    return rules;
  }

  /** The newest roster, which may not have spread yet. */
  public SignedRoster roster() {
    return roster;
  }

  public Roster rosterOfVersion(long version) {
    return earlierRosters.getOrDefault(version, roster.roster());
  }

  public SimulatedMachine machine(int number) {
    return Objects.requireNonNull(machines.get(number));
  }

  /** Seats and guests, retired or not. */
  public List<SimulatedMachine> everMembers() {
    return List.copyOf(machines.values());
  }

  /** Seats and guests, except those that have been retired. */
  public List<SimulatedMachine> members() {
    return machines.values().stream().filter(machine -> !isRetired(machine)).toList();
  }

  public List<SimulatedMachine> honestMembers() {
    return members().stream().filter(SimulatedMachine::isHonest).toList();
  }

  /** The seats that count now, by the newest roster. */
  public List<SimulatedMachine> seats() {
    return listedSeats().stream().filter(seat -> countsFromMillis(seat) <= nowMillis()).toList();
  }

  /** Those too that do not count yet. */
  public List<SimulatedMachine> listedSeats() {
    return members().stream().filter(machine -> !machine.isGuest()).toList();
  }

  /** The machine of every row of the roster, retired or not. */
  public List<SimulatedMachine> everSeated() {
    return machines.values().stream().filter(machine -> !machine.isGuest()).toList();
  }

  /** On the timeline, so before its start for a founder. */
  public long countsFromMillis(SimulatedMachine seat) {
    return roster.roster().rows().get(seat.number()).countsFromMillis() - EPOCH_MILLIS;
  }

  /** The number of the seat's first key, which outlives a change of key. */
  public int seatOf(SimulatedMachine seat) {
    return roster.roster().rows().get(seat.number()).seat();
  }

  /**
   * Whether a liar holds a key of the seat, or ever did: the seat keeps the record that it earned.
   */
  public boolean isCaptured(int seat) {
    return captured.get(seat);
  }

  public Cells cells() {
    return new Directory(roster.roster().at(wallMillis())).cells();
  }

  /** One for each cell, by the newest roster. */
  public List<SimulatedMachine> witnessesOf(SimulatedMachine author) {
    Cells cells = cells();
    return IntStream.range(0, cells.count())
        .mapToObj(cell -> machine(cells.witness(cell, author.number())))
        .toList();
  }

  /** With the seat itself. */
  public List<SimulatedMachine> cellmatesOf(SimulatedMachine seat) {
    var directory = new Directory(roster.roster().at(wallMillis()));
    Cells cells = directory.cells();
    return cells
        .members(cells.cellOf(directory.get(seat.number())))
        .intStream()
        .mapToObj(this::machine)
        .toList();
  }

  /** False too for a guest that a liar has made up. */
  public boolean isHonest(int reporter) {
    return machines.containsKey(reporter) && machine(reporter).isHonest();
  }

  public boolean isRetired(SimulatedMachine machine) {
    return roster.roster().rows().get(sponsorOf(machine).number()).retired();
  }

  /** A seat answers for itself. */
  public SimulatedMachine sponsorOf(SimulatedMachine machine) {
    return machine.isGuest()
        ? machine((machine.number() - Reporter.FIRST_GUEST) / Reporter.GUESTS_PER_SEAT)
        : machine;
  }

  public void watch(Watcher watcher) {
    watchers.add(watcher);
  }

  /** Adds a line to the trace. */
  public void note(String line) {
    timeline.record(line.hashCode());
    print(line);
  }

  /** Signs a roster with one more seat, and returns that seat's machine. */
  public SimulatedMachine addSeat(int site) {
    return addSeat(site, 0);
  }

  /** The same, for a seat that waits so long before it counts. */
  public SimulatedMachine addSeat(int site, long countsAfterMillis) {
    return addSeats(List.of(site), nowMillis() + countsAfterMillis).getFirst();
  }

  /** Signs one roster with a new seat at each of the sites, and returns their machines. */
  public List<SimulatedMachine> addSeats(List<Integer> sites, long countFromMillis) {
    List<Signer> signers = sites.stream().map(_ -> keys.create(this::signed)).toList();
    Roster next = roster.roster();
    int first = next.rows().size();
    for (int i = 0; i < sites.size(); i++) {
      Applicant applicant = applicant(signers.get(i), first + i, sites.get(i));
      next = next.add(applicant, EPOCH_MILLIS + countFromMillis);
    }
    sign(next);
    return IntStream.range(0, sites.size())
        .mapToObj(i -> build(first + i, sites.get(i), signers.get(i), null))
        .toList();
  }

  /** Signs a roster in which the seat has a new key, and returns the machine that holds it. */
  public SimulatedMachine rotateKey(SimulatedMachine seat) {
    Signer signer = keys.create(this::signed);
    int number = roster.roster().rows().size();
    sign(roster.roster().rotate(nameOf(seat), signer.key()));
    return build(number, seat.site(), signer, null);
  }

  /** Signs the newest roster again as one that was made from that, as an operator's would be. */
  public void nameBase(Roster base) {
    sign(Lineage.begin(roster.roster(), base));
  }

  public void retire(SimulatedMachine seat) {
    sign(roster.roster().retire(nameOf(seat)));
  }

  public void move(SimulatedMachine seat, String address) {
    sign(roster.roster().move(nameOf(seat), address));
  }

  /** A key that no machine holds. */
  public Signer newKey() {
    return keys.create((_, _) -> {});
  }

  /** Signs a roster with those policy keys. */
  public void setPolicyKeys(PolicyKeys next) {
    sign(next.applyTo(roster.roster()));
  }

  public void set(Map<String, List<String>> settings) {
    sign(roster.roster().set(settings));
  }

  /** Signs the newest roster again, as one that does without the seats of the one before. */
  public void force() {
    sign(Forced.of(roster.roster()));
  }

  /** Signs a roster in which the seat counts from that time on the wall. */
  public void schedule(SimulatedMachine seat, long wallMillis) {
    Roster last = roster.roster();
    sign(last.schedule(List.of(last.seatNamed(nameOf(seat))), wallMillis));
  }

  /** Has a running seat sponsor a guest, and returns the guest's machine. */
  public SimulatedMachine addGuest(SimulatedMachine sponsor) {
    Signer signer = keys.create(this::signed);
    var answer = new AtomicReference<Invitation>();
    sponsor.ask(node -> node.invite(signer.key(), GUEST_NAME, answer::set));
    timeline.runUntil(() -> answer.get() != null, INVITATION_MILLIS);
    Invitation invitation = Objects.requireNonNull(answer.get(), "the sponsor gave no invitation");
    return build(invitation.number(), sponsor.site(), signer, invitation);
  }

  /** Signs a roster that seats the guest's key, and returns a blank machine with that key. */
  public SimulatedMachine seat(SimulatedMachine guest) {
    int number = roster.roster().rows().size();
    sign(roster.roster().add(applicant(guest.signer(), number, guest.site()), wallMillis()));
    return build(number, guest.site(), guest.signer(), null);
  }

  public long wallMillis() {
    return EPOCH_MILLIS + nowMillis();
  }

  void captured(SimulatedMachine seat) {
    captured.set(seatOf(seat));
  }

  Physics physics() {
    return physics;
  }

  SimulatedWires wires() {
    return wires;
  }

  Keys keys() {
    return keys;
  }

  void tell(Consumer<Watcher> news) {
    watchers.forEach(news);
  }

  /** Lets a hundred disks share one copy of a page. */
  byte[] intern(byte[] page) {
    return pages.computeIfAbsent(ByteBuffer.wrap(page), _ -> page);
  }

  void delivered(SimulatedMachine from, SimulatedMachine to, byte[] frame) {
    timeline.record(31L * (31L * from.number() + to.number()) + Arrays.hashCode(frame));
    tell(watcher -> watcher.delivered(from, to));
    if (trace.withMessages()) {
      print(from.number() + " > " + to.number() + " " + FrameText.of(frame));
    }
  }

  private void print(String line) {
    if (!trace.equals(EventLog.NONE)) {
      trace.lines().accept("%8.3f %s".formatted(nowMillis() / 1000.0, line));
    }
  }

  private void signed(Key key, byte[] message) {
    timeline.record(Arrays.hashCode(message));
  }

  private void sign(Roster next) {
    earlierRosters.put(roster.roster().version(), roster.roster());
    roster = SignedRoster.unsigned(next).signedBy(enrolment);
  }

  private String nameOf(SimulatedMachine seat) {
    return roster.roster().rows().get(seat.number()).name();
  }

  private SimulatedMachine build(
      int number, int site, Signer signer, @Nullable Invitation invitation) {
    var config = new SimulatedMachine.Config(number, site, signer, roster, invitation);
    var machine = new SimulatedMachine(this, config, random.split());
    machines.put(number, machine);
    return machine;
  }

  private static Applicant applicant(Signer signer, int number, int site) {
    return new Applicant(signer.key(), "sensor-" + number, "site-" + site, "simulated:" + number);
  }
}

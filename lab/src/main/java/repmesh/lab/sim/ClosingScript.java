package repmesh.lab.sim;

import static repmesh.lab.sim.check.Invariant.ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED;
import static repmesh.lab.sim.check.Invariant.A_HEALED_MESH_CONVERGES;
import static repmesh.lab.sim.check.Invariant.LOGS_ARE_GAP_FREE_AND_THE_SAME_EVERYWHERE;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import repmesh.core.log.LogRetention;
import repmesh.core.membership.LogQuorums;
import repmesh.core.membership.Quorums;
import repmesh.core.replication.read.Reading;
import repmesh.core.wire.MessageType;
import repmesh.lab.sim.client.ClientRequest;
import repmesh.lab.sim.world.SimulatedMachine;
import repmesh.lab.sim.world.SimulatedNetwork;
import repmesh.lab.sim.world.SimulatedNetwork.Way;
import repmesh.lab.sim.world.World;

/**
 * Closes a term of a quiet mesh over pages that are archived, expired, lost or late, or with
 * another roster close behind. It can leave a log with no end, so nothing may follow it.
 */
final class ClosingScript {
  static final int MOST_SEATS = 20;

  private static final int SETTLE_MILLIS = 60_000;
  private static final int READ_MILLIS = 16_000;
  private static final int READ_TRIES = 4;

  /** The shortest retention keeps a quarter of an hour, which takes long to play. */
  private static final int MOST_SEATS_TO_EXPIRE = 7;

  private static final int EXPIRY_MILLIS = 18 * 60_000;

  private final SeedRun run;
  private final World world;
  private final RandomGenerator random;
  private final Operator operator;

  /** The author is the first. */
  private final List<SimulatedMachine> honest = new ArrayList<>();

  ClosingScript(SeedRun run) {
    this.run = run;
    world = run.world();
    random = run.random().split();
    operator = new Operator(world, random);
  }

  void close() {
    world.seats().stream().filter(SimulatedMachine::isHonest).forEach(honest::add);
    Collections.shuffle(honest, random);
    // A guest would lose its place with its sponsor's key.
    if (world.seats().size() < 5 || world.members().size() > world.seats().size()) {
      return;
    }
    change("a move", () -> world.move(honest.getLast(), "moved:1"));
    settle();
    boolean arePagesGone = removeOldPages();
    switch (random.nextInt(5)) {
      case 0 -> loseTheLastPages();
      case 1 -> bringAPageLate();
      case 2 -> changeAgainBeforeTheNewKeysRun();
      default -> force(arePagesGone);
    }
  }

  private boolean removeOldPages() {
    int how = random.nextInt(3);
    if (how == 0) {
      return false;
    }
    SimulatedMachine author = honest.getFirst();
    write(author, 3);
    world.timeline().runFor(15_000);
    if (how == 1 && world.seats().size() <= MOST_SEATS_TO_EXPIRE) {
      world.everMembers().forEach(it -> run.referee().archived(it, it.lastSignedPage()));
      change("a retention", () -> world.set(Map.of(LogRetention.SETTING, List.of("0.001"))));
      world.timeline().runFor(EXPIRY_MILLIS);
    } else {
      long upTo = author.lastSignedPage() - 1;
      run.referee().archived(author, upTo);
      run.inject(
          "archive " + author,
          () -> world.members().forEach(it -> it.disk().archive(author.number(), upTo)));
    }
    return true;
  }

  /** Too many have marked the lost pages for a closing to do without, and one seat lags. */
  private void loseTheLastPages() {
    SimulatedMachine author = honest.getFirst();
    int seats = world.seats().size();
    int wide = Quorums.wide(seats);
    // W seats could acknowledge those pages.
    List<SimulatedMachine> island = honest.subList(0, Math.min(1 + seats - wide, wide - 1));
    SimulatedMachine late = honest.getLast();
    run.inject("kill " + late, late::kill);
    lose(EnumSet.of(MessageType.CHECKPOINT));
    List<ClientRequest> acknowledged = write(author, 3);
    long last = author.lastSignedPage();
    Runnable heal = world.network().cut(island, Way.BOTH);
    run.inject("cut " + island, () -> {});
    for (int pages = random.nextInt(1, 8); pages > 0; pages--) {
      run.clients().post(author, List.of());
      world.timeline().runFor(300);
    }
    world.timeline().runFor(500);
    lose(EnumSet.of(MessageType.CHECKPOINT, MessageType.PROOF, MessageType.REFILL));
    run.inject("lose the last pages of " + author, () -> island.forEach(SimulatedMachine::kill));
    for (SimulatedMachine seat : island) {
      LongStream.rangeClosed(last + 1, author.lastSignedPage())
          .forEach(page -> seat.disk().lose(author.number(), page));
    }
    // Until the links time out, they would still deliver those pages.
    world.timeline().runFor(2 * SimulatedNetwork.SILENCE_MILLIS);
    heal.run();
    island.stream().skip(1).forEach(SimulatedMachine::start);
    late.start();
    change("a new key", () -> world.rotateKey(author).start());
    world.timeline().runUntil(() -> late.core().isRosterHandedOver(), 12_000);
    lose(Set.of());
    settle();
    demandRead(acknowledged);
  }

  private void bringAPageLate() {
    SimulatedMachine author = honest.getFirst();
    SimulatedMachine reader = honest.getLast();
    int seats = world.seats().size();
    int room = honest.size() - Quorums.wide(seats);
    List<SimulatedMachine> island = honest.subList(0, Math.max(1, room));
    List<ClientRequest> acknowledged = write(author, 1);
    if (acknowledged.isEmpty()) {
      return;
    }
    ClientRequest last = acknowledged.getFirst();
    Runnable heal = world.network().cut(island, Way.BOTH);
    run.inject("cut " + island, () -> run.clients().post(author, List.of()));
    world.timeline().runFor(2_000);
    author.kill();
    SimulatedMachine successor = world.rotateKey(author);
    change("a new key", () -> {});
    world.timeline().runFor(15_000);
    Reading before = read(reader, last, 100);
    takeOver(successor, author);
    run.inject("heal", heal);
    settle();
    world.timeline().runFor(30_000);
    Reading after = read(reader, last, 100);
    if (before instanceof Reading.Entries && !before.equals(after)) {
      throw LOGS_ARE_GAP_FREE_AND_THE_SAME_EVERYWHERE.broken(
          "the log of %s ended with %s, and then with %s".formatted(author, before, after));
    }
  }

  private void changeAgainBeforeTheNewKeysRun() {
    List<ClientRequest> acknowledged = write(honest.getFirst(), 1);
    List<SimulatedMachine> leaving = honest.subList(0, random.nextInt(1, honest.size()));
    List<SimulatedMachine> successors = leaving.stream().map(world::rotateKey).toList();
    change("new keys for " + leaving, () -> {});
    await("a closing", () -> honest.getLast().core().isRosterHandedOver());
    for (int rosters = random.nextInt(1, 4); rosters > 0; rosters--) {
      world.timeline().runFor(random.nextInt(15_000));
      String address = "moved-again:" + rosters;
      change("another roster", () -> world.move(honest.getLast(), address));
    }
    world.timeline().runFor(random.nextInt(8_000));
    for (int i = 0; i < leaving.size(); i++) {
      takeOver(successors.get(i), leaving.get(i));
    }
    settle();
    demandRead(acknowledged);
  }

  /** Over 40% are lost with their disks. One holder is left, whose pages may be slow to come. */
  private void force(boolean arePagesGone) {
    SimulatedMachine author = honest.getFirst();
    List<ClientRequest> acknowledged = write(author, random.nextInt(1, 4));
    List<SimulatedMachine> lost = new ArrayList<>(honest);
    lost.remove(
        honest.reversed().stream()
            .filter(it -> it.disk().vault().highest(author.number()) == author.lastSignedPage())
            .filter(it -> it.core().directory().holders().includes(it.number(), author.number()))
            .findFirst()
            .orElse(author));
    int seats = world.seats().size();
    // A limit: beside liars, only over f honest survivors can vouch for what follows such pages.
    int most =
        arePagesGone && honest.size() < seats
            ? honest.size() - LogQuorums.of(world.roster().roster()).toVouch()
            : lost.size();
    int fewest = Math.min(most, seats - Quorums.wide(seats) + 1);
    lost.subList(random.nextInt(fewest, most + 1), lost.size()).clear();
    run.inject("lose " + lost, () -> lost.forEach(SimulatedMachine::kill));
    List<SimulatedMachine> successors = lost.stream().map(world::rotateKey).toList();
    change("a forced roster", world::force);
    successors.forEach(SimulatedMachine::start);
    if (random.nextInt(3) == 0) {
      lose(EnumSet.of(MessageType.PROOF));
      world.timeline().runFor(random.nextInt(20_000));
      lose(Set.of());
    }
    settle();
    demandRead(acknowledged);
  }

  private void takeOver(SimulatedMachine successor, SimulatedMachine seat) {
    seat.kill();
    successor.disk().takeFrom(seat.disk());
    successor.keyFolder().takeHistoryFrom(seat.keyFolder());
    successor.start();
    run.referee().worldChanged();
  }

  private void change(String name, Runnable edit) {
    run.inject(
        name,
        () -> {
          edit.run();
          honest.forEach(operator::handNewestTo);
        });
  }

  private void lose(Set<MessageType> types) {
    world.members().forEach(it -> it.lose(types));
  }

  private void settle() {
    run.referee().demandSettled(SETTLE_MILLIS);
  }

  private void await(String what, BooleanSupplier condition) {
    if (!world.timeline().runUntil(condition, SETTLE_MILLIS)) {
      throw A_HEALED_MESH_CONVERGES.broken("waited in vain for " + what);
    }
  }

  /** A page for each request. Returns those that were acknowledged, as liars may hold some up. */
  private List<ClientRequest> write(SimulatedMachine author, int pages) {
    var requests = new ArrayList<ClientRequest>();
    for (int page = 0; page < pages; page++) {
      ClientRequest request = run.clients().post(author, List.of());
      world.timeline().runUntil(() -> request.acknowledgement() != null, 10_000);
      requests.add(request);
    }
    requests.removeIf(it -> it.acknowledgement() == null);
    return requests;
  }

  private void demandRead(List<ClientRequest> acknowledged) {
    for (SimulatedMachine reader : world.honestMembers()) {
      for (ClientRequest request : acknowledged) {
        Reading reading = read(reader, request, 1);
        for (int tries = 1; tries < READ_TRIES && !(reading instanceof Reading.Entries); tries++) {
          world.timeline().runFor(5_000);
          reading = read(reader, request, 1);
        }
        if (!(reading instanceof Reading.Entries(_, var entries)
            && entries.equals(request.entries()))) {
          throw ACKNOWLEDGED_IS_NEVER_LOST_OR_ALTERED.broken(
              "after the closing %s reads %s for %s".formatted(reader, reading, request));
        }
      }
    }
  }

  private Reading read(SimulatedMachine reader, ClientRequest from, int limit) {
    var answer = new ArrayList<Reading>();
    long seq = Objects.requireNonNull(from.acknowledgement()).firstSeq();
    reader.ask(node -> node.read(from.machine().number(), seq, limit, false, answer::add));
    if (!world.timeline().runUntil(() -> !answer.isEmpty(), READ_MILLIS)) {
      throw A_HEALED_MESH_CONVERGES.broken(reader + " never answered a read");
    }
    return answer.getFirst();
  }
}

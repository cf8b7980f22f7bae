package repmesh.lab.adversary;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import repmesh.core.MeshCore;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.certification.Claim;
import repmesh.core.certification.ClaimRef;
import repmesh.core.certification.Vote;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Head;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.PageHeader;
import repmesh.core.log.Sections;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.Roster;

/**
 * All the liars of a mesh, retired ones too: their keys, their plan, and what any has overheard.
 */
public final class Adversary {
  private static final long PHASE_MILLIS = 20_000;

  /** How they behave for a while. */
  record Phase(long number, List<Integer> favoured, boolean isQuiet, boolean boasts) {}

  private final RandomGenerator random;
  private final LongSupplier clock;
  private final Consumer<String> trace;
  private final Set<Move> shared;
  private final Overheard overheard = new Overheard();
  private final CheckpointLies checkpoints = new CheckpointLies();
  private final Map<Integer, LyingSeat> liars = new TreeMap<>();
  private final Map<Integer, Signatures> stolen = new TreeMap<>();
  private final Map<Integer, Signatures> borrowed = new TreeMap<>();
  private Phase phase = new Phase(-1, List.of(), false, false);
  private Bridge bridge = Bridge.OPEN;

  public Adversary(RandomGenerator random, LongSupplier clock, Consumer<String> trace) {
    this(random, clock, trace, Move.draw(random));
  }

  Adversary(RandomGenerator random, LongSupplier clock, Consumer<String> trace, Set<Move> shared) {
    this.random = random;
    this.clock = clock;
    this.trace = trace;
    this.shared = shared;
  }

  /** Takes a key and the log that it has signed so far. */
  public LyingSeat capture(
      int seat, Signatures key, List<PageHeader> past, List<Trick> tricks, Pact pact) {
    Set<Move> moves = EnumSet.noneOf(Move.class);
    moves.addAll(shared);
    tricks.forEach(trick -> moves.addAll(Move.of(trick)));
    note("liar " + seat + " plays " + moves);
    var liar = new LyingSeat(new Accomplice(this, seat, key, moves, pact), past);
    liars.put(seat, liar);
    steal(seat, key);
    return liar;
  }

  /** Its votes go into their certificates, even if it lies in another process. */
  void steal(int seat, Signatures key) {
    stolen.put(seat, key);
  }

  /** Seats that are captured from now on play their tricks, and no move that the seed has drawn. */
  public void keepToTricks() {
    shared.clear();
  }

  /** An honest seat vouches with them for what they attest, until they desist. */
  public void borrow(int seat, Signatures key) {
    borrowed.put(seat, key);
  }

  public void bridge(Bridge next) {
    bridge = next;
    note("the liars keep " + next);
  }

  public void desist() {
    bridge = Bridge.OPEN;
    borrowed.clear();
  }

  public boolean passesOnHeartbeats(int author, int peer) {
    return bridge.carries(Bridge.Load.HEARTBEATS, author, peer);
  }

  public boolean passesOnPage(int author, int peer, boolean clears) {
    return bridge.carries(clears ? Bridge.Load.CLEARS : Bridge.Load.ALL, author, peer);
  }

  Bridge bridge() {
    return bridge;
  }

  RandomGenerator random() {
    return random;
  }

  long nowMillis() {
    return clock.getAsLong();
  }

  void note(String line) {
    trace.accept(line);
  }

  Overheard overheard() {
    return overheard;
  }

  CheckpointLies checkpoints() {
    return checkpoints;
  }

  boolean owns(int seat) {
    return liars.containsKey(seat);
  }

  Collection<LyingSeat> liars() {
    return liars.values();
  }

  /**
   * A heartbeat of each key that they can use, which endorses all of the claim under that core's
   * roster.
   */
  public List<Heartbeat> endorse(
      Claim claim, MeshCore model, long stampMillis, boolean withBorrowedKeys) {
    return endorse(Overheard.whole(claim), model, stampMillis, withBorrowedKeys, 0);
  }

  List<Heartbeat> endorse(
      ClaimRef part, MeshCore model, long stampMillis, boolean withBorrowedKeys, int paddingBytes) {
    var keys = new TreeMap<>(withBorrowedKeys ? borrowed : Map.of());
    keys.putAll(stolen);
    var vote = new Vote(Timing.NEVER, List.of(part), List.of(), List.of());
    Sections sections =
        Sections.NONE
            .with(
                Sections.Tag.MEMBERSHIP,
                Objects.requireNonNull(
                    model.sections().get(Sections.Tag.MEMBERSHIP, in -> in.raw(in.remaining()))))
            .with(Sections.Tag.CERTIFICATION, ByteWriter.encode(vote::write))
            .with(Sections.Tag.STATUS, new byte[paddingBytes]);
    return keys.entrySet().stream()
        .map(key -> Heartbeat.sign(key.getValue(), key.getKey(), stampMillis, Head.NONE, sections))
        .toList();
  }

  /** The favoured are one seat, just over f, or any number. */
  Phase phase(Roster roster) {
    if (phase.number != nowMillis() / PHASE_MILLIS) {
      var honest =
          new ArrayList<>(
              roster.seats().stream().map(Reporter::number).filter(seat -> !owns(seat)).toList());
      Collections.shuffle(honest, random);
      int few = roster.liarsAtMost() + 1;
      int size =
          random.nextInt(4) == 0
              ? 1
              : random.nextBoolean()
                  ? few + random.nextInt(few)
                  : 1 + random.nextInt(roster.seatCount());
      phase =
          new Phase(
              nowMillis() / PHASE_MILLIS,
              honest.stream().limit(size).toList(),
              random.nextBoolean(),
              random.nextInt(3) > 0);
      note("the liars begin " + phase);
    }
    return phase;
  }
}

package repmesh.core.replication;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Reporter;
import repmesh.core.time.MeshClock;
import repmesh.core.wire.Message;
import repmesh.core.wire.MessageType;

/**
 * Carries pages, polls and their answers through a third node, between two that hear each other but
 * have no link. Their origin signs them with rising stamps, so the third can only drop them.
 */
public final class Detours {
  /** Between the pages, or the repeats of a poll, that take a detour. */
  static final long GAP_MILLIS = Post.TIMEOUT_MILLIS / 3;

  private static final List<MessageType> QUESTIONS =
      List.of(MessageType.STORE, MessageType.ASK_FINAL, MessageType.ASK_MARK, MessageType.ASK_END);
  private static final List<MessageType> ANSWERS =
      List.of(MessageType.RECEIPT, MessageType.MARK, MessageType.LOG_END);

  /**
   * Each receiver charges this node for what it passes on. Writes may take a quarter of the budget
   * that it is sure of there, and so may polls, so that reads hold up no write.
   */
  private static final int PASSED_ONE_IN = 4;

  private static final long BURST_MILLIS = 15_000;
  private static final long LEAST_BURST_BYTES = 960_000;
  private static final int TARGETS_PER_ANSWER = 8;

  private record Arrival(int via, long stampMillis, boolean isAnswer) {}

  /** The detours of one poll. The first leaves time for the links to come up. */
  public final class Repeats {
    private long dueMillis = clock.uptimeMillis() + GAP_MILLIS / 2;
    private int sent;

    public void sendIfDue(IntStream seats, Message question) {
      if (clock.uptimeMillis() >= dueMillis) {
        dueMillis = clock.uptimeMillis() + GAP_MILLIS;
        send(seats, question, sent++);
      }
    }
  }

  private final Peers peers;
  private final Signatures signatures;
  private final Membership membership;
  private final MeshClock clock;
  private final Gossip gossip;
  private final RandomGenerator random;
  private final Map<Integer, Arrival> lastArrivals = new TreeMap<>();
  private final Map<Integer, Long> writesSpentUntilMillis = new TreeMap<>();
  private final Map<Integer, Long> pollsSpentUntilMillis = new TreeMap<>();

  private long stampMillis;

  /** An answer to an earlier run may be from before that run's last pages. */
  private long firstStampMillis = Long.MAX_VALUE;

  /** The seat that brought the last answer. */
  private int lastVia;

  Detours(
      Peers peers,
      Signatures signatures,
      Membership membership,
      MeshClock clock,
      Gossip gossip,
      RandomGenerator random) {
    this.peers = peers;
    this.signatures = signatures;
    this.membership = membership;
    this.clock = clock;
    this.gossip = gossip;
    this.random = random;
    peers.on(MessageType.FORWARD, Forward::read, this::onForward);
  }

  /**
   * Sends the question to those of the seats that are heard but not linked.
   *
   * @param failures how often that was in vain. Each time it goes through the next linked seat
   */
  void send(IntStream seats, Message question, int failures) {
    IntList unlinked =
        IntArrayList.toList(seats.filter(seat -> !peers.isUp(seat) && isHeard(seat)).sorted());
    if (unlinked.isEmpty() || !clock.isKnown()) {
      return;
    }
    int[] linked =
        membership.inForce().seats().stream()
            .mapToInt(Reporter::number)
            .filter(seat -> seat != peers.self() && peers.isUp(seat) && isHeard(seat))
            .sorted()
            .toArray();
    if (linked.length > 0) {
      Collections.shuffle(unlinked, random);
      int via =
          linked[(Math.max(0, Arrays.binarySearch(linked, lastVia)) + failures) % linked.length];
      int count = Math.min(unlinked.size(), mostTargets());
      for (int from = 0; from < count; from += Forward.MAX_TARGETS) {
        List<Integer> some = unlinked.subList(from, Math.min(count, from + Forward.MAX_TARGETS));
        sendVia(via, some, question, peers.self(), Timing.NEVER);
      }
    }
  }

  /** Seats may also be silent for overload, to which a detour adds. So only answers widen one. */
  private int mostTargets() {
    long answered =
        lastArrivals.values().stream()
            .filter(it -> it.isAnswer && isRecent(it.stampMillis))
            .count();
    return Forward.MAX_TARGETS + TARGETS_PER_ANSWER * (int) answered;
  }

  /** Sends it over the link, and without one also back the way that the question came. */
  public void answer(int asker, Message answer) {
    Arrival last = lastArrivals.get(asker);
    if (last != null && !peers.isUp(asker) && isRecent(last.stampMillis)) {
      sendVia(last.via, List.of(asker), answer, asker, last.stampMillis);
    }
    peers.send(asker, answer);
  }

  private void sendVia(
      int via, List<Integer> to, Message message, int addressee, long askedMillis) {
    stampMillis = Math.max(stampMillis + 1, clock.nowMillis());
    firstStampMillis = Math.min(firstStampMillis, stampMillis);
    byte[] frame = message.toFrame();
    byte[] signature =
        signatures.sign(
            Signatures.Use.FORWARD,
            Forward.subject(peers.self(), stampMillis, frame, addressee, askedMillis));
    peers.send(via, new Forward(peers.self(), stampMillis, frame, signature, to, askedMillis));
  }

  private void onForward(int peer, Forward forward) {
    MessageType type = MessageType.of(forward.frame());
    boolean isAnswer = type != null && ANSWERS.contains(type);
    ByteReader.require(
        isAnswer || (type != null && QUESTIONS.contains(type)),
        "only pages, polls and their answers are forwarded");
    ByteReader.require(
        forward.to().isEmpty() != (forward.origin() == peer), "a detour has one stop");
    Arrival last = lastArrivals.get(forward.origin());
    boolean isNew = last == null || last.stampMillis < forward.stampMillis();
    int target = forward.to().isEmpty() ? peers.self() : forward.to().getFirst();
    if (!(isNew || forward.origin() == peer)
        || !isRecent(forward.stampMillis())
        || (isAnswer && target == peers.self() && forward.askedMillis() < firstStampMillis)
        || !isGenuine(peer, forward, isAnswer ? target : forward.origin())) {
      return;
    }
    if (forward.origin() == peer) {
      boolean isWrite =
          type == MessageType.STORE || type == MessageType.ASK_FINAL || type == MessageType.RECEIPT;
      passOn(forward, isWrite ? writesSpentUntilMillis : pollsSpentUntilMillis);
    } else {
      lastArrivals.put(forward.origin(), new Arrival(peer, forward.stampMillis(), isAnswer));
      lastVia = isAnswer ? peer : lastVia;
      if (peers.admit(forward.origin(), forward.frame().length)) {
        peers.receive(forward.origin(), forward.frame());
      }
    }
  }

  private void passOn(Forward forward, Map<Integer, Long> spentUntilMillis) {
    long bytes = (long) forward.frame().length + Peers.SIGNATURE_BYTES;
    var onward =
        new Forward(
            forward.origin(),
            forward.stampMillis(),
            forward.frame(),
            forward.signature(),
            List.of(),
            forward.askedMillis());
    for (int node : new TreeSet<>(forward.to())) {
      if (node != peers.self()
          && node != forward.origin()
          && membership.directory().find(node) != null
          && peers.mayServe(forward.origin())
          && spendOn(node, bytes, spentUntilMillis)) {
        peers.charge(forward.origin(), bytes);
        peers.send(node, onward);
      }
    }
  }

  private boolean spendOn(int node, long bytes, Map<Integer, Long> spentUntilMillis) {
    long bytesPerMilli =
        Peers.sureBytesPerMilli(membership.directory().roster().seatsMadeBy(Long.MAX_VALUE))
            / PASSED_ONE_IN;
    long burstMillis = Math.max(BURST_MILLIS, LEAST_BURST_BYTES / bytesPerMilli);
    long untilMillis =
        Math.max(spentUntilMillis.getOrDefault(node, 0L), clock.uptimeMillis())
            + Math.ceilDiv(bytes, bytesPerMilli);
    boolean fits = untilMillis <= clock.uptimeMillis() + burstMillis;
    if (fits) {
      spentUntilMillis.put(node, untilMillis);
    }
    return fits;
  }

  private boolean isGenuine(int peer, Forward forward, int addressee) {
    Reporter origin = membership.directory().find(forward.origin());
    peers.chargeSignatures(peer, 1);
    return origin != null
        && membership.directory().admits(origin)
        && origin.number() != peers.self()
        && signatures.verify(
            origin.key(),
            Signatures.Use.FORWARD,
            Forward.subject(
                forward.origin(),
                forward.stampMillis(),
                forward.frame(),
                addressee,
                forward.askedMillis()),
            forward.signature());
  }

  private boolean isRecent(long millis) {
    return Math.abs(clock.nowMillis() - millis) < Timing.PROMISE_MILLIS;
  }

  private boolean isHeard(int seat) {
    Heartbeat newest = gossip.newest(seat);
    return newest != null
        && clock.nowMillis() - newest.stampMillis()
            <= Timing.HEARTBEAT_MILLIS + Timing.SPREAD_MILLIS;
  }
}

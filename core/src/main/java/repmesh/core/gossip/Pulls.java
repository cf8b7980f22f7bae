package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import repmesh.core.host.Self;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Header;
import repmesh.core.roster.Reporter;
import repmesh.core.shelf.RecentNews;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;
import repmesh.core.wire.Message.Pulled;

/**
 * Asks peers for the pages that they claim and this node lacks. Each peer has one request at a
 * time, which is the flow control, and a claim that it cannot make good wastes only its own turn.
 */
final class Pulls {
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final int MAX_POSITIONS = 256;
  private static final int MAX_ANSWER_BYTES = 64 << 10;

  /** A search can read many large pages and find none to send. */
  private static final int MAX_READ_BYTES = 16 * MAX_ANSWER_BYTES;

  /** A log whose last page here is this old may fill an answer by itself. */
  private static final long FAR_MILLIS = 60_000;

  /**
   * Enough long pulls to keep the node busy. More would only queue up in front of its work as a
   * witness, and bring the same pages twice.
   */
  private static final int MOST_LONG_PULLS = 12;

  /** Its answer will have room for only a few. */
  private static final int MOST_POSITIONS_OF_A_LONG_PULL = 64;

  /** A long pull takes up a place no longer than this, so slow peers cannot hold up the rest. */
  private static final long PLACE_MILLIS = 150;

  private final Self self;
  private final Logs logs;
  private final RecentNews recent;
  private final Int2ObjectLinkedOpenHashMap<Wants> byPeer = new Int2ObjectLinkedOpenHashMap<>();
  private final List<LongPull> longPulls = new ArrayList<>();

  /** By peer, a bit for each guest's place. A peer learns another key only if it starts anew. */
  private final Int2ObjectMap<BitSet> shunned = new Int2ObjectOpenHashMap<>();

  /** An open request, and the log that its answer begins with. */
  private record LongPull(int peer, int log, long untilMillis) {}

  private static final class Wants {
    final Int2LongMap claimed = new Int2LongLinkedOpenHashMap();

    /** Pages that this node has, but where the peer's seem to differ. */
    final Int2LongMap suspect = new Int2LongLinkedOpenHashMap();

    List<Position> asked = List.of();
    long deadlineMillis;

    /** Whether its last answer was large and new, so that the next request is a long pull. */
    boolean hasMore;
  }

  Pulls(Self self, Logs logs, RecentNews recent) {
    this.self = self;
    this.logs = logs;
    this.recent = recent;
  }

  void want(int peer, int log, long number) {
    if (!shuns(peer, log)) {
      wants(peer).claimed.mergeLong(log, number, Math::max);
    }
  }

  /** The peer lies, or knows the guest by another key. Either way, asking again would not help. */
  void shun(int peer, int guest) {
    shunned.computeIfAbsent(peer, _ -> new BitSet()).set(guest - Reporter.FIRST_GUEST);
  }

  boolean shuns(int peer, int log) {
    return Reporter.isGuest(log)
        && shunned.containsKey(peer)
        && shunned.get(peer).get(log - Reporter.FIRST_GUEST);
  }

  void suspect(int peer, int log, long number) {
    if (!shuns(peer, log)) {
      wants(peer).suspect.put(log, number);
    }
  }

  void linkDown(int peer) {
    byPeer.remove(peer);
    shunned.remove(peer);
  }

  /** Sends to each peer that has no request open. Long pulls take turns. */
  void flush() {
    if (byPeer.isEmpty()) {
      return;
    }
    long now = self.uptimeMillis();
    longPulls.removeIf(pull -> now >= pull.untilMillis() || !awaits(pull.peer()));
    for (int peer : byPeer.keySet().toIntArray()) {
      Wants wants = byPeer.get(peer);
      if (wants.asked.isEmpty() && wants.hasMore && longPulls.size() >= MOST_LONG_PULLS) {
        continue;
      }
      if (wants.asked.isEmpty() ? !ask(peer, wants) : now >= wants.deadlineMillis) {
        byPeer.remove(peer);
      }
    }
  }

  boolean awaits(int peer) {
    Wants wants = byPeer.get(peer);
    return wants != null && !wants.asked.isEmpty();
  }

  /** The pages of the peer's answer have been offered, and so many bytes of them were new. */
  void answered(int peer, int served, long takenBytes) {
    Wants wants = wants(peer);
    for (Position position : wants.asked.subList(0, Math.clamp(served, 1, wants.asked.size()))) {
      if (logs.reached(position.reporter()) < position.number()) {
        wants.claimed.remove(position.reporter());
      }
    }
    wants.hasMore = takenBytes >= MAX_ANSWER_BYTES / 2;
    wants.asked = List.of();
  }

  void serve(int peer, Pull pull) {
    if (!self.mayServe(peer)) {
      return;
    }
    var bulletins = new ArrayList<Bulletin>();
    int bytes = 0;
    int served = 0;
    long readUpToBytes = recent.bytesRead() + MAX_READ_BYTES;
    for (;
        served < Math.min(pull.from().size(), MAX_POSITIONS)
            && bytes < MAX_ANSWER_BYTES
            && recent.bytesRead() < readUpToBytes;
        served++) {
      Position from = pull.from().get(served);
      int payer = self.payerFor(peer, from.reporter());
      int first = bulletins.size();
      int room = MAX_ANSWER_BYTES - bytes;
      recent.chargeReads(
          self.rations(),
          payer,
          () ->
              bulletins.addAll(
                  recent.run(from.reporter(), from.number(), pull.sinceMillis(), room)));
      int added =
          bulletins.subList(first, bulletins.size()).stream().mapToInt(Bulletin::weight).sum();
      self.rations().charge(payer, added + 200L);
      bytes += added;
    }
    self.send(peer, new Pulled(bulletins, served));
  }

  private boolean ask(int peer, Wants wants) {
    List<Position> positions = drawClaims(wants);
    wants.suspect.forEach((log, number) -> positions.addFirst(new Position(log, number)));
    wants.suspect.clear();
    if (positions.isEmpty()) {
      return false;
    }
    wants.asked = List.copyOf(positions.subList(0, Math.min(positions.size(), MAX_POSITIONS)));
    wants.deadlineMillis = self.uptimeMillis() + TIMEOUT_MILLIS;
    if (wants.hasMore) {
      int log = positions.getFirst().reporter();
      longPulls.add(new LongPull(peer, log, self.uptimeMillis() + PLACE_MILLIS));
      byPeer.getAndMoveToLast(peer);
    }
    self.send(peer, new Pull(wants.asked, Math.max(0, logs.horizonMillis())));
    return true;
  }

  /**
   * Some of what a peer claims and this node still lacks, at random, so that peers mostly send
   * different logs. Those that are furthest behind come first: a log that is caught up early is
   * followed live from then on, at several times the cost for each page.
   */
  private List<Position> drawClaims(Wants wants) {
    int most = wants.hasMore ? MOST_POSITIONS_OF_A_LONG_PULL : MAX_POSITIONS;
    var heads = new ArrayList<Header>();
    int[] claims = wants.claimed.keySet().toIntArray();
    for (int left = claims.length; left > 0 && heads.size() < most; left--) {
      int drawn = self.random().nextInt(left);
      int log = claims[drawn];
      claims[drawn] = claims[left - 1];
      Header head = logs.head(log);
      if (head.number() < wants.claimed.get(log) && logs.isFollowed(log)) {
        heads.add(head);
      } else {
        wants.claimed.remove(log);
      }
    }
    long now = self.nowMillis();
    heads.sort(Comparator.comparingLong(head -> -urgency(head, now)));
    var positions = new ArrayList<Position>();
    heads.forEach(head -> positions.add(new Position(head.reporter(), head.number() + 1)));
    return positions;
  }

  private long urgency(Header head, long nowMillis) {
    for (LongPull pull : longPulls) {
      if (pull.log() == head.reporter()) {
        return -1;
      }
    }
    return (nowMillis - head.stampMillis()) / FAR_MILLIS;
  }

  private Wants wants(int peer) {
    return byPeer.computeIfAbsent(peer, _ -> new Wants());
  }
}

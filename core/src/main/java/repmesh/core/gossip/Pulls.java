package repmesh.core.gossip;

import static repmesh.core.gossip.PullServer.MAX_POSITIONS;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import repmesh.core.host.Self;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Position;
import repmesh.core.wire.Message.Pull;

/**
 * Asks peers for the pages that they claim and this node lacks. Each peer has one request at a
 * time, which is the flow control, and a claim that it cannot make good wastes only its own turn.
 */
final class Pulls {
  private static final long TIMEOUT_MILLIS = 2_000;

  private final Self self;
  private final Logs logs;
  private final Int2ObjectLinkedOpenHashMap<Wants> byPeer = new Int2ObjectLinkedOpenHashMap<>();

  /** By peer, a bit for each guest's place. A peer learns another key only if it starts anew. */
  private final Int2ObjectMap<BitSet> shunned = new Int2ObjectOpenHashMap<>();

  private static final class Wants {
    final Int2LongMap claimed = new Int2LongLinkedOpenHashMap();

    /** Pages that this node has, but where the peer's seem to differ. */
    final Int2LongMap suspect = new Int2LongLinkedOpenHashMap();

    List<Position> asked = List.of();
    long askedAtMillis;
  }

  Pulls(Self self, Logs logs) {
    this.self = self;
    this.logs = logs;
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

  /** Sends to each peer that has no request open. */
  void flush() {
    if (byPeer.isEmpty()) {
      return;
    }
    long now = self.uptimeMillis();
    for (int peer : byPeer.keySet().toIntArray()) {
      Wants wants = byPeer.get(peer);
      if (wants.asked.isEmpty()
          ? !askForClaims(peer, wants)
          : now - wants.askedAtMillis >= TIMEOUT_MILLIS) {
        byPeer.remove(peer);
      }
    }
  }

  /** Only for a peer that has no request open. */
  void ask(int peer, List<Position> positions) {
    Wants wants = wants(peer);
    wants.asked = List.copyOf(positions.subList(0, Math.min(positions.size(), MAX_POSITIONS)));
    wants.askedAtMillis = self.uptimeMillis();
    self.send(peer, new Pull(wants.asked, Math.max(0, logs.horizonMillis())));
  }

  /** Whether the peer has had a request open for longer than that. */
  boolean isOverdue(int peer, long millis) {
    return awaits(peer) && self.uptimeMillis() - byPeer.get(peer).askedAtMillis > millis;
  }

  boolean awaits(int peer) {
    Wants wants = byPeer.get(peer);
    return wants != null && !wants.asked.isEmpty();
  }

  /** The pages of the peer's answer have been offered. */
  void answered(int peer, int served) {
    Wants wants = wants(peer);
    for (Position position : wants.asked.subList(0, Math.clamp(served, 1, wants.asked.size()))) {
      if (logs.reached(position.reporter()) < position.number()) {
        wants.claimed.remove(position.reporter());
      }
    }
    wants.asked = List.of();
  }

  private boolean askForClaims(int peer, Wants wants) {
    List<Position> positions = drawClaims(wants);
    wants.suspect.forEach((log, number) -> positions.addFirst(new Position(log, number)));
    wants.suspect.clear();
    if (!positions.isEmpty()) {
      ask(peer, positions);
    }
    return !positions.isEmpty();
  }

  /** Some of what a peer claims and this node still lacks, at random, so that peers differ. */
  private List<Position> drawClaims(Wants wants) {
    var positions = new ArrayList<Position>();
    int[] claims = wants.claimed.keySet().toIntArray();
    for (int left = claims.length; left > 0 && positions.size() < MAX_POSITIONS; left--) {
      int drawn = self.random().nextInt(left);
      int log = claims[drawn];
      claims[drawn] = claims[left - 1];
      if (logs.reached(log) < wants.claimed.get(log) && logs.isFollowed(log)) {
        positions.add(new Position(log, logs.reached(log) + 1));
      } else {
        wants.claimed.remove(log);
      }
    }
    return positions;
  }

  private Wants wants(int peer) {
    return byPeer.computeIfAbsent(peer, _ -> new Wants());
  }
}

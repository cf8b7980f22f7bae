package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import repmesh.core.host.Self;
import repmesh.core.log.Bulletin;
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

  private final Self self;
  private final Logs logs;
  private final RecentNews recent;
  private final Int2ObjectMap<Wants> byPeer = new Int2ObjectLinkedOpenHashMap<>();

  private static final class Wants {
    final Int2LongMap claimed = new Int2LongLinkedOpenHashMap();

    /** Pages that this node has, but where the peer's seem to differ. */
    final Int2LongMap suspect = new Int2LongLinkedOpenHashMap();

    List<Position> asked = List.of();
    long deadlineMillis;
  }

  Pulls(Self self, Logs logs, RecentNews recent) {
    this.self = self;
    this.logs = logs;
    this.recent = recent;
  }

  void want(int peer, int log, long number) {
    wants(peer).claimed.mergeLong(log, number, Math::max);
  }

  void suspect(int peer, int log, long number) {
    wants(peer).suspect.put(log, number);
  }

  void linkDown(int peer) {
    byPeer.remove(peer);
  }

  /** Sends to each peer that has no request open. */
  void flush() {
    if (!byPeer.isEmpty()) {
      long now = self.uptimeMillis();
      byPeer
          .int2ObjectEntrySet()
          .removeIf(entry -> {
            Wants wants = entry.getValue();
            return wants.asked.isEmpty()
                ? !ask(entry.getIntKey(), wants)
                : now >= wants.deadlineMillis;
          });
    }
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

  void serve(int peer, Pull pull) {
    if (!self.mayServe(peer)) {
      return;
    }
    var bulletins = new ArrayList<Bulletin>();
    int bytes = 0;
    int served = 0;
    for (;
        served < Math.min(pull.from().size(), MAX_POSITIONS) && bytes < MAX_ANSWER_BYTES;
        served++) {
      Position from = pull.from().get(served);
      for (Bulletin bulletin :
          recent.run(
              from.reporter(), from.number(), pull.sinceMillis(), MAX_ANSWER_BYTES - bytes)) {
        bulletins.add(bulletin);
        bytes += bulletin.weight();
      }
    }
    self.rations().charge(peer, bytes + 200L * served);
    self.send(peer, new Pulled(bulletins, served));
  }

  private boolean ask(int peer, Wants wants) {
    wants
        .claimed
        .int2LongEntrySet()
        .removeIf(want ->
            !logs.isFollowed(want.getIntKey())
                || logs.reached(want.getIntKey()) >= want.getLongValue());
    var positions = new ArrayList<Position>();
    wants
        .claimed
        .keySet()
        .forEach((int log) -> positions.add(new Position(log, logs.reached(log) + 1)));
    // In a long catch-up, peers then mostly send different logs.
    Collections.shuffle(positions, self.random());
    wants.suspect.forEach((log, number) -> positions.addFirst(new Position(log, number)));
    wants.suspect.clear();
    if (positions.isEmpty()) {
      return false;
    }
    wants.asked = List.copyOf(positions.subList(0, Math.min(positions.size(), MAX_POSITIONS)));
    wants.deadlineMillis = self.uptimeMillis() + TIMEOUT_MILLIS;
    self.send(peer, new Pull(wants.asked, Math.max(0, logs.horizonMillis())));
    return true;
  }

  private Wants wants(int peer) {
    return byPeer.computeIfAbsent(peer, _ -> new Wants());
  }
}

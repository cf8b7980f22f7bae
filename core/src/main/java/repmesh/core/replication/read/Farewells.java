package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.host.Clock;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.Peers;
import repmesh.core.host.Timing;
import repmesh.core.membership.Membership;
import repmesh.core.replication.Replication;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/**
 * The last words of retired keys. Only an author can say that it has stopped: a link that looks
 * sound may have been cut before the roster went over it.
 */
public final class Farewells {
  private static final long WAIT_MILLIS = Timing.SPREAD_MILLIS / 2;

  private final Peers peers;
  private final PeerLinks links;
  private final Clock clock;
  private final Membership membership;
  private final Replication replication;
  private final Map<Integer, Long> lastPages = new TreeMap<>();
  private final BitSet retired = new BitSet();
  private final BitSet awaited = new BitSet();
  private long dueMillis;

  Farewells(Machine machine, Peers peers, Membership membership, Replication replication) {
    this.peers = peers;
    this.links = machine.links();
    this.clock = machine.clock();
    this.membership = membership;
    this.replication = replication;
    membership.directory().reporters().forEach(it -> retired.set(it.number(), it.retired()));
    peers.on(MessageType.FAREWELL, Farewell::read, this::onFarewell);
  }

  /** Whether that retired key still has its link, for its farewell alone. */
  public boolean awaits(int peer) {
    return awaited.get(peer);
  }

  /** Whether the log's author has stopped by that page. */
  boolean endsBy(int log, long page) {
    return retired.get(log) && lastPages.getOrDefault(log, Long.MAX_VALUE) <= page;
  }

  /** Has the links follow the directory, once those who leave have spoken. */
  public void membershipChanged() {
    for (Reporter author : membership.directory().reporters()) {
      int log = author.number();
      if (author.retired() && !retired.get(log)) {
        if (log == peers.self()) {
          sayFarewell();
        } else if (peers.isUp(log) && !lastPages.containsKey(log)) {
          dueMillis = awaited.isEmpty() ? clock.uptimeMillis() + WAIT_MILLIS : dueMillis;
          awaited.set(log);
        }
      }
      retired.set(log, author.retired());
    }
    admitUnlessWaiting();
  }

  void tick() {
    if (!awaited.isEmpty() && clock.uptimeMillis() >= dueMillis) {
      awaited.clear();
      admitUnlessWaiting();
    }
  }

  private void sayFarewell() {
    peers.send(
        IntArrayList.toList(
            membership.directory().reporters().stream()
                .mapToInt(Reporter::number)
                .filter(peers::isUp)),
        new Farewell(replication.lastAcknowledgedPage()));
  }

  /** It may come before the roster does. */
  private void onFarewell(int peer, Farewell farewell) {
    lastPages.merge(peer, farewell.lastPage(), Math::max);
    if (awaited.get(peer)) {
      awaited.clear(peer);
      admitUnlessWaiting();
    }
  }

  private void admitUnlessWaiting() {
    if (awaited.isEmpty()) {
      links.admit(membership.directory());
    }
  }
}

package repmesh.core.replication.read;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.host.Disk;
import repmesh.core.host.Machine;
import repmesh.core.host.PeerLinks;
import repmesh.core.host.Peers;
import repmesh.core.membership.Membership;
import repmesh.core.replication.Replication;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.MessageType;

/**
 * The last words of retired keys. Only an author can say that it has stopped: a link that looks
 * sound may have been cut before the roster went over it. It may do so at any time, but only over a
 * link from before its retirement, since anyone may have the key afterwards.
 */
public final class Farewells {
  private static final String SAVED = "farewells";

  private final Peers peers;
  private final PeerLinks links;
  private final Disk besideKey;
  private final Membership membership;
  private final Replication replication;
  private final Map<Integer, Long> lastPages = new TreeMap<>();
  private final BitSet retired = new BitSet();
  private final BitSet awaited = new BitSet();

  Farewells(Machine machine, Peers peers, Membership membership, Replication replication) {
    this.peers = peers;
    this.links = machine.links();
    this.besideKey = machine.keyFolder().history();
    this.membership = membership;
    this.replication = replication;
    membership.directory().reporters().forEach(it -> retired.set(it.number(), it.retired()));
    byte[] saved = besideKey.load(SAVED);
    for (var in = new ByteReader(saved == null ? new byte[0] : saved); in.remaining() > 0; ) {
      lastPages.put((int) in.number(), in.number());
    }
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

  /** Has the links follow the directory, but for those of keys that have yet to speak. */
  public void membershipChanged() {
    for (Reporter author : membership.directory().reporters()) {
      int log = author.number();
      boolean leaves = author.retired() && !retired.get(log);
      retired.set(log, author.retired());
      if (leaves && log == peers.self()) {
        sayFarewell();
      } else if (leaves && lastPages.containsKey(log)) {
        save();
      } else if (leaves && peers.isUp(log)) {
        await(log, true);
      }
    }
    links.admit(membership.directory());
  }

  /** Every log has been taken over. */
  void stopWaiting() {
    awaited.stream().boxed().toList().forEach(peer -> await(peer, false));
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
      await(peer, false);
      save();
    }
  }

  private void await(int peer, boolean isAwaited) {
    awaited.set(peer, isAwaited);
    links.keepListening(peer, isAwaited);
  }

  private void save() {
    besideKey.save(
        SAVED,
        ByteWriter.encode(out ->
            lastPages.forEach((log, page) -> {
              out.number(log);
              out.number(page);
            })));
    besideKey.sync(() -> {});
  }
}

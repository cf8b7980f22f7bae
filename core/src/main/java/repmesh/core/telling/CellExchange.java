package repmesh.core.telling;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import repmesh.core.gossip.Followers;
import repmesh.core.host.Self;
import repmesh.core.wire.Message;
import repmesh.core.wire.Message.Accused;
import repmesh.core.wire.Message.AllAccused;
import repmesh.core.wire.Message.AskAccused;

/**
 * The messages between cellmates. Each sends the others one unsigned stream of the cold prefixes
 * that it accuses, and whoever misses a piece asks for all that the sender holds. Nothing in it is
 * evidence: a lie can only make a verdict told.
 */
public final class CellExchange {
  /** Well within the time after which a reporter checks that it has heard its cellmates. */
  public static final long HEARTBEAT_MILLIS = Teller.CHECK_MILLIS / 3;

  private static final long ASK_MILLIS = 2_000;

  /** So that a liar's endless gaps cost at most this many accusations a millisecond. */
  private static final int ASKED_PER_MILLI = 10;

  /** What handling one accusation is worth, against a peer's ration. */
  private static final int ACCUSATION_BYTES = 16;

  private final Self self;
  private final Cellmates cellmates;
  private final Teller teller;
  private final IntSet askers = new IntOpenHashSet();
  private final IntSet asked = new IntOpenHashSet();
  private final Int2LongMap mayAskAtMillis = new Int2LongOpenHashMap();
  private long sentMeshMillis;
  private long sentAtMillis;
  private long seenBundledAtMillis;
  private long latestMillis = Long.MAX_VALUE;

  public CellExchange(Self self, Cellmates cellmates, Teller teller) {
    this.self = self;
    this.cellmates = cellmates;
    this.teller = teller;
  }

  /**
   * Sends what is due, and returns the uptime at which more will be. The same peers get a bundle of
   * news on each beat, so this waits for one, and shares its packet.
   *
   * @param bundledAtMillis the uptime at which the last bundles left
   */
  public long poll(long bundledAtMillis) {
    if (cellmates.members().isEmpty() || !teller.hasRecalled()) {
      return Long.MAX_VALUE;
    }
    long now = self.uptimeMillis();
    boolean hasJustBundled = bundledAtMillis != seenBundledAtMillis;
    seenBundledAtMillis = bundledAtMillis;
    if (!cellmates.hasUnsent() && askers.isEmpty() && now < sentAtMillis + HEARTBEAT_MILLIS) {
      return sentAtMillis + HEARTBEAT_MILLIS;
    }
    long beat = Followers.bundleMillis(self);
    latestMillis = Math.min(latestMillis, now + beat + beat / 4);
    if (!hasJustBundled && now < latestMillis) {
      return latestMillis;
    }
    send();
    sentAtMillis = now;
    latestMillis = Long.MAX_VALUE;
    return now + HEARTBEAT_MILLIS;
  }

  public void accused(int peer, Accused message) {
    int place = cellmates.members().indexOf(peer);
    if (place < 0) {
      return;
    }
    self.rations().charge(peer, (long) ACCUSATION_BYTES * message.fingerprints().size());
    message.fingerprints().forEach((int fingerprint) -> hear(place, fingerprint, 0));
    long heardMillis = cellmates.heardUntilMillis(place);
    if (heardMillis > 0 && heardMillis == message.sentMillis() - message.gapMillis()) {
      cellmates.heardUntil(place, message.sentMillis());
    } else if (teller.hasRecalled() && self.uptimeMillis() >= mayAskAtMillis.get(peer)) {
      mayAskAtMillis.put(peer, self.uptimeMillis() + ASK_MILLIS);
      asked.add(peer);
      self.count("cellmates_asked");
      self.send(peer, new AskAccused());
    }
  }

  public void ask(int peer) {
    if (cellmates.members().contains(peer)) {
      askers.add(peer);
    }
  }

  public void allAccused(int peer, AllAccused message) {
    int place = cellmates.members().indexOf(peer);
    if (place < 0 || !asked.remove(peer)) {
      return;
    }
    int size = message.fingerprints().size();
    for (int i = 0; i < size; i++) {
      hear(place, message.fingerprints().getInt(i), 1_000L * message.ageSeconds().getInt(i));
    }
    cellmates.heardUntil(place, message.sentMillis());
    mayAskAtMillis.mergeLong(peer, size / ASKED_PER_MILLI, Long::sum);
  }

  private void hear(int place, int fingerprint, long ageMillis) {
    cellmates.heard(place, fingerprint, ageMillis);
    if (teller.holds(fingerprint) && cellmates.isCrowded(fingerprint)) {
      teller.crowded(fingerprint, self.uptimeMillis());
    }
  }

  private void send() {
    long meshMillis = Math.max(self.nowMillis(), sentMeshMillis + 1);
    var next = new Accused(meshMillis, meshMillis - sentMeshMillis, cellmates.takeUnsent());
    sentMeshMillis = meshMillis;
    askers.removeIf((int peer) -> !self.mayServe(peer));
    AllAccused all = askers.isEmpty() ? null : allHeld(teller, meshMillis);
    for (int peer : cellmates.members()) {
      Message message = next;
      if (all != null && askers.contains(peer)) {
        self.rations().charge(peer, (long) ACCUSATION_BYTES * all.fingerprints().size());
        message = all.fingerprints().size() <= AllAccused.MOST ? all : next;
      }
      if (peer != self.number()) {
        self.send(peer, message);
      }
    }
    askers.clear();
  }

  public static AllAccused allHeld(Teller teller, long meshMillis) {
    var all = new AllAccused(meshMillis, new IntArrayList(), new IntArrayList());
    teller.forEachUntold(
        meshMillis,
        (fingerprint, ageMillis) -> {
          all.fingerprints().add(fingerprint);
          all.ageSeconds().add((int) (ageMillis / 1_000));
        });
    return all;
  }
}

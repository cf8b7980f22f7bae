package repmesh.core.gossip;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import repmesh.core.host.Self;
import repmesh.core.log.Bulletin;
import repmesh.core.log.Relayed;
import repmesh.core.log.Sequel;
import repmesh.core.roster.Reporter;
import repmesh.core.wire.Message.Follow;
import repmesh.core.wire.Message.Relay;

/** Who follows which log through this node, and the pages that are about to be sent to them. */
public final class Followers {
  static final int MAX_BUNDLE_MILLIS = 80;

  /** What a small cell may wait for a bundle: so long for each follower, and so long at most. */
  private static final int PATIENT_MILLIS_PER_FOLLOWER = 4;

  private static final int PATIENT_MILLIS = 20;
  private static final int MAX_BUNDLE_BYTES = 256 << 10;
  private static final long SILENCE_MILLIS = 60_000;

  /** Nodes of other cells may together take this many times the whole stream. */
  private static final int STREAMS_FOR_STRANGERS = 4;

  private static final int LOGS_FOR_A_STRANGER = 16;

  private final Self self;
  private final Int2ObjectMap<IntSet> byLog = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<IntSet> ofStrangers = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<Bundle> bundles = new Int2ObjectLinkedOpenHashMap<>();

  private long flushAtMillis;
  private long flushedAtMillis;

  /** Most followers get the same pages, and one message for them all is encoded only once. */
  private Relay lastSent = new Relay(List.of());

  private static final class Bundle {
    final List<Relayed> pages = new ArrayList<>();
    int bytes;
  }

  public Followers(Self self) {
    this.self = self;
  }

  public void follow(int peer, Follow follow) {
    self.rations().charge(peer, 50L * follow.reporters().size());
    boolean stranger = self.directory().cells().cellOf(self.directory().get(peer)) != self.cell();
    IntSet counted =
        stranger
            ? ofStrangers.computeIfAbsent(peer, _ -> new IntOpenHashSet())
            : new IntOpenHashSet();
    int room = stranger ? roomFor(peer, counted.size()) : Integer.MAX_VALUE;
    for (int log : follow.reporters()) {
      if (self.directory().find(log) == null) {
        continue;
      }
      IntSet followers = byLog.computeIfAbsent(log, _ -> new IntLinkedOpenHashSet());
      if (!follow.on()) {
        followers.remove(peer);
        counted.remove(log);
      } else if (log == self.number() || room-- > 0) {
        followers.add(peer);
        counted.add(log);
      }
    }
  }

  /** An honest stranger follows a few logs here at most, so no few liars can take all the room. */
  private int roomFor(int stranger, int held) {
    int logs = self.directory().reporters().size();
    int left =
        STREAMS_FOR_STRANGERS * logs - ofStrangers.values().stream().mapToInt(IntSet::size).sum();
    return Reporter.isGuest(stranger) ? 0 : Math.min(left, LOGS_FOR_A_STRANGER - held);
  }

  boolean hasAny(int log) {
    return !byLog.getOrDefault(log, IntSet.of()).isEmpty();
  }

  void linkDown(int peer) {
    byLog.values().forEach(followers -> followers.remove(peer));
    ofStrangers.remove(peer);
    bundles.remove(peer);
  }

  public void relay(Relayed page, int from) {
    int log = page.reporter();
    Relayed sent =
        page instanceof Bulletin whole && hasARecentPageBefore(whole) ? Sequel.of(whole) : page;
    for (int peer : byLog.getOrDefault(log, IntSet.of())) {
      if (peer != from && peer != log) {
        Bundle bundle = bundles.computeIfAbsent(peer, _ -> new Bundle());
        bundle.pages.add(sent);
        bundle.bytes += sent.weight();
        if (bundle.bytes >= MAX_BUNDLE_BYTES) {
          send(peer, bundles.remove(peer));
        }
      }
    }
  }

  /** Sends what has gathered if it is time to, and returns the uptime at which more may be due. */
  public long flush() {
    if (bundles.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (self.uptimeMillis() < flushAtMillis) {
      return flushAtMillis;
    }
    bundles.forEach(this::send);
    bundles.clear();
    flushedAtMillis = self.uptimeMillis();
    flushAtMillis = self.uptimeMillis() + bundleMillis(self);
    return Long.MAX_VALUE;
  }

  long flushedAtMillis() {
    return flushedAtMillis;
  }

  /** In a busy mesh, fewer and fuller bundles arrive sooner. */
  public static long bundleMillis(Self self) {
    int cellSize = self.directory().cells().members(self.cell()).size();
    long busyMillis = Math.max(self.queueing().millis() / 4, self.queueing().backoffMillis() / 8);
    return Math.max(bundleMillis(self.profile().loadOf(cellSize)), busyMillis);
  }

  /**
   * The least time between two bundles. A message costs far more than a page in it, and this keeps
   * a node under a thousand of them a second whatever the size of its cell.
   */
  public static long bundleMillis(int cellSize) {
    int followers = cellSize - 1;
    int least = Math.min(PATIENT_MILLIS_PER_FOLLOWER * followers, PATIENT_MILLIS);
    return Math.clamp(followers, least, MAX_BUNDLE_MILLIS);
  }

  /** After a long silence a follower may have joined, which knows nothing of the log. */
  private static boolean hasARecentPageBefore(Bulletin page) {
    return page.header().stampMillis() - page.header().previousStampMillis() < SILENCE_MILLIS
        && !page.header().setsBack();
  }

  /** A follower that cannot keep up misses pages, sees the gap, and pulls at its own pace. */
  private void send(int peer, Bundle bundle) {
    if (self.mayServe(peer)) {
      self.rations().charge(peer, bundle.bytes);
      if (!lastSent.pages().equals(bundle.pages)) {
        lastSent = new Relay(bundle.pages);
      }
      self.send(peer, lastSent);
    }
  }
}

package repmesh.core.route;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import repmesh.core.host.Clock;
import repmesh.core.host.Tagging;
import repmesh.core.host.Tagging.Tagger;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.roster.Key;
import repmesh.core.roster.RunKey;
import repmesh.core.table.ByReporter;

/**
 * The secrets between this node's run key and those of the others' newest heartbeats. No tag
 * outlives either end's run.
 */
public final class RunKeys {
  /** A liar can name a new key in each heartbeat, and an agreement costs as much as a signature. */
  private static final long AGREEMENT_GAP_MILLIS = Timing.SPREAD_MILLIS;

  private static final class Named {
    RunKey key;
    long sinceMillis;
    boolean isLaterRun;
    @Nullable Tagger tagger;
    long agreeAtMillis = Long.MIN_VALUE;

    Named(RunKey key, long sinceMillis) {
      this.sinceMillis = sinceMillis;
      this.key = key;
    }
  }

  private final Tagging tagging;
  private final Clock clock;
  private final byte[] privateKey = new byte[Tagging.PRIVATE_KEY_BYTES];
  private final Key publicKey;
  private final ByReporter<Named> named = new ByReporter<>();

  public RunKeys(Tagging tagging, Clock clock, RandomGenerator random) {
    this.tagging = tagging;
    this.clock = clock;
    random.nextBytes(privateKey);
    publicKey = tagging.publicKey(privateKey);
  }

  /** What this node's run key has for agreeing on secrets. */
  public Key agreement() {
    return publicKey;
  }

  /** Takes a node's newest heartbeat, and tells whether that node has started again. */
  public boolean heard(Heartbeat heartbeat) {
    RunKey key = heartbeat.signed().runKey();
    if (key == null) {
      return false;
    }
    Named known =
        named.computeIfAbsent(heartbeat.reporter(), _ -> new Named(key, clock.uptimeMillis()));
    boolean isSame = known.key.equals(key);
    // The next heartbeat is likely to have this very object, which is quicker to compare.
    known.key = key;
    if (isSame) {
      return false;
    }
    known.sinceMillis = clock.uptimeMillis();
    known.isLaterRun = true;
    known.tagger = null;
    return true;
  }

  /** For {@link #heard}. */
  public void loadAhead(IntList nodes) {
    named.loadAhead(nodes, it -> it.sinceMillis);
  }

  void loadTaggersAhead(IntList nodes) {
    named.loadAhead(nodes, it -> it.tagger == null ? 0 : it.tagger.loadAhead());
  }

  /** Whether a frame that was sent to the node at that uptime had a tag under its present key. */
  boolean wasNamedAt(int node, long uptimeMillis) {
    Named known = named.get(node);
    return known != null && known.sinceMillis <= uptimeMillis;
  }

  boolean hasRestartedSince(int node, long uptimeMillis) {
    Named known = named.get(node);
    return known != null && known.isLaterRun && known.sinceMillis > uptimeMillis;
  }

  /** Null while this node shares no secret with that one. */
  public @Nullable Tagger with(int node) {
    Named known = named.get(node);
    if (known == null) {
      return null;
    }
    if (known.tagger == null && clock.uptimeMillis() >= known.agreeAtMillis) {
      known.agreeAtMillis =
          Math.max(known.agreeAtMillis + AGREEMENT_GAP_MILLIS, clock.uptimeMillis());
      known.tagger = tagging.agree(privateKey, known.key.agreement());
    }
    return known.tagger;
  }
}

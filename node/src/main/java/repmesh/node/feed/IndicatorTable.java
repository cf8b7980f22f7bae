package repmesh.node.feed;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedMap;
import repmesh.node.crypto.NodeSalt;
import repmesh.node.logbook.Logbook;

/**
 * The blocks in the order in which they last changed, so that a client can ask for what is new. It
 * is brought up to date only when a client asks. For one thread.
 */
public final class IndicatorTable {
  private static final Logbook LOG = Logbook.of(IndicatorTable.class);
  private static final long ENDED_MICROS = TimeUnit.DAYS.toMicros(2);
  private static final int MOST_ENDED = 500_000;

  private final Hash mesh;
  private final NavigableMap<Long, Indicator> byAdded = new TreeMap<>();
  private final Deque<Indicator> ended = new ArrayDeque<>();
  private final Map<Prefix, Live> live = new SaltedMap<>(NodeSalt.SALT);
  private final Set<UUID> endedIds = new TreeSet<>();
  private final int mostEnded;
  private int mostLive;
  private int walk;
  private long walkMillis;
  private long lastMicros;

  private record Live(Indicator indicator, int walk) {}

  public IndicatorTable(Hash mesh) {
    this(mesh, MOST_ENDED);
  }

  IndicatorTable(Hash mesh, int mostEnded) {
    this.mesh = mesh;
    this.mostEnded = mostEnded;
  }

  /** Starts a walk over all the blocks. One that is given up ends nothing. */
  public void beginWalk(long nowMillis) {
    walk++;
    walkMillis = nowMillis;
    lastMicros = Math.max(lastMicros, 1_000 * nowMillis);
  }

  /** A block that goes on keeps its indicator and its start, which a restart may date otherwise. */
  public void see(Block block, boolean inDoubt) {
    Live known = live.get(block.prefix());
    Indicator next = known == null ? null : known.indicator;
    if (next == null
        || block.sinceMillis() >= next.block().untilMillis()
        || block.untilMillis() <= next.block().sinceMillis()) {
      if (next != null) {
        end(next);
      }
      next = publish(freshId(block), block, false, inDoubt);
    } else if (block.untilMillis() != next.block().untilMillis() || inDoubt != next.inDoubt()) {
      byAdded.remove(next.addedMicros());
      var renewed = new Block(block.prefix(), next.block().sinceMillis(), block.untilMillis());
      next = publish(next.id(), renewed, false, inDoubt);
    }
    live.put(block.prefix(), new Live(next, walk));
  }

  /** Ends what the walk did not see. */
  public void endWalk() {
    mostLive = Math.max(mostLive, live.size());
    for (Live gone : live.values().stream().filter(it -> it.walk != walk).toList()) {
      live.remove(gone.indicator.block().prefix());
      end(gone.indicator);
    }
    int early = 0;
    while (!ended.isEmpty() && mayForget(ended.element())) {
      Indicator old = ended.remove();
      byAdded.remove(old.addedMicros());
      endedIds.remove(old.id());
      early += isValid(old) ? 1 : 0;
    }
    if (early > 0) {
      LOG.warn(
          "TAXII has no room for {} older revocations; a client that has not fetched them keeps"
              + " those blocks until their valid_until, unless it starts afresh",
          early);
    }
  }

  /** All blocks may end at once, so there is room for that on top of the usual. */
  private boolean mayForget(Indicator revoked) {
    return isValid(revoked)
        ? ended.size() > mostEnded + mostLive
        : ended.size() > mostEnded || revoked.addedMicros() < lastMicros - ENDED_MICROS;
  }

  /** Whether a client that misses its revocation would still block. */
  private boolean isValid(Indicator revoked) {
    return revoked.block().untilMillis() > walkMillis;
  }

  /** A view, oldest first. */
  public Collection<Indicator> after(long micros) {
    return byAdded.tailMap(micros, false).values();
  }

  /** The same, for a reader that stops early. A stream of the view would first count all of it. */
  public Stream<Indicator> streamAfter(long micros) {
    return StreamSupport.stream(
        Spliterators.spliteratorUnknownSize(after(micros).iterator(), Spliterator.ORDERED), false);
  }

  /** Takes what an earlier run published, oldest first. */
  void restore(Indicator indicator) {
    Prefix prefix = indicator.block().prefix();
    Live former = live.remove(prefix);
    if (former != null) {
      byAdded.remove(former.indicator.addedMicros());
    }
    if (indicator.hasEnded()) {
      ended.add(indicator);
      endedIds.add(indicator.id());
      mostLive = Math.max(mostLive, ended.size() - mostEnded);
    } else {
      live.put(prefix, new Live(indicator, walk));
    }
    byAdded.put(indicator.addedMicros(), indicator);
    lastMicros = Math.max(lastMicros, indicator.addedMicros());
  }

  int size() {
    return byAdded.size();
  }

  long lastMicros() {
    return lastMicros;
  }

  /** A revoked indicator never returns, but a block does when an allow ends. */
  private UUID freshId(Block block) {
    UUID id = Indicator.idOf(mesh, block.prefix() + " " + block.sinceMillis());
    while (endedIds.contains(id)) {
      id = Indicator.idOf(mesh, id.toString());
    }
    return id;
  }

  private void end(Indicator indicator) {
    byAdded.remove(indicator.addedMicros());
    ended.add(publish(indicator.id(), indicator.block(), true, false));
    endedIds.add(indicator.id());
  }

  private Indicator publish(UUID id, Block block, boolean hasEnded, boolean inDoubt) {
    lastMicros = Math.max(lastMicros + 1, 1_000 * block.sinceMillis());
    var indicator = new Indicator(id, block, lastMicros, hasEnded, inDoubt);
    byAdded.put(lastMicros, indicator);
    return indicator;
  }
}

package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.evidence.EvidenceStore;
import repmesh.core.evidence.Stance;
import repmesh.core.evidence.Weights;
import repmesh.core.gossip.Gossip;
import repmesh.core.host.Timing;
import repmesh.core.log.Page;
import repmesh.core.log.entry.Entry;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Rules;
import repmesh.core.sync.Freshness;
import repmesh.core.table.Salt;

/**
 * Finds the quorums that needed a verdict for which the evidence had no room. It tallies the heard
 * pages again, for as large a slice of the prefixes at a time as fits in a small store, and gives
 * the evidence back the verdicts of those quorums.
 */
final class Recount implements EvidenceStore.Listener {
  private static final long ALL_PREFIXES = 1L << Integer.SIZE;
  private static final int BYTES_PER_STEP = 256 << 10;
  private static final int BYTES_PER_READ = 1 << 10;

  private final Rules rules;
  private final EvidenceStore evidence;
  private final CertifiedFindings certified;
  private final Gossip gossip;
  private final Freshness freshness;
  private final Salt salt;

  /** The newest time up to which verdicts were dropped, and the same of those that mattered. */
  private long shedMillis = NEVER;

  private long lostMillis = NEVER;
  private long doneMillis = NEVER;

  // The slice: a range of hashes, and the next page to read for it, newest first.
  private @Nullable EvidenceStore slice;
  private long firstHash = ALL_PREFIXES;
  private long width;
  private int log;
  private long page;

  Recount(
      Rules rules,
      EvidenceStore evidence,
      CertifiedFindings certified,
      Gossip gossip,
      Freshness freshness,
      Salt salt) {
    this.rules = rules;
    this.evidence = evidence;
    this.certified = certified;
    this.gossip = gossip;
    this.freshness = freshness;
    this.salt = salt;
  }

  /** Whether a quorum may have raised no alert, for want of a verdict that was dropped. */
  boolean mayHideAQuorum() {
    return firstHash < ALL_PREFIXES || evidence.owedSinceMillis() <= doneMillis;
  }

  /**
   * Does a few milliseconds of work, and tells whether there is more.
   *
   * @param alertedMillis what was in reach by then has raised its alerts, if nothing was dropped
   */
  boolean step(long alertedMillis, long nowMillis) {
    long newestMillis = evidence.lostUntilMillis();
    if (newestMillis > shedMillis && newestMillis + rules.lifeMillis() > alertedMillis) {
      lostMillis = newestMillis;
      beginSlice(0, ALL_PREFIXES);
    }
    shedMillis = newestMillis;
    long untilMillis = lostMillis + rules.lifeMillis();
    if (freshness.meshWatermarkMillis() > untilMillis) {
      beginSlice(ALL_PREFIXES, 0);
    }
    // The margin lets the watermarks of seats that had room make this needless.
    if (firstHash == ALL_PREFIXES
        || freshness.completeMillis() < untilMillis + Timing.PROMISE_MILLIS) {
      return false;
    }
    doneMillis = nowMillis;
    EvidenceStore store = slice == null ? evidence.newSlice() : slice;
    slice = store;
    if (store.isHalfFull() && width > 1) {
      beginSlice(firstHash, width / 2);
    } else if (log < evidence.weights().roster().rows().size()) {
      return readInto(store, untilMillis, nowMillis);
    } else if (!store.step(nowMillis, this)) {
      if (store.owedSinceMillis() != Long.MAX_VALUE) {
        return false;
      }
      beginSlice(firstHash + width, width);
    }
    return true;
  }

  @Override
  public void quorum(Prefix prefix, Stance stance, long quorumMillis) {
    QuorumTimes times = certified.of(prefix);
    Weights weights = evidence.weights();
    if (slice != null
        && quorumMillis > (stance == Stance.ATTACK ? times.attackMillis() : times.clearMillis())
        && quorumMillis > evidence.quorumMillis(prefix, stance, weights, weights.findBar())) {
      evidence.restore(prefix, slice);
    }
  }

  @Override
  public void watched(Prefix prefix, boolean isWatched) {}

  private void beginSlice(long first, long size) {
    slice = null;
    firstHash = first;
    width = size;
    log = 0;
    page = Long.MAX_VALUE;
  }

  /** False while it waits for a page. That ends once no block that needs the page could last. */
  private boolean readInto(EvidenceStore store, long untilMillis, long nowMillis) {
    int logs = evidence.weights().roster().rows().size();
    for (int bytes = 0; bytes < BYTES_PER_STEP && log < logs; bytes += BYTES_PER_READ) {
      page = evidence.weights().of(log) == 0 ? 0 : gossip.heardPageUpTo(log, page);
      Page read = page == 0 ? null : gossip.heardOrRefetchedPage(log, page);
      if (read == null && page > 0 && nowMillis < untilMillis + rules.spanMillis()) {
        return false;
      }
      if (read != null && read.stampMillis() < untilMillis && !read.header().isLegacy()) {
        bytes += read.content().length;
        List<Entry> entries = read.validEntries().stream().filter(this::isInSlice).toList();
        if (!entries.isEmpty()) {
          store.file(log, read.stampMillis(), entries);
        }
      }
      if (--page <= 0 || (read != null && isFirstThatCounts(read))) {
        log++;
        page = Long.MAX_VALUE;
      }
    }
    return true;
  }

  private boolean isFirstThatCounts(Page read) {
    return read.header().isLegacy()
        || read.header().previousStampMillis()
            < Math.max(evidence.keptFromMillis(), gossip.heardSinceMillis(log));
  }

  private boolean isInSlice(Entry entry) {
    long hash = entry.prefix().hash(salt) >>> Integer.SIZE;
    return hash >= firstHash && hash < firstHash + width;
  }
}

package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;
import static repmesh.core.log.HeapBudget.BLOCK_BYTES;
import static repmesh.core.log.HeapBudget.FINDING_BYTES;
import static repmesh.core.log.HeapBudget.FOUND_BYTES;
import static repmesh.core.log.HeapBudget.USUAL_COPY_BYTES;

import java.util.ArrayDeque;
import java.util.Deque;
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
 *
 * <p>It gives back all or none. Each node has its own slices, so if they stopped halfway each would
 * have other quorums, which nobody could certify. The total is the same at all of them.
 *
 * <pre>
 * any           -> READING        a verdict is dropped, or a quorum passed over; it waits a life
 * READING       -> RESTORING      all that it found fits in the {@link QuorumLimit}
 * READING       -> AWAITING_ROOM  it does not
 * AWAITING_ROOM -> READING        it would now
 * AWAITING_ROOM -> IDLE           those blocks would have ended
 * RESTORING     -> IDLE           all is given back
 * any           -> IDLE           the mesh's watermark has passed, so other seats had room
 * </pre>
 */
final class Recount implements EvidenceStore.Listener {
  private enum Phase {
    IDLE,
    READING,
    RESTORING,
    AWAITING_ROOM
  }

  private static final int NEW_PREFIX_BYTES =
      BLOCK_BYTES + USUAL_COPY_BYTES + FOUND_BYTES + FINDING_BYTES;
  private static final int RESTORED_BYTES_PER_STEP = 32 << 10;
  private static final long ALL_PREFIXES = 1L << Integer.SIZE;
  private static final int BYTES_PER_STEP = 256 << 10;
  private static final int BYTES_PER_READ = 1 << 10;

  private final Rules rules;
  private final EvidenceStore evidence;
  private final CertifiedFindings certified;
  private final Gossip gossip;
  private final Freshness freshness;
  private final QuorumLimit limit;
  private final Salt salt;
  private Phase phase = Phase.IDLE;

  /** The newest time up to which verdicts were dropped, and the same of those that mattered. */
  private long shedMillis = NEVER;

  private long lostMillis = NEVER;
  private long doneMillis = NEVER;

  // The slice: a range of hashes, and the next page to read for it, newest first.
  private @Nullable EvidenceStore slice;
  private long firstHash;
  private long width;
  private int log;
  private long page;

  // What the slices so far have found, and what the blocks of its new prefixes would take.
  private Deque<byte[]> copies = new ArrayDeque<>();
  private long neededBytes;
  private boolean allFit;

  Recount(
      Rules rules,
      EvidenceStore evidence,
      CertifiedFindings certified,
      Gossip gossip,
      Freshness freshness,
      QuorumLimit limit,
      Salt salt) {
    this.rules = rules;
    this.evidence = evidence;
    this.certified = certified;
    this.gossip = gossip;
    this.freshness = freshness;
    this.limit = limit;
    this.salt = salt;
  }

  /** Whether a quorum may have raised no alert, or been passed over, for want of memory. */
  boolean mayHideAQuorum() {
    return phase != Phase.IDLE || evidence.owedSinceMillis() <= doneMillis;
  }

  boolean awaitsRoom() {
    return phase == Phase.AWAITING_ROOM || (phase == Phase.READING && limit.freeBytes() == 0);
  }

  /** There was no room for a quorum of that time, or for verdicts up to then. */
  void lost(long millis) {
    lostMillis = Math.max(lostMillis, millis);
    begin(Phase.READING);
  }

  /**
   * Does a few milliseconds of work, and tells whether there is more.
   *
   * @param alertedMillis what was in reach by then has raised its alerts, if nothing was dropped
   */
  boolean step(long alertedMillis, long nowMillis) {
    long newestMillis = evidence.lostUntilMillis();
    if (newestMillis > shedMillis && newestMillis + rules.lifeMillis() > alertedMillis) {
      lost(newestMillis);
    }
    shedMillis = newestMillis;
    long untilMillis = lostMillis + rules.lifeMillis();
    if (phase != Phase.IDLE && freshness.meshWatermarkMillis() > untilMillis) {
      begin(Phase.IDLE);
    }
    // The margin lets the watermarks of seats that had room make this needless.
    if (phase == Phase.IDLE || freshness.completeMillis() < untilMillis + Timing.PROMISE_MILLIS) {
      return false;
    }
    doneMillis = nowMillis;
    if (phase == Phase.READING) {
      return read(untilMillis, nowMillis);
    } else if (phase == Phase.RESTORING) {
      restoreSome();
    } else if (nowMillis >= untilMillis + rules.spanMillis()) {
      begin(Phase.IDLE);
    } else if (neededBytes <= limit.freeBytes()) {
      begin(Phase.READING);
    }
    return phase != Phase.AWAITING_ROOM;
  }

  private boolean read(long untilMillis, long nowMillis) {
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
      if (firstHash == ALL_PREFIXES) {
        phase = allFit ? Phase.RESTORING : Phase.AWAITING_ROOM;
      }
    }
    return true;
  }

  @Override
  public void quorum(Prefix prefix, Stance stance, long quorumMillis) {
    QuorumTimes times = certified.of(prefix);
    Weights weights = evidence.weights();
    boolean isNew = !limit.holds(prefix);
    if (slice != null
        && quorumMillis > (stance == Stance.ATTACK ? times.attackMillis() : times.clearMillis())
        && (isNew
            || quorumMillis > evidence.quorumMillis(prefix, stance, weights, weights.findBar()))) {
      byte[] verdicts = slice.copyOf(prefix);
      copies.add(verdicts);
      // They take as much again in the evidence.
      neededBytes += isNew ? NEW_PREFIX_BYTES + 2L * verdicts.length : 0;
      allFit &= neededBytes <= limit.freeBytes();
      if (!allFit) {
        copies.clear();
      }
    }
  }

  @Override
  public void watched(Prefix prefix, boolean isWatched) {}

  private void restoreSome() {
    for (int bytes = 0; bytes < RESTORED_BYTES_PER_STEP && !copies.isEmpty(); ) {
      bytes += copies.element().length;
      Prefix prefix = evidence.restore(copies.remove());
      // One that was passed over has had its alert.
      if (!limit.holds(prefix)) {
        evidence.alertAfter(prefix, Stance.ATTACK, NEVER);
        evidence.alertAfter(prefix, Stance.CLEAR, NEVER);
      }
    }
    if (copies.isEmpty()) {
      begin(Phase.IDLE);
    }
  }

  private void begin(Phase next) {
    phase = next;
    copies = new ArrayDeque<>();
    neededBytes = 0;
    allFit = true;
    beginSlice(0, ALL_PREFIXES);
  }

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

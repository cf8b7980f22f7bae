package repmesh.core.gossip;

import static repmesh.core.host.Timing.NEVER;

import org.jspecify.annotations.Nullable;
import repmesh.core.host.Peers;
import repmesh.core.host.Signatures;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Page;
import repmesh.core.log.Sections;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;
import repmesh.core.roster.RunKey;
import repmesh.core.roster.Verifier;

/** What this node has heard from one reporter. */
final class HeardLog {
  /** What the heartbeats of all seats together may cost, were each as greedy as it may be. */
  private static final double MESH_HEARTBEAT_BYTES_PER_MILLI = 12_000;

  private static final double LEAST_HEARTBEAT_BYTES_PER_MILLI = 3;

  /** A guest does not vote. */
  private static final int MOST_BYTES_OF_GUEST = 256;

  private static final int HEARTBEAT_BURST_BYTES = 4 * Sections.MAX_BYTES;

  /** A run key that is ready for use. In another directory a guest may have another key. */
  private record Parsed(RunKey key, Directory directory, Verifier.Opener opener) {}

  private final int reporter;
  private final PageRuns runs;
  private final TokenBucket heartbeatBytes = new TokenBucket();

  private @Nullable Heartbeat newest;

  // Copied from it, since each step to a heartbeat would miss the cache.
  private long newestMillis = NEVER;
  private long newestNumber;
  private @Nullable RunKey newestKey;

  private @Nullable Parsed parsed;

  private long lostUpTo;
  private long givenUpTo;
  private long highest;
  private long noticed;
  private long oldEntries;
  private long skippedMillis = NEVER;

  HeardLog(int reporter) {
    this.reporter = reporter;
    runs = new PageRuns(reporter);
  }

  int reporter() {
    return reporter;
  }

  PageRuns runs() {
    return runs;
  }

  long loadAhead() {
    return skippedMillis
        + heartbeatBytes.usedAtMillis()
        + runs.loadAhead()
        + (parsed == null ? 0 : parsed.key.loadAhead() + parsed.opener.loadAhead());
  }

  @Nullable Heartbeat newest() {
    return newest;
  }

  long newestMillis() {
    return newestMillis;
  }

  /** That of its newest heartbeat, or before the first that of its last page. */
  @Nullable RunKey runKey() {
    return newest == null ? runs.lastSigned().runKey() : newestKey;
  }

  @SuppressWarnings("ReferenceEquality")
  Verifier.Opener openerOf(RunKey key, Directory directory, Signatures signatures) {
    if (parsed == null || parsed.key != key || parsed.directory != directory) {
      Key owner = directory.get(reporter).key();
      parsed =
          new Parsed(key, directory, signatures.verifier().openerOf(owner, signatures.mesh(), key));
    }
    return parsed.opener;
  }

  /** The highest page number that the reporter is known to have signed. */
  long highest() {
    return highest;
  }

  /** The page after the highest as of the last call. */
  long takeFirstUnnoticed() {
    long first = noticed + 1;
    noticed = highest;
    return first;
  }

  void named(long page) {
    highest = Math.max(highest, page);
  }

  /** The pages that are missing up to this one are not {@linkplain AwaitedPages awaited}. */
  long givenUpTo() {
    return givenUpTo;
  }

  void giveUp(long page) {
    givenUpTo = Math.max(givenUpTo, page);
  }

  void add(Page page) {
    runs.add(page);
    markEnd();
  }

  void join(long first, long last) {
    runs.join(first, last);
    markEnd();
  }

  /** The page came too late for its entries to be read. */
  void skipped(Page page) {
    skippedMillis = Math.max(skippedMillis, page.stampMillis());
  }

  /** No page that is stamped then or later was skipped. */
  long readFromMillis() {
    return skippedMillis == NEVER ? NEVER : skippedMillis + 1;
  }

  /** The last page that its author says it cannot serve, or 0. */
  long lostUpTo() {
    return lostUpTo;
  }

  /** No allowance bounds heartbeats, so this does. Any that it drops, a later one replaces. */
  boolean mayBeat(long uptimeMillis, int seats) {
    double share =
        MESH_HEARTBEAT_BYTES_PER_MILLI
            / seats
            / (Reporter.isGuest(reporter) ? 2 * Reporter.GUESTS_PER_SEAT : 1);
    return heartbeatBytes.hasAny(
        uptimeMillis, Math.max(share, LEAST_HEARTBEAT_BYTES_PER_MILLI), HEARTBEAT_BURST_BYTES);
  }

  boolean admits(Sections sections) {
    return !Reporter.isGuest(reporter) || sections.bytes().length <= MOST_BYTES_OF_GUEST;
  }

  void beat(Heartbeat heartbeat, long lostUpTo) {
    newest = heartbeat;
    newestMillis = heartbeat.stampMillis();
    newestNumber = heartbeat.head().number();
    newestKey = heartbeat.signed().runKey();
    heartbeatBytes.spend(Peers.SIGNATURE_BYTES + heartbeat.sections().bytes().length);
    this.lostUpTo = lostUpTo;
    markEnd();
  }

  /**
   * As {@link PageRuns#completeUntilMillis}, but for the pages that the reporter says it has lost.
   */
  long heardUntilMillis(long sinceMillis) {
    return newest != null && newestNumber <= lostUpTo
        ? newestMillis
        : runs.completeUntilMillis(sinceMillis, lostUpTo);
  }

  /** How much has been taken that is too old to make a block, since the horizon moved. */
  long oldEntries() {
    return oldEntries;
  }

  void countOld(long entries) {
    oldEntries += entries;
  }

  void horizonMoved(long horizonMillis) {
    oldEntries = 0;
    runs.forgetBefore(horizonMillis);
  }

  /** An author that cannot tell where its log ends names no head, and writes no more. */
  private void markEnd() {
    if (newest != null) {
      runs.endedAt(newestNumber == 0 ? highest : newestNumber, newestMillis);
    }
  }
}

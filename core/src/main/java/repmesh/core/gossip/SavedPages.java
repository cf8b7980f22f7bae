package repmesh.core.gossip;

import java.security.MessageDigest;
import java.util.List;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.bytes.MalformedException;
import repmesh.core.host.Signatures;
import repmesh.core.host.Spool;
import repmesh.core.log.Page;
import repmesh.core.log.StoredPage;
import repmesh.core.membership.Membership;
import repmesh.core.roster.Directory;
import repmesh.core.roster.Domain;

/**
 * Every page that this node has tallied, on its disk until the horizon. So it can serve whatever
 * its findings rest on, and a start fetches only what was missed.
 *
 * <p>What is not here is a gap like any other. In place of the signature, a start checks a tag that
 * only this node can make, over the page and its author's key.
 */
final class SavedPages {
  private static final long SEGMENT_MILLIS = 60_000;

  /** About 20 ms of filing. */
  private static final int BYTES_PER_STEP = 512 << 10;

  private static final int BYTES_PER_PASSED = 16;

  private final Spool spool;
  private final Membership membership;
  private final Signatures signatures;
  private final Hash secret;
  private final ByteWriter scratch = new ByteWriter();
  private final MessageDigest digest = Hash.digest();
  private long firstSegment;
  private long firstAwaitedSegment;

  SavedPages(Spool spool, Membership membership, Signatures signatures) {
    this.spool = spool;
    this.membership = membership;
    this.signatures = signatures;
    byte[] subject = Domain.SAMPLE.message(signatures.mesh(), out -> out.text("spool"));
    secret = Hash.of(signatures.signer().sign(subject));
  }

  /** The page as a holder keeps it without its requests' keys, and then its tag. */
  byte[] recordOf(Page page) {
    return recordOf(page, tagOf(page));
  }

  /** It gets no tag, so its signature is checked whenever it is read. */
  void addUnchecked(Page page, long nowMillis) {
    add(page, recordOf(page, 0), nowMillis);
  }

  private byte[] recordOf(Page page, long tag) {
    ByteWriter out = scratch.cleared();
    new StoredPage(page, List.of()).write(out);
    out.fixed64(tag);
    return out.toBytes();
  }

  /** False if there is no room for it. */
  boolean add(Page page, byte[] record, long nowMillis) {
    long segment = Math.max(nowMillis, page.stampMillis()) / SEGMENT_MILLIS;
    return spool.put(segment, page.reporter(), page.number(), record);
  }

  /** The highest number of a saved page that is at most this one, or 0. */
  long floor(int reporter, long number) {
    return spool.floor(reporter, number);
  }

  @Nullable Page get(int reporter, long number) {
    byte[] record = spool.get(reporter, number);
    Page page = record == null ? null : checked(record);
    return page != null && page.reporter() == reporter && page.number() == number ? page : null;
  }

  boolean isReplayed() {
    return !spool.hasMoreOfEarlierRuns();
  }

  /**
   * Gives some records of earlier runs, and tells whether the disk was quicker than their taker.
   */
  boolean replayStep(PassedPages taker) {
    for (int bytes = 0; bytes < BYTES_PER_STEP; ) {
      byte[] record = spool.nextOfEarlierRuns();
      if (record == null) {
        return false;
      }
      bytes += taker.take(record) ? BYTES_PER_PASSED : record.length;
    }
    return true;
  }

  /** A page that is still awaited may be marked, and on no other disk. */
  void expire(long horizonMillis, long awaitedSinceMillis) {
    if (horizonMillis / SEGMENT_MILLIS > firstSegment
        || awaitedSinceMillis / SEGMENT_MILLIS > firstAwaitedSegment) {
      firstSegment = horizonMillis / SEGMENT_MILLIS;
      firstAwaitedSegment = awaitedSinceMillis / SEGMENT_MILLIS;
      spool.dropBefore(firstSegment, firstAwaitedSegment);
    }
  }

  /** What an earlier key of this node saved has other tags. */
  @Nullable Page checked(byte[] record) {
    try {
      var in = new ByteReader(record);
      Page page = Page.read(in);
      // Version 9 has nothing between the page and its tag.
      in.skip(Math.max(0, in.remaining() - Spool.TAG_BYTES));
      Directory directory = membership.directory();
      return directory.find(page.reporter()) != null
              && (in.fixed64() == tagOf(page) || page.signed().isGenuine(directory, signatures))
          ? page
          : null;
    } catch (MalformedException _) {
      return null;
    }
  }

  private long tagOf(Page page) {
    ByteWriter out = scratch.cleared();
    membership.directory().get(page.reporter()).key().write(out);
    page.signed().write(out);
    secret.write(out);
    return out.hash(digest).a();
  }
}

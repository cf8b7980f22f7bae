package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.host.Disk;
import repmesh.core.host.SegmentLog;
import repmesh.core.host.Timing;

/** The history on disk: every certified claim, and the certificates of the newest. */
final class ClaimLog {
  /**
   * A certificate can reach the disk before its claim's ancestors do. So older ones are kept too,
   * in values that are written in turn.
   */
  private static final int SLOTS = 3;

  /** Half of what a disk takes as one value, and twice the largest certificate. */
  private static final int MOST_SAVED_BYTES = 32 << 20;

  private final SegmentLog claims;
  private final Disk disk;
  private int slot;
  private long slotBeganMillis = NEVER;

  ClaimLog(SegmentLog claims, Disk disk) {
    this.claims = claims;
    this.disk = disk;
  }

  void replay(Consumer<Claim> visitor) {
    claims.replay(record -> visitor.accept(Claim.decode(record)));
  }

  /** Newest first. The next save replaces the oldest slot. */
  List<ClaimMessage.Certificate> loadCertificates() {
    var all = new ArrayList<ClaimMessage.Certificate>();
    long oldestMillis = Long.MAX_VALUE;
    for (int each = 0; each < SLOTS; each++) {
      byte[] saved = disk.load(nameOf(each));
      long savedMillis = NEVER;
      if (saved != null) {
        var in = new ByteReader(saved);
        savedMillis = in.number();
        all.addAll(in.list(Integer.MAX_VALUE, ClaimMessage.Certificate::read));
      }
      if (savedMillis < oldestMillis) {
        oldestMillis = savedMillis;
        slot = each + SLOTS - 1;
      }
    }
    all.sort(Comparator.comparing(certificate -> certificate.claim().id()));
    return all.reversed();
  }

  void append(Claim claim) {
    claims.append(segmentOf(claim.turnMillis()), claim.bytes());
  }

  /** Saves the first that fit. A later claim will name the others, and so cover them. */
  void saveCertificates(Stream<ClaimMessage.Certificate> certificates, long newestTurnMillis) {
    if (newestTurnMillis - slotBeganMillis >= Timing.PROMISE_MILLIS) {
      slotBeganMillis = newestTurnMillis;
      slot++;
    }
    var out = new ByteWriter();
    out.number(newestTurnMillis);
    out.list(firstThatFit(certificates.iterator()), (encoded, to) -> to.raw(encoded));
    disk.save(nameOf(slot), out.toBytes());
    disk.syncSoon(() -> {});
  }

  void dropBefore(long floorMillis) {
    claims.dropBefore(segmentOf(floorMillis));
  }

  private static List<byte[]> firstThatFit(Iterator<ClaimMessage.Certificate> certificates) {
    var fitting = new ArrayList<byte[]>();
    for (int left = MOST_SAVED_BYTES; certificates.hasNext(); ) {
      byte[] encoded = ByteWriter.encode(certificates.next()::write);
      left -= encoded.length;
      if (left < 0) {
        break;
      }
      fitting.add(encoded);
    }
    return fitting;
  }

  private static long segmentOf(long millis) {
    return millis / CertifiedDebts.MINUTE_MILLIS;
  }

  private static String nameOf(int slot) {
    return "certificates-" + slot % SLOTS;
  }
}

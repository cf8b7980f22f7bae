package repmesh.core.certification;

import static repmesh.core.host.Timing.NEVER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.credibility.CertifiedDebts;
import repmesh.core.host.Disk;
import repmesh.core.host.SegmentLog;
import repmesh.core.host.Timing;
import repmesh.core.log.Heartbeat;
import repmesh.core.log.Sections;

/**
 * The history on disk: every certified claim, the certificates of the newest, and the tips of a
 * history that has yet to be certified again.
 */
final class ClaimLog {
  /**
   * A claim can rot, and so void every later certificate. So older ones are kept too, in values
   * that are written in turn.
   */
  private static final int SLOTS = 3;

  /** Half of what a disk takes as one value. */
  static final int MOST_SAVED_BYTES = 32 << 20;

  /** A certificate, and what it proved under the roster of its time. */
  record SavedTip(ClaimRef ref, ClaimMessage.Certificate certificate) {}

  /** The values of one slot. Both folders are given the same arrays. */
  record EncodedTips(long newestMillis, byte[] shared, List<byte[]> others) {}

  private final SegmentLog claims;
  private final Disk disk;
  private final long[] loadedMillis = new long[SLOTS];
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
  List<SavedTip> loadTips() {
    var all = new ArrayList<SavedTip>();
    long oldestMillis = Long.MAX_VALUE;
    for (int each = 0; each < SLOTS; each++) {
      byte[] saved = disk.load(nameOf(each));
      long savedMillis = NEVER;
      if (saved != null) {
        var in = new ByteReader(saved);
        savedMillis = in.number();
        all.addAll(readTips(in, each));
      }
      loadedMillis[each] = savedMillis;
      if (savedMillis < oldestMillis) {
        oldestMillis = savedMillis;
        slot = each + SLOTS - 1;
      }
    }
    all.sort(Comparator.comparing(tip -> tip.ref.id()));
    Arrays.sort(loadedMillis);
    return all.reversed();
  }

  /** The newest turn of the loaded slot that has so many newer ones, or NEVER. */
  long loadedMillis(int newerSlots) {
    return loadedMillis[SLOTS - 1 - newerSlots];
  }

  void append(Claim claim) {
    claims.append(segmentOf(claim.turnMillis()), claim.bytes());
  }

  /** As many as fit share the slot's value, and each of the others gets its own. */
  static EncodedTips encode(List<SavedTip> tips, long newestTurnMillis) {
    var fitting = new ArrayList<byte[]>();
    var others = new ArrayList<byte[]>();
    int fittingBytes = 0;
    for (SavedTip tip : tips) {
      byte[] encoded = encode(tip.certificate);
      if (encoded.length <= MOST_SAVED_BYTES - fittingBytes) {
        fittingBytes += encoded.length;
        fitting.add(encoded);
      } else {
        others.add(encoded);
      }
    }
    byte[] refs = ByteWriter.encode(to -> to.list(tips, (tip, each) -> tip.ref.write(each)));
    var out = new ByteWriter(2 * Long.BYTES + fittingBytes + refs.length);
    out.number(newestTurnMillis);
    out.list(fitting, (encoded, to) -> to.raw(encoded));
    out.raw(refs);
    return new EncodedTips(newestTurnMillis, out.toBytes(), others);
  }

  private static byte[] encode(ClaimMessage.Certificate certificate) {
    int votesBytes = certificate.heartbeats().stream().mapToInt(Ballot::bytesOf).sum();
    var out = new ByteWriter(certificate.claim().bytes().length + votesBytes);
    certificate.write(out);
    return out.toBytes();
  }

  void saveTips(EncodedTips tips) {
    if (tips.newestMillis - slotBeganMillis >= Timing.PROMISE_MILLIS) {
      slotBeganMillis = tips.newestMillis;
      slot++;
    }
    int others = 0;
    for (byte[] other : tips.others) {
      disk.save(nameOf(slot, others++), other);
    }
    disk.save(nameOf(slot), tips.shared);
    while (load(nameOf(slot, others)).length > 0) {
      disk.save(nameOf(slot, others++), new byte[0]);
    }
  }

  void dropBefore(long floorMillis) {
    claims.dropBefore(segmentOf(floorMillis));
  }

  private List<SavedTip> readTips(ByteReader in, int ofSlot) {
    var certificates = new ArrayList<>(in.list(Integer.MAX_VALUE, ClaimMessage.Certificate::read));
    var refs = new TreeMap<ClaimId, ClaimRef>();
    if (in.remaining() > 0) {
      in.list(Integer.MAX_VALUE, ClaimRef::read).forEach(ref -> refs.put(ref.id(), ref));
    }
    IntStream.range(0, refs.size() - certificates.size())
        .mapToObj(other -> load(nameOf(ofSlot, other)))
        .filter(saved -> saved.length > 0)
        .forEach(saved -> certificates.add(ClaimMessage.Certificate.read(new ByteReader(saved))));
    return certificates.stream()
        .map(each ->
            new SavedTip(refs.computeIfAbsent(each.claim().id(), _ -> unanimousIn(each)), each))
        .toList();
  }

  /** An earlier version saved no masks. What all signers vouch for was certified by any count. */
  private static ClaimRef unanimousIn(ClaimMessage.Certificate certificate) {
    Claim claim = certificate.claim();
    var agreed = new BitSet();
    agreed.set(0, certificate.heartbeats().isEmpty() ? 0 : claim.findingCount());
    for (Heartbeat heartbeat : certificate.heartbeats()) {
      Vote vote = heartbeat.sections().get(Sections.Tag.CERTIFICATION, Vote::read);
      BitSet mask = vote == null ? null : vote.maskFor(claim.id());
      agreed.and(mask == null ? new BitSet() : mask);
    }
    return new ClaimRef(claim.id(), agreed);
  }

  private byte[] load(String name) {
    return Objects.requireNonNullElse(disk.load(name), new byte[0]);
  }

  private static long segmentOf(long millis) {
    return millis / CertifiedDebts.MINUTE_MILLIS;
  }

  private static String nameOf(int slot, int other) {
    return nameOf(slot) + "-" + other;
  }

  private static String nameOf(int slot) {
    return "certificates-" + slot % SLOTS;
  }
}

package repmesh.core.gossip;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.Head;
import repmesh.core.log.SignedHead;
import repmesh.core.roster.Reporter;
import repmesh.core.table.Salt;

/**
 * Names an item in about nine bytes.
 *
 * @param number of the page
 * @param fingerprint of the page's hash, under a salt that the asker drew after it was signed
 * @param runPages how many pages, ending with this one, the sender has heard without a gap
 */
public record ItemRef(
    Sort sort, int reporter, long stampMillis, long number, int fingerprint, long runPages) {
  /** What is on offer. */
  enum Sort {
    HEARTBEAT,
    PAGE,
    PAGE_AND_HEARTBEAT,
    /** The signed head of the last page that the sender has heard. */
    LAST_HEAD
  }

  private static final List<Sort> SORTS = List.of(Sort.values());

  static ItemRef heartbeat(int reporter, long stampMillis) {
    return new ItemRef(Sort.HEARTBEAT, reporter, stampMillis, 0, 0, 0);
  }

  static ItemRef lastHead(SignedHead signed, long runPages, Salt salt) {
    Head head = signed.head();
    return new ItemRef(
        Sort.LAST_HEAD,
        signed.reporter(),
        signed.stampMillis(),
        head.number(),
        fingerprint(head.hash(), salt),
        runPages);
  }

  boolean matches(Hash hash, Salt salt) {
    return fingerprint == fingerprint(hash, salt);
  }

  boolean matches(long a, long b, long c, long d, Salt salt) {
    return fingerprint == fingerprint(a, b, c, d, salt);
  }

  /** Stamps are written as their age at the newest. */
  static List<ItemRef> readAll(ByteReader in, int most) {
    long newestMillis = in.number();
    return in.list(most, _ -> read(in, newestMillis));
  }

  static void writeAll(ByteWriter out, List<ItemRef> refs) {
    long newestMillis = 0;
    for (ItemRef ref : refs) {
      newestMillis = Math.max(newestMillis, ref.stampMillis);
    }
    out.number(newestMillis);
    out.number(refs.size());
    for (ItemRef ref : refs) {
      ref.write(out, newestMillis);
    }
  }

  private static ItemRef read(ByteReader in, long newestMillis) {
    int code = in.upTo(Reporter.LIMIT * SORTS.size() - 1);
    Sort sort = SORTS.get(code % SORTS.size());
    int reporter = code / SORTS.size();
    long stampMillis = newestMillis - in.number();
    ByteReader.require(stampMillis >= 0, "a stamp is not negative");
    if (sort == Sort.HEARTBEAT) {
      return heartbeat(reporter, stampMillis);
    }
    long number = in.number();
    int fingerprint = in.u8() << 8 | in.u8();
    return new ItemRef(
        sort, reporter, stampMillis, number, fingerprint, sort == Sort.LAST_HEAD ? in.number() : 0);
  }

  private void write(ByteWriter out, long newestMillis) {
    out.number((long) reporter * SORTS.size() + sort.ordinal());
    out.number(newestMillis - stampMillis);
    if (sort != Sort.HEARTBEAT) {
      out.number(number);
      out.u8(fingerprint >> 8);
      out.u8(fingerprint);
    }
    if (sort == Sort.LAST_HEAD) {
      out.number(runPages);
    }
  }

  private static int fingerprint(Hash hash, Salt salt) {
    return fingerprint(hash.a(), hash.b(), hash.c(), hash.d(), salt);
  }

  /** Of the hash that has those words. */
  static int fingerprint(long a, long b, long c, long d, Salt salt) {
    return (int) salt.mix(salt.mix(a, b), salt.mix(c, d)) & 0xffff;
  }
}

package repmesh.core.sync;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.log.PageHeader;
import repmesh.core.roster.Reporter;

/** A page number for each row of the roster. It is named by its hash, so it needs no signature. */
public final class Ceiling {
  private final long[] lastPages;
  private final Hash hash;

  public Ceiling(long[] lastPages) {
    this.lastPages = lastPages.clone();
    hash = Hash.of(ByteWriter.encode(this::write));
  }

  public Hash hash() {
    return hash;
  }

  int logs() {
    return lastPages.length;
  }

  /** 0 for a log that its maker did not know. */
  long lastPage(int log) {
    return log < lastPages.length ? lastPages[log] : 0;
  }

  static Ceiling read(ByteReader in) {
    return readFrom(null, in);
  }

  /** Null if {@code known} lacks the ceiling from which it differs. */
  static @Nullable Ceiling readDifference(ByteReader in, Function<Hash, @Nullable Ceiling> known) {
    Hash baseHash = in.optional(Hash::read);
    Ceiling base = baseHash == null ? null : known.apply(baseHash);
    return baseHash != null && base == null ? null : readFrom(base, in);
  }

  @Override
  public String toString() {
    return Arrays.toString(lastPages);
  }

  void write(ByteWriter out) {
    writeFrom(null, out);
  }

  /** As a heartbeat carries it. The difference from a base takes about one byte for each log. */
  public byte[] section(long turn, @Nullable Ceiling base) {
    var out = new ByteWriter();
    out.number(turn);
    out.optional(base == null ? null : base.hash, Hash::write);
    writeFrom(base, out);
    return out.toBytes();
  }

  private void writeFrom(@Nullable Ceiling base, ByteWriter out) {
    out.number(lastPages.length);
    for (int log = 0; log < lastPages.length; log++) {
      long step = lastPages[log] - (base == null ? 0 : base.lastPage(log));
      out.number(step < 0 ? -2 * step - 1 : 2 * step);
    }
  }

  private static Ceiling readFrom(@Nullable Ceiling base, ByteReader in) {
    var lastPages = new long[in.upTo(Math.min(in.remaining(), Reporter.FIRST_GUEST))];
    for (int log = 0; log < lastPages.length; log++) {
      long zigzag = in.number();
      lastPages[log] = (base == null ? 0 : base.lastPage(log)) + ((zigzag >> 1) ^ -(zigzag & 1));
      ByteReader.require(
          lastPages[log] >= 0 && lastPages[log] < PageHeader.LIMIT,
          "a page's number is below 2^48");
    }
    return new Ceiling(lastPages);
  }
}

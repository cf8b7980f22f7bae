package repmesh.core.certification;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.bytes.Hash;
import repmesh.core.roster.Reporter;

/**
 * A batch of one seat's findings. It stays encoded, since the history holds an hour of them.
 *
 * @param floorMillis older claims are no longer part of the history
 * @param parents the newest certified claims that its maker held
 */
public record Claim(
    ClaimId id,
    int maker,
    long floorMillis,
    List<ClaimRef> parents,
    int findingCount,
    byte[] bytes) {
  public static final int MAX_FINDINGS = 8_192;
  public static final int MAX_PARENTS = 128;

  static final int MAX_BYTES = 512 << 10;

  /** An honest claim's parents take at most half of this. */
  static final int FREE_BYTES = 32 << 10;

  /** Four times the largest finding, since an honest claim repeats those that are in flight. */
  private static final int BYTES_PER_FINDING = 128;

  public static Claim of(
      int maker,
      long turnMillis,
      long floorMillis,
      List<ClaimRef> parents,
      List<Finding> findings) {
    var out = new ByteWriter();
    out.list(findings, Finding::write);
    out.number(turnMillis);
    out.number(maker);
    out.number(floorMillis);
    out.list(parents, ClaimRef::write);
    return decode(out.toBytes());
  }

  /** Whether so many true findings are worth keeping it all for an hour. */
  boolean isWorthKeepingFor(int findings) {
    return bytes.length <= FREE_BYTES + findings * BYTES_PER_FINDING;
  }

  public long turnMillis() {
    return id.turnMillis();
  }

  /** Decodes them each time. */
  public List<Finding> findings() {
    return new ByteReader(bytes).list(MAX_FINDINGS, Finding::read);
  }

  static Claim read(ByteReader in) {
    return decode(in.raw(in.upTo(MAX_BYTES)));
  }

  void write(ByteWriter out) {
    out.bytes(bytes);
  }

  static Claim decode(byte[] bytes) {
    var in = new ByteReader(bytes);
    int findingCount = in.list(MAX_FINDINGS, Finding::read).size();
    var id = new ClaimId(in.number(), Hash.of(bytes));
    var claim =
        new Claim(
            id,
            Reporter.readNumber(in),
            in.number(),
            in.list(MAX_PARENTS, ClaimRef::read),
            findingCount,
            bytes);
    for (ClaimRef parent : claim.parents) {
      ByteReader.require(
          parent.id().turnMillis() < id.turnMillis(), "a claim's parents are of earlier turns");
    }
    return claim;
  }
}

package repmesh.core.decision;

import static repmesh.core.evidence.Stance.ATTACK;
import static repmesh.core.evidence.Stance.NEVER;

import java.util.List;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;
import repmesh.core.evidence.Stance;
import repmesh.core.log.Prefix;

/**
 * The times of a prefix's newest quorums. Whether it is blocked, and until when, follows from these
 * alone. A time that is missing is {@link Stance#NEVER}.
 *
 * @param sinceMillis when the block began, if there is one
 * @param isInherited whether the quorum that leads was taken under seats that were no longer in
 *     force, and has not been borne out since. Liars alone may have made it
 */
public record Quorums(
    Prefix prefix, long attackMillis, long clearMillis, long sinceMillis, boolean isInherited) {
  /** The longest prefix and three of the longest numbers. */
  static final int MAX_BYTES = 17 + 3 * 8;

  public Quorums(Prefix prefix, long attackMillis, long clearMillis, long sinceMillis) {
    this(prefix, attackMillis, clearMillis, sinceMillis, false);
  }

  Quorums inherited(boolean is) {
    return new Quorums(prefix, attackMillis, clearMillis, sinceMillis, is);
  }

  Quorums sinceAtLeast(long millis) {
    return new Quorums(
        prefix,
        attackMillis,
        clearMillis,
        sinceMillis == NEVER ? NEVER : Math.max(sinceMillis, millis),
        isInherited);
  }

  static Quorums none(Prefix prefix) {
    return new Quorums(prefix, NEVER, NEVER, NEVER);
  }

  long millisOf(Stance stance) {
    return stance == ATTACK ? attackMillis : clearMillis;
  }

  long leadingMillis() {
    return Math.max(attackMillis, clearMillis);
  }

  /** When the stance that leads took the lead, as far as the row shows. */
  long beganMillis() {
    return blocks() ? sinceMillis : clearMillis;
  }

  boolean leads(Stance stance) {
    return stance.wins(millisOf(stance), millisOf(stance.rival()));
  }

  boolean blocks() {
    return leads(ATTACK);
  }

  boolean isEmpty() {
    return leadingMillis() == NEVER;
  }

  /** Only if it is not {@link #isEmpty}. */
  Stance leader() {
    return Stance.of(blocks());
  }

  boolean hasTheLeaderOf(Quorums other) {
    return blocks() == other.blocks() && isEmpty() == other.isEmpty();
  }

  /** Times are near the present, so each is written as its distance from that. */
  public static byte[] encode(List<Quorums> rows, long nowMillis) {
    var out = new ByteWriter();
    out.number(nowMillis);
    out.list(
        rows,
        (row, to) -> {
          row.prefix.write(to);
          to.number(distance(row.attackMillis, nowMillis));
          to.number(distance(row.clearMillis, nowMillis));
          to.number(distance(row.sinceMillis, nowMillis));
        });
    if (rows.stream().anyMatch(Quorums::isInherited)) {
      rows.forEach(row -> out.flag(row.isInherited));
    }
    return out.toBytes();
  }

  /** Throws {@link MalformedException} unless these are at most so many rows. */
  public static List<Quorums> decode(byte[] bytes, int mostRows) {
    return ByteReader.decode(
        bytes,
        in -> {
          long base = in.number();
          List<Quorums> rows =
              in.list(
                  mostRows,
                  _ ->
                      new Quorums(Prefix.read(in), time(in, base), time(in, base), time(in, base)));
          if (in.remaining() > 0) {
            rows.replaceAll(row -> row.inherited(in.flag()));
          }
          return rows;
        });
  }

  private static long distance(long millis, long baseMillis) {
    if (millis == NEVER) {
      return 0;
    }
    return millis <= baseMillis ? 2 * (baseMillis - millis) + 1 : 2 * (millis - baseMillis);
  }

  private static long time(ByteReader in, long baseMillis) {
    long distance = in.number();
    if (distance == 0) {
      return NEVER;
    }
    long millis = baseMillis + (distance % 2 == 1 ? -(distance / 2) : distance / 2);
    ByteReader.require(millis >= 0, "a time is out of range");
    return millis;
  }
}

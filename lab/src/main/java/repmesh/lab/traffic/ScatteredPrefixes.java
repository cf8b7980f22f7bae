package repmesh.lab.traffic;

import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Prefix;

/**
 * Gives each number a prefix of its own, scattered over public address space so that neighbours in
 * a trace share no bits: 70% IPv4 /24, 20% IPv4 /32 and 10% IPv6 /64.
 */
public final class ScatteredPrefixes {
  static final int BACKGROUND_COUNT = 2_000_000;
  static final int NOISE_COUNT = 1_000_000;

  /** The first number of each kind of prefix. */
  static final int BACKGROUND = 0;

  static final int NOISE = BACKGROUND + BACKGROUND_COUNT;
  public static final int PLANNED = NOISE + NOISE_COUNT;

  /** First octets with no private or reserved network under them. */
  private static final int[] OCTETS =
      IntStream.rangeClosed(11, 223)
          .filter(
              octet -> IntStream.of(100, 127, 169, 172, 192, 198, 203).allMatch(o -> o != octet))
          .toArray();

  private static final long COUNT = (long) OCTETS.length << 16;

  /** A prime, so multiplying by it permutes the numbers. */
  private static final long STRIDE = 8_344_159;

  private static final long INVERSE_STRIDE =
      BigInteger.valueOf(STRIDE).modInverse(BigInteger.valueOf(COUNT)).longValue();

  private final long salt;

  public ScatteredPrefixes(long seed) {
    salt = HashCommon.murmurHash3(seed) >>> 8;
  }

  /** The inverse of {@link #of}, or nothing if no number has this prefix. */
  public OptionalInt numberOf(Prefix prefix) {
    long network = prefix.high() >>> 40;
    long place =
        prefix.v6()
            ? prefix.high() & 0xffffff
            : (long) Arrays.binarySearch(OCTETS, (int) (network >>> 16)) << 16 | (network & 0xffff);
    int number = (int) (Math.floorMod(place - salt, COUNT) * INVERSE_STRIDE % COUNT);
    return of(number).equals(prefix) ? OptionalInt.of(number) : OptionalInt.empty();
  }

  public Prefix of(int number) {
    if (number >= COUNT) {
      throw new IllegalArgumentException(
          "the trace needs over " + COUNT + " prefixes; lower --rate, --seconds or --prefixes");
    }
    int place = (int) ((number * STRIDE + salt) % COUNT);
    int network = OCTETS[place >>> 16] << 24 | (place & 0xffff) << 8;
    long bits = HashCommon.murmurHash3(number + salt) >>> 1;
    return switch ((int) (bits % 10)) {
      case 0 -> new Prefix(true, 0x2aL << 56 | (bits >>> 31) << 24 | place, 0, 64);
      case 1, 2 -> Prefix.v4(network | (int) (bits >>> 55), 32);
      default -> Prefix.v4(network, 24);
    };
  }
}

package repmesh.node.fuzz;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.stream.IntStream;
import repmesh.core.log.entry.Prefix;
import repmesh.core.roster.Key;
import repmesh.core.roster.Reporter;

/** Values that an attacker who has read the code would choose. No search would find them. */
final class Collisions {
  private static final long NETWORK = 0x2001_0db8L << 32;

  /** Those that fastutil's tables put side by side. */
  private static final int[] REPORTERS =
      IntStream.range(0, Reporter.LIMIT)
          .boxed()
          .sorted(Comparator.comparingInt(number -> HashCommon.mix((int) number) & 0x3fff))
          .limit(1 << 16)
          .mapToInt(Integer::intValue)
          .toArray();

  private Collisions() {}

  static int reporter(int index) {
    return REPORTERS[index % REPORTERS.length];
  }

  /** All have one {@link Arrays#hashCode}. */
  static Key key(int index) {
    byte[] bytes = new byte[Key.BYTES];
    for (int bit = 0; bit < Key.BYTES / 2; bit++) {
      boolean isSet = (index >> bit & 1) == 1;
      bytes[2 * bit + (isSet ? 0 : 1)] = (byte) (isSet ? 1 : 31);
    }
    return new Key(bytes);
  }

  /** All have one {@link Prefix#hashCode}. */
  static Prefix prefixOfOneHash(int index) {
    long high = NETWORK + index;
    return new Prefix(true, high, -HashCommon.mix(high + 128), 128);
  }
}

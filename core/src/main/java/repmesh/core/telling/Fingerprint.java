package repmesh.core.telling;

import it.unimi.dsi.fastutil.HashCommon;
import repmesh.core.log.Prefix;

/**
 * The 32 bits by which cellmates name a prefix to each other. Anyone can make two collide, which
 * only has them told sooner.
 */
public final class Fingerprint {
  private Fingerprint() {}

  public static int of(Prefix prefix) {
    return of(prefix.high(), prefix.low(), prefix.length());
  }

  static int of(long high, long low, int length) {
    return (int) HashCommon.murmurHash3(HashCommon.murmurHash3(high + length) + low);
  }
}

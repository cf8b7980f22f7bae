package repmesh.node.enforce.device;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import repmesh.core.log.entry.Prefix;

/**
 * One of CrowdSec's decisions, or its lifting.
 *
 * @param changedMillis when it was made, renewed or lifted
 * @param change counts those events in its log
 * @param firstChange the last that was no renewal
 */
public record Ban(Prefix prefix, long changedMillis, long change, long firstChange) {
  /**
   * The same in every run, since some bouncers delete by it. It fits 31 bits, for those that read
   * an int. No two IPv4 ranges of up to /28 share one; other prefixes seldom do.
   */
  public long id() {
    long address = prefix.high() >>> 32;
    if (!prefix.v6() && prefix.length() <= 28) {
      return (1L << 32 | address) >>> (32 - prefix.length());
    }
    if (!prefix.v6() && prefix.length() == 32) {
      return 1L << 30 | (address & ((1L << 30) - 1));
    }
    long hash =
        murmurHash3(murmurHash3(prefix.high()) + murmurHash3(prefix.low()) + prefix.length());
    return 1L << 29 | hash >>> 35;
  }

  /** CrowdSec's word for what {@link #value} is. */
  public String scope() {
    return Addresses.isSingle(prefix) ? "Ip" : "Range";
  }

  boolean isRenewal() {
    return change != firstChange;
  }

  public String value() {
    return Addresses.isSingle(prefix) ? Addresses.text(prefix) : prefix.toString();
  }
}

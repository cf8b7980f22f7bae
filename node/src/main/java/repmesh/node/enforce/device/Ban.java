package repmesh.node.enforce.device;

import repmesh.core.log.entry.Prefix;

/**
 * One of CrowdSec's decisions, or its lifting.
 *
 * @param changedMillis when it was made, renewed or lifted
 * @param change counts those events in its log
 * @param firstChange the last that was no renewal
 */
public record Ban(long id, Prefix prefix, long changedMillis, long change, long firstChange) {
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

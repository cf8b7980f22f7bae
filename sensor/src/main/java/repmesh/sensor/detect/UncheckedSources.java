package repmesh.sensor.detect;

import static repmesh.sensor.detect.SensorSalt.SALT;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import repmesh.core.decision.state.Allowlist;
import repmesh.core.log.entry.Prefix;
import repmesh.core.table.SaltedSet;

/**
 * The addresses that were weighed before the policy was known. A verdict names only a prefix, so
 * these tell whether it may rest on an allowed address or only on its neighbours.
 */
public final class UncheckedSources {
  private static final int ROOM = 200_000;

  /** Null once they are too many, or no longer noted. */
  private @Nullable Set<Prefix> addresses = new SaltedSet<>(SALT);

  void add(Prefix address) {
    if (addresses != null && addresses.add(address) && addresses.size() > ROOM) {
      addresses = null;
    }
  }

  /** The part of those networks that may have been weighed. After the first call that is all. */
  public Allowlist takeWithin(Allowlist networks) {
    Set<Prefix> known = addresses;
    addresses = null;
    return known == null
        ? networks
        : new Allowlist(known.stream().filter(networks::covers).toList());
  }
}

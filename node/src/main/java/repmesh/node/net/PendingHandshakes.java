package repmesh.node.net;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import repmesh.core.table.Salt;
import repmesh.core.table.Salted;
import repmesh.core.table.SaltedMap;
import repmesh.node.crypto.NodeSalt;

/**
 * The accepted connections that have not yet shown who they are. It is bounded, and when it is full
 * the address that holds the most places pays, so a flood displaces itself.
 */
public final class PendingHandshakes<C> {
  static final int PLACES = 256;
  static final int PLACES_PER_ADDRESS = 32;

  private final Predicate<C> isSlow;
  private final Map<Origin, ArrayDeque<C>> byAddress = new SaltedMap<>(NodeSalt.SALT);
  private final Map<C, Origin> addresses = new HashMap<>();

  private record Origin(InetAddress address) implements Salted {
    @Override
    public long hash(Salt salt) {
      long hash = 0;
      for (byte part : address.getAddress()) {
        hash = salt.mix(hash + part);
      }
      return hash;
    }
  }

  /** A connection that {@code isSlow} has had its chance, and gives way to any other. */
  public PendingHandshakes(Predicate<C> isSlow) {
    this.isSlow = isSlow;
  }

  /** Returns the connection to close for lack of room, which may be the newcomer. */
  public @Nullable C enter(C newcomer, InetAddress address) {
    var from = new Origin(address);
    ArrayDeque<C> own = byAddress.computeIfAbsent(from, _ -> new ArrayDeque<>());
    own.add(newcomer);
    addresses.put(newcomer, from);
    if (own.size() <= PLACES_PER_ADDRESS && addresses.size() <= PLACES) {
      return null;
    }
    ArrayDeque<C> crowd =
        byAddress.values().stream().max(Comparator.comparingInt(ArrayDeque::size)).orElse(own);
    // Among equals the newcomer waits: if each pushed out the last, no handshake would finish.
    C loser =
        crowd.size() > own.size() || isSlow.test(crowd.getFirst()) ? crowd.getFirst() : newcomer;
    leave(loser);
    return loser;
  }

  public void leave(C connection) {
    Origin from = addresses.remove(connection);
    if (from != null) {
      byAddress.computeIfPresent(
          from,
          (_, others) -> {
            others.remove(connection);
            return others.isEmpty() ? null : others;
          });
    }
  }
}

package repmesh.node.enforce.device;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import repmesh.core.log.entry.Prefix;

/**
 * Something that keeps prefixes out. After any failure it is closed, opened again and given
 * everything anew, so the message of a failure is for the operator. Times are uptime.
 */
public interface Device {
  /** Whether it only slows what it holds. It is then given limits, and no blocks. */
  default boolean limits() {
    return false;
  }

  /** No ledger names all that an earlier run enforced. Called before it is first opened. */
  default void expectStrays() {}

  /** Makes contact. Whatever the device holds from earlier stays. */
  void open(long nowMillis) throws IOException;

  /** Adding what it holds renews the lease. Removing what it lacks does nothing. */
  void change(List<Prefix> added, List<Prefix> removed, long nowMillis) throws IOException;

  /** It has been given all that the node knows of, sure or not. */
  default void loaded() {}

  /** All of {@code wanted} has been added since it was opened. Anything else is to go. */
  void sweep(Collection<Prefix> wanted) throws IOException;

  /** All that it holds, if it can tell. This may be slow. */
  default Optional<List<Prefix>> read() throws IOException {
    return Optional.empty();
  }

  /** Whether {@link #read()} can tell. If not, only a ledger names what it holds. */
  default boolean canRead() {
    return false;
  }

  /** If not, it lets go only of what is named to it, or of what has outlived its lease. */
  default boolean canSweep() {
    return true;
  }

  /** Whether it lets go by itself of what is not renewed. */
  default boolean endsLeases() {
    return true;
  }

  /** The routes that it has come to know within what it holds. Each needs an entry of its own. */
  default List<Prefix> takeLongerRoutes() {
    return List.of();
  }

  /** Whether closing it takes away all that has not been added since it was opened. */
  default boolean dropsStraysAtClose() {
    return false;
  }

  /** Does any upkeep that is due, and returns when to call again at the latest. */
  long tend(long nowMillis) throws IOException;

  /** Whether something else may have changed it unnoticed, since it was opened. */
  default boolean isInDoubt() {
    return false;
  }

  /** Why it has no effect, if that is nothing that opening it again would mend. */
  default @Nullable String complaint(long nowMillis) {
    return null;
  }

  /** The same device, blocking nothing. It may still hold {@code leftovers}. */
  default Device inShadow(Collection<Prefix> leftovers) {
    return new Shadow(this, leftovers);
  }

  /** Lets go, and leaves in force what it holds. */
  void close();
}

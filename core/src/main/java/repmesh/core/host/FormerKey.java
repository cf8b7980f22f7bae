package repmesh.core.host;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the key before this one in its seat has left of its {@link KeyFolder} on this machine. It is
 * only read, at a start. Each part gives null if it is missing or damaged.
 */
public record FormerKey(
    Supplier<byte @Nullable []> tail,
    Supplier<byte @Nullable []> marks,
    Supplier<byte @Nullable []> keptPages,
    Supplier<byte @Nullable []> rosterInForce) {
  public static final FormerKey NONE =
      new FormerKey(() -> null, () -> null, () -> null, () -> null);

  public static FormerKey of(KeyFolder folder) {
    return new FormerKey(
        folder.tail()::load,
        folder.marks()::load,
        folder.keptPages()::load,
        folder.rosterInForce()::load);
  }
}

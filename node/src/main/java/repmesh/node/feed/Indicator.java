package repmesh.node.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.UUID;
import repmesh.core.bytes.Hash;
import repmesh.core.decision.state.Block;

/**
 * The newest version of what a feed says of one block.
 *
 * @param addedMicros when this node published it. No two have the same
 * @param hasEnded whether the block has run out, been lifted, or been allowed
 * @param inDoubt whether it may have, as when its lift waits for silent seats
 */
public record Indicator(UUID id, Block block, long addedMicros, boolean hasEnded, boolean inDoubt) {
  private static final DateTimeFormatter MICROS =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

  /** The same after a restart. It has the form of a random one, which STIX and MISP ask for. */
  public static UUID idOf(Hash mesh, String name) {
    UUID hashed = UUID.nameUUIDFromBytes((mesh + " " + name).getBytes(UTF_8));
    return new UUID(
        (hashed.getMostSignificantBits() & ~0xf000L) | 0x4000, hashed.getLeastSignificantBits());
  }

  public String added() {
    return MICROS.format(Instant.EPOCH.plus(addedMicros, ChronoUnit.MICROS));
  }
}

package repmesh.core.status;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.jspecify.annotations.Nullable;
import repmesh.core.bytes.ByteReader;
import repmesh.core.bytes.ByteWriter;

/**
 * What only the program around a core can know of its node.
 *
 * @param ready whether its readiness probe succeeds
 * @param enforcers how many are configured, of which some may be broken or in shadow mode
 * @param sensors null if none has ever called
 */
public record HostHealth(
    String version,
    boolean ready,
    int enforcers,
    int broken,
    int shadow,
    @Nullable SensorAges sensors) {
  /** The most, among the node's sensors, since one called and since one read a record. */
  public record SensorAges(long silentSeconds, long idleSeconds) {}

  private static final int MAX_VERSION_BYTES = 32;
  private static final int MAX_ENFORCERS = 127;

  /** The version reaches terminals, and its signer may be a liar. */
  static HostHealth read(ByteReader in) {
    String version = new String(in.raw(in.upTo(MAX_VERSION_BYTES)), UTF_8);
    ByteReader.require(
        version.chars().allMatch(c -> c > ' ' && c <= '~'), "a version is printable ASCII");
    return new HostHealth(
        version,
        in.flag(),
        in.upTo(MAX_ENFORCERS),
        in.upTo(MAX_ENFORCERS),
        in.upTo(MAX_ENFORCERS),
        in.optional(ages -> new SensorAges(ages.integer(), ages.integer())));
  }

  void write(ByteWriter out) {
    out.bytes(version.getBytes(UTF_8));
    out.flag(ready);
    out.number(enforcers);
    out.number(broken);
    out.number(shadow);
    out.optional(
        sensors,
        (ages, to) -> {
          to.number(ages.silentSeconds);
          to.number(ages.idleSeconds);
        });
  }
}

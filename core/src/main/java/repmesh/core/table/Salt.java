package repmesh.core.table;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A secret that decides which keys collide, so that nobody else can choose such keys. */
public record Salt(long secret) implements Hash.Strategy<Salted> {
  public static Salt draw(RandomGenerator random) {
    return new Salt(random.nextLong());
  }

  /** One to one, so the result can stand for the value as a key. */
  public long mix(long value) {
    return HashCommon.murmurHash3(value ^ secret);
  }

  /** The value that {@link #mix(long)} was given: MurmurHash3's last steps, backwards. */
  public long unmix(long mixed) {
    long value = (mixed ^ (mixed >>> 33)) * 0x9cb4b2f8129337dbL;
    value = (value ^ (value >>> 33)) * 0x4f74430c22a54005L;
    return value ^ (value >>> 33) ^ secret;
  }

  public long mix(long first, long second) {
    return mix(mix(first) + second);
  }

  @Override
  public int hashCode(Salted key) {
    return (int) key.hash(this);
  }

  @Override
  public boolean equals(@Nullable Salted one, @Nullable Salted other) {
    return Objects.equals(one, other);
  }
}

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
